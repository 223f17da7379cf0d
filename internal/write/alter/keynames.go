package alter

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// keepKeyNames has each rename of a key's column leave its rows' Kafka keys as they are. It refuses one that the cluster's format can't store so.
func (a Alterer) keepKeyNames(ctx context.Context, change *table.Change) error {
	steps, renamesKey := slices.Clone(change.Steps()), false
	for i := range steps {
		steps[i].KeepsKeyName = steps[i].Kind == table.RenameColumn && steps[i].Was.KeyPart != 0
		renamesKey = renamesKey || steps[i].KeepsKeyName
	}
	if !renamesKey {
		return nil
	} else if change.Edit == nil {
		*change = steps[0]
	} else {
		change.Edit = new(*change.Edit)
		change.Edit.Steps = steps
	}
	return a.Catalog.RequireFormat(ctx, table.FormatKeyNames, "new names for the columns of a key")
}
