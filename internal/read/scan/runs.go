package scan

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// This file makes the runs of the index in memory, from the data files. Lookups set that going, and never wait for it.
//
// Each whole block of rowindex.BlockRows ids gets one run. The rows after the last whole block are usually in the row cache.
// If they are not, they get runs too, each less than half as long as the one before.

const (
	// A run is made again once one in worstDeadShare of its rows has been removed. Each of those can cost a request in vain.
	worstDeadShare = 8
	// One step makes up to so many runs for each that can be made at once. The next goes by a newer manifest.
	runsPerCore = 8
	// The making of a run takes up to so much memory, and all of them together a tenth of the node's.
	makingBytes, makingShare = 64 << 20, 10
	runWindow                = 8 << 20
	// Thousands of lookups a second in a table without runs would use up all reads that the store allows it. Neither its runs
	// nor its checkpoints could then be made. So they have maxAsking requests in flight at most, which is about 1,000 a second.
	maxAsking, askingWait = 64, time.Second
)

var errBeingIndexed = fmt.Errorf("%w: it is still indexing this table, and has too many lookups to do without that", table.ErrBusy)

type indexer struct {
	index *rowindex.Index
	// At most atOnce runs are made at a time. That leaves half of the cores to others.
	atOnce int
	making *semaphore.Weighted
	// wanted counts the lookups of the row groups that were needed last, as many as half of the cache of stored bytes could hold.
	wanted      *lru.Cache[cacheKey, int]
	largestKept int64
	// asking bounds the requests to lookup indexes for rows that are about to get runs.
	asking *limit.Limit
}

func newIndexer(index *rowindex.Index, extentBytes int64) *indexer {
	atOnce := max(min(tuning.Cores/2, int(tuning.Memory()/makingShare/makingBytes)), 1)
	return &indexer{
		index: index, atOnce: atOnce, making: semaphore.NewWeighted(int64(atOnce)), largestKept: extentBytes / 8,
		asking: limit.New(maxAsking, askingWait, errBeingIndexed),
		wanted: lru.New[cacheKey, int](lru.Config{Bytes: extentBytes / 2, MaxIdle: idleLife, Sweeps: true}),
	}
}

// tendIndex counts so many lookups like l, and may start to spend what they have earned. src must have its manifest.
func (s *Scanner) tendIndex(src *source, l *lookup, lookups int64) {
	for i := range l.sought {
		key := l.keyOf(&l.sought[i])
		credit, mustTend := s.indexer.index.Use(key, lookups)
		if !mustTend {
			continue
		}
		t := &tender{Scanner: s, name: src.Root.Name, key: key, column: l.sought[i].Column, manifest: src.manifest}
		contain.Go(func() {
			var indexed int64
			defer func() { s.indexer.index.Tended(key, indexed) }()
			ctx, cancel := store.WithTimeout(context.Background(), s.fetcher.store, requestTimeout)
			defer cancel()
			indexed = t.tend(ctx, credit)
		})
	}
}

// tender brings the runs of one column a step nearer to one manifest.
type tender struct {
	*Scanner
	name     string
	key      rowindex.Key
	column   table.Column
	manifest *archive.Manifest
	removed  table.RowSets // as of that
}

// tend returns how many rows it has indexed. It leaves any error to the reads, which meet it too.
func (t *tender) tend(ctx context.Context, credit int64) (indexed int64) {
	// Whatever else happens, no hash of an erased value stays.
	defer t.indexer.index.Drop(t.key, t.hasErased)
	if m := t.manifest; m.Removed.Rows() > 0 {
		var err error
		if t.removed, err = t.archive.RemovedAt(ctx, m, m.Through); err != nil {
			return 0
		}
	}
	wanted, most := t.wantedRuns(), runsPerCore*t.indexer.atOnce
	if wanted = wanted[:min(len(wanted), most)]; t.indexer.index.IsBusy(t.key) {
		// Nodes that all lack the runs then make different ones first, and copy the others.
		rand.Shuffle(len(wanted), func(i, j int) { wanted[i], wanted[j] = wanted[j], wanted[i] })
	}
	var group contain.Group
	var made atomic.Int64
	group.SetLimit(t.indexer.atOnce)
	for _, span := range wanted {
		cost := t.rowsIn(span)
		if credit -= cost; credit < 0 {
			break
		}
		group.Go(func() error {
			if !t.indexer.index.HasRoom(t.key, span, rowindex.BytesFor(cost)) {
				return nil
			}
			run, err := t.makeRun(ctx, span)
			if err == nil && t.indexer.index.Add(t.key, run) {
				made.Add(max(cost, 1))
			}
			return err
		})
	}
	_ = group.Wait()
	return made.Load()
}

// wantedRuns returns the spans that should get a new run, newest first.
func (t *tender) wantedRuns() (wanted []table.RowSpan) {
	files, runs := t.manifest.Files, t.indexer.index.Runs(t.key)
	if len(files) == 0 {
		return nil
	}
	all := table.RowSpan{First: files[0].FirstRow, End: files[len(files)-1].EndRow()}
	for end := all.End; end > all.First; {
		first := (end - 1) / rowindex.BlockRows * rowindex.BlockRows
		block, isWhole := table.RowSpan{First: max(first, all.First), End: end}, end-first == rowindex.BlockRows
		its := runs.Overlapping(block)
		switch end = first; {
		case len(t.filesIn(block)) == 0 || slices.ContainsFunc(its, t.isLater):
		case slices.ContainsFunc(its, t.isStale):
			wanted = append(wanted, block)
		case isWhole:
			if len(its) != 1 || its[0].And(block) != block {
				wanted = append(wanted, block)
			}
		default:
			if span, ok := t.wantedAtEnd(block, its); ok {
				wanted = append(wanted, span)
			}
		}
	}
	return wanted
}

