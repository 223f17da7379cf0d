package versionlog

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// fake is a catalog of one table, with a version at each revision. A record is its revision's lowest byte, many times over.
type fake struct {
	Catalog  // It has no gaps.
	mu       sync.Mutex
	landings []catalog.Landing
	logged   int64
	watches  int
	open     int
	deaf     int           // the watch with this number hears nothing after it has caught up
	slowness time.Duration // of Parents

	firstTakes time.Duration // how long the first watch takes to catch up
}

func (f *fake) land(n, size int) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	for range n {
		at := len(f.landings) + 1
		f.landings = append(f.landings, catalog.Landing{Revision: int64(at), Table: 1, Version: uint64(at), Record: bytes.Repeat([]byte{byte(at)}, size)})
	}
	return int64(len(f.landings))
}

func (f *fake) Follow(ctx context.Context, after int64, seen func(catalog.Changes)) error {
	f.mu.Lock()
	f.watches, f.open = f.watches+1, f.open+1
	number := f.watches
	if number == 1 && f.firstTakes > 0 {
		f.mu.Unlock()
		time.Sleep(f.firstTakes)
		f.mu.Lock()
	}
	for first := true; ctx.Err() == nil; first = false {
		if after = max(after, f.logged); first || number != f.deaf && int(after) < len(f.landings) {
			seen(catalog.Changes{Through: int64(len(f.landings)), Landings: f.landings[after:], Logged: table.Position{Revision: f.logged}, Epoch: 7})
			after = int64(len(f.landings))
		}
		f.mu.Unlock()
		time.Sleep(10 * time.Millisecond)
		f.mu.Lock()
	}
	f.open--
	f.mu.Unlock()
	return ctx.Err()
}

func (f *fake) Parents(ctx context.Context, versions []catalog.Landing) ([]table.LogEntry, error) {
	select {
	case <-time.After(f.slowness):
		return make([]table.LogEntry, len(versions)), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *fake) NoteLogged(_ context.Context, part table.Position) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.logged = part.Revision
	return nil
}

func (f *fake) watching() bool {
	time.Sleep(time.Second)
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.open > 0
}

func inBubble(t *testing.T, test func(*testing.T, context.Context, *fake)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second)
		defer cancel()
		test(t, ctx, &fake{})
	})
}

func revisions(t *testing.T, p Part) (all []byte) {
	t.Helper()
	if p.Bytes == nil {
		return nil
	}
	log, err := table.ParseLog(p.Bytes)
	if err != nil || p.Epoch != 7 {
		t.Fatalf("a part of epoch %d: %v", p.Epoch, err)
	}
	for _, e := range log.Entries {
		all = append(all, e.Record[0])
	}
	return all
}

func wantPart(t *testing.T, l *Log, stamp int64, want ...byte) Part {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	p, err := l.Part(ctx, stamp)
	if got := revisions(t, p); err != nil || p.Stamp != stamp || !slices.Equal(got, want) {
		t.Fatalf("the part for stamp %d has %v, want %v: %v", stamp, got, want, err)
	}
	return p
}

func TestAPartHasAllUpToItsStampThatIsNotKnownToBeStored(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
		l := New(ctx, f, nil)
		f.land(4, 1)
		first := wantPart(t, l, 2, 1, 2)
		wantPart(t, l, 3, 1, 2, 3) // The first may yet fail.
		l.Stored(first)
		wantPart(t, l, 1)
		wantPart(t, l, f.land(1, 1), 3, 4, 5)
	})
}

func TestAnotherNodeLogsOnlyWhatCameAfterTheLastNote(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
		l := New(ctx, f, nil)
		l.Stored(wantPart(t, l, f.land(2, noteBytes/2), 1, 2))
		l.Stored(wantPart(t, l, f.land(1, 1), 3))
		synctest.Wait()
		wantPart(t, New(ctx, f, nil), f.land(1, 1), 3, 4)
	})
}

