package alter

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/table"
)

type keepCopiesKey struct{}

// KeepingCopies lets the changes under ctx drop a column whose values may stay elsewhere in its table. See table.CopiesError.
func KeepingCopies(ctx context.Context) context.Context {
	return context.WithValue(ctx, keepCopiesKey{}, true)
}

// checkCopies judges a change of t by the root that it leaves, since an engine's commit may also drop the rescue column, or set the property.
func checkCopies(ctx context.Context, t table.Snapshot, change *table.Change, after table.Root) error {
	if t.Root = after; ctx.Value(keepCopiesKey{}) != nil || after.KeepsCopies() {
		return nil
	}
	for _, step := range change.Steps() {
		if step.Kind != table.DropColumn {
			continue
		}
		if err := t.CopiesOfColumn(&step.Was); err != nil {
			return err
		}
	}
	return nil
}

// noteFormerRescue has a change of the rescue column name the one that it ends, which keeps its fields.
func (a Alterer) noteFormerRescue(ctx context.Context, before *table.Root, change *table.Change) error {
	i := before.Schema.Field(before.Intake.Rescue)
	if change.Kind != table.SetRescue || i < 0 {
		return nil
	}
	switch err := a.Catalog.RequireFormat(ctx, table.FormatFormerRescues, "former rescue columns"); {
	case err == nil:
		change.Was = before.Schema[i]
	case !errors.Is(err, table.ErrInvalid):
		return err
	}
	return nil
}
