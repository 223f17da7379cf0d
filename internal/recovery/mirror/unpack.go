package mirror

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Unpacking turns each bundle into a pack, with the rows that the cut still needs and with their records as a part of the version log.
// The store then holds every table as any cluster's does, and would give it back even if the new catalog were lost at once.

const unpackedAtOnce = 32

// unpacker gathers the tails of a cut.
type unpacker struct {
	store store.Store
	head  *head
	cut   *cut

	mu      sync.Mutex
	records map[table.ID][]table.Record
}

// unpackTables gives b the cut's tables. One whose tail the store has lost a part of is among b.Unreadable instead.
func unpackTables(ctx context.Context, s store.Store, h *head, c *cut, b *backup.Backup) error {
	u := &unpacker{store: s, head: h, cut: c, records: map[table.ID][]table.Record{}}
	needs := map[string]map[table.ID]bool{}
	for id, t := range c.tables {
		for _, p := range t.pieces {
			if needs[p.bundle] == nil {
				needs[p.bundle] = map[table.ID]bool{}
			}
			needs[p.bundle][id] = true
		}
	}
	bundles, reading := errgroup.WithContext(ctx)
	bundles.SetLimit(unpackedAtOnce)
	for key, tables := range needs {
		bundles.Go(func() error { return u.unpack(reading, key, tables) })
	}
	if err := bundles.Wait(); err != nil {
		return err
	}
	rest := table.Log{RestoredIn: h.RestoredIn}
	for _, id := range slices.Sorted(maps.Keys(c.tables)) {
		if !c.has(id) {
			continue
		}
		snap, isWhole, err := u.assemble(id)
		if err != nil {
			return fmt.Errorf("the table with id %d: %w", id, err)
		}
		for _, record := range c.tables[id].bare {
			rest.Entries = append(rest.Entries, table.LogEntry{Table: id, Record: record})
		}
		if !isWhole {
			b.Unreadable = append(b.Unreadable, id)
			continue
		}
		if b.Tables = append(b.Tables, snap); snap.Root.Manifest == "" {
			rest.Entries = append(rest.Entries, snap.FirstRootEntry())
		}
	}
	return s.Put(ctx, packKey(h.Epoch, "rest", 0), rest.Marshal())
}

// packKey names a pack whose part of the log starts at an offset. It is before any pack of the first region's in that epoch, and has no stamp.
func packKey(e table.Epoch, name string, logOffset int) string {
	return table.WithLog(table.PackPrefix+table.Position{Epoch: e}.String()+"-mirror-"+name, logOffset)
}

// unpack passes over a bundle that is lost.
func (u *unpacker) unpack(ctx context.Context, key string, tables map[table.ID]bool) error {
	body, err := getCompressed(ctx, u.store, key)
	if isLost(err) {
		return nil
	} else if err != nil {
		return err
	}
	bundle, err := table.Unmarshal(body, func(p *pb.MirrorBundle) (*pb.MirrorBundle, error) { return p, table.CheckKnown(p) })
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	records := map[table.ID][]table.Record{}
	var pack []byte
	var moved []*table.File
	for _, piece := range bundle.Pieces {
		id := table.ID(piece.Table)
		if !tables[id] {
			continue
		}
		if records[id], err = unmarshalAfter(piece.Records, u.cut.tables[id].root.Through); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
		for _, f := range filesInBundle(records[id]) {
			isInside := f.Offset >= 0 && f.Length >= 0 && f.Offset <= int64(len(bundle.Rows))-f.Length
			if !isInside || table.Checksum(bundle.Rows[f.Offset:][:f.Length]) != f.Checksum {
				return nil
			}
			pack, f.Offset, moved = append(pack, bundle.Rows[f.Offset:][:f.Length]...), int64(len(pack)), append(moved, f)
		}
	}
	// The pack keeps the bundle's epoch, by which garbage collection knows how old its values are.
	_, made, _ := table.ParseMirrorKey(key)
	name, _, _ := strings.Cut(strings.TrimPrefix(key, table.MirrorPrefix), ".")
	packed := packKey(made, name, len(pack))
	for _, f := range moved {
		f.Object = packed
	}
	log := table.Log{RestoredIn: u.head.RestoredIn}
	for _, id := range slices.Sorted(maps.Keys(records)) {
		for _, record := range marshalRecords(records[id]) {
			log.Entries = append(log.Entries, table.LogEntry{Table: id, Record: record})
		}
	}
	if err := u.store.Put(ctx, packed, append(pack, log.Marshal()...)); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, some := range records {
		u.records[id] = append(u.records[id], some...)
	}
	return nil
}

// unmarshalAfter leaves out the records up to a version.
func unmarshalAfter(stored [][]byte, version uint64) (records []table.Record, _ error) {
	for _, each := range stored {
		r, err := table.Unmarshal(each, table.RecordFromProto)
		if err != nil {
			return nil, err
		} else if r.Version > version {
			records = append(records, r)
		}
	}
	return records, nil
}

func filesInBundle(records []table.Record) (files []*table.File) {
	for i := range records {
		for j := range records[i].Writes {
			if f := &records[i].Writes[j].File; f.Object == inBundle {
				files = append(files, f)
			}
		}
	}
	return files
}

func (u *unpacker) assemble(id table.ID) (snap table.Snapshot, isWhole bool, err error) {
	t := u.cut.tables[id]
	snap = table.Snapshot{ID: id, Epoch: u.head.Epoch}
	if snap.Root, err = table.Unmarshal(t.storedRoot, table.RootFromProto); err != nil {
		return snap, false, err
	}
	if snap.Tail, err = unmarshalAfter(t.bare, snap.Root.Through); err != nil {
		return snap, false, err
	}
	snap.Tail = append(snap.Tail, u.records[id]...)
	delete(u.records, id)
	slices.SortFunc(snap.Tail, func(a, b table.Record) int { return cmp.Compare(a.Version, b.Version) })
	for i := range snap.Tail {
		if snap.Tail[i].Version != snap.Root.Through+1+uint64(i) {
			return snap, false, nil
		}
		snap.Head = snap.Tail[i].Head()
	}
	return snap, snap.Head.Version == t.version, nil
}
