package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A catch-up reads every table that may have a version which the log lacks. To read 10,000 takes a second or two, in which no write
// is acknowledged. But the log is usually a moment behind, and etcd still has that moment's revisions, which say which tables have changed.
const (
	// fewTables are read in one round of calls. That is quicker than a watch of past revisions, which etcd serves ten times a second.
	fewTables = catchUpCalls * (maxOperations / 2)
	// mostRevisions bounds that watch, since etcd reads them with their values while swaps wait.
	mostRevisions = 2000
)

// getRootKeys reads up to limit of them, or all if that is 0.
func getRootKeys(limit int64) *pb.RequestOp {
	roots := getAll(rootPrefix)
	roots.GetRequestRange().KeysOnly, roots.GetRequestRange().Limit = true, limit
	return roots
}

// tablesToRead returns at least the tables that have got a version after a revision. first is the answer to getRootKeys(fewTables).
// last must be the revision of a key that is still there, and no version may have landed since then and before first was read.
func (c *Client) tablesToRead(ctx context.Context, first *pb.RangeResponse, after, last int64) (ids []table.ID, _ error) {
	roots := first.GetKvs()
	if first.GetMore() {
		if after > 0 && last-after <= mostRevisions {
			if changed, err := c.changedBetween(ctx, after, last); err == nil {
				return changed, nil
			}
		}
		resp, err := c.persist(ctx, func(int) []*pb.RequestOp { return []*pb.RequestOp{getRootKeys(0)} })
		if err != nil {
			return nil, err
		}
		roots = found(resp, 0)
	}
	for _, kv := range roots {
		ids = append(ids, tableOfRoot(kv))
	}
	return slices.Compact(ids), nil
}

// changedBetween returns the tables that got a version after one revision and up to another, and maybe some that got one later.
// It fails if etcd has compacted any of those revisions, or takes long.
func (c *Client) changedBetween(ctx context.Context, after, last int64) ([]table.ID, error) {
	if last <= after {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stream, _, err := c.watchKeys(ctx, endOf(Prefix), after+1)
	if err != nil {
		return nil, err
	}
	if err := c.Confirm(ctx); err != nil { // A watch has no conditions, so this shows that it is of the catalog that the client knows.
		return nil, err
	}
	changed := map[table.ID]bool{}
	for seen := after; seen < last; {
		resp, err := stream.Recv()
		if err != nil || resp.Canceled {
			return nil, cmp.Or(err, errWatchEnded)
		}
		for _, e := range resp.Events { // An answer has whole revisions.
			switch seen = e.Kv.ModRevision; {
			case e.Type != mvccpb.PUT:
			case strings.HasPrefix(string(e.Kv.Key), versionPrefix):
				changed[tableOfRecords(e.Kv)] = true
			case strings.HasPrefix(string(e.Kv.Key), swapPrefix):
				swap := swapIn(e.Kv)
				if swap == nil {
					return nil, errLostSwap
				}
				for _, l := range swap.Landings {
					changed[l.Table] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(changed)), nil
}

// watchKeys watches all keys below end at once, since only an event tells how far a watch has come.
// It begins at a revision, or with 0 after the present one, which it returns.
func (c *Client) watchKeys(ctx context.Context, end string, from int64) (_ pb.Watch_WatchClient, present int64, _ error) {
	stream, err := pb.NewWatchClient(c.router.current().conn).Watch(ctx)
	if err != nil {
		return nil, 0, err
	}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(Prefix), RangeEnd: []byte(end), StartRevision: from,
	}}}); err != nil {
		return nil, 0, err
	}
	resp, err := stream.Recv()
	if err != nil || resp.Canceled {
		return nil, 0, cmp.Or(err, errWatchEnded)
	}
	return stream, resp.Header.Revision, nil
}
