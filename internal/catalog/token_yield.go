package catalog

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A batch is refused if any token has been made since its node looked for the names, so a steady stream of single
// tokens would starve it. A batch that was refused therefore asks them to pause. Nothing but progress depends on that.
const (
	// batchWaitsKey holds the length of that pause. The next batch that is made removes it.
	batchWaitsKey = Prefix + "token-batch-waits"
	longestYield  = 3 * time.Second
)

// YieldToBatch has every client pause its new single tokens for a time, from when it next tries to make one.
//
// It counts as a change to the tokens. So the next TokenCursor is past all records, even if a restore has loaded some after the page's number.
func (c *Client) YieldToBatch(ctx context.Context, pause time.Duration) error {
	_, err := c.changeTokens(ctx, TokenID{}, tokenChange{
		watched: paddingKey,
		apply:   func(uint64) []*pb.RequestOp { return []*pb.RequestOp{put(batchWaitsKey, number(uint64(pause)))} },
	})
	return err
}

// yielding is what a client knows of the last such request.
type yielding struct {
	mu       sync.Mutex
	revision int64
	until    time.Time
}

// learn takes what a read of batchWaitsKey has found.
func (y *yielding) learn(kvs []*mvccpb.KeyValue) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if len(kvs) > 0 && kvs[0].ModRevision > y.revision {
		y.revision, y.until = kvs[0].ModRevision, time.Now().Add(min(time.Duration(numberAtEnd(kvs[0].Value)), longestYield))
	}
}

// await sits out the pause, and returns the condition that no other has been asked for.
func (y *yielding) await(ctx context.Context) *pb.Compare {
	y.mu.Lock()
	revision, left := y.revision, time.Until(y.until)
	y.mu.Unlock()
	select {
	case <-time.After(left):
	case <-ctx.Done():
	}
	return unchangedSince(revision, batchWaitsKey, "")
}
