package scan

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/rowcache"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// plan says which bytes of a table are wanted.
type plan struct {
	order table.SortOrder // only for the making of a sorted copy

	table          table.ID
	files          []table.DataFile
	tail           []table.Record
	after, through uint64
	selection      *rows.Selection
	removed        table.RowSets  // rows that are not wanted
	within         rowcache.Range // as in a Result
	wholeIndex     bool           // fetch each data file's index in full, as a compaction needs it
	cached         bool           // keep what is fetched in the cache
	window         int64          // see ahead
	large          *limit.Limit   // likewise
	packsUntil     *time.Time     // see archived.go; nil if it always reads packs
	previewed      *previewed     // may be nil
	lookup         *lookup        // nil unless it is one
	removedBy      uint64         // as in a Result
	places         places         // what the index has said about the files
	inFiles        rowcache.Found // what the row cache has said about the files
}

func (p *plan) overlaps(first, last uint64) bool { return last > p.after && first <= p.through }

// allRemoved reports whether none of the ids from first to end-1 is wanted.
func (p *plan) allRemoved(first, end table.RowID) bool {
	if p.within.End != 0 && (end <= p.within.First || first >= p.within.End) {
		return true
	}
	// A few ids, or else counting, nearly always settle it.
	const samples = 64
	for id := first; id < end; id += 1 + (end-first)/samples {
		if !p.removed.Has(id) {
			return false
		}
	}
	return len(p.removed) > 0 && p.removed.CountWithin(first, end) >= int64(end-first) && p.removed.Cover(table.RowRange(first, end))
}

// part is checked bytes: of one row group, or else of the files of some consecutive writes.
type part struct {
	*opened
	group  *rows.Group
	among  table.RowSpans // see rows.Reader
	places []rows.Place   // of the writes
	next   table.RowID    // the id after their last row's
	data   [][]byte       // the group's chunks, or the writes' files
}

// opened is a data file with what it takes to choose among its row groups.
type opened struct {
	file    *table.DataFile
	footer  *rows.Footer
	stripes [][]byte
	cached  *part // if set, the row cache has had all that is needed of the file, and there is nothing else
}

// A part of the tail has at most so many writes, and ends once it has so many bytes. It takes
// one exchange with the peer cache, or else so many requests to the store at a time.
const (
	partWrites   = 512
	partBytes    = 1 << 20
	partRequests = 64
)

// requestsFor returns as how many requests a part of the tail counts. A busy table's writes share few packs. If each write counted,
// its readers would have too few parts in flight ever to catch up. The least keeps them from asking a peer for very much at once.
func requestsFor(writes []*table.Write) int64 {
	const least = partRequests / 4
	packs := 0
	for i, w := range writes {
		if i == 0 || w.File.Object != writes[i-1].File.Object {
			packs++
		}
	}
	return int64(min(max(packs, least), len(writes), partRequests))
}

// parts yields, in version order, all that may hold a row that p wants.
func (s *Scanner) parts(ctx context.Context, p plan) iter.Seq2[*part, error] {
	parts := ahead(ctx, s.spare, p.large, p.window, func(ctx context.Context, add func(job[*part]) error) error {
		for o, err := range s.open(ctx, &p) {
			if err == nil {
				err = s.planGroups(&p, o, add)
			}
			if err != nil {
				return err
			}
		}
		return s.planTail(ctx, &p, add)
	})
	return func(yield func(*part, error) bool) {
		s.findInFiles(ctx, &p)
		if cached, ok := s.allCached(ctx, &p); ok {
			for _, next := range cached {
				if !yield(next, nil) {
					break
				}
			}
			return
		}
		if !p.isBrief() {
			defer tuning.Busy()()
		}
		parts(yield)
	}
}

// isBrief reports whether the work takes about a millisecond at most. Followers cause such
// reads all the time, and changing the number of cores for them would stop the world each time.
func (p *plan) isBrief() bool {
	const briefRows, briefBytes = 2048, 128 << 10
	if slices.ContainsFunc(p.files, func(f table.DataFile) bool { return p.overlaps(f.First, f.Last) }) {
		return false
	}
	var count, bytes int64
	for _, w := range p.writes {
		if count, bytes = count+w.Rows, bytes+w.File.Length; count > briefRows || bytes > briefBytes {
			return false
		}
	}
	return true
}

