package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// updates has the rows that some updates took, and where the new rows of each end, by where they begin.
type updates struct {
	took table.RowSet
	ends map[table.RowID]table.RowID
}

// leaveOutDeleted takes out of a keyed table's changes the rows that deletes and expiries have removed, with the earlier rows of their keys.
// Otherwise whoever applied the changes would be left with an older row of a deleted key.
// A row that an update has removed counts as deleted too, unless that version brings a row which wins over it.
func (r *Result) leaveOutDeleted(ctx context.Context) error {
	c := &contest{Result: r, keys: r.selection.Keys(false, false)}
	all, isUpdate := updates{ends: map[table.RowID]table.RowID{}}, map[uint64]bool{}
	err := r.scanner.eachRecord(ctx, &r.source, max(r.after, r.source.manifest.Trimmed), r.Version, func(record *table.Record) (bool, error) {
		if record.Removed() > 0 && !record.Settles() {
			c.Removals = append(c.Removals, table.RemovalAt{Version: record.Version, NextRow: record.FirstRow})
			if record.Kind == table.Update {
				all.ends[record.FirstRow], isUpdate[record.Version] = record.Head().NextRow, true
			}
		}
		return true, nil
	})
	if err != nil || len(c.Removals) == 0 {
		return err
	}
	if err = c.readRemovals(ctx); err == nil {
		var took table.RowSetBuilder
		for i, at := range c.Removals {
			if isUpdate[at.Version] {
				took.AddSet(c.takenBy[i])
			}
		}
		all.took = took.Finish()
		err = c.inShares(ctx, c.taken.Len(), func(s *share, ctx context.Context) error { return s.findDeleted(ctx, &all) })
	}
	r.leaveOut(c.dead.Finish())
	return err
}

// findDeleted keeps the removals, which say of a key only that it has gone.
func (s *share) findDeleted(ctx context.Context, updates *updates) error {
	if err := s.enter(ctx, s.takenRows()); err != nil || s.slots.len() == 0 {
		return err
	}
	succeeded, err := s.findSuccessors(ctx, updates)
	if err != nil {
		return err
	}
	last := make([]*change, s.slots.len())
	for i := range s.changes {
		if !succeeded[i] {
			last[s.changes[i].slot] = &s.changes[i]
		}
	}
	return s.eachSlot(ctx, s.reading(s.keys), func(k *rows.KeyRows, row, slot int) {
		if slot < 0 || k.Removes(row) || last[slot] == nil {
			return
		}
		// An expiry or an engine may take a row that has just been superseded. The row that has won then stays.
		deleted := last[slot]
		if cameLate := k.ID(row) < deleted.goneAt && k.Rank(row) < deleted.rank; cameLate || k.ID(row) <= deleted.id {
			s.dead.Add(k.ID(row))
		}
	})
}

// findSuccessors puts s.changes, which are removed rows, in the order of their keys and ids.
// It tells for each whether an update has put a row in its place that would have superseded it.
func (s *share) findSuccessors(ctx context.Context, updates *updates) ([]bool, error) {
	succeeded := make([]bool, len(s.changes))
	if updates.took.IsEmpty() {
		return succeeded, nil
	}
	byKey := func(a, b change) int { return cmp.Or(cmp.Compare(a.slot, b.slot), cmp.Compare(a.id, b.id)) }
	slices.SortFunc(s.changes, byKey)
	return succeeded, s.eachSlot(ctx, s.reading(s.keys), func(k *rows.KeyRows, row, slot int) {
		i, _ := slices.BinarySearchFunc(s.changes, change{slot: int32(slot), id: k.ID(row)}, byKey)
		if i == 0 || int(s.changes[i-1].slot) != slot {
			return
		}
		if old := &s.changes[i-1]; updates.took.Has(old.id) && k.ID(row) >= old.goneAt && k.ID(row) < updates.ends[old.goneAt] && k.Rank(row) >= old.rank {
			succeeded[i-1] = true
		}
	})
}
