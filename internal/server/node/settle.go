package node

import (
	"cmp"
	"context"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
	"github.com/turntable-db/turntable/internal/write/remove"
)

// settler returns maintain.Config.Settle. Only settling counts a table's keys, so it also marks a table that has too many.
func (n *Node) settler(alterer alter.Alterer, maxKeys int64) func(context.Context, table.ID, string) error {
	return func(ctx context.Context, id table.ID, name string) error {
		keys, err := n.remover.Settle(ctx, id, name)
		if err != nil {
			return err
		}
		full := keys > cmp.Or(maxKeys, table.MaxKeys)
		find := func() (table.Snapshot, error) { return n.catalog.ReadID(ctx, id, catalog.NoTail) }
		if snap, err := find(); err != nil || snap.Root.IsFull() == full || snap.Root.Dropped != 0 {
			return err
		}
		n.log.Warn("a keyed table has crossed the most keys that it may have", "table", name, "keys", keys, "takes_only_removals", full)
		_, err = alterer.Alter(ctx, "", find, func(snap *table.Snapshot) (table.Change, error) { return remove.MarkFull(&snap.Root, full), nil })
		return err
	}
}
