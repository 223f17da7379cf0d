package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// cut is the contents of an index. What its maps lead to is never changed, so a shallow copy is a snapshot.
type cut struct {
	tables map[table.ID]*copied
	// settings is from backup.TakeSettings, as a file.
	settings []byte
	// tokens is a backup file with the tokens as they once were. The settings log, which is among the notes, brings them up to date.
	tokens stored
	notes  map[string]note
	// spared is the bundles that a mirror of an earlier release was still filling. If that one goes on, its next cut needs them.
	spared []string
}

func (c cut) clone() cut {
	c.tables, c.notes = maps.Clone(c.tables), maps.Clone(c.notes)
	return c
}

// copied is one table of a cut.
type copied struct {
	// storedRoot is nil if nothing of the table has been copied yet. root has only the fields that a mirror goes by.
	storedRoot []byte
	root       table.Root
	version    uint64
	headDigest uint64
	// The tail is the records in bare up to bareThrough, and then those of the pieces. The first few may be archived already.
	// A tail without rows is bare, because an idle table's would keep a bundle of other tables' values for ever.
	bare        [][]byte
	bareThrough uint64
	pieces      []piece
	// parts are the tail's objects under the table's own prefix.
	parts []part
	// behind, if set, is the last moment at which this is known to have been the table's state. Otherwise that is the start of the cut's round.
	behind *moment

	// objects are those of the manifest. They are not stored, and are nil if they have to be read from it.
	objects []string
}

// piece is a run of a table's records in a bundle.
type piece struct {
	bundle string
	last   uint64
}

type part struct {
	object  string
	version uint64
}

// moment is zero for never.
type moment struct {
	time  time.Time
	epoch table.Epoch
}

func (t *copied) setRoot(root *table.Root) {
	t.storedRoot = table.Marshal(root.Proto())
	t.root = essentialsOf(root)
}

func essentialsOf(root *table.Root) table.Root {
	return table.Root{Name: root.Name, Dropped: root.Dropped, Manifest: root.Manifest, Through: root.Through, Unerased: root.Unerased}
}

// digestOf tells a version from one that had its number before a restore or a replay.
func digestOf(h table.Head) uint64 {
	return table.Digest(fmt.Append(nil, h.Version, h.Ticket, h.Time, h.Rows, h.NextRow))
}

// withBehind returns t, or a copy of it that differs in that field.
func (t *copied) withBehind(since *moment) *copied {
	if t.behind == since {
		return t
	}
	other := *t
	other.behind = since
	return &other
}

// ownObjects returns the keys under table.MirrorPrefix that the cut needs, besides its index.
func (c *cut) ownObjects() map[string]bool {
	keys := map[string]bool{c.tokens.Object: true}
	for _, t := range c.tables {
		for _, p := range t.pieces {
			keys[p.bundle] = true
		}
	}
	for _, n := range c.notes {
		keys[n.stored.Object] = true
	}
	delete(keys, "")
	return keys
}

func (c *cut) marshal() []byte {
	p := &pb.MirrorIndex{Settings: c.settings, Tokens: c.tokens.proto(), Spared: c.spared}
	places := map[string]int64{}
	for _, id := range slices.Sorted(maps.Keys(c.tables)) {
		t := c.tables[id]
		entry := &pb.MirrorIndex_Table{
			Id: uint64(id), Root: t.storedRoot, Version: t.version, HeadDigest: t.headDigest, Bare: t.bare, BareThrough: t.bareThrough,
			PieceBundles: make([]int64, len(t.pieces)), PieceVersions: make([]uint64, len(t.pieces)),
		}
		var placeBefore int64
		var versionBefore uint64
		for i, piece := range t.pieces {
			place, ok := places[piece.bundle]
			if !ok {
				place = int64(len(p.Bundles))
				places[piece.bundle], p.Bundles = place, append(p.Bundles, piece.bundle)
			}
			entry.PieceBundles[i], entry.PieceVersions[i] = place-placeBefore, piece.last-versionBefore
			placeBefore, versionBefore = place, piece.last
		}
		for _, part := range t.parts {
			entry.Parts = append(entry.Parts, &pb.MirrorIndex_Part{Object: part.object, Version: part.version})
		}
		if t.behind != nil {
			if entry.Behind = (&pb.MirrorIndex_Moment{Epoch: uint64(t.behind.epoch)}); !t.behind.time.IsZero() {
				entry.Behind.Time = t.behind.time.UnixMicro()
			}
		}
		p.Tables = append(p.Tables, entry)
	}
	for _, key := range slices.Sorted(maps.Keys(c.notes)) {
		n := c.notes[key]
		p.Notes = append(p.Notes, &pb.MirrorIndex_Note{Key: key, Size: n.size, Body: n.body, Stored: n.stored.proto()})
	}
	return table.Marshal(p)
}

// readCut returns an empty one for a head that has none.
func readCut(ctx context.Context, s store.Store, h *head) (cut, error) {
	if h.Index.Object == "" {
		return cutFromProto(&pb.MirrorIndex{})
	}
	body, err := h.Index.get(ctx, s)
	if err != nil {
		return cut{}, err
	}
	return table.Unmarshal(body, cutFromProto)
}

func cutFromProto(p *pb.MirrorIndex) (c cut, err error) {
	c = cut{tables: map[table.ID]*copied{}, settings: p.Settings, tokens: storedFromProto(p.Tokens), notes: map[string]note{}, spared: p.Spared}
	for _, n := range p.Notes {
		c.notes[n.Key] = note{n.Size, n.Body, storedFromProto(n.Stored)}
	}
	for _, entry := range p.Tables {
		if c.tables[table.ID(entry.Id)], err = copiedFromProto(entry, p.Bundles); err != nil {
			return c, fmt.Errorf("the mirror's index, at the table with id %d: %w", entry.Id, err)
		}
	}
	return c, table.CheckKnown(p)
}

func copiedFromProto(p *pb.MirrorIndex_Table, bundles []string) (*copied, error) {
	t := &copied{storedRoot: p.Root, version: p.Version, headDigest: p.HeadDigest, bare: p.Bare, bareThrough: p.BareThrough}
	if p.Root != nil {
		root, err := table.Unmarshal(p.Root, table.RootFromProto)
		if err != nil {
			return nil, err
		}
		t.root = essentialsOf(&root)
	}
	var place int64
	var version uint64
	for i, step := range p.PieceBundles {
		if place += step; place < 0 || place >= int64(len(bundles)) || i >= len(p.PieceVersions) {
			return nil, table.ErrMalformed
		}
		version += p.PieceVersions[i]
		t.pieces = append(t.pieces, piece{bundles[place], version})
	}
	for _, each := range p.Parts {
		t.parts = append(t.parts, part{each.Object, each.Version})
	}
	if p.Behind != nil {
		if t.behind = (&moment{epoch: table.Epoch(p.Behind.Epoch)}); p.Behind.Time != 0 {
			t.behind.time = time.UnixMicro(p.Behind.Time).UTC()
		}
	}
	return t, table.CheckKnown(p)
}

func (o stored) proto() *pb.MirrorIndex_Stored {
	if o.Object == "" {
		return nil
	}
	return &pb.MirrorIndex_Stored{Object: o.Object, Sha256: o.SHA256}
}

func storedFromProto(p *pb.MirrorIndex_Stored) stored { return stored{p.GetObject(), p.GetSha256()} }
