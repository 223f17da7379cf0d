package limit

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareAReadThatBeganAfterTheyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := Fresh[string, time.Time]{Gap: 20 * time.Millisecond}
		var reads atomic.Int64
		var callers sync.WaitGroup
		for range 1000 {
			time.Sleep(100 * time.Microsecond)
			callers.Go(func() {
				came := time.Now()
				began, _ := f.Get(t.Context(), "scans", func() (time.Time, error) {
					reads.Add(1)
					defer time.Sleep(5 * time.Millisecond)
					return time.Now(), nil
				})
				if began.Before(came) {
					t.Errorf("an answer from %v before the question", came.Sub(began))
				}
			})
		}
		callers.Wait()
		time.Sleep(time.Second)
		synctest.Wait()
		if reads.Load() > 6 || len(f.next) != 0 {
			t.Errorf("%d reads in 100 ms, and %d keys left", reads.Load(), len(f.next))
		}
	})
}

func TestACallerThatHasGivenUpStartsNoRead(t *testing.T) {
	var f Fresh[int, int]
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.Get(ctx, 1, func() (int, error) { select {} })
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil || len(f.next) > 0 {
		t.Errorf("got %v, and %d reads are running", err, len(f.next))
	}
}
