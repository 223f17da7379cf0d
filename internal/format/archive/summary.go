package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"golang.org/x/sync/singleflight"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// run is a run in memory: where it is, and those blocks of its summaries that are loaded.
type run struct {
	Segment
	archive *Archive
	table   table.ID

	index        slot[pb.SegmentIndex]
	bloom, spans []slot[[]byte]
	// spilled says that the cache has no room for its filter. See sift.go.
	spilled atomic.Bool
}

// slot holds a block while it is loaded. Reading one takes no lock, since every write does that
// for every run of its table.
type slot[T any] struct {
	value atomic.Pointer[T]
	used  atomic.Bool // since the cache last looked
	bytes int64       // guarded by summaryCache.mu
}

// get returns nil if the block is not loaded.
func (s *slot[T]) get() *T {
	if !s.used.Load() {
		s.used.Store(true)
	}
	return s.value.Load()
}

// load returns the block, which it fetches once for all who ask meanwhile.
func (s *slot[T]) load(ctx context.Context, r *run, isFilter bool, fetch func(context.Context) (*T, int64, error)) (*T, error) {
	if v := s.get(); v != nil {
		return v, nil
	}
	c := &r.archive.summaries
	return shareLoad(ctx, &c.loads, fmt.Sprintf("%p", s), func(ctx context.Context) (*T, error) {
		if v := s.get(); v != nil {
			return v, nil
		}
		v, bytes, err := fetch(ctx)
		if err != nil {
			return nil, r.failed(err)
		}
		if !isFilter || c.admits(r) {
			s.keep(r, v, bytes)
		}
		return v, nil
	})
}

// keep puts a block of r into the cache.
func (s *slot[T]) keep(r *run, v *T, bytes int64) {
	c := &r.archive.summaries
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes+bytes > c.limit {
		c.sweep(bytes)
	}
	s.value.Store(v)
	s.bytes, c.bytes = bytes, c.bytes-s.bytes+bytes
}

// age gives the block a second chance if it has been used, and otherwise drops it.
func (s *slot[T]) age(force bool) (freed int64) {
	if !s.used.Swap(false) || force {
		s.value.Store(nil)
		freed, s.bytes = s.bytes, 0
	}
	return freed
}

func (r *run) loadIndex(ctx context.Context) (*pb.SegmentIndex, error) {
	return r.index.load(ctx, r, false, func(ctx context.Context) (*pb.SegmentIndex, int64, error) {
		index, err := r.readIndex(ctx)
		if err == nil && (int64(len(index.Lengths)) != bucketsFor(r.Count) || len(index.Fences) != len(r.spans)*spanSize) {
			err = fmt.Errorf("%s: %w", r.Object, table.ErrMalformed)
		}
		return index, 200 + 12*int64(len(index.GetLengths())) + int64(len(index.GetFences())), err
	})
}

func (r *run) loadBloom(ctx context.Context, i int) (bloom, error) {
	return r.loadBlock(ctx, &r.bloom[i], true, func(ctx context.Context) ([][]byte, error) { return r.readBloom(ctx, i, i+1) })
}

// readBloom fetches the blocks from … to-1 of r's filter.
func (r *run) readBloom(ctx context.Context, from, to int) ([][]byte, error) {
	length := r.bloomBytes() / int64(len(r.bloom))
	offset, lengths := r.Offset+r.bucketBytes()+int64(from)*length, slices.Repeat([]int64{length}, to-from)
	blocks, err := r.archive.read(ctx, r.Object, offset, lengths...)
	if signature := r.signature(); signature != nil && slices.ContainsFunc(blocks, func(b []byte) bool { return !bloom(b).mayHold(signature) }) {
		blocks, err = nil, misplaced(r.Object)
	}
	return r.orStandIn(ctx, blocks, err, offset, lengths...)
}

func (r *run) loadSpans(ctx context.Context, i int) (spans, error) {
	return r.loadBlock(ctx, &r.spans[i], false, func(ctx context.Context) ([][]byte, error) { return r.readSpans(ctx, i, i+1) })
}

// readSpans fetches the blocks from … to-1 of r's spans.
func (r *run) readSpans(ctx context.Context, from, to int) ([][]byte, error) {
	checksums, err := r.spanChecksums(ctx)
	if err != nil {
		return nil, err
	}
	lengths := make([]int64, to-from)
	for i := range lengths {
		_, lengths[i] = r.spanBlock(from + i)
	}
	offset, _ := r.spanBlock(from)
	return r.read(ctx, checksums, from, offset, lengths...)
}

// spanChecksums returns none unless the manifest has the index or its checksum. Otherwise it would be of whatever is under that key.
func (r *run) spanChecksums(ctx context.Context) ([]uint32, error) {
	if _, known := r.indexChecksum(); !known {
		return nil, nil
	}
	index, err := r.loadIndex(ctx)
	return index.GetSpanChecksums(), err
}

