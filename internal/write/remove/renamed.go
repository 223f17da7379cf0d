package remove

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// repeatInRenamed returns the first answer to a delete that landed in a table which had the name then.
// Otherwise it returns the zero Result: with other conditions, the key is free to be used in the new table.
func (r *Remover) repeatInRenamed(ctx context.Context, q Request, found scan.Found) (Result, error) {
	all, err := r.Writes.Renamed(ctx, write.Write{
		Table: found.Table, TableName: q.Table, Generation: found.Generation,
		Name: q.Name, Digest: removalDigest, Began: table.StartOf(ctx).Epoch,
	})
	for _, earlier := range all {
		landed, err := r.landed(ctx, earlier.Table, earlier.Version)
		if err == nil {
			err = r.checkRepeat(ctx, landed.Change.Removal, q.Where, found)
		}
		if err == nil {
			receipt := table.Receipt{Version: earlier.Version, Duplicate: true}
			return Result{Receipt: receipt, Rows: landed.Change.Removal.Count, Rejects: landed.Rejects.Held, Former: earlier.TableName}, nil
		}
		if !errors.Is(err, table.ErrNameReused) || errors.Is(err, errTooOldToCompare) {
			return Result{}, err
		}
	}
	return Result{}, err
}
