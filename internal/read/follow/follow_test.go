package follow

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

func TestTheWorkDoesNotGrowWithTheFollowers(t *testing.T) {
	inWorld(t, func(w *world) {
		var clients []*client
		for i := range 1000 {
			clients = append(clients, w.follow(table.ID(i%2), all, 0))
		}
		w.calls.Store(0)
		began := time.Now()
		for range 10 {
			w.write(0, 20, 100)
			w.write(1, 20, 100)
			settle()
			for _, c := range clients {
				w.expectAll(c)
			}
		}
		if polls := int64(time.Since(began) / PollEvery); w.calls.Load() > polls || w.gets.Load() != 20 {
			t.Errorf("%d calls in %d polls, and %d GETs for 20 writes", w.calls.Load(), polls, w.gets.Load())
		}
	})
}

// Followers join between polls, so their first answers end in the middle of the feed's updates.
func TestTheFirstAnswerIsFreshAndTheFeedCarriesOnFromIt(t *testing.T) {
	inWorld(t, func(w *world) {
		random := rand.New(rand.NewPCG(1, 2))
		var clients []*client
		for head := uint64(1); head <= 200; head++ {
			w.write(0, 1+random.IntN(1500)*random.IntN(2), random.IntN(30))
			// Some ask for versions that are still to come.
			after := min(uint64(max(int(head)+2-random.IntN(5), 0)), 200)
			c := w.follow(0, scan.Query{After: after, Limit: -1}, 0)
			if c.version != head {
				t.Fatalf("the first answer is of version %d, not %d", c.version, head)
			}
			clients = append(clients, c)
			time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
		}
		settle()
		for _, c := range clients {
			w.expectAll(c)
		}
		if w.calls.Load() > 200+50 {
			t.Errorf("%d calls: some followers did not find their place in the feed", w.calls.Load())
		}
	})
}

func TestFollowersThatResumeShareTheFeedToo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.follow(0, all, 0)
		w.write(0, 10, 10)
		w.write(0, 10, 10)
		settle()
		w.write(0, 10, 10) // which the feed has not seen yet
		var clients []*client
		for i := range uint64(90) {
			clients = append(clients, w.follow(0, scan.Query{After: i % 3, Limit: -1}, 0))
		}
		if settle(); w.gets.Load() != 3 {
			t.Errorf("%d GETs for 3 writes", w.gets.Load())
		}
		for _, c := range clients {
			w.expectAll(c)
		}
	})
}

func TestEachQueryGetsItsOwnRows(t *testing.T) {
	inWorld(t, func(w *world) {
		const mark = `{"_turntable_mark":%d}` + "\n"
		wants := map[*client]string{}
		expect := func(q scan.Query, rows string) { wants[w.follow(0, q, 0)] = fmt.Sprintf(mark, 0) + rows }
		expect(scan.Query{Limit: -1, Columns: []string{"n"}, Where: []string{"n.ge.3"}}, "{\"n\":3}\n"+fmt.Sprintf(mark, 2))
		expect(scan.Query{Limit: -1, Columns: []string{"n"}, Where: []string{"n.ge.4"}}, fmt.Sprintf(mark, 2))
		expect(scan.Query{Limit: 3, Columns: []string{"n"}}, "{\"n\":0}\n{\"n\":1}\n{\"n\":2}\n")
		expect(scan.Query{Limit: 1, Columns: []string{table.VersionColumn, "n"}}, "{\"_turntable_version\":1,\"n\":0}\n")
		expect(scan.Query{Limit: 1}, `{"n":0,"text":""}`+"\n")
		w.with(func() {
			w.snaps[0].Root, _ = w.snaps[0].Root.Apply(table.Change{Kind: table.AddColumn, Column: table.Column{Name: "more", Type: schema[0].Type}})
		})
		expect(scan.Query{Limit: 1}, `{"n":0,"text":"","more":null}`+"\n")
		w.write(0, 2, 0)
		w.write(0, 2, 0)
		settle()
		for c, want := range wants {
			if limited := !strings.HasSuffix(want, ":2}\n") || strings.HasSuffix(want, `"n":2}`+"\n"); c.got() != want || c.ended != limited || c.err != nil {
				t.Errorf("got %q and %v, want %q", c.got(), c.err, want)
			}
		}
	})
}

func TestAStalledFollowerHoldsUpNoOneAndCatchesUpFromInsideARow(t *testing.T) {
	inWorld(t, func(w *world) {
		quick := w.follow(0, all, 0)
		var slow []*client
		for _, stallAt := range []int{1, 100, blockBytes + 100, 5 * blockBytes} {
			slow = append(slow, w.follow(0, all, stallAt))
		}
		for range 2 * keepFor / (250 * time.Millisecond) {
			w.write(0, 100, 1000)
			settle()
			w.expectAll(quick)
		}
		w.gets.Store(0)
		for _, c := range slow {
			close(c.resumed)
		}
		if settle(); w.gets.Load() == 0 {
			t.Error("the feed has kept everything")
		}
		// They are back in the feed.
		w.gets.Store(0)
		w.write(0, 1, 1)
		if settle(); w.gets.Load() != 1 {
			t.Errorf("%d GETs for one write", w.gets.Load())
		}
		for _, c := range slow {
			w.expectAll(c)
		}
	})
}

func TestLargeUpdatesStayWithinTheBound(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.follow(0, all, 0)
		for _, writes := range []int{2, 2, 2, 2, 3, 1} { // three are too large for one update
			for range writes {
				w.write(0, 10, 1<<20)
			}
			settle()
			var held int64
			w.mu.Lock()
			for _, u := range w.kept {
				held += u.size
			}
			w.mu.Unlock()
			if held > keptBytes {
				t.Fatalf("the feed holds %d bytes", held)
			}
		}
		w.expectAll(c)
	})
}

func TestOneTablesTroubleDoesNotReachAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		w.onGet = func(ctx context.Context, key string) error {
			if key[0] == 'a' {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		stuck, other := w.follow(0, all, 0), w.follow(1, all, 0)
		for range 2 * maxAdvancing {
			w.write(0, 1, 1)
			w.write(1, 1, 1)
			settle()
			w.expectAll(other)
		}
		time.Sleep(2 * time.Minute)
		if settle(); !errors.Is(stuck.err, table.ErrUnavailable) || other.ended {
			t.Errorf("the followers ended with %v and %v", stuck.err, other.err)
		}
	})
}

func TestFollowersAreBrokenOffWhenTheCatalogIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.follow(0, all, 0)
		w.with(func() { w.catalogErr = table.ErrUnavailable })
		if settle(); !errors.Is(c.err, table.ErrUnavailable) {
			t.Errorf("the follower ended with %v", c.err)
		}
		w.with(func() { w.catalogErr = nil })
		c = w.follow(0, all, 0)
		w.write(0, 1, 1)
		settle()
		w.expectAll(c)
	})
}

func TestFollowersAreBoundedByTheirBytes(t *testing.T) {
	inWorld(t, func(w *world) {
		const fit = 4
		r := Request{Table: "a", Query: all, Bytes: (followersBytes/fit - followerBytes) / requestCopies}
		for range fit {
			w.clients.Go(func() { _ = w.Follow(w.ctx, r, new(client)) })
		}
		settle()
		if err := w.Follow(w.ctx, r, new(client)); !errors.Is(err, table.ErrBusy) {
			t.Errorf("one more ended with %v", err)
		}
	})
}
