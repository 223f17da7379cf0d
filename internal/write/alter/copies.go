package alter

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

type keepCopiesKey struct{}

// KeepingCopies lets the changes under ctx drop a column whose values may stay elsewhere in its table. See table.CopiesError.
func KeepingCopies(ctx context.Context) context.Context {
	return context.WithValue(ctx, keepCopiesKey{}, true)
}

// Scanner is what this package needs of *scan.Scanner.
type Scanner interface {
	Open(ctx context.Context, name string, q scan.Query) (*scan.Result, error)
}

// checkCopies judges a change of t by the root that it leaves, since an engine's commit may also drop the rescue column, or set the property.
func (a Alterer) checkCopies(ctx context.Context, t table.Snapshot, change *table.Change, after table.Root) error {
	if ctx.Value(keepCopiesKey{}) != nil {
		return nil
	}
	name := t.Root.Name
	after.Intake.Renamed = t.Root.Intake.Renamed // The drop forgets its column's earlier names.
	t.Root = after
	q := table.Erasing{Drops: true}
	for _, step := range change.Steps() {
		if step.Kind == table.DropColumn {
			q.Columns = append(q.Columns, step.Was)
		}
	}
	if len(q.Columns) == 0 {
		return nil
	}
	return t.CheckCopies(q, func(where []string) (bool, error) { return a.hasRow(ctx, name, where) })
}

func (a Alterer) hasRow(ctx context.Context, name string, where []string) (bool, error) {
	result, err := a.Scanner.Open(ctx, name, scan.Query{Where: where, Columns: []string{table.VersionColumn}, Limit: 1})
	if err != nil {
		return false, err
	}
	for batch, err := range result.Batches(ctx) {
		if err != nil || batch.Rows > 0 {
			return err == nil, err
		}
	}
	return false, nil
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
