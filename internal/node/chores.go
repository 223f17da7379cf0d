package node

import (
	"hash/fnv"
	"time"

	"github.com/turntable-db/turntable/internal/commit"
	"github.com/turntable-db/turntable/internal/table"
)

// compactEvery is also how much history etcd keeps, and so bounds its size under load.
const compactEvery = 5 * time.Second

// shiftEpochs is how long the cluster's chores stay with one node. It may have lost the
// store and be a member still, and then nothing is deleted until its shift ends.
const shiftEpochs = 20

// Epoch returns the cluster's epoch as of the latest renewal, or 0 before the first.
func (n *Node) Epoch() table.Epoch { return table.Epoch(n.epoch.Load()) }

func (n *Node) position() table.Position {
	return table.Position{Epoch: n.Epoch(), Revision: n.catalog.Revision()}
}

// Keeps reports whether this node should do a table's upkeep, or with "" the cluster's.
// It only spreads the work: nothing breaks if two nodes think so, or for a while none.
func (n *Node) Keeps(tbl string) bool {
	s := n.liveness.standing()
	if !s.InTouch() || n.gate.closed.Load() {
		return false
	}
	// A holder sees its table grow, so it knows when upkeep is due without asking.
	if n.config.Turns == commit.Shared {
		if holder, ok := s.View.Find(s.session.turn(tbl).Last.Incarnation); ok {
			return holder.Incarnation == s.Self
		}
	}
	h := fnv.New64a()
	_, _ = h.Write([]byte(tbl))
	chore := h.Sum64()
	if tbl == "" {
		chore += uint64(n.Epoch() / shiftEpochs)
	}
	mine := score(chore, s.Self)
	for _, m := range s.View.Members {
		if score(chore, m.Incarnation) > mine {
			return false
		}
	}
	return true
}

// score ranks members for a chore, so that a change of view moves few chores.
func score(chore uint64, inc table.Incarnation) uint64 {
	x := chore + uint64(inc)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// tendCatalog advances the epoch and compacts etcd's history, when those are this node's chores.
func (n *Node) tendCatalog() {
	var (
		epoch     table.Epoch
		seen      time.Time // when we first saw epoch; it began no later
		revision  int64
		compacted time.Time
	)
	n.every(min(time.Second, n.config.EpochLength/4), func() {
		if now := n.Epoch(); now != epoch {
			epoch, seen = now, time.Now()
		}
		if !n.Keeps("") {
			return
		}
		// A failure of either is only a delay, and is tried again.
		if time.Since(seen) >= n.config.EpochLength {
			_ = n.catalog.AdvanceEpoch(n.ctx, epoch)
		}
		if n.config.CompactCatalog && time.Since(compacted) >= compactEvery {
			if revision != 0 {
				_ = n.catalog.Compact(n.ctx, revision)
			}
			revision, compacted = n.catalog.Revision(), time.Now()
		}
	})
}

// sweepIceberg deletes outdated Iceberg metadata once an epoch, when that is this node's chore.
func (n *Node) sweepIceberg() {
	n.every(n.config.EpochLength, func() {
		if !n.Keeps("") {
			return
		}
		if err := n.iceberg.Sweep(n.ctx, n.Epoch()); err != nil && n.ctx.Err() == nil {
			n.log.Warn("deleting outdated Iceberg metadata failed", "error", err)
		}
	})
}
