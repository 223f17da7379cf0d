package remove

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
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
	}, false)
	for _, earlier := range all {
		landed, err := r.landed(ctx, earlier.Table, earlier.Version)
		if err == nil {
			err = r.checkRepeat(ctx, landed.Change.Removal, q.Where, found)
		}
		if err == nil || errors.Is(err, errTooOldToCompare) {
			return earlier.Refusal(false)
		}
		if !errors.Is(err, table.ErrNameReused) {
			return err
		}
	}
	return err
}

// repeatOfMisfit answers a named delete that does not fit the table. It may have fitted when it was first sent.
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
	return r.firstAnswer(ctx, q, found, version)
}

// isOver reports whether a search has failed because the name no longer leads to the generation that it was for.
func isOver(err error) bool {
	return errors.Is(err, scan.ErrAltered) || errors.Is(err, table.ErrNotFound)
}

// repeatInPastGeneration answers a named delete whose generation is over. It cannot land, but may have.
func (r *Remover) repeatInPastGeneration(ctx context.Context, q Request, over error) (Result, error) {
	meant, err := scan.ParseGeneration(q.Generation)
	if err != nil {
		return Result{}, over
	}
	w := write.Write{TableName: q.Table, Name: q.Name, Digest: removalDigest, Began: table.StartOf(ctx).Epoch}
	inCatalog, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	if snap, err := r.Catalog.ReadID(inCatalog, meant.Table, catalog.NoTail); err != nil && !errors.Is(err, table.ErrNotFound) {
		return Result{}, err
	} else if snap.Root.Name == q.Table && snap.Root.Dropped == 0 {
		w.Table = snap.ID
	}
	earlier, err := r.Writes.Settle(ctx, w, meant.Table)
	if err != nil || earlier.Version == 0 {
		return Result{}, cmp.Or(err, over)
	}
	unsearched := scan.Found{Table: earlier.Table, Content: q.Content, Epoch: r.Writes.Epoch(), Rows: table.RowRange(0, 1)}
	result, err := r.firstAnswer(ctx, q, unsearched, earlier.Version)
	if earlier.Table != w.Table {
		result.Former = earlier.TableName
	}
	return result, err
}

// firstAnswer answers a delete whose name has landed in a version of found's table.
func (r *Remover) firstAnswer(ctx context.Context, q Request, found scan.Found, version uint64) (Result, error) {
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
