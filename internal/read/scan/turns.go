package scan

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// Checkpoints and other compactions use the same cores and the same room, but only the former have much of a busy node's CPU.
// A checkpoint that waited for one of the others would go at that one's pace. So while a checkpoint waits,
// the others offer their cores at once, and finish with their room in the checkpoints' share.

// compactionTurns is how one compaction gets its CPU.
type compactionTurns struct {
	cores *semaphore.Weighted
	// blocked counts the node's checkpoints that wait for a core or for room.
	blocked      *atomic.Int32
	isUpkeep     bool
	own, hurried context.Context
}

// turnsOf goes by the share that ctx names, and otherwise by limit.Background.
func (s *Scanner) turnsOf(ctx context.Context) *compactionTurns {
	share := cmp.Or(limit.ShareOf(ctx), limit.Background)
	return &compactionTurns{s.compactionCores, &s.blockedCheckpoints, share == limit.Upkeep, share.With(ctx), limit.Upkeep.With(ctx)}
}

// waits is called before a wait for something that other compactions hold.
func (t *compactionTurns) waits() (done func()) {
	if !t.isUpkeep {
		return func() {}
	}
	t.blocked.Add(1)
	return func() { t.blocked.Add(-1) }
}

func (t *compactionTurns) await(ctx context.Context, room *limit.Limit, bytes int64) (release func(), err error) {
	defer t.waits()()
	return room.Await(ctx, bytes)
}

func (t *compactionTurns) takeCore(ctx context.Context) error {
	if t.cores.TryAcquire(1) {
		return nil
	}
	defer t.waits()()
	return t.cores.Acquire(ctx, 1)
}

func (t *compactionTurns) leaveCore() (retake func()) {
	t.cores.Release(1)
	// Whoever has the core is computing, so this is short, and without a context cannot fail.
	return func() { _ = t.takeCore(context.Background()) }
}

// yield must be called with a core.
func (t *compactionTurns) yield() {
	if t.isUpkeep || t.blocked.Load() == 0 {
		limit.Yield(t.own)
		return
	}
	t.leaveCore()()
	limit.Yield(t.hurried)
}