func TestAPartThatWouldBeTooLargeGetsAnEarlierStamp(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
		l, stamp := New(ctx, f, nil), f.land(5, maxPartBytes/2)
		for _, want := range [][]byte{{1, 2}, {3, 4}, {5}} {
			p, err := l.Part(ctx, stamp)
			if got := revisions(t, p); err != nil || !slices.Equal(got, want) || p.Stamp != int64(want[len(want)-1]) {
				t.Fatalf("the stamp %d is on %v, want %v: %v", p.Stamp, got, want, err)
			}
			l.Stored(p)
		}
	})
}

// Under load each pack is asked for a later stamp than the last, which a slow catalog may never reach in time.
func TestAPackThatWaitsInVainGetsTheLatestStampThatIsReady(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
		l := New(ctx, f, nil)
		pack, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if p, _ := l.Part(pack, f.land(2, 1)+1); p.Stamp != 2 || !slices.Equal(revisions(t, p), []byte{1, 2}) {
			t.Errorf("the stamp %d is on %v", p.Stamp, revisions(t, p))
		}
	})
}

func TestASilentWatchIsMadeAnew(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
		f.deaf = 1
		l := New(ctx, f, nil)
		wantPart(t, l, f.land(1, 1), 1)
		wantPart(t, l, f.land(1, 1), 1, 2)
	})
}

func TestAWatchEndsWhenItIsNotUsedOrHoldsTooMuch(t *testing.T) {
	for _, full := range []bool{false, true} {
		inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
			l, size := New(ctx, f, nil), maxWatchedBytes+1
			l.Stored(wantPart(t, l, f.land(1, 1), 1))
			if !f.watching() {
				t.Error("it ends early")
			}
			if !full {
				time.Sleep(unusedFor)
				size = 1
			}
			if f.land(1, size); f.watching() {
				t.Error("it goes on")
			}
			wantPart(t, l, 2, 2)
		})
	}
}

// That is so with many tables or a distant catalog, since each table's first version in a watch needs its parent.
func TestAPartComesAlthoughTheCatalogTakesLongerThanAnyPackWaits(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
		f.slowness = 1500 * time.Millisecond
		l, stamp := New(ctx, f, nil), f.land(1, 1)
		pack, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := l.Part(pack, stamp); err == nil {
			t.Fatal("the first pack got a part without the parent")
		}
		wantPart(t, l, stamp, 1)
	})
}

// The store takes packs only while they have few bytes together.
func TestANarrowStoreIsNotChokedByPacksThatAllRepeatTheLog(t *testing.T) {
	inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
		l, stamp := New(ctx, f, nil), f.land(100, pageBytes/100)
		for range 20 {
			parts, bytes := make([]Part, 4), 0
			for i := range parts {
				parts[i], _ = l.Part(ctx, stamp)
				bytes += len(parts[i].Bytes)
			}
			for _, p := range parts {
				if bytes <= pageBytes/2 {
					l.Stored(p)
				} else {
					l.Failed(p)
				}
			}
		}
		if got := l.Logged(stamp).Stamp; got != stamp {
			t.Errorf("it has logged %d of %d versions", got, stamp)
		}
	})
}

// No pack waits as long as that catch-up took.
func TestASilentWatchIsMadeAnewHoweverLongItsCatchUpTook(t *testing.T) {
	for _, took := range []time.Duration{600 * time.Millisecond, 30 * time.Second} {
		inBubble(t, func(t *testing.T, ctx context.Context, f *fake) {
			f.deaf, f.firstTakes = 1, took
			l := New(ctx, f, nil)
			if _, err := l.Part(ctx, f.land(1, 1)); err != nil {
				t.Fatal(err)
			}
			for stamp, began := f.land(1, 1), time.Now(); l.Logged(stamp).Stamp < stamp; {
				if time.Since(began) > ackWait/2 {
					t.Fatalf("no stamp comes after a catch-up that took %v", took)
				}
				pack, cancel := context.WithTimeout(ctx, time.Second)
				p, _ := l.Part(pack, stamp)
				cancel()
				l.Stored(p)
			}
		})
	}
}
