package scan

import (
	"context"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/rowcache"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// This file brings a table's tail into the row cache. A lookup starts a fill for the rows that no one else is fetching,
// and waits only for the fills that have rows of its own version.

const (
	// A table has at most maxFills under way. Further lookups wait for one to end, and then share the next.
	maxFills = 8
	// A lookup waits so many times before it does without the cache.
	maxFillWaits = 4
	// A fill goes in rounds, each of which the peer cache can answer at once. Those in flight have at most fillWindow.
	fillWrites, fillBytes, fillWindow = 4096, 1 << 20, 4 << 20
	// fillRequests is as many as a node has in flight to the store, which has the tail if the table's owner is new.
	fillRequests = 256
	// A lookup with "after" reads its rows by itself, rather than wait for a fill that has so many earlier ones.
	maxUnwantedRows = 32 << 10
)

// fill is the fetching of some rows.
type fill struct {
	table.RowSpan
	done chan struct{}
}

// fills has those that are under way, oldest first.
type fills struct {
	mu      sync.Mutex
	byTable map[rowcache.Key][]*fill
}

// fillTail returns once the cache has been given the rows of p's tail. The read fetches what is still missing by itself, and so meets any error.
func (s *Scanner) fillTail(ctx context.Context, key rowcache.Key, p *plan) {
	for range maxFillWaits {
		awaited, all := s.joinFills(ctx, key, p)
		for _, f := range awaited {
			select {
			case <-f.done:
			case <-ctx.Done():
				return
			}
		}
		if all {
			return
		}
	}
}

// joinFills returns the fills to wait for. Unless all is true, the table has no room for another until those have ended.
func (s *Scanner) joinFills(ctx context.Context, key rowcache.Key, p *plan) (_ []*fill, all bool) {
	s.fills.mu.Lock()
	defer s.fills.mu.Unlock()
	wanted, underWay := p.tailRows(), s.fills.byTable[key]
	missing := s.rows.Missing(key, wanted)
	var awaited []*fill
	for _, f := range underWay {
		if missing.Meet(f.RowSpan) && wanted.First-f.First <= maxUnwantedRows {
			awaited = append(awaited, f)
		}
		missing = missing.Without(table.RowSpans{f.RowSpan})
	}
	if len(missing) == 0 {
		return awaited, true
	} else if len(underWay) >= maxFills {
		return underWay[:1], false
	}
	f := &fill{table.RowSpan{First: missing[0].First, End: missing[len(missing)-1].End}, make(chan struct{})}
	if s.fills.byTable == nil {
		s.fills.byTable = map[rowcache.Key][]*fill{}
	}
	s.fills.byTable[key] = append(slices.Clip(underWay), f)
	earlier := awaited // The return below sets awaited.
	contain.Go(func() {
		defer s.endFill(key, f)
		ctx, cancel := store.WithTimeout(context.WithoutCancel(ctx), s.fetcher.store, requestTimeout)
		defer cancel()
		s.fill(ctx, key, p, missing, earlier)
	})
	return append(slices.Clip(awaited), f), true
}

func (s *Scanner) endFill(key rowcache.Key, f *fill) {
	s.fills.mu.Lock()
	defer s.fills.mu.Unlock()
	if rest := slices.DeleteFunc(slices.Clone(s.fills.byTable[key]), func(other *fill) bool { return other == f }); len(rest) > 0 {
		s.fills.byTable[key] = rest
	} else {
		delete(s.fills.byTable, key)
	}
	close(f.done)
}

// fill fetches beside the earlier fills, but adds its rows after theirs. Each would otherwise begin a stretch of its own.
func (s *Scanner) fill(ctx context.Context, key rowcache.Key, p *plan, missing table.RowSpans, earlier []*fill) {
	rounds := ahead(ctx, s.spare, nil, fillWindow, func(_ context.Context, add func(job[[]rows.Piece]) error) error {
		return s.planFill(key.Table, p, missing, add)
	})
	for pieces, err := range rounds {
		if err != nil {
			return
		}
		for _, f := range earlier {
			if f.End == pieces[0].FirstRow {
				<-f.done
			}
		}
		s.rows.Add(key, pieces)
	}
}

// planFill stops at half of the cache, since a longer tail would only push out its own beginning.
func (s *Scanner) planFill(id table.ID, p *plan, missing table.RowSpans, add func(job[[]rows.Piece]) error) error {
	var pieces []rows.Piece
	var writes []*table.Write
	var bytes, total int64
	flush := func() error {
		if len(writes) == 0 {
			return nil
		}
		round, its, size := pieces, writes, bytes
		pieces, writes, bytes = nil, nil, 0
		return add(job[[]rows.Piece]{bytes: size, requests: 1, run: func(ctx context.Context) ([]rows.Piece, error) {
			files, err := s.fetchWrites(ctx, id, its, false, fillRequests)
			for i, file := range files {
				round[i].File = file
			}
			return round, err
		}})
	}
	for _, gap := range missing {
		if expected := min(countWrites(p.around(gap).tail), fillWrites); pieces == nil {
			pieces, writes = make([]rows.Piece, 0, expected), make([]*table.Write, 0, expected)
		}
		for place, w := range p.around(gap).writes {
			if place.FirstRow < gap.First || place.FirstRow >= gap.End || !isCacheable(w) {
				continue
			}
			if total += w.File.Length; total > s.rows.Limit()/2 {
				return flush()
			}
			pieces, writes, bytes = append(pieces, rows.Piece{Place: place, Rows: w.Rows}), append(writes, w), bytes+w.File.Length
			if len(writes) == fillWrites || bytes >= fillBytes {
				if err := flush(); err != nil {
					return err
				}
			}
		}
	}
	return flush()
}
