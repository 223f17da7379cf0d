package scan

import (
	"context"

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
	var last []change // by slot. It is zero if none of the key's rows counts as deleted.
	err := s.enter(ctx, s.takenRows(), func(c change) {
		if int(c.slot) == len(last) {
			last = append(last, change{})
		}
		if !updates.took.Has(c.id) {
			last[c.slot] = c
		}
	})
	if err != nil || s.slots.len() == 0 {
		return err
	}
	if err := s.eachWithoutSuccessor(ctx, updates, func(c change) {
		if c.id >= last[c.slot].id {
			last[c.slot] = c
		}
	}); err != nil {
		return err
	}
	return s.eachSlot(ctx, s.reading(s.keys), func(k *rows.KeyRows, row, slot int) {
		if slot < 0 || k.Removes(row) || last[slot] == (change{}) {
			return
		}
		// An expiry or an engine may take a row that has just been superseded. The row that has won then stays.
		deleted := last[slot]
		if cameLate := k.ID(row) < deleted.goneAt && k.Rank(row) < deleted.rank; cameLate || k.ID(row) <= deleted.id {
			s.dead.Add(k.ID(row))
		}
	})
}

// eachWithoutSuccessor calls f with each row that an update took without bringing one that would have superseded it.
func (s *share) eachWithoutSuccessor(ctx context.Context, updates *updates, f func(change)) error {
	if updates.took.IsEmpty() {
		return nil
	}
	waiting := make([]change, s.slots.len()) // by slot, or zero
	giveUp := func(old change) {
		if old != (change{}) {
			f(old)
		}
	}
	err := s.eachSlot(ctx, s.reading(s.keys), func(k *rows.KeyRows, row, slot int) {
		if slot < 0 {
			return
		}
		old, id := &waiting[slot], k.ID(row)
		if id >= old.goneAt && id < updates.ends[old.goneAt] && k.Rank(row) >= old.rank {
			*old = change{}
		}
		if updates.took.Has(id) {
			giveUp(*old)
			*old = s.changeOf(k, row, slot)
		}
	})
	for _, old := range waiting {
		giveUp(old)
	}
	return err
}
