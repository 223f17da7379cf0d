package archive

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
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
func (s *slot[T]) load(ctx context.Context, r *run, fetch func(context.Context) (*T, int64, error)) (*T, error) {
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
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.bytes+bytes > c.limit {
			c.sweep()
		}
		s.value.Store(v)
		s.bytes, c.bytes = bytes, c.bytes+bytes
		return v, nil
	})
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
	return r.index.load(ctx, r, func(ctx context.Context) (*pb.SegmentIndex, int64, error) {
		index, err := r.archive.index(ctx, &r.Segment, r.bucketBytes())
		if err == nil && (int64(len(index.Lengths)) != bucketsFor(r.Count) || len(index.Fences) != len(r.spans)*spanSize) {
			err = fmt.Errorf("%s: %w", r.Object, table.ErrMalformed)
		}
		return index, 200 + 12*int64(len(index.GetLengths())) + int64(len(index.GetFences())), err
	})
}

func (r *run) loadBloom(ctx context.Context, i int) (bloom, error) {
	return r.loadBlock(ctx, &r.bloom[i], func(ctx context.Context) ([][]byte, error) {
		length := r.bloomBytes() / int64(len(r.bloom))
		blocks, err := r.archive.read(ctx, r.Object, r.Offset+r.bucketBytes()+int64(i)*length, length)
		if signature := r.signature(); err == nil && signature != nil && !bloom(blocks[0]).mayHold(signature) {
			return nil, misplaced(r.Object)
		}
		return blocks, err
	})
}

func (r *run) loadSpans(ctx context.Context, i int) (spans, error) {
	checksums, err := r.spanChecksums(ctx)
	if err != nil {
		return nil, err
	}
	return r.loadBlock(ctx, &r.spans[i], func(ctx context.Context) ([][]byte, error) {
		offset, length := r.spanBlock(i)
		return r.archive.readListed(ctx, &r.Segment, checksums, i, offset, length)
	})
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

func (r *run) loadBlock(ctx context.Context, s *slot[[]byte], read func(context.Context) ([][]byte, error)) ([]byte, error) {
	block, err := s.load(ctx, r, func(ctx context.Context) (*[]byte, int64, error) {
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
	swept int   // how many runs the last sweep left
	bytes int64 // as of that sweep, and all that has been loaded since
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
	blocks, _ := bloomShape(p.Count)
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
		live, c.bytes = append(live, r), c.bytes+r.index.bytes
		for _, slots := range [][]slot[[]byte]{r.bloom, r.spans} {
			for i := range slots {
				c.bytes += slots[i].bytes
			}
		}
	}
	c.swept = len(live)
	return live
}

// sweep frees an eighth of the cache, by the clock algorithm. The second pass drops even
// blocks that are in constant use.
func (c *summaryCache) sweep() {
	live, target := c.count(), c.limit-c.limit/8
	for _, force := range []bool{false, true} {
		for i := 0; i < len(live) && c.bytes > target; i++ {
			c.bytes -= live[i].index.age(force)
			for _, slots := range [][]slot[[]byte]{live[i].bloom, live[i].spans} {
				for j := range slots {
					c.bytes -= slots[j].age(force)
				}
			}
		}
	}
}
