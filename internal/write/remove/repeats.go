package remove

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// checkNotInFormer refuses a delete that may repeat one which landed in a table that had the name then.
// With other conditions, the key is free to be used in the new table.
func (r *Remover) checkNotInFormer(ctx context.Context, q Request, found scan.Found) error {
	all, err := r.Writes.InFormerTables(ctx, write.Write{
		Table: found.Table, TableName: q.Table, Generation: found.Generation,
		Name: q.Name, Digest: removalDigest, Began: table.StartOf(ctx).Epoch,
	}, q.Generation == "")
	for _, earlier := range all {
		landed, err := r.landed(ctx, earlier.Table, earlier.Version)
		if err == nil {
			err = r.checkRepeat(ctx, landed.Change.Removal, q.Where, found)
		}
		if err == nil || errors.Is(err, errTooOldToCompare) {
			return earlier.Refusal(q.Generation == "")
		}
		if !errors.Is(err, table.ErrNameReused) {
			return err
		}
	}
	return err
}

// repeatOfMisfit answers a named delete whose conditions do not fit the table. They may have fitted when it was first sent.
func (r *Remover) repeatOfMisfit(ctx context.Context, q Request, found scan.Found, misfit error) (Result, error) {
	found.Rows = table.RowRange(0, 1) // Nothing shows that no row matches them.
	if err := r.checkNotInFormer(ctx, q, found); err != nil {
		return Result{}, err
	}
	version, err := r.Writes.Recall(write.Write{
		Table: found.Table, Generation: found.Generation, Name: q.Name, Digest: removalDigest, Began: table.StartOf(ctx).Epoch,
	})
	if err != nil || version == 0 {
		return Result{}, cmp.Or(err, misfit)
	}
	landed, err := r.landed(ctx, found.Table, version)
	if err == nil {
		err = r.checkRepeat(ctx, landed.Change.Removal, q.Where, found)
	}
	switch {
	case errors.Is(err, table.ErrNameReused):
		return Result{}, err
	case err != nil:
		return Result{}, fmt.Errorf("%w: a delete with this name has landed: %w", table.ErrOutcomeUnknown, err)
	}
	receipt := table.Receipt{Version: version, Duplicate: true}
	return Result{Receipt: receipt, Rows: landed.Change.Removal.Count, Rejects: landed.Rejects.Held}, nil
}
