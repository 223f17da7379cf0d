package node

import (
	"time"

	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/table"
)

// compactEvery is also how much history etcd keeps, and so bounds its size under load.
const compactEvery = 5 * time.Second

// ownsClusterJobs only spreads the work: nothing breaks if two nodes think so, or for a while none.
func (n *Node) ownsClusterJobs() bool { return maintain.OwnsClusterJobs(n.writes) }

// compactionPause is longer while the catalog is slow and has room, since a compaction holds every call up for a dozen syncs of its disk.
func (n *Node) compactionPause() time.Duration {
	status := n.writes.Status()
	if slow := status.SlowCatalog || status.NoCatalog; slow && n.catalog.RoomUsed() < 0.5 {
		return 2 * time.Minute
	}
	return compactEvery
}

// tendCatalog advances the epoch and compacts etcd's history, when those are this node's jobs.
func (n *Node) tendCatalog() {
	var (
		epoch     table.Epoch
		seen      time.Time // when we first saw epoch; it began no later
		revision  int64
		compacted time.Time
	)
	punctual := maintain.NeedsPunctualEpochs(n.config.EraseWithin, n.config.EpochLength)
	look := func() {
		if punctual {
			if _, now, err := n.catalog.LastID(n.ctx); err == nil {
				n.writes.SetEpoch(now)
			}
		}
		if now := n.writes.Epoch(); now != epoch {
			epoch, seen = now, time.Now()
		}
	}
	for tick := time.Tick(min(time.Second, n.config.EpochLength/4)); ; {
		look()
		owns := n.ownsClusterJobs()
		// A failure of either is only a delay, and is tried again.
		if owns && time.Since(seen) >= n.epochLength() {
			_ = n.catalog.AdvanceEpoch(n.ctx, epoch)
			look()
		}
		if owns && n.config.CompactCatalog && time.Since(compacted) >= n.compactionPause() {
			if revision != 0 {
				_ = n.catalog.Compact(n.ctx, revision)
			}
			revision, compacted = n.catalog.Revision(), time.Now()
		}
		select {
		case <-tick:
		case <-n.ctx.Done():
			return
		}
	}
}
