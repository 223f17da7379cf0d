package node

import (
	"context"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/maintain"
)

// loneEpochs is for how long a node that has had peers waits for their clocks, before it counts as a cluster of one. It is half an hour.
const loneEpochs = 60

// expire applies a table's retention rule. That cannot be undone, so no single clock may decide what is too old.
func (n *Node) expire(ctx context.Context, tableName string, now time.Time) (bool, error) {
	agreed, voters, err := n.monitor.AgreedClock(ctx)
	if err != nil {
		return false, err
	}
	if view := n.writes.Status().View; voters <= 1 && n.solitude.awaitsPeers(&view, n.me.Name, now, loneEpochs*n.maintainer.EpochLength) {
		return false, maintain.ErrAlone
	}
	return n.remover.Expire(ctx, tableName, expiryTime(now, agreed, n.bucket.Clock(), voters))
}

// solitude is the last view in which only the node's own clock had a vote, and since when.
type solitude struct {
	mu    sync.Mutex
	view  uint64
	since time.Time
}

// awaitsPeers notes such a vote, and reports whether it must not count yet. The store's clock is no
// second opinion if it runs on the same machine. The wait goes by the monotonic clock, which no step moves.
func (s *solitude) awaitsPeers(view *member.View, name string, now time.Time, wait time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since.IsZero() || s.view != view.ID {
		s.view, s.since = view.ID, now
	}
	return len(view.Members) != 1 || maintain.HasLostPeers(view, name) && now.Sub(s.since) < wait
}

// expiryTime returns the earliest of the times that count. A node alone is its own majority, as when
// the others are down. So the store's clock must then agree too, unless the store does not tell the time.
func expiryTime(own, agreed, stores time.Time, voters int) time.Time {
	now := own.Round(0) // or else monotonic readings would be compared
	if agreed.Before(now) {
		now = agreed
	}
	if voters <= 1 && !stores.IsZero() && stores.Before(now) {
		now = stores
	}
	return now
}

// receivedAt is the time of a reject, by which it expires. One clock that is behind must not make it old from the start.
func (n *Node) receivedAt() time.Time { return later(time.Now(), n.bucket.Clock()) }

func later(own, stores time.Time) time.Time {
	if stores.After(own) {
		return stores
	}
	return own
}
