package scan

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

func TestACheckpointDoesNotWaitForTheEndOfACompactionsStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Scanner{compactionCores: semaphore.NewWeighted(1)}
		for ctx, overtakes := range map[context.Context]bool{limit.Upkeep.With(t.Context()): true, t.Context(): false} {
			compaction, other := s.turnsOf(t.Context()), s.turnsOf(ctx)
			if limit.ShareOf(compaction.own) != limit.Background || compaction.takeCore(t.Context()) != nil {
				t.Fatal("a compaction has another share, or no core")
			}
			var ran atomic.Bool
			go func() {
				ran.Store(other.takeCore(ctx) == nil)
				s.compactionCores.Release(1)
			}()
			synctest.Wait()
			if compaction.yield(); ran.Load() != overtakes {
				t.Errorf("with the share %v, the other has run: %v", limit.ShareOf(ctx), ran.Load())
			}
			s.compactionCores.Release(1)
			synctest.Wait()
		}
	})
}
