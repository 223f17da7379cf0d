package coordinator

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/kafka/group"
)

// Offsets never expire, so room that a token has taken may never come back. The last of a shard's room is therefore kept for
// the tokens that have little of it.
const (
	// maxShardBytes bounds the sizes of a shard's groups together, and maxPayerBytes of those that one token has begun.
	maxShardBytes, maxPayerBytes = 6 << 20, 3 << 20
	// Any token may begin groups until the shard has beginBytes, and its groups may grow until it has growBytes.
	beginBytes, growBytes = 4<<20 - rebalanceBytes, 5 << 20
	// rebalanceBytes is kept from new groups, so that those that there are can still rebalance.
	rebalanceBytes = group.MaxBytes / 2
	// Beyond that, a token may have one part in lastShares of the room that is left.
	lastShares = 8
)

// roomFor returns how much a request may add to a group.
func (t *term) roomFor(g *group.Group) int {
	paid := t.paid[g.Payer]
	common := min(growBytes-t.bytes, maxPayerBytes-paid)
	if !g.Exists() {
		common = min(beginBytes-t.bytes, maxPayerBytes-rebalanceBytes-paid)
	}
	return max(common, (maxShardBytes-t.bytes)/lastShares-paid)
}

// asksToStore reports whether a request needs its token's quota. Any other only removes something, or completes a rebalance that joins have begun.
func asksToStore(q kmsg.Request) bool {
	key := kmsg.Key(q.Key())
	return key == kmsg.OffsetCommit || key == kmsg.JoinGroup
}