// open fetches the footers and stripes of all wanted files side by side, so that a lookup
// waits for the store about as long in a hundred files as in one.
func (s *Scanner) open(ctx context.Context, p *plan) iter.Seq2[*opened, error] {
	// Not in p.large: a read that waited there for a row group while it held a footer could deadlock.
	// Compactions, which have no p.large, must not wait behind reads.
	footers := s.footers
	if p.large == nil {
		footers = nil
	}
	return ahead(ctx, s.spare, footers, p.window, func(ctx context.Context, add func(job[*opened]) error) error {
		files, err := s.wantedFiles(ctx, p)
		if err != nil {
			return err
		}
		for _, w := range files {
			if w.cached != nil {
				if err := add(job[*opened]{run: func(context.Context) (*opened, error) { return &opened{cached: w.cached}, nil }}); err != nil {
					return err
				}
				continue
			}
			f := w.DataFile
			extents := append(p.stripes(f), f.Footer)
			err := add(job[*opened]{bytes: length(extents) + parsedSize(f), requests: 2, run: func(ctx context.Context) (*opened, error) {
				if w.early != nil {
					return w.early()
				}
				return s.openFile(ctx, f, extents, p.cached)
			}})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// stripes returns the parts of a file's own index that p needs.
func (p *plan) stripes(f *table.DataFile) []table.Extent {
	switch {
	case p.wholeIndex:
		return rows.Index(f)
	case p.isLocatedIn(f):
		return nil
	}
	return p.selection.Stripes(f)
}

// parsedSize is about what f's footer takes once it is parsed, or zero if that is too little to count.
func parsedSize(f *table.DataFile) int64 {
	if f.Footer.Length <= largeFooter {
		return 0
	}
	return parsedFooterRatio * f.Footer.Length
}

// openFile takes the extents of some stripes and, last, of the footer.
func (s *Scanner) openFile(ctx context.Context, f *table.DataFile, extents []table.Extent, cached bool) (*opened, error) {
	last, key := len(extents)-1, cacheKey{f.Object, f.Footer}
	footer, known := s.parsed.Get(key)
	if known {
		extents = extents[:last]
	}
	data, err := s.fetcher.fetch(ctx, f.Object, extents, cached)
	if err != nil {
		return nil, err
	}
	if !known {
		if footer, err = rows.ParseFooter(f, bytes.Clone(data[last])); err != nil {
			return nil, fmt.Errorf("%s: %w", f.Object, err)
		}
		if cached && parsedSize(f) == 0 {
			s.parsed.Add(key, footer, parsedFooterRatio*f.Footer.Length)
		}
	}
	return &opened{file: f, footer: footer, stripes: data[:last]}, nil
}

func (s *Scanner) planGroups(p *plan, o *opened, add func(job[*part]) error) error {
	if o.cached != nil {
		return addCached(o.cached, add)
	}
	for i := range o.footer.Groups {
		g := &o.footer.Groups[i]
		among := p.places.rows.Overlapping(g.Span())
		ruledOut := p.places.asked && len(among) == 0
		if ruledOut || !p.overlaps(g.First, g.Last) || !p.selection.NeedsGroup(g, o.stripes) || p.allRemoved(g.FirstRow, g.EndRow) {
			continue
		}
		if cached, ok := p.cachedPart(&p.inFiles, g.FirstRow, g.EndRow, int64(g.Rows)); ok {
			if err := addCached(cached, add); err != nil {
				return err
			}
			continue
		}
		extents := p.selection.Chunks(g)
		// Large groups stay out of the cache, unless lookups keep coming back to them: one scan would push out all that those need.
		cached := p.cached && length(extents) <= maxCachedSize
		often := !cached && p.isLocatedIn(o.file) && s.isOftenWanted(o.file.Object, g, extents)
		err := add(job[*part]{bytes: length(extents), requests: 1, run: func(ctx context.Context) (*part, error) {
			data, err := s.fetcher.fetch(ctx, o.file.Object, extents, cached)
			if often && err == nil {
				s.keepChunks(o.file.Object, extents, data)
			}
			return &part{opened: o, group: g, among: among, data: data}, err
		}})
		if err != nil {
			return err
		}
	}
	if parsedSize(o.file) == 0 {
		return nil
	}
	// The groups keep the footer in memory, and its room is given back on return. An empty
	// part that needs the whole window makes that wait until they have all been consumed.
	return add(job[*part]{requests: p.window/requestWeight + 1, run: func(context.Context) (*part, error) { return new(part), nil }})
}

func (s *Scanner) planTail(ctx context.Context, p *plan, add func(job[*part]) error) error {
	found, all := s.findInTail(ctx, p), p.tailRows()
	if cached, ok := p.cachedPart(&found, all.First, all.End, int64(all.End-all.First)); ok {
		return addCached(cached, add)
	}
	var places []rows.Place
	var writes []*table.Write
	var bytes int64
	flush := func() error {
		next, its := &part{places: places, next: places[len(places)-1].FirstRow + table.RowID(writes[len(writes)-1].Rows)}, writes
		j := job[*part]{bytes: bytes, requests: requestsFor(its), run: func(ctx context.Context) (_ *part, err error) {
			next.data, err = s.fetchTailPart(ctx, p, its)
			return next, err
		}}
		places, writes, bytes = nil, nil, 0
		return add(j)
	}
	most, left := partWrites, countWrites(p.wantedTail())
	if p.window <= glanceWindow {
		most = partRequests
	}
	for place, w := range p.writes {
		if cached, ok := p.cachedPart(&found, place.FirstRow, place.FirstRow+table.RowID(w.Rows), w.Rows); ok && cached == nil {
			continue
		}
		if places == nil && p.lookup == nil {
			expected := min(left, most)
			places, writes, left = make([]rows.Place, 0, expected), make([]*table.Write, 0, expected), left-expected
		}
		places, writes, bytes = append(places, place), append(writes, w), bytes+w.File.Length
		if len(writes) == most || bytes >= partBytes {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	if len(writes) == 0 {
		return nil
	}
	return flush()
}

func countWrites(records []table.Record) (n int) {
	for i := range records {
		n += len(records[i].Writes)
	}
	return n
}

// writes yields the wanted writes of the tail, each with its place.
func (p *plan) writes(yield func(rows.Place, *table.Write) bool) {
	for i := range p.tail {
		r := &p.tail[i]
		if !p.overlaps(r.Version, r.Version) {
			continue
		}
		place := rows.Place{Version: r.Version, FirstRow: r.FirstRow}
		for j := range r.Writes {
			end := place.FirstRow + table.RowID(r.Writes[j].Rows)
			if end > place.FirstRow && !p.allRemoved(place.FirstRow, end) && !yield(place, &r.Writes[j]) {
				return
			}
			place.FirstRow = end
		}
	}
}

func extentOf(f *table.File) table.Extent {
	return table.Extent{Offset: f.Offset, Length: f.Length, Checksum: f.Checksum}
}

func keyOf(f *table.File) cacheKey { return cacheKey{f.Object, extentOf(f)} }

func length(extents []table.Extent) (n int64) {
	for _, e := range extents {
		n += e.Length
	}
	return n
}
