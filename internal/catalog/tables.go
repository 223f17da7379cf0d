package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// Create makes a table at version 0. One that exists with other columns is table.ErrExists.
// The name must be canonical.
func (c *Client) Create(ctx context.Context, name string, columns table.Schema) (created bool, err error) {
	select {
	case c.room.creating <- struct{}{}:
		defer func() { <-c.room.creating }()
	case <-ctx.Done():
		return false, fmt.Errorf("%w: too many tables are being created at once", table.ErrBusy)
	}
	if err := c.CheckRoom(ctx); err != nil {
		return false, c.checkExisting(ctx, name, columns, err)
	}
	absent := []*pb.Compare{is(namePrefix+name, nil)}
	resp, err := c.retry(ctx, &pb.TxnRequest{
		Compare: absent,
		Success: []*pb.RequestOp{put(idCounterKey, nil), get(idCounterKey), get(idBaseKey), get(epochKey)},
	})
	if err != nil {
		return false, err
	}
	if resp.Succeeded {
		id := table.ID(numberAtEnd(valueOf(resp, 2)) + uint64(found(resp, 1)[0].Version))
		root := table.NewRoot(name, columns)
		// A copy of this request may arrive late. It must not bring the table back to version 0,
		// even after the table has been erased, which takes at least so many epochs.
		unborn := []*pb.Compare{absent[0], is(rootKey(id), nil)}
		if epoch := valueOf(resp, 3); epoch != nil {
			unborn = append(unborn, compare(epochKey, pb.Compare_LESS, number(numberAtEnd(epoch)+table.NameEpochs)))
		}
		resp, err := c.retry(ctx, &pb.TxnRequest{
			Compare: unborn,
			Success: putTable(id, &root),
			Failure: []*pb.RequestOp{get(namePrefix + name)},
		})
		if err != nil || resp.Succeeded || table.ID(numberAtEnd(valueOf(resp, 0))) == id {
			return err == nil, err
		}
	}
	return false, c.checkExisting(ctx, name, columns, table.ErrStale)
}

// checkExisting returns nil if the table exists with these columns, and ifAbsent if there is none.
func (c *Client) checkExisting(ctx context.Context, name string, columns table.Schema, ifAbsent error) error {
	existing, err := c.Read(ctx, name, NoTail)
	if errors.Is(err, table.ErrNotFound) {
		return ifAbsent
	}
	if err == nil && !slices.EqualFunc(existing.Root.Schema, columns, table.Column.Same) {
		err = fmt.Errorf("table %s %w", name, table.ErrExists)
	}
	return err
}

// putTable stores a table's root, and the name and namespace that lead to it.
func putTable(id table.ID, root *table.Root) []*pb.RequestOp {
	if root.Dropped != 0 {
		return []*pb.RequestOp{putRoot(id, root)}
	}
	return append(putName(id, root.Name), putRoot(id, root))
}

func putRecord(id table.ID, r *table.Record) *pb.RequestOp {
	return put(versionKey(id, r.Version), table.Marshal(r.Proto()))
}

// Namespaces lists the namespaces in order. The default one is always among them.
func (c *Client) Namespaces(ctx context.Context) ([]string, error) {
	resp, err := c.do(ctx, getAll(namespacePrefix))
	if err != nil {
		return nil, err
	}
	names := []string{table.DefaultNamespace}
	for _, kv := range found(resp, 0) {
		names = append(names, string(kv.Key[len(namespacePrefix):]))
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Trim deletes the records up to through, which a landed checkpoint must have archived. The
// checkpoint's own record is newer, so a table always keeps the record of its head.
func (c *Client) Trim(ctx context.Context, id table.ID, through uint64) error {
	_, err := c.do(ctx, remove(versionKey(id, through), versionKey(id, 0)))
	return err
}
