package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// writeOnce makes a write that lands at once.
func writeOnce(ctx context.Context, a *Account, c limit.Client) error {
	w := &Write{Hold: limit.Hold{Client: c}}
	err := a.Admit(w, 1)
	if err == nil {
		err = a.Begin(ctx, w)
	}
	a.Release(w, err == nil)
	return err
}

func TestASlowedTableTakesItsRateFairlyAndHoldsUpNoOther(t *testing.T) {
	for _, rate := range []uint32{25, 1000} {
		synctest.Test(t, func(t *testing.T) {
			a := New(0, 0)
			a.SlowTables(map[string]uint32{"hot": rate})
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			var landed atomic.Int64
			for range 150 {
				running.Go(func() {
					for ctx.Err() == nil {
						if writeOnce(ctx, a, limit.Client{Token: "flood", Table: "hot"}) == nil {
							landed.Add(1)
						}
					}
				})
			}
			time.Sleep(10 * sec)
			if got := landed.Load(); got < int64(rate)*10 || got > int64(rate)*11 {
				t.Errorf("at %d a second, %d landed in 10 s", rate, got)
			}
			for name, most := range map[string]time.Duration{"cold": 0, "hot": 2 * placeKept} {
				began := time.Now()
				if err := writeOnce(ctx, a, limit.Client{Token: "depot", Table: name}); err != nil || time.Since(began) > most {
					t.Errorf("another token's write to %s took %v: %v", name, time.Since(began), err)
				}
			}
			stop()
			running.Wait()
			time.Sleep(sec)
		})
	}
}

func TestWritesWaitForASlowedTableOnlyForAWhileAndNoLongerThanItIsSlowed(t *testing.T) {
	for _, recovers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a := New(0, 0)
			a.SlowTables(map[string]uint32{"hot": 10})
			var running sync.WaitGroup
			var refused atomic.Int64
			for range 100 {
				running.Go(func() {
					if errors.Is(writeOnce(t.Context(), a, limit.Client{Table: "hot"}), errLongTail) {
						refused.Add(1)
					}
				})
			}
			if time.Sleep(sec); recovers {
				a.SlowTables(nil)
			}
			if running.Wait(); (refused.Load() == 0) != recovers || refused.Load() > 70 {
				t.Errorf("%d were refused, and the table has recovered: %v", refused.Load(), recovers)
			}
			time.Sleep(sec)
		})
	}
}
