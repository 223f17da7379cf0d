package age

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	tablesInSwap = 100
	// swapTries allows for members that come and go.
	swapTries = 10
)

// commit moves the epoch to the end of the past, and gives each table that has an archive the checkpoint that brings it in.
func (a *ageing) commit(ctx context.Context, tables []*agedTable) error {
	for {
		_, epoch, err := a.Catalog.LastID(ctx)
		if err != nil {
			return err
		}
		if epoch >= a.last {
			break
		}
		if err := a.Catalog.AdvanceEpoch(ctx, epoch); err != nil {
			return err
		}
	}
	groups, err := a.groups(ctx)
	if err != nil {
		return err
	}
	for g := range table.Group(groups) {
		own := slices.DeleteFunc(slices.Clone(tables), func(t *agedTable) bool { return t.manifest == "" || t.snap.ID.Group(groups) != g })
		for some := range slices.Chunk(own, tablesInSwap) {
			if err := a.swap(ctx, g, some); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *ageing) groups(ctx context.Context) (int, error) {
	view, err := a.Catalog.View(ctx)
	if err != nil {
		return 0, err
	}
	first, err := a.Catalog.Groups(ctx)
	return cmp.Or(view.Groups, first), err
}

// swap takes no turn. To a holder it looks like a swap of the one before it, and makes it load its tables again.
func (a *ageing) swap(ctx context.Context, g table.Group, tables []*agedTable) error {
	var asked []table.ID
	for _, t := range tables {
		asked = append(asked, t.snap.ID)
	}
	var refusal table.Refusal
	for range swapTries {
		view, err := a.Catalog.View(ctx)
		if err != nil {
			return err
		}
		loaded, err := a.Catalog.Load(ctx, g, []table.TailAfter{{Table: asked[0]}}, false)
		if err != nil {
			return err
		}
		// The swap compares the head, which is read first. So no table can have been written to since this look.
		heads, err := a.Catalog.Heads(ctx, asked)
		if err != nil {
			return err
		}
		if len(heads) != len(asked) || slices.ContainsFunc(heads, func(s table.Snapshot) bool { return s.Head.Version != 0 }) {
			return fmt.Errorf("%s, or a table beside it, was changed while it was being aged", tables[0].snap.Root.Name)
		}
		s := &table.Swap{
			Group: g, View: view.ID, Parent: loaded.Head, Ticket: cmp.Or(loaded.Head.Ticket, a.ticket),
			Oldest: a.objectsEpoch(), StoreRestarts: a.Catalog.StoreRestart().Count,
		}
		for _, t := range tables {
			version, err := t.checkpointVersion(s.Ticket)
			if err != nil {
				return err
			}
			s.Versions = append(s.Versions, version)
		}
		if refusal, _, err = a.Catalog.Swap(ctx, s); err != nil || refusal == table.NotRefused {
			return err
		}
		if refusal == table.EpochClosed {
			return fmt.Errorf("making %v of the load has taken longer than that, so just send it", a.Past.Age)
		}
	}
	return fmt.Errorf("the catalog keeps refusing the aged tables' checkpoints: %v", refusal)
}

func (t *agedTable) checkpointVersion(ticket table.Ticket) (table.Version, error) {
	attempt := table.Attempt{Origin: t.ticket.Incarnation, Serial: firstSerial - 1}
	r := &table.Record{
		Kind: table.Checkpoint, Change: table.Change{Kind: table.Checkpoint, Manifest: t.manifest, Through: t.head.Version},
		Time: time.Now().UnixMicro(), Ticket: ticket, Node: t.Node, Epoch: t.objectsEpoch(),
		Writes: []table.Write{{Name: attempt.Name(), Attempt: attempt}},
	}
	r.Follow(t.head)
	root, err := t.snap.Root.Apply(r.Change)
	return table.Version{Table: t.snap.ID, Record: r, Root: &root}, err
}
