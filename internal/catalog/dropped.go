package catalog

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// DroppedAs is DroppedTables for one name, in order of id. It does not fetch the columns of tables that were dropped
// under other names, which can be most of the catalog.
func (c *Client) DroppedAs(ctx context.Context, name string) ([]table.Snapshot, error) {
	all, revision, err := c.perhapsNamed(ctx, name)
	for i := range all {
		revision = max(revision, all[i].Changed)
	}
	if err := c.showChange(ctx, revision); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(all, func(s table.Snapshot) bool { return s.Root.Name != name || s.Root.Dropped == 0 || s.Root.Erased }), err
}

// perhapsNamed leaves out the tables whose short root is current and has another name. It also returns the revision of the last of those roots.
func (c *Client) perhapsNamed(ctx context.Context, name string) (_ []table.Snapshot, revision int64, _ error) {
	ids, err := c.namelessIDs(ctx)
	if err != nil {
		return nil, 0, err
	}
	ctx, release, err := c.awaitTurn(ctx, clientCalls)
	if err != nil {
		return nil, 0, err
	}
	defer release()
	var kept []table.ID
	for chunk := range slices.Chunk(ids, maxOperations/2) {
		var operations []*pb.RequestOp
		for _, id := range chunk {
			whole := get(rootKey(id))
			whole.GetRequestRange().KeysOnly = true
			operations = append(operations, whole, get(rootKey(id)+shortRootSuffix))
		}
		resp, err := c.do(ctx, operations...)
		if err != nil {
			return nil, 0, err
		}
		for i, id := range chunk {
			short, err := table.Unmarshal(valueOf(resp, 2*i+1), table.RootFromProto)
			if written := lastChange(resp, 2*i+1); err == nil && written > lastChange(resp, 2*i) && short.Name != name {
				revision = max(revision, written)
			} else {
				kept = append(kept, id)
			}
		}
	}
	all, err := c.heads(ctx, kept, 1, func(r *table.Root) bool { return r.Name == name })
	return all, revision, err
}
