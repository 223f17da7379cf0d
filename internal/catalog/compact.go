package catalog

import (
	"context"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// smallBytes are compacted in a moment.
const smallBytes = 16 << 20

// Compact lets etcd forget the revisions before this one. Turntable never reads an old one.
func (c *Client) Compact(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	c.room.leastUsed.Store(math.MaxInt64)
	_, err := c.router.current().kv.Compact(ctx, &pb.CompactionRequest{Revision: revision})
	return err
}

// WorthCompacting reports whether the catalog is small, or has doubled in size since the last compaction. It is for one caller, who asks every few seconds.
// A compaction passes over every key and value, however few it frees, and holds swaps up for a third of that time. It needs WatchRoom to be running.
func (c *Client) WorthCompacting() bool {
	used := c.room.last.Load().GetDbSizeInUse()
	least := min(used, c.room.leastUsed.Load())
	c.room.leastUsed.Store(least)
	return used < smallBytes || used >= 2*least
}
