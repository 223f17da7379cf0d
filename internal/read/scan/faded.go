package scan

import (
	"context"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A keyed table's replaced row is erased together with the removal or tombstone that has replaced it. A consumer that had read the one and
// not yet the other would keep the key. So the row fades a period earlier: consumers no longer get it, though earlier versions still show it.
// That period is the time which a new consumer has to read the whole table, as with Kafka's delete.retention.ms.

// fadedThrough returns the last version whose removed rows have faded, or 0.
func (s *Scanner) fadedThrough(src *source) (version uint64) {
	if s.Fading == nil {
		return 0
	}
	periods := s.Fading(src.ID)
	for _, list := range src.manifest.Removed.Deleted {
		if !periods.Due(list.Since, src.Epoch) {
			return version
		}
		version = list.Last
	}
	for i := 0; i < len(src.Tail) && periods.Due(src.Tail[i].Epoch+1, src.Epoch); i++ { // Checkpoints may have been stuck.
		version = src.Tail[i].Version
	}
	return version
}

// faded returns those of some rows that have. They must have landed after a version.
func (s *Scanner) faded(ctx context.Context, src *source, after uint64, among table.RowSet) (table.RowSet, error) {
	through := s.fadedThrough(src)
	if through <= after {
		return table.RowSet{}, nil
	}
	removed, err := s.Removed(ctx, &src.Snapshot, src.manifest, through)
	if err != nil {
		return table.RowSet{}, err
	}
	hidden, err := s.Removed(ctx, &src.Snapshot, src.manifest, 0)
	old := among.And(removed.Within(among.Bounds())).Without(hidden.Within(among.Bounds()))
	if err != nil || old.IsEmpty() {
		return table.RowSet{}, err
	}
	selection, err := rows.NewSelection(src.Root.Schema, []string{table.DeletedColumn + ".is_not.null"}, []string{table.VersionColumn})
	if err != nil {
		return table.RowSet{}, err
	}
	var removals table.RowSetBuilder
	r := s.ReadRange(&src.Snapshot, src.manifest, selection, Range{After: after, Through: through}).only(old, after)
	r.found = removals.Add
	for _, err := range r.Batches(ctx) {
		if err != nil {
			return table.RowSet{}, err
		}
	}
	return old.Without(removals.Finish()), nil
}
