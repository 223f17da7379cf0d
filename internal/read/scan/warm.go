package scan

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/rowcache"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// This file brings the row groups that lookups keep fetching into the row cache.

const (
	// To cache a group costs about as much as to read it five times. So a group is cached once missesToWarm lookups have fetched it
	// within the cache's idle life. If the cache is full, they must have done so warmerBy times sooner than the rows that
	// would have to go were last wanted, or groups that are all wanted alike would keep displacing each other.
	missesToWarm, warmerBy = 3, 8
	// A read that fetches more groups than this is going through the table, and the rest do not count.
	countedMisses    = 4
	warmingAtOnce    = 2
	maxWarmedSize    = 16 << 20 // of the decoded rows
	rememberedGroups = 1 << 14
)

type groupKey struct {
	rowcache.Key
	rowcache.Range
}

// warmer decides which groups are cached.
type warmer struct {
	mu      sync.Mutex
	misses  *lru.Cache[groupKey, [missesToWarm]time.Time] // the last ones, oldest first; each counts as one
	warming map[groupKey]bool
}

func newWarmer() *warmer {
	return &warmer{misses: lru.New[groupKey, [missesToWarm]time.Time](lru.Config{Bytes: rememberedGroups}), warming: map[groupKey]bool{}}
}

// begin notes a miss, and reports whether the caller is to cache the group, and then to call end.
func (w *warmer) begin(key groupKey, within time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	misses, _ := w.misses.Get(key)
	misses[copy(misses[:], misses[1:])] = time.Now()
	w.misses.Add(key, misses, 1)
	if time.Since(misses[0]) > within || w.warming[key] || len(w.warming) == warmingAtOnce {
		return false
	}
	w.warming[key] = true
	return true
}

func (w *warmer) end(key groupKey) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.misses.Remove(key)
	delete(w.warming, key)
}

func (s *Scanner) mayCache(g *rows.Group) bool {
	return int64(g.Size) <= min(maxWarmedSize, s.rows.Limit()/2)
}

// missed is told of each row group that a read is about to fetch. l is nil unless that is a lookup.
func (s *Scanner) missed(l *lookup, object string, g *rows.Group) {
	if l == nil {
		return
	}
	size, hasHoles := length(g.Chunks), int(g.EndRow-g.FirstRow) != g.Rows
	if l.misses++; l.misses > countedMisses || hasHoles || !s.mayCache(g) {
		return
	}
	key, within := groupKey{l.key, rowcache.Range{First: g.FirstRow, End: g.EndRow}}, rowcache.IdleLife
	if idle, full := s.rows.Displaces(2 * size); full {
		within = idle / warmerBy
	}
	if missing := s.rows.Missing(l.key, key.Range); len(missing) > 0 && s.warmer.begin(key, within) {
		contain.Go(func() {
			defer s.warmer.end(key)
			s.warm(l, object, g, missing)
		})
	}
}

// warm leaves any error to the reads, which meet it too.
func (s *Scanner) warm(l *lookup, object string, g *rows.Group, missing []rowcache.Range) {
	ctx := limit.WithRequest(context.Background(), limit.Client{}, nil) // so that it yields
	chunks, err := s.fetcher.fetch(ctx, object, g.Chunks, false)
	if err != nil {
		return
	}
	defer tuning.Busy()()
	// The pieces must end where those of the cache begin.
	var wanted table.RowSetBuilder
	for _, r := range missing {
		wanted.AddRange(r.First, r.End)
	}
	pieces, err := g.Pieces(l.schema, chunks, wanted.Finish(), func() { limit.Yield(ctx) })
	if err != nil {
		return
	}
	s.rows.Add(l.key, pieces)
	s.rows.Find(ctx, l.key, rowcache.Range{First: g.FirstRow, End: g.EndRow}, l.sought, math.MaxInt) // to make the index
}