func (r *run) spanBlock(i int) (offset, length int64) {
	offset = r.Offset + r.bucketBytes() + r.bloomBytes() + int64(i)*(summaryBlockBytes+checksumSize)
	return offset, min(r.Spans-int64(i)*spansPerBlock, spansPerBlock)*spanSize + checksumSize
}

func (r *run) loadBlock(ctx context.Context, s *slot[[]byte], isFilter bool, read func(context.Context) ([][]byte, error)) ([]byte, error) {
	block, err := s.load(ctx, r, isFilter, func(ctx context.Context) (*[]byte, int64, error) {
		blocks, err := read(ctx)
		if err != nil {
			return nil, 0, err
		}
		return &blocks[0], int64(len(blocks[0])) + checksumSize, nil
	})
	if err != nil {
		return nil, err
	}
	return *block, nil
}

// place identifies a run.
type place struct {
	object string
	offset int64
}

// summaryCache bounds the loaded blocks of all runs. It refers to the runs weakly: a table's
// successive Names share them, and one that a compaction has replaced goes with the last Names
// that lists it. So the cache is only as large as the indexes in use.
type summaryCache struct {
	limit int64
	loads singleflight.Group

	mu    sync.Mutex
	runs  map[place]weak.Pointer[run]
	swept int       // how many runs the last sweep left
	bytes int64     // as of that sweep, and all that has been loaded since
	aged  time.Time // when unused blocks were last dropped
}

// run returns a run of a table, without reading anything.
func (a *Archive) run(id table.ID, p *Segment) *run {
	c, at := &a.summaries, place{p.Object, p.Offset}
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.runs[at].Value(); r != nil {
		return r
	}
	if len(c.runs) >= 2*c.swept+1024 {
		c.count()
	}
	blocks, _ := p.bloomShape()
	r := &run{Segment: *p, archive: a, table: id, bloom: make([]slot[[]byte], blocks), spans: make([]slot[[]byte], ceilDiv(p.Spans, spansPerBlock))}
	c.runs[at] = weak.Make(r)
	return r
}

// count forgets the runs that are gone, and returns the others in no order.
func (c *summaryCache) count() (live []*run) {
	c.bytes = 0
	for at, pointer := range c.runs {
		r := pointer.Value()
		if r == nil {
			delete(c.runs, at)
			continue
		}
		live, c.bytes = append(live, r), c.bytes+r.loadedBytes()
	}
	c.swept = len(live)
	return live
}

// agingEvery is the least time for which a block must go unused to be dropped. It outlasts a pass over the filters.
const agingEvery = 5 * time.Second

// admits reports whether to keep the blocks of r's filter.
func (c *summaryCache) admits(r *run) bool {
	if !r.spilled.Load() {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.aged) > agingEvery {
		c.dropUnused(c.count())
	}
	fits := c.bytes+r.bloomBytes() <= c.limit-c.limit/8
	r.spilled.Store(!fits)
	return fits
}

// dropUnused frees up to a quarter of the cache, by the clock algorithm.
func (c *summaryCache) dropUnused(live []*run) {
	c.aged = time.Now()
	for i := 0; i < len(live) && c.bytes > c.limit-c.limit/4; i++ {
		c.bytes -= live[i].age(false)
	}
}

// sweep makes room for so many bytes, and for a sixteenth of the cache at least.
//
// If all is in use, it spills the oldest runs of the largest table, which then stay out. Every write asks every
// filter of its table, so if they took turns in the cache, each would be dropped just before it is needed.
func (c *summaryCache) sweep(room int64) {
	live, target := c.count(), c.limit-max(c.limit/16, room)
	if time.Since(c.aged) > agingEvery {
		c.dropUnused(live)
	}
	if c.bytes <= target {
		return
	}
	sizes := map[table.ID]int64{}
	for _, r := range live {
		sizes[r.table] += r.loadedBytes()
	}
	slices.SortFunc(live, func(a, b *run) int {
		return cmp.Or(cmp.Compare(sizes[b.table], sizes[a.table]), cmp.Compare(a.First, b.First))
	})
	for i := 0; i < len(live) && c.bytes > target; i++ {
		if freed := ageAll(live[i].bloom, true); freed > 0 {
			c.bytes -= freed
			live[i].spilled.Store(true)
		}
	}
	for i := 0; i < len(live) && c.bytes > target; i++ {
		c.bytes -= live[i].age(true)
	}
}

func (r *run) age(force bool) (freed int64) {
	return r.index.age(force) + ageAll(r.bloom, force) + ageAll(r.spans, force)
}

func ageAll(slots []slot[[]byte], force bool) (freed int64) {
	for i := range slots {
		freed += slots[i].age(force)
	}
	return freed
}

func (r *run) loadedBytes() int64 {
	bytes := r.index.bytes
	for _, slots := range [][]slot[[]byte]{r.bloom, r.spans} {
		for i := range slots {
			bytes += slots[i].bytes
		}
	}
	return bytes
}
