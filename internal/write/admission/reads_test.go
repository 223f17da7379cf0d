package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

func TestReadersLeaveSomeOfAThrottledStoreToWritesAndToOtherTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowed = 400 // GETs a second, of the 1,600 that the readers' places have room for
		a, store := New(0, 0), rate.NewLimiter(allowed, allowed/20)
		get := func() (ok bool) {
			if a.Reads.Sent(); store.Allow() {
				ok = true
			} else {
				a.Reads.Throttled()
			}
			time.Sleep(20 * ms)
			return ok
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var running sync.WaitGroup
		var served atomic.Int64
		for i := range 200 {
			running.Go(func() {
				for time.Sleep(time.Duration(i) * 613 * time.Microsecond); ctx.Err() == nil; {
					if release, err := a.Reads.TakeFor(ctx, limit.Client{Token: "reader", Table: "hot"}, 1); err == nil {
						if get() {
							served.Add(1)
						}
						release()
					}
				}
			})
		}
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * ms) {
				a.Observe(0, false, 0)
			}
		})
		time.Sleep(2 * sec)
		served.Store(0)
		began, refused := time.Now(), 0
		for range 500 {
			if time.Sleep(7 * ms); !get() { // as for a dedup lookup
				refused++
			}
			release, err := a.Reads.TakeWithin(ctx, &limit.Hold{Client: limit.Client{Token: "other", Table: "cold"}}, 1, time.Microsecond)
			if err != nil {
				t.Fatal("a read of another table had to wait")
			}
			release()
			request, cancel := context.WithTimeout(limit.WithRequest(ctx, limit.Client{Token: "other", Table: "cold"}, new(limit.Request)), time.Microsecond)
			release, err = a.Reads.Take(request, 1)
			if cancel(); err != nil {
				t.Fatal("it had to wait because it came over HTTP, where a client can stall")
			}
			release()
		}
		if got := float64(served.Load()) / time.Since(began).Seconds(); refused > 50 || got < allowed/2 {
			t.Errorf("%d of the writes' 500 GETs were refused, and the readers got %.0f a second", refused, got)
		}
		store.SetLimit(rate.Inf)
		if time.Sleep(10 * sec); a.Reads.Held() != MaxReads {
			t.Errorf("afterwards the readers have %d places", a.Reads.Held())
		}
		stop()
		running.Wait()
	})
}
