package limit

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var errFull = errors.New("full")

// crowd is some clients that each take one of a limit, and then send pieces until the test ends.
type crowd struct {
	sync.WaitGroup
	aborted atomic.Int64
}

func (c *crowd) add(ctx context.Context, l *Limit, token string, clients int, eachPiece time.Duration) {
	for range clients {
		c.Go(func() {
			broken := make(chan struct{})
			r := &Request{Abort: func(error) { close(broken) }}
			release, err := l.Await(WithRequest(ctx, Client{Token: token}, r), 1)
			if err != nil {
				return
			}
			defer release()
			for err == nil {
				err = r.Send(func() error {
					select {
					case <-broken:
					case <-ctx.Done():
					case <-time.After(eachPiece):
					}
					return ctx.Err() // An aborted piece may still get through.
				})
			}
			if errors.Is(err, ErrStalled) {
				c.aborted.Add(1)
			}
		})
	}
	synctest.Wait()
}

func withCrowd(t *testing.T, test func(ctx context.Context, l *Limit, c *crowd)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		l, c := New(4, 3*time.Second, errFull), new(crowd)
		test(ctx, l, c)
		cancel()
		c.Wait()
		if len(l.room.revocable)+len(l.room.waiting)+len(l.room.clients)+len(l.room.tokens) > 0 || l.Held() != 0 {
			t.Error("something was not given back")
		}
	})
}

func TestOnlyAsManyGiveWayAsOthersNeed(t *testing.T) {
	withCrowd(t, func(ctx context.Context, l *Limit, c *crowd) {
		c.add(ctx, l, "a", 4, time.Hour)
		if time.Sleep(time.Minute); c.aborted.Load() > 0 {
			t.Error("a request was aborted while no one waited")
		}
		release, err := l.Take(ctx, 2)
		if err != nil {
			t.Error(err)
			return
		}
		defer release()
		if time.Sleep(time.Minute); c.aborted.Load() != 2 {
			t.Errorf("%d gave way", c.aborted.Load())
		}
	})
}

func TestASlowClientKeepsItsPlace(t *testing.T) {
	withCrowd(t, func(ctx context.Context, l *Limit, c *crowd) {
		c.add(ctx, l, "a", 4, StalledAfter*9/10)
		if _, err := l.Take(ctx, 1); !errors.Is(err, errFull) || c.aborted.Load() > 0 {
			t.Errorf("%d gave way, and the waiter got %v", c.aborted.Load(), err)
		}
	})
}

func TestOneTokensQueueDoesNotHoldUpAnotherToken(t *testing.T) {
	withCrowd(t, func(ctx context.Context, l *Limit, c *crowd) {
		c.add(ctx, l, "a", 1000, time.Hour)
		release, err := l.TakeFor(ctx, Client{Token: "b"}, 1)
		if err != nil {
			t.Error(err)
			return
		}
		release()
	})
}

func TestASmallHolderNeedNotWaitForALargeOne(t *testing.T) {
	withCrowd(t, func(ctx context.Context, l *Limit, c *crowd) {
		l.SetSize(4, 1)
		c.add(ctx, l, "a", 100, time.Millisecond)
		began := time.Now()
		release, err := l.TakeFor(ctx, Client{Token: "b"}, 1)
		if err != nil || time.Since(began) > 0 || l.Held() != 5 {
			t.Errorf("it got %v after %v, with %d places taken", err, time.Since(began), l.Held())
			return
		}
		release()
	})
}
