package mirror

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A bundle has the new records of many tables, and their writes' bytes. The first region stores each write several times, in
// hundreds of packs a second. Bundles have only the copy that landed, and are compressed.

const (
	bundleBytes = 8 << 20
	// fetchedBytes bounds the bundles that are filled together. A pack is read once for each such batch.
	fetchedBytes  = 256 << 20
	packsAtOnce   = 192
	bundlesAtOnce = 16
	// maxGap is how many unwanted bytes of a pack are read to save a request.
	maxGap = 512 << 10
	// inBundle stands in for the object of a write whose bytes are in the bundle's rows.
	inBundle = "."
	// bytesPerWrite is about what a write takes in its record.
	bytesPerWrite = 100
)

// draft is a bundle that is yet to be stored.
type draft struct {
	key    string
	runs   []run
	length int64 // of its rows
	weight int64
}

// run is some of the records of an advance.
type run struct {
	of      *advance
	records []table.Record
}

// isInPack reports whether a write has bytes outside its table's own prefix.
func isInPack(w *table.Write) bool { return w.File.Length > 0 && table.IsPack(w.File.Object) }

func hasBytesInPacks(r table.Record) bool {
	return slices.ContainsFunc(r.Writes, func(w table.Write) bool { return isInPack(&w) })
}

func lengthOf(r *table.Record) (n int64) {
	for i := range r.Writes {
		if isInPack(&r.Writes[i]) {
			n += r.Writes[i].File.Length
		}
	}
	return n
}

// bundle stores the advances' records, and gives each its pieces. A failure fails only the advances that it concerns.
func (s *session) bundle(ctx context.Context, advances []*advance) {
	// A bundle is garbage only once all its tables have had a checkpoint, so tables that are about as busy share one.
	slices.SortFunc(advances, func(a, b *advance) int { return cmp.Or(cmp.Compare(b.writes, a.writes), cmp.Compare(a.id, b.id)) })
	var batch []*draft
	var weight int64
	for _, d := range s.draftBundles(advances) {
		if batch, weight = append(batch, d), weight+d.weight; weight >= fetchedBytes {
			s.fill(ctx, batch)
			batch, weight = nil, 0
		}
	}
	s.fill(ctx, batch)
}

func (s *session) draftBundles(advances []*advance) (drafts []*draft) {
	var d *draft
	var busiest int
	for _, a := range advances {
		const muchQuieter = 8
		if d != nil && d.weight > bundleBytes/muchQuieter && a.writes < busiest/muchQuieter {
			d = nil
		}
		for first, i := 0, 0; i < len(a.records); i++ {
			if d == nil {
				d, busiest = &draft{key: s.newKey("bundle")}, a.writes
				drafts = append(drafts, d)
			}
			length := lengthOf(&a.records[i])
			d.length, d.weight = d.length+length, d.weight+length+bytesPerWrite*int64(len(a.records[i].Writes))
			isFull := d.weight >= bundleBytes
			if isFull || i+1 == len(a.records) {
				d.runs, first = append(d.runs, run{a, a.records[first : i+1]}), i+1
				a.next.pieces = append(a.next.pieces, piece{d.key, a.records[i].Version})
			}
			if isFull {
				d = nil
			}
		}
	}
	return drafts
}

// wanted is a write's bytes, and where they go.
type wanted struct {
	table.File
	into []byte
	by   *advance
}

// fill fetches the rows of some drafts, and stores them.
func (s *session) fill(ctx context.Context, drafts []*draft) {
	var all []wanted
	rows := make([][]byte, len(drafts))
	for i, d := range drafts {
		rows[i] = make([]byte, d.length)
		var at int64
		for _, run := range d.runs {
			for r := range run.records {
				run.records[r].Writes = slices.Clone(run.records[r].Writes) // The catalog's client may share them.
				for j := range run.records[r].Writes {
					if w := &run.records[r].Writes[j]; isInPack(w) {
						all = append(all, wanted{w.File, rows[i][at : at+w.File.Length], run.of})
						w.File.Object, w.File.Offset, at = inBundle, at, at+w.File.Length
					}
				}
			}
		}
	}
	s.fetch(ctx, all)
	var puts errgroup.Group
	puts.SetLimit(bundlesAtOnce)
	for i, d := range drafts {
		puts.Go(func() error {
			s.putBundle(ctx, d, rows[i])
			return nil
		})
	}
	_ = puts.Wait() // Each failure is an advance's.
}

func (s *session) putBundle(ctx context.Context, d *draft, rows []byte) {
	bundle := &pb.MirrorBundle{Rows: rows}
	for _, run := range d.runs {
		if run.of.failure() == nil {
			bundle.Pieces = append(bundle.Pieces, &pb.MirrorBundle_Piece{Table: uint64(run.of.id), Records: marshalRecords(run.records)})
		}
	}
	if len(bundle.Pieces) == 0 {
		return
	}
	if err := putCompressed(ctx, s.writer, d.key, table.Marshal(bundle)); err != nil {
		for _, run := range d.runs {
			run.of.fail(err)
		}
	}
}

func marshalRecords(records []table.Record) [][]byte {
	stored := make([][]byte, len(records))
	for i := range records {
		stored[i] = table.Marshal(records[i].Proto())
	}
	return stored
}

// fetch reads each pack once, unless the wanted writes lie far apart in it.
func (s *session) fetch(ctx context.Context, all []wanted) {
	slices.SortFunc(all, func(a, b wanted) int {
		return cmp.Or(strings.Compare(b.Object, a.Object), cmp.Compare(a.Offset, b.Offset))
	})
	var reads errgroup.Group
	reads.SetLimit(packsAtOnce)
	for len(all) > 0 {
		n, end := 1, all[0].Offset+all[0].Length
		for ; n < len(all) && all[n].Object == all[0].Object && all[n].Offset <= end+maxGap && end-all[0].Offset < stretchBytes; n++ {
			end = max(end, all[n].Offset+all[n].Length)
		}
		near := all[:n]
		reads.Go(func() error {
			s.fetchNear(ctx, near, end)
			return nil
		})
		all = all[n:]
	}
	_ = reads.Wait() // Each failure is an advance's.
}

// fetchNear reads some writes of one pack, of which the last ends at an offset.
func (s *session) fetchNear(ctx context.Context, near []wanted, end int64) {
	if !slices.ContainsFunc(near, func(w wanted) bool { return w.by.failure() == nil }) {
		return
	}
	start := near[0].Offset
	body, err := s.source.Store.Get(ctx, near[0].Object, start, end-start)
	for _, w := range near {
		if err != nil && !isLost(err) {
			w.by.fail(err)
			continue
		}
		if err == nil {
			copy(w.into, body[w.Offset-start:])
		}
		if table.Checksum(w.into) != w.Checksum && w.by.failure() == nil {
			// This also finds a write that has been salvaged, or that another pack store has undamaged.
			own, err := s.source.archive.ReadWrite(ctx, w.File)
			copy(w.into, own)
			w.by.fail(err)
		}
	}
}
