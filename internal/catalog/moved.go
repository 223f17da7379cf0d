package catalog

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// Moved returns those of the tables that have a version above the given one, and the epoch at its last look, or 0 if it was given none.
// etcd answers from its index, and reads no value. A table that has been erased and forgotten counts as not moved.
func (c *Client) Moved(ctx context.Context, tables []table.TailAfter) (moved []table.ID, epoch table.Epoch, _ error) {
	for some := range slices.Chunk(tables, maxOperations-1) {
		operations := append(make([]*pb.RequestOp, 0, 1+len(some)), get(epochKey))
		for _, t := range some {
			above := getRecords(t.Table, NoTail, t.Version, 0)
			above.GetRequestRange().CountOnly = true
			operations = append(operations, above)
		}
		resp, err := c.do(ctx, operations...)
		if err != nil {
			return nil, 0, err
		}
		epoch = table.Epoch(numberAtEnd(valueOf(resp, 0)))
		for i, t := range some {
			if resp.Responses[1+i].GetResponseRange().GetCount() > 0 {
				moved = append(moved, t.Table)
			}
		}
	}
	return moved, epoch, nil
}
