package catalog

import (
	"cmp"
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
	return c.Ensure(ctx, table.NewRoot(name, columns))
}

// Ensure is Create for a root that has more than columns. A table that exists is compared only by those.
func (c *Client) Ensure(ctx context.Context, root table.Root) (created bool, err error) {
	name, columns := root.Name, root.Schema
	_, refusal := c.CreateRoot(ctx, root)
	if !errors.Is(refusal, table.ErrExists) && !errors.Is(refusal, table.ErrNoRoom) {
		return refusal == nil, refusal
	}
	existing, err := c.Read(ctx, name, NoTail)
	switch {
	case errors.Is(err, table.ErrNotFound) && errors.Is(refusal, table.ErrNoRoom):
		return false, refusal
	case errors.Is(err, table.ErrNotFound):
		return false, table.ErrStale
	case err == nil && !slices.EqualFunc(existing.Root.Schema, columns, table.Column.Same):
		return false, fmt.Errorf("table %s %w", name, table.ErrExists)
	}
	return false, err
}

// CreateRoot makes a table at version 0, unless its name is taken, which is table.ErrExists.
// A root that is dropped already gets no name.
func (c *Client) CreateRoot(ctx context.Context, root table.Root) (table.ID, error) {
	select {
	case c.room.creating <- struct{}{}:
		defer func() { <-c.room.creating }()
	case <-ctx.Done():
		return 0, fmt.Errorf("%w: too many tables are being created at once", table.ErrBusy)
	}
	// Reads go on in a full catalog, and those of consumer groups need their table.
	if err := c.CheckRoom(ctx); err != nil && root.Name != table.ConsumerGroups {
		return 0, err
	}
	if err := cmp.Or(root.CheckManaged(), c.CheckColumns(ctx, root.Schema)); err != nil {
		return 0, err
	}
	if err := c.checkShare(ctx); err != nil {
		return 0, err
	}
	absent := []*pb.Compare{is(namePrefix+root.Name, nil)}
	resp, err := c.retry(ctx, &pb.TxnRequest{
		Compare: absent,
		Success: []*pb.RequestOp{put(idCounterKey, nil), get(idCounterKey), get(idBaseKey), get(epochKey)},
	})
	if err != nil {
		return 0, err
	} else if !resp.Succeeded {
		return 0, fmt.Errorf("table %s %w", root.Name, table.ErrExists)
	}
	if tooLate(ctx, resp, 3) {
		return 0, table.ErrTooLate
	}
	if err := c.checkNotReleased(ctx, root.Name); err != nil {
		return 0, err
	}
	id := table.ID(numberAtEnd(valueOf(resp, 2)) + uint64(found(resp, 1)[0].Version))
	// A copy of this request may arrive late. It must not bring the table back to version 0,
	// even after the table has been erased, which takes at least so many epochs.
	unborn := append(notWrittenSinceStart(ctx, releasedKey(root.Name)), absent[0], is(rootKey(id), nil))
	unborn = append(unborn, notWrittenSinceStart(ctx, string(AboutFreeName(root.Name)))...)
	if epoch := valueOf(resp, 3); epoch != nil {
		born := cmp.Or(root.Dropped, table.Epoch(numberAtEnd(epoch)))
		unborn = append(unborn, compare(epochKey, pb.Compare_LESS, number(uint64(born+table.NameEpochs))))
	}
	if root.Dropped == 0 {
		free, err := c.FreeOffset(ctx, root.Name, 0, table.Epoch(numberAtEnd(valueOf(resp, 3))))
		if err != nil {
			return 0, err
		} else if n := (&table.Snapshot{Root: root}).NumberedFrom(free); n != nil {
			root.Jumps = n.Jumps
		}
		unborn = append(unborn, notReleasedSince(root.Name, resp.Header.Revision))
	}
	resp, err = c.retry(ctx, &pb.TxnRequest{
		Compare: unborn,
		Success: append(putTable(id, &root), putChange()),
		Failure: []*pb.RequestOp{get(rootKey(id)), get(namePrefix + root.Name), get(releasedKey(root.Name)), get(string(AboutFreeName(root.Name)))},
	})
	switch {
	case err != nil || resp.Succeeded || valueOf(resp, 0) != nil: // The root is there if an earlier try has landed.
	case valueOf(resp, 1) == nil && writtenSinceStart(ctx, resp, 2):
		err = table.ErrOvertaken
	case valueOf(resp, 1) == nil && writtenSinceStart(ctx, resp, 3):
		_ = c.Claim(ctx, AboutTable(root.Name)) // Only fairness depends on it.
		err = table.ErrOvertaken
	default:
		err = fmt.Errorf("table %s %w", root.Name, table.ErrExists)
	}
	return id, err
}

// putTable stores a table's root, and the name and namespace that lead to it.
func putTable(id table.ID, root *table.Root) []*pb.RequestOp {
	if root.Dropped != 0 {
		return []*pb.RequestOp{putRoot(id, root)}
	}
	return append(putName(id, root.Name), putRoot(id, root))
}

// Trim deletes the records up to through, which a landed checkpoint must have archived. The
// checkpoint's own record is newer, so a table always keeps the record of its head. Those in unfolded swaps go with their fold.
func (c *Client) Trim(ctx context.Context, id table.ID, through uint64) error {
	_, err := c.do(ctx, removeThrough(id, through))
	return err
}
