package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A keyed table's settlements remove the rows that have lost to newer ones. If a newer one is then given up, the row
// that it had beaten must come back. No one knows which that is, since the keys are lost too. So a repair undoes
// every settlement after the first lost write, as far as its rows are not erased, and the table is then settled anew.

// settlementsAfter returns how many rows each settlement after a version has removed, by its version.
// It leaves out those whose erasure has begun, and reports whether there are any.
func (r *roller) settlementsAfter(ctx context.Context, t *rolled, version uint64) (counts map[uint64]int64, someErased bool, _ error) {
	counts = map[uint64]int64{}
	if !t.Root.Schema.IsKeyed() {
		return counts, false, nil
	}
	for record, err := range r.history(ctx, t, version) {
		switch {
		case err != nil:
			return nil, false, err
		case !record.Settles():
		case record.Version > t.manifest.Removed.Erased:
			counts[record.Version] = record.Removed()
		case record.Removed() > 0:
			someErased = true
		}
	}
	return counts, someErased, nil
}

// settledBy returns the rows that some of t's settlements have removed.
func (r *roller) settledBy(ctx context.Context, t *rolled, settlements map[uint64]int64) (table.RowSet, error) {
	var all table.RowSetBuilder
	for _, version := range slices.Sorted(maps.Keys(settlements)) {
		rows, err := r.archive.RemovedBy(ctx, t.manifest, version)
		if err != nil {
			return rows, err
		}
		all.AddSet(rows)
	}
	isOther := func(record table.Record) bool { _, ok := settlements[record.Version]; return !ok }
	inTail, err := r.removedBy(ctx, t.id, slices.DeleteFunc(slices.Clone(t.Tail), isOther))
	return all.Finish().Or(inTail), err
}

// withoutSettled takes the removed rows of a lost file, and leaves out those that a repair would bring back.
func (r *roller) withoutSettled(ctx context.Context, t *rolled, lost *table.DataFile, removed table.RowSets) (table.RowSets, error) {
	settlements, _, err := r.settlementsAfter(ctx, t, lost.First)
	if err != nil || len(settlements) == 0 {
		return removed, err
	}
	settled, err := r.settledBy(ctx, t, settlements)
	return table.RowSets{removed.Within(lost.FirstRow, lost.EndRow()).Without(settled)}, err
}

// nameErasedLosers names the loss that unsettle can't make up for.
func (r *roller) nameErasedLosers(ctx context.Context, t *rolled) error {
	if len(t.lostArchived) == 0 {
		return nil
	}
	_, someErased, err := r.settlementsAfter(ctx, t, t.firstLostVersion())
	if someErased {
		t.lose("older rows that the lost ones had replaced have been erased, so their keys may have no row")
	}
	return err
}

// firstLostVersion returns that of the first write whose rows are given up, or else t's head.
func (t *rolled) firstLostVersion() uint64 {
	first := t.Head.Version
	for _, w := range t.lostArchived {
		if !w.rows.IsEmpty() {
			first = min(first, w.record.Version)
		}
	}
	for i := range t.Tail {
		if slices.ContainsFunc(t.Tail[i].Writes, func(w table.Write) bool { return t.lostWrites[w.File] && w.Rows > 0 && !w.HasTombstones() }) {
			return min(first, t.Tail[i].Version)
		}
	}
	return first
}

// unsettle makes the settlements after the first lost write remove nothing. It leaves the archived history to archive.Forget.
func (r *roller) unsettle(ctx context.Context, t *rolled) error {
	settlements, _, err := r.settlementsAfter(ctx, t, t.firstLostVersion())
	if err != nil || len(settlements) == 0 {
		return err
	}
	var back int64
	t.givenUp.Settlements = map[uint64]int64{}
	for version, count := range settlements {
		if version <= t.manifest.Through {
			t.givenUp.Settlements[version], back = count, back+count
		}
	}
	if len(t.givenUp.Settlements) > 0 {
		if err := r.bringBack(ctx, t); err != nil {
			return err
		}
	}
	t.Tail = slices.Clone(t.Tail)
	for i := range t.Tail {
		record := &t.Tail[i]
		if count, ok := settlements[record.Version]; ok {
			record.Change.Removal, back = &table.Removal{Seen: record.Change.Removal.Seen}, back+count
		}
		record.TableRows += back
	}
	t.Head = t.Tail[len(t.Tail)-1].Head()
	return nil
}

// bringBack takes the rows of the archived settlements off the manifest's lists.
func (r *roller) bringBack(ctx context.Context, t *rolled) error {
	m := t.manifest
	settled, err := r.settledBy(ctx, t, t.givenUp.Settlements)
	if err != nil {
		return err
	}
	for i := range m.Files {
		m.Files[i].Live = nil // It lacks the rows that are back.
	}
	if err := r.recallDeletes(ctx, t); err != nil {
		return err
	}
	return r.archive.ForgetRemoved(ctx, m, settled, r.namer(t.id, table.RemovedFolder, "ids"))
}
