package rollback

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/replay"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Nodes that plan the same replay share the store, and slow each other down. So one plans, and renews its turn in the catalog while
// it makes progress. Once the renewals stop, one other node takes the turn. The former planner carries on, and the first to finish wins.

const (
	// plannerPoll is how often the planner renews its turn, and how often the others look at it.
	plannerPoll = 200 * time.Millisecond
	// plannerPatience is how long a turn lasts without a renewal.
	plannerPatience = 2 * time.Second
	// renewFor bounds the renewals, since the planner may be the only node with a slow link to the store.
	renewFor = 6 * time.Second
)

// planningTurn is one node's part in that, for one attempt at recovery.
type planningTurn struct {
	catalog  *catalog.Client
	standing catalog.Standing
	node     string
	reads    *watchedStore

	polled    time.Time
	seen      catalog.Planner
	seenSince time.Time
	// renewUntil is set only by the attempt that took the turn, so a node whose attempts keep failing does not keep the others waiting.
	renewUntil time.Time
}

// take reports whether this node should begin to plan. After a failure it should not, and a later call tries again.
func (t *planningTurn) take(ctx context.Context) bool {
	if !t.due() {
		return false
	}
	now, err := t.catalog.Planner(ctx, t.standing)
	if err != nil {
		return false
	}
	if now != t.seen {
		t.seen, t.seenSince = now, time.Now()
	}
	if now.Exists && time.Since(t.seenSince) < plannerPatience {
		return now.Node == t.node
	}
	taken, err := t.catalog.ReplacePlanner(ctx, t.standing, now, t.node)
	if taken {
		t.renewUntil = time.Now().Add(renewFor)
	}
	return taken || catalog.IsFull(err) // A full catalog can give nobody the turn, and needs nodes to free it.
}

// renew ignores a failure, which at worst lets one more node plan.
func (t *planningTurn) renew(ctx context.Context) {
	if time.Now().Before(t.renewUntil) && t.due() && t.reads.progressed.Swap(false) {
		_ = t.catalog.RenewPlanner(ctx, t.standing, t.node)
	}
}

func (t *planningTurn) due() bool {
	if time.Since(t.polled) < plannerPoll {
		return false
	}
	t.polled = time.Now()
	return true
}

// watchedStore is the store as one plan uses it. It records whether that plan makes progress.
type watchedStore struct {
	store.Store
	progressed atomic.Bool
}

// note takes the outcome of a step of the plan.
func (w *watchedStore) note(err error) {
	if err == nil {
		w.progressed.Store(true)
	}
}

func (w *watchedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	b, err := w.Store.Get(ctx, key, offset, length)
	w.note(err)
	return b, err
}

// Secure is as in replay.Replicated. A store that keeps one copy has nothing to do.
func (w *watchedStore) Secure(ctx context.Context, key string, needed []table.File) error {
	replicated, ok := w.Store.(replay.Replicated)
	if !ok {
		return nil
	}
	err := replicated.Secure(ctx, key, needed)
	w.note(err)
	return err
}

var _ replay.Replicated = (*watchedStore)(nil)
