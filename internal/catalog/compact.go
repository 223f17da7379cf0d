package catalog

import (
	"context"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A compaction begins with a pass over etcd's index, which hardly ever lets go of its lock. Meanwhile etcd puts or deletes only about
// ten keys in a millisecond, so one trim holds all swaps up for a tenth of a second (journal/r5-catalog-load.md). Compactions therefore
// begin at multiples of CompactEvery by the clock, and trims keep out of the way. A wrong clock costs only time.
const (
	// CompactEvery is also how much history a compaction leaves.
	CompactEvery = 5 * time.Second
	// The pass takes less than a second for so many bytes.
	passBytes = 64 << 20
	// smallBytes are compacted in a moment.
	smallBytes = 16 << 20
	// longestCompaction bounds the wait for one, in case its member hangs.
	longestCompaction = time.Minute
)

// UntilCompaction returns how long it is until the next may begin.
func UntilCompaction() time.Duration {
	now := time.Now()
	return now.Truncate(CompactEvery).Add(CompactEvery).Sub(now)
}

// TrimDelay returns for how long a Trim should be put off, which is mostly 0. It needs WatchRoom to be running.
func (c *Client) TrimDelay() time.Duration {
	used := c.room.last.Load().GetDbSizeInUse()
	pass := min(time.Duration(used)*(time.Second/passBytes), CompactEvery/2)
	if used < smallBytes || CompactEvery-UntilCompaction() >= pass {
		return 0
	}
	return pass // and not just what is left of it, or all would come at once
}

// Compact lets etcd forget the revisions before this one, and returns once it has.
//
// etcd queues compactions, and each passes over every key, however few it frees. A caller who did not wait could ask for them more
// quickly than they end. The catalog would then keep its garbage for ever longer, and each pass would take longer still.
func (c *Client) Compact(ctx context.Context, revision int64) error {
	return c.compact(ctx, longestCompaction, &pb.CompactionRequest{Revision: revision, Physical: true})
}

func (c *Client) compact(ctx context.Context, timeout time.Duration, req *pb.CompactionRequest) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(c.router.reign.Load().over, cancel)()
	defer c.room.leastUsed.Store(math.MaxInt64)
	_, err := c.router.current().kv.Compact(ctx, req)
	return err
}

// WorthCompacting reports whether the catalog is small, or has doubled in size since the last compaction. It is for one caller, who asks every few seconds.
// A compaction holds swaps up for a third of its time. It needs WatchRoom to be running.
func (c *Client) WorthCompacting() bool {
	used, least := c.usedAndLeast()
	return used < smallBytes || used >= 2*least
}

// NeedsCompacting reports whether the quota is too near to wait for that, or for a quiet moment. The nearer it is, the less garbage is enough.
func (c *Client) NeedsCompacting() bool {
	used, least := c.usedAndLeast()
	quota := quotaOf(c.room.last.Load())
	muchToGain := used <= passBytes || used-least >= used/4
	return used >= quota/2 || used >= quota/8 && muchToGain
}

// usedAndLeast returns the bytes in use, and the fewest that it has found since the last compaction.
func (c *Client) usedAndLeast() (used, least int64) {
	used = c.room.last.Load().GetDbSizeInUse()
	least = min(used, c.room.leastUsed.Load())
	c.room.leastUsed.Store(least)
	return used, least
}
