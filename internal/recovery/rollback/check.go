package rollback

import (
	"context"
	"log/slog"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Check fails if the catalog is older than the store, or another cluster's. It changes nothing, and is safe beside running nodes.
func Check(ctx context.Context, c *catalog.Client, s store.Store) error {
	state, err := c.State(ctx)
	if err != nil {
		return err
	}
	pack, err := packAbove(ctx, s, state)
	if err != nil {
		return err
	}
	if _, _, err = (&Guard{Catalog: c, Store: s}).compare(ctx, pack); err != nil {
		return err
	}
	return CheckSwaps(ctx, c, s)
}

// CheckAndReplay is Check for a command that is about to close the open epochs, while no node runs. No later replay would land their
// packs, so it does that now if a client may have been told of any. Otherwise it changes nothing.
func CheckAndReplay(ctx context.Context, c *catalog.Client, s store.Store, log *slog.Logger) error {
	standing, err := c.Standing(ctx)
	if err != nil {
		return err
	}
	if err := Check(ctx, c, s); err != nil || !standing.HasLanes {
		return err
	}
	g := &Guard{Catalog: c, Store: s, Address: table.Replayer, Log: log}
	p := g.plan(ctx, standing, &watchedStore{Store: g.Store})
	needed := len(p.withheld) > 0
	for _, versions := range p.versions {
		needed = needed || p.doubts.mayBeTold(versions[len(versions)-1].Record.Cursor, table.Cursor{})
	}
	if p.err != nil || !needed {
		return p.err
	}
	return g.carryOut(ctx, standing, p)
}
