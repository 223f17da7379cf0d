package maintain

import (
	"context"
	"math/rand/v2"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// maxKeptPerEpoch bounds what this costs to about two PUTs a second. The next write to any other resting table waits for a stamp.
const maxKeptPerEpoch = 64

// Keeper is what keepResting needs of *catalog.Client.
type Keeper interface {
	Kept(context.Context) (map[table.ID]uint64, error)
	NoteKept(context.Context, table.ID, *table.Record) error
}

// keepResting saves the record of each checkpoint that has been its table's head since an earlier epoch. The table's next version can then be foreseen. See catalog/kept.go.
func (c *collector) keepResting(ctx context.Context, snaps []table.Snapshot) error {
	view, _, _ := c.Node.Standing()
	if c.Keeper == nil {
		return nil
	}
	kept, err := c.Keeper.Kept(ctx)
	if err != nil {
		return err
	}
	var saves contain.Group
	saves.SetLimit(maxTablesAtOnce)
	left := maxKeptPerEpoch
	for _, i := range rand.Perm(len(snaps)) {
		if s := &snaps[i]; left > 0 && resting(s) && kept[s.ID] < s.Head.Version {
			left--
			saves.Go(func() error { return c.keepHead(ctx, s.ID, view.Issued.RestoredIn()) })
		}
	}
	return saves.Wait()
}

func resting(s *table.Snapshot) bool { return settled(s) && s.Head.Version > 0 && s.Root.Dropped == 0 }

func (c *collector) keepHead(ctx context.Context, id table.ID, restoredIn table.Epoch) error {
	s, err := c.Catalog.ReadID(catalog.Archiving(ctx), id, 0)
	if err != nil || !resting(&s) || s.Tail[0].MadeIn == s.Epoch {
		return err
	}
	head := &s.Tail[0]
	log := table.Log{RestoredIn: restoredIn, Entries: []table.LogEntry{{Table: id, Record: table.Marshal(head.Proto())}}}
	if err := c.Store.Put(ctx, table.NewTailKey(id, s.Epoch, head.Version), log.Marshal()); err != nil {
		return err
	}
	return c.Keeper.NoteKept(ctx, id, head)
}
