package admission

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// depotOf has the peak day's shape: each write has a token of its own, and half of them go to one table.
func depotOf(n int) string {
	if n%2 == 0 {
		return "hot" + strconv.Itoa(n) + "/hot"
	}
	return "cold" + strconv.Itoa(n) + "/" + strconv.Itoa(n%2000)
}

func TestTheHotTableKeepsItsRateWhenTheClusterSlowsDown(t *testing.T) {
	inTown(t, func(_ context.Context, w *town) {
		// Larger swaps take longer, so each write in progress slows all others. But the cluster keeps up.
		var inProgress, refused atomic.Int64
		run := func(length, least, each time.Duration) {
			var writes sync.WaitGroup
			for n := range int(3 * length / ms) {
				time.Sleep(ms / 3)
				writes.Go(func() {
					if !w.write(depotOf(n), 1000, func() {
						time.Sleep(least + time.Duration(inProgress.Add(1))*each)
						inProgress.Add(-1)
					}) {
						refused.Add(1)
					}
				})
			}
			writes.Wait()
		}
		run(5*sec, 100*ms, 0)
		run(15*sec, 100*ms, 250*time.Microsecond)
		if n := refused.Load(); n > 0 {
			w.t.Errorf("%d of 45,000 writes were refused", n)
		}
	})
}

func TestOnlyAWriteThatHasWaitedIsDivertedAndWithoutARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := New(0, 0), time.Now()
		a.Arrivals(began)
		if err := a.Arrived(sec); err != nil {
			t.Errorf("a node that does not divert says: %v", err)
		}
		a.Divert(true)
		if err := a.Arrived(0); err != nil {
			t.Errorf("a write that has not waited gets: %v", err)
		}
		if err := a.Arrived(2 * sec); !errors.Is(err, table.ErrUnavailable) || time.Since(began) > 0 {
			t.Errorf("a write that has waited gets %v after %v", err, time.Since(began))
		}
		if unread, rate := a.Arrivals(began.Add(100 * ms)); unread != sec || rate != 30 {
			t.Errorf("%d writes a second have waited %v", rate, unread)
		}
	})
}
