package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// RootsOf returns the tables with up to 126 canonical names, each with its id and its root alone, in two calls.
// It leaves out any that is missing or damaged, or that loses its name meanwhile.
func (c *Client) RootsOf(ctx context.Context, names []string) (all []table.Snapshot, _ error) {
	var operations []*pb.RequestOp
	for _, name := range names {
		operations = append(operations, get(namePrefix+name))
	}
	resp, err := c.do(ctx, operations...)
	if err != nil {
		return nil, err
	}
	var named []Named
	operations = nil
	for i := range names {
		for _, t := range namedIn(resp, i) {
			named, operations = append(named, t), append(operations, getRoot(t.ID))
		}
	}
	if named == nil {
		return nil, nil
	}
	if resp, err = c.do(ctx, operations...); err != nil {
		return nil, err
	}
	for i, t := range named {
		if root, err := decodeRoot(t.ID, found(resp, i)); err == nil && root.Name == t.Name && isLive(&root) {
			all = append(all, table.Snapshot{ID: t.ID, Root: root})
		}
	}
	return all, nil
}
