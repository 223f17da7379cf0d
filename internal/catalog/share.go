package catalog

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/table"
)

// This file keeps an admin of a few tables from using up the catalog's room, or its memory, for everyone.

const (
	// droppedShare is the part of growthLimit that the dropped tables of one such admin may take.
	droppedShare = 16
	// limitedRoom is the part of growthLimit up to which any such admin may make a table. The rest is the operator's.
	limitedRoom = 0.75
	// tableOverhead is about what a table takes besides its root.
	tableOverhead = 1 << 10

	// entryBytes is how much a change of columns may add to etcd's log for each entry.
	entryBytes = 4 << 10
	// paddingAtOnce share one sync. More would be quicker, but heartbeats and swaps queue behind them in the catalog.
	paddingAtOnce = clientCalls / 2
)

type scopeKey struct{}

// WithScope says that tables created with ctx are made by a token that may administer only some names.
// The function is asked about the names in roots, those of unfinished tables too.
func WithScope(ctx context.Context, covers func(name string) bool) context.Context {
	return context.WithValue(ctx, scopeKey{}, covers)
}

// checkShare refuses a new table to a token whose dropped tables have its share of the room. Its other tables
// are bounded by its names, but each of those can be dropped or staged any number of times. It follows CheckRoom.
func (c *Client) checkShare(ctx context.Context) error {
	covers, limited := ctx.Value(scopeKey{}).(func(string) bool)
	last := c.room.last.Load()
	share := growthLimit(quotaOf(last)) / droppedShare
	if !limited || last.GetDbSizeInUse() <= share {
		return nil
	}
	if !c.definitionsFit(ctx, limitedRoom) {
		return fmt.Errorf("%w for tokens that are limited to some tables", table.ErrNoRoom)
	}
	counts := func(r *table.Root) bool { return r.Dropped != 0 && covers(r.Name) }
	all, err := c.list(ctx, c.namelessIDs, counts)
	if err != nil {
		return err
	}
	var held int64
	for i := range all {
		if root := &all[i].Root; counts(root) {
			held += tableOverhead + int64(len(table.Marshal(root.Proto())))
		}
	}
	if held > share {
		return fmt.Errorf("%w for this token: the dropped and unfinished tables of its names have over %d KiB, until they are erased", table.ErrNoRoom, share>>10)
	}
	return nil
}

// PadLog must come before a change that stores all of root's columns. etcd keeps a fixed number of its log's entries
// in memory, and reads them back when it starts, whatever their size. Its quota does not count them. So a large
// entry comes with enough empty ones to keep their mean size small, which pacing by a clock could not do.
func (c *Client) PadLog(ctx context.Context, root *table.Root) error {
	size := len(table.Marshal(root.Proto()))
	c.room.scales.added.Add(int64(size))
	entries := size / entryBytes
	if entries == 0 {
		return nil
	}
	ctx, release, err := c.awaitTurn(ctx, clientCalls/4)
	if err != nil {
		return err
	}
	defer release()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(paddingAtOnce)
	for range entries {
		group.Go(func() error {
			_, err := c.do(ctx, remove(paddingKey, ""))
			return err
		})
	}
	return group.Wait()
}
