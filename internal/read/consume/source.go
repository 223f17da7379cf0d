package consume

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// source is where one look at the catalog found a table's history and rows.
type source struct {
	*Config
	table.Snapshot
	manifest *archive.Manifest
}

// source reads all of a table's tail and its manifest.
func (all *Logs) source(ctx context.Context, name string) (*source, error) {
	snap, err := all.config.Catalog.Read(ctx, name, 0)
	if err != nil {
		return nil, err
	}
	m, err := all.config.Archive.Manifest(ctx, snap.Root)
	return &source{&all.config, snap, m}, err
}

// look is source for a log, whose view is then at least as new.
func (l *log) look(ctx context.Context) (*source, error) {
	began := time.Now()
	s, err := l.source(catalog.Showing(ctx), l.name)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.advance(s.ID, &s.Root, s.Tail, began) {
		l.replace(viewOf(&s.Snapshot, s.manifest), began)
	}
	if l.view.ID != s.ID {
		return nil, fmt.Errorf("%w: the name %s has just passed to another table", table.ErrUnavailable, l.name)
	}
	return s, nil
}

// read gives work a new look at the table, in one of the places for reads behind the head.
// It does so again if maintenance has deleted an object meanwhile.
func (l *log) read(ctx context.Context, work func(*source) error) error {
	const tries = 3
	release, err := l.behind.Await(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	for range tries {
		err = contain.Run(func() error {
			s, err := l.look(ctx)
			if err != nil {
				return err
			}
			return work(s)
		})
		if !errors.Is(err, store.ErrNotFound) {
			break
		}
	}
	return err
}

// mark is a version, and the value that a measure has after it, or about that.
type mark struct {
	version uint64
	value   int64
}

// fromPosition yields the records from the first on that ends above a position.
func (s *source) fromPosition(ctx context.Context, position int64) iter.Seq2[table.Record, error] {
	lo, hi := s.filesAround(table.RowID(position-s.Head.Rejects.Received), table.RowID(position))
	return s.search(ctx, table.Head.Position, position, lo, hi)
}

// fromRow does the same for a row's id.
func (s *source) fromRow(ctx context.Context, id table.RowID) iter.Seq2[table.Record, error] {
	lo, hi := s.filesAround(id, id)
	return s.search(ctx, func(h table.Head) int64 { return int64(h.NextRow) }, int64(id), lo, hi)
}

// fromTime yields those that were made at a time or later.
func (s *source) fromTime(ctx context.Context, microseconds int64) iter.Seq2[table.Record, error] {
	m := s.manifest
	return s.search(ctx, func(h table.Head) int64 { return h.Time }, microseconds-1, mark{version: m.Trimmed}, mark{m.Through, m.Head.Time})
}

// filesAround returns a version before that of one row, and one that is not before that of another.
func (s *source) filesAround(first, last table.RowID) (lo, hi mark) {
	m := s.manifest
	lo, hi = mark{version: m.Trimmed}, mark{m.Through, int64(m.Head.NextRow)}
	if i := sort.Search(len(m.Files), func(i int) bool { return m.Files[i].FirstRow > first }); i > 0 && m.Files[i-1].First > m.Trimmed {
		lo = mark{m.Files[i-1].First - 1, int64(m.Files[i-1].FirstRow)}
	}
	if i := sort.Search(len(m.Files), func(i int) bool { return m.Files[i].EndRow() > last }); i < len(m.Files) {
		hi = mark{m.Files[i].Last, int64(m.Files[i].EndRow())}
	}
	return lo, hi
}

// probeWrites is how far a search reads on from a guess that was too early. That is about two blocks of the history.
const probeWrites = 1500

// search yields the records from the first on after which a rising measure is above target. That one is above lo, and not above hi.
// Each guess waits for the store, so it interpolates, which takes one or two on steady traffic. Every third guess halves the range.
func (s *source) search(ctx context.Context, measure func(table.Head) int64, target int64, lo, hi mark) iter.Seq2[table.Record, error] {
	return func(yield func(table.Record, error) bool) {
		if s.manifest.Through == 0 || measure(s.manifest.Head) <= target {
			first := sort.Search(len(s.Tail), func(i int) bool { return measure(s.Tail[i].Head()) > target })
			slices.Values(s.Tail[first:])(func(r table.Record) bool { return yield(r, nil) })
			return
		}
		for probe, found := 1, false; !found && lo.version < s.Head.Version; probe++ {
			left := probeWrites
			for r, err := range s.Archive.History(ctx, s.Snapshot, guess(lo, hi, target, probe%3 == 0)) {
				limit.Yield(ctx)
				at := mark{r.Version, measure(r.Head())}
				if found = found || at.value > target && r.Version == lo.version+1; found || err != nil {
					if !yield(r, err) || err != nil {
						return
					}
				} else if at.value > target {
					hi = at
					break
				} else if lo, left = at, left-len(r.Writes); left < 0 {
					break
				}
			}
		}
	}
}

// guess returns the version after which to read. It aims a little early, since reading on is cheap.
func guess(lo, hi mark, target int64, halves bool) uint64 {
	if hi.version <= lo.version+2 {
		return lo.version
	}
	width, share := hi.version-2-lo.version, 0.5
	if !halves && hi.value > lo.value {
		share = min(max(float64(target-lo.value)/float64(hi.value-lo.value), 0), 1)
	}
	ahead := uint64(share * float64(width))
	return lo.version + ahead - min(ahead, 4+min(width/64, 32))
}

// piece is a write of which some rows are wanted.
type piece struct {
	position, milliseconds int64
	firstRow, endRow       table.RowID
	partitions             table.PartitionSet
}

// maxPieces bounds a plan.
const maxPieces = 64 << 10

// plan is the writes that have some partitions' records between two positions.
type plan struct {
	from, to       int64
	pieces         []piece
	rows           table.RowSet
	after, through uint64
	// withRemoved asks also for the rows that have been removed, as far as they are not being erased.
	withRemoved bool
	// asDelivered leaves out a keyed table's deleted rows too, which takes a look at all later versions.
	asDelivered bool
}

func (p *plan) add(r *table.Record, w table.Placed, partitions table.PartitionSet) {
	if len(p.pieces) == 0 {
		p.after = r.Version - 1
	}
	p.pieces, p.through = append(p.pieces, piece{w.Position, r.Time / 1000, w.FirstRow, w.EndRow(), partitions}), r.Version
}

// isUntold reports whether consumers get none of a version's rows. Kafka tells nobody of what has expired, and a consumer would take a tombstone for its producer's.
func (s *source) isUntold(r *table.Record) bool {
	return r.Kind == table.Expire && table.IsManaged(s.Root.Name)
}

// plan may stop short of to.
func (s *source) plan(ctx context.Context, from, to int64, wanted func(table.Placed) table.PartitionSet) (plan, error) {
	p := plan{from: from, to: min(to, s.Head.Position())}
	var ids table.RowSetBuilder
	for r, err := range s.fromPosition(ctx, from) {
		if err != nil {
			return p, err
		}
		for w := range r.Placed() {
			if len(p.pieces) == maxPieces {
				p.to = min(p.to, w.Position)
			}
			if s.isUntold(&r) || w.Rows == 0 || w.EndPosition() <= from || w.Position >= p.to {
				continue
			}
			partitions, first, end := w.Partitions(s.Root.Keyed), w.FirstRow, w.EndRow()
			if partitions&wanted(w) == 0 {
				continue
			}
			p.add(&r, w, partitions)
			if w.Rejects == 0 && w.ExtraLines == 0 { // Otherwise only the rows tell their positions.
				first, end = max(first, first+table.RowID(from-w.Position)), min(end, first+table.RowID(p.to-w.Position))
			}
			ids.AddRange(first, end)
		}
		if r.Head().Position() >= p.to {
			break
		}
	}
	p.rows = ids.Finish()
	return p, nil
}

// place is where a row is in the log.
type place struct {
	position, timestamp int64
	partition           int32
}

// placedRows is a batch of a table's columns, the same rows' Kafka columns, and each row's place. It is valid until the next.
type placedRows struct {
	*rows.Batch
	key    rows.Batch // those of the columns, in a keyed table
	kafka  []rows.Vector
	places []place
}

// rows yields some columns, which must include the key, of those of a plan's rows that the table still has.
func (s *source) rows(ctx context.Context, p *plan, columns table.Schema) iter.Seq2[*placedRows, error] {
	return func(yield func(*placedRows, error) bool) {
		if len(p.pieces) == 0 {
			return
		}
		unwanted := table.RowRange(s.firstRowAfter(p.after), s.endRowAt(p.through)).Without(p.rows)
		gone, err := s.undelivered(ctx, p.withRemoved)
		if err == nil && p.asDelivered && s.Root.Keyed {
			var deleted table.RowSets
			deleted, err = s.Scanner.Deleted(ctx, &s.Snapshot, s.manifest, p.after, p.rows)
			gone = append(gone, deleted...)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		out, pieces := new(placedRows), p.pieces
		for b, err := range s.scan(ctx, columns.WithKafka(), nil, nil, scan.Range{After: p.after, Through: p.through, Skip: append(gone, unwanted)}) {
			if err != nil {
				yield(nil, err)
				return
			}
			out.Batch, out.kafka = &rows.Batch{Schema: b.Schema[:len(columns)], Columns: b.Columns[:len(columns)], Rows: b.Rows}, b.Columns[len(columns):]
			if s.Root.Keyed {
				out.Schema, out.Columns = out.Schema.Writable(), append(slices.Clip(out.Columns), out.kafka[len(table.KafkaSchema)])
			}
			if pieces = out.place(pieces); !yield(out, nil) {
				return
			}
		}
	}
}

// firstRowAfter and endRowAt bound the ids of the stored rows of some versions.
func (s *source) firstRowAfter(version uint64) table.RowID {
	files := s.manifest.Files
	if i := sort.Search(len(files), func(i int) bool { return files[i].Last > version }); i < len(files) {
		return files[i].FirstRow
	}
	return s.Tail[0].FirstRow
}

func (s *source) endRowAt(version uint64) table.RowID {
	files := s.manifest.Files
	if i := sort.Search(len(files), func(i int) bool { return files[i].First > version }); i < len(files) {
		return files[i].FirstRow
	}
	return s.Head.NextRow
}

// undelivered returns the stored rows that consumers don't get, or with onlyHidden those that no version shows.
// A keyed table's consumers get every change until it is erased, but see plan.asDelivered.
func (s *source) undelivered(ctx context.Context, onlyHidden bool) (table.RowSets, error) {
	if onlyHidden || s.Root.Keyed {
		return s.Scanner.Removed(ctx, &s.Snapshot, s.manifest, 0)
	}
	return s.Scanner.Removed(ctx, &s.Snapshot, s.manifest, s.Head.Version)
}

// scan adds each row's id as the last column. In a keyed table, table.DeletedColumn comes before that.
func (s *source) scan(ctx context.Context, schema table.Schema, where, columns []string, r scan.Range) iter.Seq2[*rows.Batch, error] {
	selection, err := rows.NewSelection(schema, where, columns)
	if err != nil {
		return func(yield func(*rows.Batch, error) bool) { yield(nil, err) }
	}
	if selection = selection.WithRowID(); schema.IsKeyed() {
		selection = selection.OfChanges()
	}
	return s.Scanner.ReadRange(&s.Snapshot, s.manifest, selection, r).Batches(ctx)
}

func (b *placedRows) id(row int) table.RowID { return table.RowID(b.kafka[len(b.kafka)-1].Int(row)) }

// place fills in the places, and returns the pieces that may have later rows.
func (b *placedRows) place(pieces []piece) []piece {
	shifts, times, rawTimes := &b.kafka[table.KafkaShift], &b.kafka[table.KafkaTimestamp], &b.kafka[table.KafkaRawTimestamp]
	b.places, b.key = b.places[:0], rows.Batch{Schema: b.Schema.Key(), Rows: b.Rows}
	for _, c := range b.key.Schema {
		b.key.Columns = append(b.key.Columns, b.Columns[b.Schema.Field(c.ID)])
	}
	var text []byte
	for i := range b.Rows {
		id := b.id(i)
		for id >= pieces[0].endRow {
			pieces = pieces[1:]
		}
		p := &pieces[0]
		at := place{position: p.position + int64(id-p.firstRow), timestamp: p.milliseconds, partition: p.partitions.First()}
		if !shifts.IsNull(i) {
			at.position += shifts.Int(i)
		}
		if !times.IsNull(i) {
			at.timestamp = times.Int(i) / 1000
		} else if !rawTimes.IsNull(i) {
			at.timestamp = rawTimes.Int(i)
		}
		if p.partitions == table.KeyPartitions {
			text = rows.AppendKey(text[:0], b.key.Columns, i)
			at.partition = int32(table.Checksum(text) % table.Partitions)
		}
		b.places = append(b.places, at)
	}
	return pieces
}
