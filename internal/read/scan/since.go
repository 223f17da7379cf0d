package scan

import (
	"context"
	"sort"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// This file tells a removal what has happened to its table since its rows were found.

// FindNewer brings the result of a whole search up to the newest version. It drops the rows that have gone,
// and adds those of later versions that match the same conditions. It fails with ErrAltered in another generation.
func (s *Scanner) FindNewer(ctx context.Context, name string, old Found, where []string) (Found, error) {
	return again(func() (Found, error) {
		generation := Generation{old.Table, old.Generation}.String()
		r, err := s.start(ctx, name, Query{Content: old.Content, After: old.Version, Limit: -1, Generation: generation, searching: true})
		if err == nil {
			r.selection, err = rows.NewSelection(r.source.Root.Schema, where, []string{table.VersionColumn})
		}
		if err != nil {
			return Found{}, err
		}
		left := old
		if r.source.Root.Through > old.Version {
			// A checkpoint may have dropped expired rows, and then no set names them.
			if left, err = s.Refresh(ctx, name, old); err != nil {
				return Found{}, err
			}
		}
		left.Rows = left.Rows.Without(r.removed.Within(left.Rows.Bounds()))
		found, err := r.find(ctx, unboundedIDs)
		found.Rows = left.Rows.Or(found.Rows.Within(old.NextRow, found.NextRow))
		if hasNewRows := found.NextRow > old.NextRow; err == nil && r.source.isKeyed() && hasNewRows && !found.Rows.IsEmpty() {
			found.Rows, err = s.withoutDead(ctx, name, found)
		}
		return found, err
	})
}

// Replaced reports whether an update has removed any of some rows, or may have. They must be rows that have
// gone from the table since an engine's view of it. Others were removed by deletes and expiries, or superseded, which a Watch finds.
func (s *Scanner) Replaced(ctx context.Context, id table.ID, name string, gone table.RowSet) (bool, error) {
	return again(func() (bool, error) {
		src, err := s.relocate(ctx, id, name, 0)
		if err != nil {
			return false, err
		}
		var failed error
		removedAt := func(version uint64) table.RowSet {
			removed, err := s.Removed(ctx, &src.Snapshot, src.manifest, version)
			if err != nil {
				failed = err
			}
			return gone.And(removed.Within(gone.Bounds()))
		}
		goneAt := func(version uint64) int64 { return removedAt(version).Len() }
		// The history is read from the first version that is known to have removed any of them.
		hidden, erased := goneAt(0), src.manifest.Removed.Erased
		after := uint64(sort.Search(int(src.Head.Version), func(i int) bool { return goneAt(uint64(i)+1) > hidden }))
		unexplained := gone.Without(removedAt(src.Head.Version).Without(removedAt(0)))
		if erased > src.manifest.Trimmed && !unexplained.IsEmpty() {
			// The sets no longer say who removed those. That matters only if rows are erased sooner than views lapse.
			for r, err := range s.archive.History(ctx, src.Snapshot, erased-1) {
				if err != nil {
					return false, unavailable(err)
				}
				if mayBeAfterAView(&r, src.Epoch) {
					after = 0
				}
				break
			}
		}
		// The ids of a large update go when it is erased. But no row is in two removals, so it took none that another names.
		var erasedUpdate bool
		for r, err := range s.archive.History(ctx, src.Snapshot, max(after, src.manifest.Trimmed)) {
			if err != nil {
				return false, unavailable(err)
			}
			if r.Kind != table.Update {
				if r.Removed() > 0 && !r.Change.Removal.Large {
					unexplained = unexplained.Without(r.Change.Removal.Rows)
				}
				continue
			}
			took := !gone.And(r.Change.Removal.Rows).IsEmpty()
			if r.Change.Removal.Large {
				took = goneAt(r.Version) > goneAt(r.Version-1) // The lists can have versions below erased too.
				erasedUpdate = erasedUpdate || r.Version <= erased && mayBeAfterAView(&r, src.Epoch)
			}
			if took {
				return true, failed
			}
		}
		return erasedUpdate && !unexplained.IsEmpty(), failed
	})
}

// mayBeAfterAView reports whether a version may be newer than a view that an engine can still commit onto.
func mayBeAfterAView(r *table.Record, now table.Epoch) bool { return r.Epoch+2*table.NameEpochs > now }
