package rollback

import (
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// Unfinished reports whether a restore has filled the catalog, and has not recorded its marker.
// Nodes may have gone on with their old catalog since, and this one would then lack their writes.
func Unfinished(state catalog.State) bool {
	recordsMarkers := state.Format != table.FormatShortRoots
	return state.JustRestored && state.Marker == "" && state.Cluster != "" && recordsMarkers
}

func checkFinished(state catalog.State) error {
	if !Unfinished(state) {
		return nil
	}
	return fmt.Errorf("%w: the restore that filled this catalog has not finished; if it was cut short, "+
		"stop all nodes and run `turntable restore` again with --overwrite", ErrMismatch)
}
