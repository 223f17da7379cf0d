package follow

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAPushedVersionIsSentWithinARound(t *testing.T) {
	inOneWorld(t, true, func(w *world) {
		clients := []*client{w.follow(0, all, 0), w.follow(0, all, 0), w.follow(1, all, 0)}
		for i := range 100 {
			time.Sleep(time.Duration(i%7) * time.Millisecond)
			w.write(table.ID(i%3%2), 5, 10)
			time.Sleep(2 * shortestRound)
			synctest.Wait()
			for _, c := range clients {
				w.expectAll(c)
			}
		}
	})
}

func TestVersionsAreGatheredForACrowdButNotForItsNeighbour(t *testing.T) {
	inOneWorld(t, true, func(w *world) {
		const versions, apart = 100, 10 * time.Millisecond
		w.wakes = rate.NewLimiter(1000, 100)
		var crowd []*client
		for range 200 {
			crowd = append(crowd, w.follow(0, all, 0))
		}
		neighbour := w.follow(1, all, 0)
		for range versions {
			w.write(0, 1, 1)
			w.write(1, 1, 1)
			time.Sleep(apart)
			synctest.Wait()
			w.expectAll(neighbour)
		}
		settle()
		for _, c := range crowd {
			w.expectAll(c)
			if sends := strings.Count(c.got(), table.MarkName); sends > int(versions*apart/gatherFor)+2 {
				t.Fatalf("one of the crowd got %d sends", sends)
			}
		}
	})
}

func TestNoVersionIsSentBeforeItWouldOutliveTheCatalog(t *testing.T) {
	inWorld(t, func(w *world) {
		const stamped = 50
		var requests atomic.Int64
		answers := make(chan error)
		w.stamps.Stamped = func() int64 { return stamped }
		w.stamps.AwaitStamp = func(context.Context) error { requests.Add(1); return <-answers }
		c := w.follow(0, all, 0)
		land := func(anchor int64) (sent bool) {
			before := c.got()
			w.together(func() {
				w.writeLocked(0, 1, 1)
				w.snaps[0].Tail[len(w.snaps[0].Tail)-1].Anchor = anchor
			})
			settle()
			return c.got() != before
		}
		if !land(stamped) || requests.Load() != 0 {
			t.Error("a foreseen version whose anchor is stamped had to wait")
		}
		for _, anchor := range []int64{0, stamped + 1} {
			if land(anchor) {
				t.Errorf("a version with the anchor %d was sent without a stamp", anchor)
			}
			answers <- nil
			settle()
			w.expectAll(c)
		}
		before := c.got()
		land(0)
		answers <- errors.New("the store is away")
		if settle(); c.got() != before || !errors.Is(c.err, table.ErrUnavailable) {
			t.Errorf("without a stamp the follower got %q and %v", c.got()[len(before):], c.err)
		}
	})
}

// With classic turns no version is foreseen, and a busy table always has some that landed while its last stamp was awaited.
func TestAVersionWaitsOnlyForTheFirstStampThatCoversIt(t *testing.T) {
	inOneWorld(t, true, func(w *world) {
		const apart = 7 * time.Millisecond
		var landed, stamped atomic.Int64
		w.stamps.Stamped = stamped.Load
		w.stamps.AwaitStamp = func(context.Context) error {
			last := landed.Load()
			time.Sleep(2 * apart)
			stamped.Store(last)
			return nil
		}
		c := w.follow(0, all, 0)
		for range 100 {
			covered := stamped.Load()
			w.together(func() {
				w.writeLocked(0, 1, 1)
				w.snaps[0].Tail[len(w.snaps[0].Tail)-1].Anchor = landed.Add(1)
			})
			time.Sleep(apart)
			synctest.Wait()
			got := c.got()
			if sent := int64(strings.Count(got, "\n") - strings.Count(got, table.MarkName)); sent < covered || sent > stamped.Load() {
				t.Fatalf("%d versions have been sent, and the stamps have gone from %d to %d", sent, covered, stamped.Load())
			}
		}
	})
}

func TestWaitersShareStampsButNeverOneThatWasAskedForBeforeTheyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const every, takes = 100 * time.Millisecond, 150 * time.Millisecond
		var requests atomic.Int64
		s := &Stamps{Every: every, AwaitStamp: func(context.Context) error { requests.Add(1); time.Sleep(takes); return nil }}
		for range 1000 {
			go func() {
				began := time.Now()
				if err := s.Await(t.Context()); err != nil || time.Since(began) < takes || time.Since(began) > every+takes {
					t.Errorf("it waited for %v: %v", time.Since(began), err)
				}
			}()
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(time.Second); requests.Load() > 11 {
			t.Errorf("%d requests in a second", requests.Load())
		}
	})
}
