package node

import (
	"context"
	"time"
)

// expire applies a table's retention rule. That cannot be undone, so no single clock may decide what is too old.
func (n *Node) expire(ctx context.Context, tableName string, now time.Time) (bool, error) {
	agreed, voters, err := n.monitor.AgreedClock(ctx)
	if err != nil {
		return false, err
	}
	return n.remover.Expire(ctx, tableName, expiryTime(now, agreed, n.bucket.Clock(), voters))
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
