package versionlog

import (
	"context"
	"errors"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// ackWait is how long an acknowledgment waits.
const ackWait = 10 * time.Second

var errTimeout = errors.New("no answer")

// site is a catalog whose tables all have gaps, and a store. Every table's versions are at the revisions 1, 2, 3 and so on.
type site struct {
	Catalog
	ctx     context.Context
	latency time.Duration
	stutter int      // every so many calls time out
	stuck   table.ID // its records are never delivered

	mu             sync.Mutex
	heads          map[table.ID]uint64
	gaps           catalog.Gaps
	opened         map[table.ID]int64
	revision       int64
	calls, largest int
	narrow         bool  // the store takes only small parts
	refusal        error // of the store
	stored, read   map[table.ID]int
	beforeClosing  func()
}

func onSite(t *testing.T, tables int, versions uint64, test func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer cancel()
		s := &site{ctx: ctx, latency: time.Millisecond, revision: 1 << 20, gaps: catalog.Gaps{Claims: map[table.ID]int64{}}}
		s.heads, s.opened, s.stored, s.read = map[table.ID]uint64{}, map[table.ID]int64{}, map[table.ID]int{}, map[table.ID]int{}
		for id := table.ID(1); int(id) <= tables; id++ {
			s.heads[id], s.gaps.Claims[id] = versions, 0
		}
		test(s)
	})
}

func (s *site) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *site) call(ctx context.Context, f func()) error {
	var lost bool
	if s.locked(func() { s.calls++; lost = s.stutter > 0 && s.calls%s.stutter == 0 }); lost {
		time.Sleep(2 * time.Second)
		return errTimeout
	}
	if !duration.Sleep(ctx, s.latency) {
		return ctx.Err()
	}
	s.locked(f)
	return nil
}

func (s *site) Gaps(ctx context.Context) (g catalog.Gaps, err error) {
	err = s.call(ctx, func() { g = catalog.Gaps{Claims: maps.Clone(s.gaps.Claims)} })
	return g, err
}

var record = make([]byte, 800)

func (s *site) ClaimGap(ctx context.Context, id table.ID, claim int64) (g *catalog.Gap, err error) {
	err = s.call(ctx, func() {
		if last, open := s.gaps.Claims[id]; open && (claim == last || claim == catalog.AnyClaim) {
			s.revision++
			s.gaps.Claims[id] = s.revision
			g = &catalog.Gap{Revision: s.revision, Head: catalog.Landing{Version: s.heads[id], Record: record}}
		}
	})
	return g, err
}

func (s *site) Landings(ctx context.Context, id table.ID, newest, after uint64) (page []catalog.Landing, err error) {
	if id == s.stuck {
		time.Sleep(2 * time.Second)
		return nil, errTimeout
	}
	err = s.call(ctx, func() {
		for v := newest; v > after; v-- {
			page = append(page, catalog.Landing{Revision: max(int64(v), s.opened[id]*int64(v/s.heads[id])), Table: id, Version: v, Record: record})
		}
		s.read[id] += len(page)
	})
	return page, err
}

func (s *site) CloseGap(ctx context.Context, id table.ID, revision int64) (closed bool, err error) {
	err = s.call(ctx, func() {
		if f := s.beforeClosing; f != nil {
			s.beforeClosing = nil
			f()
		}
		if closed = s.opened[id] <= revision; closed {
			delete(s.gaps.Claims, id)
		}
	})
	return closed, err
}

func (s *site) node(ctx context.Context) *Log {
	return New(ctx, s, func(p Part) error {
		time.Sleep(25 * time.Millisecond)
		if s.narrow && len(p.Bytes) > pageBytes/4 {
			return errTimeout
		}
		log, err := table.ParseLog(p.Bytes)
		s.locked(func() {
			if err = errors.Join(err, s.refusal, ctx.Err()); err == nil {
				s.stored[log.Entries[0].Table] += len(log.Entries)
				s.largest = max(s.largest, len(p.Bytes))
			}
		})
		return err
	})
}

// acknowledge returns how many of a table's records the store had by then, or -1 if that took too long.
func (s *site) acknowledge(l *Log, id table.ID, limit time.Duration) (stored int) {
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	defer cancel()
	if l.AwaitTable(ctx, id) != nil {
		return -1
	}
	s.locked(func() { stored = s.stored[id] })
	return stored
}

func TestAGapThatCannotBeFilledHoldsUpOnlyItsOwnTable(t *testing.T) {
	onSite(t, 2, 1000, func(s *site) {
		s.stuck = 1
		l := s.node(s.ctx)
		if n := s.acknowledge(l, 1, ackWait); n != -1 {
			t.Errorf("the stuck table was acknowledged with %d records in the store", n)
		}
		if other, whole := s.acknowledge(l, 2, time.Second), s.acknowledge(l, 3, 2*pollPause); other != 1000 || whole != 0 {
			t.Errorf("the others were acknowledged with %d and %d", other, whole)
		}
	})
}

func TestAFullTailIsLoggedInTimeAndOnlyOnceOnASlowCatalog(t *testing.T) {
	const versions = 1 << 15
	onSite(t, 1, versions, func(s *site) {
		s.latency = 500 * time.Millisecond
		var nodes sync.WaitGroup
		for range 48 {
			nodes.Go(func() {
				if n := s.acknowledge(s.node(s.ctx), 1, ackWait); n != versions || s.largest > 2*pageBytes {
					t.Errorf("acknowledged with %d records in the store, in parts of up to %d bytes", n, s.largest)
				}
			})
		}
		nodes.Wait()
	})
}

