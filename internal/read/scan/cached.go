package scan

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/rowcache"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// A lookup is a read with "eq" or "in" on a column that has keys. It goes through the table's files, their row groups and
// the tail like any read, but asks the index and the row cache about each of those first. If they can tell all its rows, nothing is fetched.

const (
	// A write is cached if it has at most so many bytes, and about so many once one column is decoded.
	maxCachedWrite, maxCachedColumn = 512 << 10, 2 << 20
	// indexedRows bounds the work of the first lookups in a column, which find no index for it.
	indexedRows = 256 << 10
)

// ErrNoLookup is the answer to Query.LookupOnly.
var ErrNoLookup = errors.New("the read is no lookup")

// lookup is a read's dealings with the row cache and the index.
type lookup struct {
	key    rowcache.Key
	sought []rows.Sought
	filled chan struct{} // closed once the cache has been given the tail; nil if it had that already
}

// beginLookup returns nil unless the read is one. It starts to bring the tail into the cache, which then overlaps with the waits for files.
func (s *Scanner) beginLookup(ctx context.Context, snap *table.Snapshot, q *Query) *lookup {
	if len(q.Where) == 0 || q.Version != nil || q.AsOf != nil || q.Content != table.OfRows || s.rows.Limit() == 0 {
		return nil
	}
	if table.MayNameKafka(q.Columns, q.Where, []string{q.By}) {
		return nil
	}
	selection, err := rows.NewSelection(snap.Root.Schema, q.Where, nil)
	if err != nil {
		return nil
	}
	l := &lookup{key: snap.RowSpace(), sought: selection.Sought()}
	if len(l.sought) == 0 {
		return nil
	}
	if tail := (&plan{tail: snap.Tail, after: q.After, through: snap.Head.Version}); len(s.rows.Missing(l.key, tail.tailRows())) > 0 {
		l.filled = make(chan struct{})
		contain.Go(func() {
			defer close(l.filled)
			s.fillTail(ctx, l.key, tail)
		})
	}
	return l
}

func isCacheable(w *table.Write) bool {
	const valueSize = 32 // with its key, and its number
	return w.File.Length <= maxCachedWrite && w.Rows*valueSize+w.DataSize <= maxCachedColumn
}

// wantedTail returns the records of the wanted versions.
func (p *plan) wantedTail() []table.Record {
	tail := p.tail[:sort.Search(len(p.tail), func(i int) bool { return p.tail[i].Version > p.through })]
	return tail[sort.Search(len(tail), func(i int) bool { return tail[i].Version > p.after }):]
}

// tailRows returns the ids of the rows that the wanted versions of the tail have added.
func (p *plan) tailRows() rowcache.Range {
	tail := p.wantedTail()
	if len(tail) == 0 {
		return rowcache.Range{}
	}
	return rowcache.Range{First: tail[0].FirstRow, End: tail[len(tail)-1].Head().NextRow}
}

// around returns a plan of just those records of the tail that have any of some of its rows.
func (p *plan) around(r rowcache.Range) *plan {
	tail := p.tail[:sort.Search(len(p.tail), func(i int) bool { return p.tail[i].FirstRow >= r.End })]
	from := sort.Search(len(tail), func(i int) bool { return tail[i].FirstRow > r.First })
	return &plan{tail: tail[max(from-1, 0):], after: p.after, through: p.through}
}

// sought spares a lookup the removed rows, of which a busy key in a keyed table has thousands.
func (p *plan) sought() []rows.Sought {
	if len(p.removed) == 0 {
		return p.lookup.sought
	}
	sought := slices.Clone(p.lookup.sought)
	sought[0].Without = p.removed
	return sought
}

// narrowed returns those of some rows that p may want.
func (p *plan) narrowed(r rowcache.Range) rowcache.Range {
	if p.within.End != 0 {
		return r.And(p.within)
	}
	return r
}

// findInFiles asks the index about the wanted files, and then the cache about the rows that are left.
func (s *Scanner) findInFiles(ctx context.Context, p *plan) {
	if p.lookup == nil {
		return
	}
	span := rowcache.Range{First: never}
	for i := range p.files {
		if f := &p.files[i]; p.overlaps(f.First, f.Last) {
			span = rowcache.Range{First: min(span.First, f.FirstRow), End: max(span.End, f.EndRow())}
		}
	}
	p.places = s.findPlaces(ctx, p, p.narrowed(span))
	p.inFiles = s.rows.Find(ctx, p.lookup.key, p.places.rows, p.sought(), indexedRows)
}

// findInTail asks the cache about the tail, once it has been given that.
func (s *Scanner) findInTail(ctx context.Context, p *plan) rowcache.Found {
	if p.lookup == nil {
		return rowcache.Found{}
	}
	if p.lookup.filled != nil {
		began := time.Now()
		select {
		case <-p.lookup.filled:
		case <-ctx.Done():
		}
		limit.Waited(ctx, began)
	}
	// The tail has no filters in the store, so every lookup needs it whether or not it matches.
	s.rows.Touch(p.lookup.key, p.tailRows())
	return s.rows.Find(ctx, p.lookup.key, table.SpansOf(p.narrowed(p.tailRows())), p.sought(), math.MaxInt) // To index a write costs less than to read it.
}

// cachedPart returns all that may match of the rows from first to end-1, or nil if none does. It is false if they must be fetched.
// The table has only so many of them left. If any have been erased, the cache can't tell which, and is believed only if it has no match.
func (p *plan) cachedPart(found *rowcache.Found, first, end table.RowID, left int64) (cached *part, ok bool) {
	pieces, ok := found.In(rowcache.Range{First: first, End: end})
	if mayBeErased := left != int64(end-first) && len(pieces) > 0; !ok || mayBeErased {
		return nil, false
	}
	for _, piece := range pieces {
		if !p.overlaps(piece.Version, piece.Version) {
			continue
		}
		if cached == nil {
			cached = new(part)
		}
		cached.places, cached.data, cached.next = append(cached.places, piece.Place), append(cached.data, piece.File), piece.EndRow()
	}
	return cached, true
}

// addCached gives a part, unless it is nil, its place among those that are being fetched.
func addCached(cached *part, add func(job[*part]) error) error {
	if cached == nil {
		return nil
	}
	return add(job[*part]{run: func(context.Context) (*part, error) { return cached, nil }})
}

// allCached returns the parts of a lookup that need fetch nothing. It is false for any other read, and waits for nothing if files must be fetched.
func (s *Scanner) allCached(ctx context.Context, p *plan) (parts []*part, ok bool) {
	take := func(found *rowcache.Found, first, end table.RowID, left int64) bool {
		cached, ok := p.cachedPart(found, first, end, left)
		if cached != nil {
			parts = append(parts, cached)
		}
		return ok
	}
	if p.lookup == nil {
		return nil, false
	}
	for i := range p.files {
		if f := &p.files[i]; p.overlaps(f.First, f.Last) && !take(&p.inFiles, f.FirstRow, f.EndRow(), f.Rows) && !p.allRemoved(f.FirstRow, f.EndRow()) {
			return nil, false
		}
	}
	r := p.tailRows()
	ok = r.First == r.End || take(new(s.findInTail(ctx, p)), r.First, r.End, int64(r.End-r.First))
	return parts, ok
}
