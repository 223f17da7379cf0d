package node

import (
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	longestUncompacted = 2 * time.Minute
	// A dozen syncs of slowCatalogWrite put every node in doubt of the catalog.
	slowCatalogWrite = 250 * time.Millisecond
)

// ownsClusterJobs only spreads the work: nothing breaks if two nodes think so, or for a while none.
func (n *Node) ownsClusterJobs() bool { return maintain.OwnsClusterJobs(n.writes) }

func (n *Node) mustCompact(last time.Time) bool {
	return time.Since(last) >= longestUncompacted || n.catalog.NeedsCompacting()
}

// catalogIsQuick puts other compactions off, since one holds every call up for a dozen syncs of the catalog's disk.
// Heartbeats take seconds to show that a disk has turned slow, so it also times a write of its own.
func (n *Node) catalogIsQuick() bool {
	status := n.writes.Status()
	return !status.SlowCatalog && !status.NoCatalog && n.catalog.WritesWithin(n.ctx, slowCatalogWrite)
}

// tendCatalog advances the epoch, when that is this node's job.
func (n *Node) tendCatalog() {
	var (
		epoch table.Epoch
		seen  time.Time // when we first saw epoch; it began no later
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
		// A failure is only a delay, and is tried again.
		if n.ownsClusterJobs() && time.Since(seen) >= n.epochLength() {
			_ = n.catalog.AdvanceEpoch(n.ctx, epoch)
			look()
		}
		select {
		case <-tick:
		case <-n.ctx.Done():
			return
		}
	}
}

// compactCatalog compacts etcd's history, when that is this node's job. A failure is only a delay.
func (n *Node) compactCatalog() {
	var (
		revision  int64        // up to which the next compaction goes
		compacted = time.Now() // or when this became its job
	)
	for n.config.CompactCatalog {
		select {
		case <-time.After(catalog.UntilCompaction()):
		case <-n.ctx.Done():
			return
		}
		switch must := n.mustCompact(compacted); {
		case !n.ownsClusterJobs():
			compacted = time.Now()
		case revision == 0, !must && !n.catalog.WorthCompacting():
			revision = n.catalog.Revision()
		case must || n.catalogIsQuick():
			_ = n.catalog.Compact(n.ctx, revision)
			revision, compacted = n.catalog.Revision(), time.Now()
		}
	}
}
