package rollback

import (
	"context"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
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