func TestFillingKeepsItsProgressWhenCallsTimeOut(t *testing.T) {
	const versions = 1 << 13
	onSite(t, 1, versions, func(s *site) {
		s.stutter = 5
		if n := s.acknowledge(s.node(s.ctx), 1, time.Minute); n != versions || s.read[1] > versions {
			t.Errorf("acknowledged with %d records in the store, after reading %d", n, s.read[1])
		}
	})
}

// That is how an upgrade or a restore may leave a cluster.
func TestFortyEightNodesShareTheGapsOfFourHundredTables(t *testing.T) {
	const tables, versions = 400, 200
	onSite(t, tables, versions, func(s *site) {
		s.latency = 500 * time.Millisecond
		var writes sync.WaitGroup
		var nodes [48]*Log
		for i := range nodes {
			nodes[i] = s.node(s.ctx)
		}
		for id := table.ID(1); id <= tables; id++ {
			writes.Go(func() {
				if n := s.acknowledge(nodes[id%48], id, ackWait); n != versions {
					t.Errorf("table %d was acknowledged with %d records in the store", id, n)
				}
			})
		}
		writes.Wait()
	})
}

func TestAnotherNodeFillsTheGapOfOneThatHasDied(t *testing.T) {
	onSite(t, 1, 1000, func(s *site) {
		ctx, die := context.WithCancel(s.ctx)
		s.acknowledge(s.node(ctx), 1, 10*time.Millisecond)
		die()
		if n := s.acknowledge(s.node(s.ctx), 1, claimLasts+time.Second); n != 1000 {
			t.Errorf("acknowledged with %d records in the store", n)
		}
	})
}

func TestAGapThatIsOpenedAgainIsNotClosedWithoutItsNewVersions(t *testing.T) {
	onSite(t, 1, 100, func(s *site) {
		s.beforeClosing = func() { s.revision++; s.heads[1], s.opened[1] = 101, s.revision }
		if n := s.acknowledge(s.node(s.ctx), 1, ackWait); n != 102 { // The new one comes with its parent.
			t.Errorf("acknowledged with %d records in the store", n)
		}
	})
}

func TestAFullStoreExcusesNoGapAndGetsItFilledLater(t *testing.T) {
	onSite(t, 1, 100, func(s *site) {
		s.refusal = errTimeout
		filling := s.node(s.ctx)
		if s.acknowledge(filling, 1, ackWait) != -1 {
			t.Error("acknowledged while the store was only down")
		}
		s.locked(func() { s.refusal = store.ErrFull })
		ctx, stop := context.WithCancel(s.ctx)
		if s.acknowledge(s.node(ctx), 1, ackWait) != -1 {
			t.Error("acknowledged while the store was full")
		}
		stop() // or it would store some records too
		s.locked(func() { s.refusal = nil })
		time.Sleep(ackWait)
		if n := s.acknowledge(filling, 1, time.Second); n != 100 {
			t.Errorf("the store has %d records", n)
		}
	})
}

func TestAGapIsFilledInSmallerPartsIfLargeOnesFail(t *testing.T) {
	onSite(t, 1, 2000, func(s *site) {
		s.narrow = true
		if n := s.acknowledge(s.node(s.ctx), 1, ackWait); n != 2000 {
			t.Errorf("acknowledged with %d records in the store", n)
		}
	})
}

// trickle is a way to the catalog that delivers only one record at a time.
type trickle struct{ *site }

func (s trickle) Landings(ctx context.Context, id table.ID, newest, after uint64) ([]catalog.Landing, error) {
	if time.Sleep(100 * time.Millisecond); newest > after+1 {
		return nil, errTimeout
	}
	return s.site.Landings(ctx, id, newest, after)
}

// Each of them can still renew a claim, and none has a write of its own that waits.
func TestNodesThatCannotFillAGapLeaveItToOneThatCan(t *testing.T) {
	for name, cutOff := range map[string]func(*site) *Log{
		"cut off from the store": func(s *site) *Log {
			return New(s.ctx, s, func(Part) error { time.Sleep(ackWait); return errTimeout })
		},
		"refused by the store": func(s *site) *Log { return New(s.ctx, s, func(Part) error { return errTimeout }) },
		"far from the catalog": func(s *site) *Log { return New(s.ctx, trickle{s}, func(Part) error { return nil }) },
	} {
		onSite(t, 1, 1000, func(s *site) {
			for range 4 {
				cutOff(s).gaps.tend()
			}
			time.Sleep(time.Second)
			if n := s.acknowledge(s.node(s.ctx), 1, ackWait); n != 1000 {
				t.Errorf("beside nodes %s, it acknowledged with %d records in the store", name, n)
			}
		})
	}
}

// That is so when the cluster is stopped to enlarge its store.
func TestTheLastWordOfADeadNodeOnAFullStoreExcusesNoGap(t *testing.T) {
	onSite(t, 1, 100, func(s *site) {
		s.refusal = store.ErrFull
		ctx, die := context.WithCancel(s.ctx)
		s.acknowledge(s.node(ctx), 1, ackWait)
		die()
		s.locked(func() { s.refusal = nil })
		if n := s.acknowledge(s.node(s.ctx), 1, ackWait); n != 100 {
			t.Errorf("acknowledged with %d records in the store", n)
		}
	})
}

func TestAWaitForAnyTableEndsOnlyWithTheLastGap(t *testing.T) {
	onSite(t, 20, 100, func(s *site) {
		if s.acknowledge(s.node(s.ctx), AnyTable, ackWait) != 0 || len(s.stored) != 20 {
			t.Errorf("it ended with %d tables in the store", len(s.stored))
		}
	})
}
