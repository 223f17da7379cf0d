package backup

import (
	"context"
	"maps"
	"path"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// adoptGraves gives a stand-in the removed keys that have objects of their own.
func (r *roller) adoptGraves(ctx context.Context, t *rolled) error {
	if _, newestBy := t.Root.Schema.KeyNames(); newestBy == "" {
		return nil
	}
	t.lose("the keys that were removed last may have been only in that manifest. An older row that comes late now brings such a key back")
	for _, key := range slices.Sorted(maps.Keys(t.objects)) {
		if _, ours := table.EpochOf(key); !ours || path.Base(path.Dir(key)) != table.RemovedFolder || r.mayBeAbandoned(t, key) {
			continue
		}
		if err := r.archive.AdoptGraves(ctx, t.manifest, key, t.objects[key]); err != nil {
			return err
		}
	}
	return nil
}

// recallDeletes is for a keyed table whose superseded rows are back. It needs the history.
// The table is settled anew, and the rows that users have deleted must then still supersede the older ones of their keys.
func (r *roller) recallDeletes(ctx context.Context, t *rolled) error {
	t.deletes = nil
	for record, err := range r.history(ctx, t, t.manifest.Removed.Erased) {
		if err != nil {
			return err
		}
		if !record.Settles() && record.Removed() > 0 {
			t.deletes = append(t.deletes, table.RemovalAt{Version: record.Version, NextRow: record.FirstRow})
		}
	}
	return nil
}
