package limit_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// slowJobs take an hour, and a second to notice that they are cancelled.
type slowJobs struct {
	limit.Shared[int, int]
	started, running atomic.Int64
}

func (s *slowJobs) ask(ctx context.Context, key int, patience time.Duration) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.Do(ctx, key, func(ctx context.Context) (int, error) {
		s.started.Add(1)
		s.running.Add(1)
		defer s.running.Add(-1)
		select {
		case <-time.After(time.Hour):
		case <-ctx.Done():
			time.Sleep(time.Second)
		}
		return key, ctx.Err()
	})
}

func TestOnlyOneAbandonedJobGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s slowJobs
		for _, first := range []int{100, 200} {
			for key := first; key < first+10; key++ {
				if _, err := s.ask(t.Context(), key, time.Second); err == nil || s.running.Load() != 1 {
					t.Fatalf("after job %d was abandoned, %d run (%v)", key, s.running.Load(), err)
				}
			}
			if got, err := s.ask(t.Context(), first, time.Hour-time.Second); err != nil || got != first {
				t.Errorf("a caller that came back got %d and %v", got, err)
			}
		}
	})
}

func TestAJobGoesOnForThoseWhoStillWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s slowJobs
		_, _ = s.ask(t.Context(), 1, time.Second)
		go func() { _, _ = s.ask(t.Context(), 2, time.Second) }()
		synctest.Wait()
		if got, err := s.ask(t.Context(), 2, 2*time.Hour); err != nil || got != 2 || s.started.Load() != 2 {
			t.Errorf("got %d and %v, after %d jobs", got, err, s.started.Load())
		}
	})
}