// wantedAtEnd takes the rows after the last whole block, and their runs.
func (t *tender) wantedAtEnd(block table.RowSpan, runs rowindex.Runs) (span table.RowSpan, ok bool) {
	gaps := table.SpansOf(block).Without(runs.Spans())
	if len(gaps) == 0 {
		return span, false
	}
	span = table.RowSpan{First: gaps[0].First, End: block.End}
	if len(t.rows.Missing(t.key.RowSpace, span)) == 0 {
		return span, false
	}
	for _, r := range slices.Backward(runs) {
		if r.End <= span.First && r.Len() > 2*span.Len() {
			break
		}
		span.First = min(span.First, r.First)
	}
	return span, true
}

func (t *tender) filesIn(span table.RowSpan) []table.DataFile {
	files := t.manifest.Files
	files = files[:sort.Search(len(files), func(i int) bool { return files[i].FirstRow >= span.End })]
	return files[sort.Search(len(files), func(i int) bool { return files[i].EndRow() > span.First }):]
}

// rowsIn returns about how many rows must be read for a span.
func (t *tender) rowsIn(span table.RowSpan) (n int64) {
	files := t.filesIn(span)
	for i := range files {
		f := files[i].LiveOrSelf()
		n += int64(float64(f.Rows) * float64(f.Span().And(span).Len()) / float64(max(f.Span().Len(), 1)))
	}
	return n
}

// erasedIn returns a digest that is 0 if the files have all ids of a span, and that changes whenever they lose one.
// Erasure leaves either a new file with holes, or more ids that lie between files.
func (t *tender) erasedIn(span table.RowSpan) uint64 {
	files, between, digest := t.filesIn(span), span.Len(), uint64(0)
	for i := range files {
		if between -= files[i].Span().And(span).Len(); files[i].Holes > 0 {
			h := fnv.New64a()
			_, _ = fmt.Fprint(h, digest, files[i].Object)
			digest = h.Sum64()
		}
	}
	return digest + uint64(between)
}

func (t *tender) isLater(r *rowindex.Run) bool { return r.Through > t.manifest.Through }

func (t *tender) hasErased(r *rowindex.Run) bool {
	return !t.isLater(r) && r.Erased != t.erasedIn(r.RowSpan)
}

func (t *tender) isStale(r *rowindex.Run) bool {
	return t.hasErased(r) || len(t.removed) > 0 && t.removed.CountWithin(r.First, r.End)-r.Removed > r.Rows/worstDeadShare
}

// makeRun does not take turns with reads, as by limit.Yield. Hundreds of lookups that are slow for want of the run would leave it no time.
func (t *tender) makeRun(ctx context.Context, span table.RowSpan) (*rowindex.Run, error) {
	if err := t.indexer.making.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.indexer.making.Release(1)
	if t.CopyRun != nil && span.End%rowindex.BlockRows == 0 {
		if run := t.CopyRun(ctx, t.name, t.key, span.End); run != nil && run.First <= span.First && !t.isStale(run) {
			return run, nil
		}
	}
	defer tuning.Busy()()
	about := rowindex.About{RowSpan: span, Through: t.manifest.Through, Removed: t.removed.CountWithin(span.First, span.End), Erased: t.erasedIn(span)}
	builder := rowindex.NewBuilder(about, t.rowsIn(span))
	keys := rows.GroupKeys{Column: t.column, Removed: t.removed, Reserve: func(bytes int64) (func(), error) { return t.decoded.Take(ctx, bytes) }}
	groups := ahead(ctx, t.spare, t.fetched, runWindow, func(ctx context.Context, add func(job[*part]) error) error {
		return t.planRun(ctx, span, !about.IsWhole(), add)
	})
	for p, err := range groups {
		if err == nil {
			err = keys.EachKey(p.group, p.data, func(keys []uint64, ids []int64) {
				builder.Add(keys, ids)
				runtime.Gosched()
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return builder.Finish(runtime.Gosched), nil
}

func (t *tender) planRun(ctx context.Context, span table.RowSpan, fromLiveCopies bool, add func(job[*part]) error) error {
	files := ahead(ctx, t.spare, nil, runWindow, func(_ context.Context, add func(job[*opened]) error) error {
		for _, f := range t.filesIn(span) {
			if fromLiveCopies {
				f = *f.LiveOrSelf()
			}
			if f.Span().And(span).Len() == 0 {
				continue
			}
			open := func(ctx context.Context) (*opened, error) { return t.openFile(ctx, &f, []table.Extent{f.Footer}, true) }
			if err := add(job[*opened]{bytes: f.Footer.Length + parsedSize(&f), requests: 1, run: open}); err != nil {
				return err
			}
		}
		return nil
	})
	for o, err := range files {
		for i := 0; err == nil && i < len(o.footer.Groups); i++ {
			g := &o.footer.Groups[i]
			chunks := g.ChunksOfKeys(t.column)
			if chunks == nil || g.Span().And(span).Len() == 0 {
				continue
			}
			err = add(job[*part]{bytes: length(chunks), requests: 1, run: func(ctx context.Context) (*part, error) {
				data, err := t.fetcher.fetch(ctx, o.file.Object, chunks, false)
				return &part{group: g, data: data}, err
			}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
