package backup

import (
	"context"
	"math"

	"github.com/turntable-db/turntable/internal/table"
)

// lostDeletes counts the deletes that were begun on a table and are not in its restored history.
// If they had landed, the restore brings their rows back.
//
// Each left a marker in the store before its commit. A marker is kept for 42 epochs or more, and
// by then a checkpoint has put the delete where a restore finds it.
func (r *roller) lostDeletes(ctx context.Context, t *rolled) (int, error) {
	markers, after := map[string]bool{}, uint64(math.MaxUint64)
	for key := range t.objects {
		if seen, ok := table.MarkedVersion(key); ok && !r.accountedFor(t, key, seen) {
			markers[key], after = true, min(after, seen)
		}
	}
	if len(markers) == 0 {
		return 0, nil
	}
	for record, err := range r.history(ctx, t, after) {
		if err != nil {
			return 0, err
		}
		if d := record.Change.Removal; d != nil {
			delete(markers, d.Marker)
		}
	}
	return len(markers), nil
}
