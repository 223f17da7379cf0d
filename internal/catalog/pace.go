package catalog

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// patientRoundTrips covers the scatter of a catalog whose disk is slow: a call may wait for one sync, or for six.
	patientRoundTrips = 6
	longestPatience   = 15 * time.Second
)

// pace is the average round trip of the latest heartbeats that were answered. No call is given up, and no connection closed, sooner
// than that allows. On a slow catalog, a call that is sent again would only wait again.
type pace struct{ average atomic.Int64 }

func (p *pace) note(took time.Duration) { p.average.Add((int64(took) - p.average.Load()) / 4) }

func (p *pace) patience() time.Duration {
	return min(patientRoundTrips*time.Duration(p.average.Load()), longestPatience)
}

// WritesWithin reports whether the catalog now answers a write in so long. The write changes nothing, but waits for etcd's disk.
func (c *Client) WritesWithin(ctx context.Context, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := c.txn(ctx, limit, &pb.TxnRequest{
		Compare: []*pb.Compare{is(viewIDKey, number(0))}, // views count from 1
		Success: []*pb.RequestOp{put(requestKey, nil)},
	})
	return ctx.Err() == nil && (err == nil || IsFull(err))
}
