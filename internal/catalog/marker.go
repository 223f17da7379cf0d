package catalog

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// The catalog names the newest rollback marker that the store is known to have, so that a store which is older
// than the catalog can be told from the right one. Package rollback has the rules. These keys are no settings,
// since neither a backup nor a restore may carry them over.
const (
	markerKey = Prefix + "store-marker"
	// markerRequestKey is written by a node that wants to see a fresh marker. Only its revision matters.
	markerRequestKey = Prefix + "store-marker-request"
	// changeKey is written with each change that a client is told of and that is no swap. Only its revision matters.
	changeKey = Prefix + "change"
)

// putChange makes a transaction count as a swap does for stamps.
func putChange() *pb.RequestOp { return put(changeKey, nil) }

// LastChange returns what a stamp must have to cover all that clients may have been told of so far: the revision of
// the last swap or putChange, with the present epoch.
func (c *Client) LastChange(ctx context.Context) (table.Position, error) {
	resp, err := c.do(ctx, getAll(groupPrefix), get(changeKey), get(epochKey))
	if err != nil {
		return table.Position{}, err
	}
	return table.Position{Epoch: table.Epoch(numberAtEnd(valueOf(resp, 2))), Revision: max(lastChange(resp, 0), lastChange(resp, 1))}, nil
}

// RecordMarker replaces State.Marker if that is still old.
func (c *Client) RecordMarker(ctx context.Context, old, next string) (bool, error) {
	var was []byte
	if old != "" {
		was = []byte(old)
	}
	resp, err := c.txn(ctx, callTimeout, swapOf(markerKey, was, []byte(next)))
	return err == nil && resp.Succeeded, err
}

// RequestMarker asks the running nodes to record a fresh marker, and returns the revision of that request.
func (c *Client) RequestMarker(ctx context.Context) (int64, error) {
	resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{put(markerRequestKey, nil)}})
	if err != nil {
		return 0, err
	}
	return resp.Header.Revision, nil
}

// WatchMarker calls recorded with each new State.Marker until ctx ends. Like WatchView, it may miss some.
func (c *Client) WatchMarker(ctx context.Context, recorded func(key string)) {
	c.watch(ctx, markerKey, func(value []byte) { recorded(string(value)) })
}

// WatchMarkerRequests calls requested after each RequestMarker until ctx ends. It too may miss some.
func (c *Client) WatchMarkerRequests(ctx context.Context, requested func()) {
	c.watch(ctx, markerRequestKey, func([]byte) { requested() })
}

// IsFull reports whether a call failed because the catalog has reached its quota.
func IsFull(err error) bool { return errors.Is(err, errFull) }
