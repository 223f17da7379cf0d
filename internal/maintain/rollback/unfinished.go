package rollback

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// Unfinished reports whether a restore has filled the catalog, which was read as state, and has not recorded its marker.
// Nodes may have gone on with their old catalog since, and this one would then lack their writes.
func Unfinished(ctx context.Context, c *catalog.Client, state catalog.State) (bool, error) {
	if state.Marker != "" || state.Cluster == "" || state.Format == table.FormatShortRoots { // At that format no marker is recorded.
		return false, nil
	}
	view, err := c.View(ctx)
	return view.Issued.IsRestore(), err
}

func checkFinished(ctx context.Context, c *catalog.Client, state catalog.State) error {
	if unfinished, err := Unfinished(ctx, c, state); err != nil || !unfinished {
		return err
	}
	return fmt.Errorf("%w: the restore that filled this catalog has not finished; if it was cut short, "+
		"stop all nodes and run `turntable restore` again with --overwrite", ErrMismatch)
}
