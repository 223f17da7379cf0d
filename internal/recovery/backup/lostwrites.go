package backup

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// This file says what becomes of the name of a write that a restore gives up, whether it was in the tail or in a data file.
//
//   - If users have removed all of its rows, it stays a duplicate.
//   - Otherwise the name is forgotten if a repeat would only put the write back. It then lands if it is sent again.
//   - Otherwise it keeps its name, with table.LostDigest, and a repeat is refused.

// lostWrite is one that has lost rows which no user had removed.
type lostWrite struct {
	record *table.Record
	index  int          // in the record's writes
	rows   table.RowSet // without its rejects

	someRemoved  bool // a repeat would bring back rows or rejects that a user has removed
	keepsRejects bool // a repeat would double those
}

// mayLandAgain takes the row id below which the table keeps some write, or 0 if the order of its writes does not matter.
func (w *lostWrite) mayLandAgain(keptBelow table.RowID) bool {
	first, _ := w.rows.Bounds()
	isOvertaken := !w.rows.IsEmpty() && first < keptBelow // Its keys are lost with it, so any later write may have had them.
	return !w.someRemoved && !w.keepsRejects && !isOvertaken
}

// loseRowsOf notes a write of a lost data file. content is that of the file, and the write has no rows if that is of rejects.
func (t *rolled) loseRowsOf(w archivedWrite, content table.Content, someRemoved bool) {
	t.lostArchived = append(t.lostArchived, lostWrite{
		record: w.record, index: w.index, rows: table.RowRange(w.firstRow, w.firstRow+table.RowID(w.Rows)),
		someRemoved: someRemoved, keepsRejects: content == table.OfRows && w.Rejects > 0,
	})
}

// loseRejectsOf notes that a write with rows has lost its rejects. The files of rows have been dealt with.
func (t *rolled) loseRejectsOf(w archivedWrite, someRemoved bool) {
	i, found := slices.BinarySearchFunc(t.lostArchived, w.firstRow, func(lost lostWrite, row table.RowID) int {
		if first, _ := lost.rows.Bounds(); !lost.rows.IsEmpty() {
			return int(first - row)
		}
		return 1 // Those without rows come last.
	})
	if found {
		lost := &t.lostArchived[i]
		lost.keepsRejects, lost.someRemoved = false, lost.someRemoved || someRemoved
	}
}

// settleLostWrites gives the tail's lost writes their new names or digests, and puts the archived ones into t.givenUp.
func (r *roller) settleLostWrites(ctx context.Context, t *rolled) error {
	var deleted table.RowSet
	for _, content := range table.Contents {
		removed, err := r.removedInTail(ctx, t, content)
		if err != nil {
			return err
		}
		deleted = deleted.Or(removed)
	}
	inTail := t.loseInTail(deleted)
	if err := r.excuseSuperseded(ctx, t, t.lostArchived, inTail); err != nil {
		return err
	}
	keptBelow := t.keptBelow(slices.Concat(t.lostArchived, inTail))
	t.givenUp.Writes = toForget(t.lostArchived, keptBelow)
	forgotten := toForget(inTail, keptBelow)
	for i := range t.Tail {
		for _, j := range forgotten[t.Tail[i].Version] {
			t.Tail[i].Writes[j].Name = unusedName()
		}
	}
	t.Head = t.Tail[len(t.Tail)-1].Head()
	return nil
}

// excuseSuperseded is for a table with newest_by, whose rows may have lost to newer ones and been erased. Those would
// only lose again. So a write's removed rows count only if something other than a settlement has removed rows since.
func (r *roller) excuseSuperseded(ctx context.Context, t *rolled, lists ...[]lostWrite) error {
	if _, newestBy := t.Root.Schema.KeyNames(); newestBy == "" {
		return nil
	}
	var doubtful []*lostWrite
	after := t.Head.Version
	for _, list := range lists {
		for i := range list {
			if list[i].someRemoved {
				doubtful, after = append(doubtful, &list[i]), min(after, list[i].record.Version)
			}
		}
	}
	var lastRemoval uint64
	for record, err := range r.history(ctx, t, after) {
		if err != nil {
			return err
		} else if !record.Settles() && record.Change.Removal != nil {
			lastRemoval = record.Version
		}
	}
	for _, w := range doubtful {
		w.someRemoved = lastRemoval > w.record.Version
	}
	return nil
}

// toForget returns the places of those writes that may land again, by version.
func toForget(lost []lostWrite, keptBelow table.RowID) map[uint64][]int {
	places := map[uint64][]int{}
	for _, w := range lost {
		if w.mayLandAgain(keptBelow) {
			places[w.record.Version] = withCommit(w.record, append(places[w.record.Version], w.index))
		}
	}
	return places
}

// keptBelow returns the end of the last write that a repeat must not land behind, since it would replace that write's rows.
func (t *rolled) keptBelow(lost []lostWrite) table.RowID {
	if !t.Root.Schema.LastWriteWins() {
		return 0
	}
	var mayLand table.RowSetBuilder
	for _, w := range lost {
		if w.mayLandAgain(0) {
			mayLand.AddSet(w.rows)
		}
	}
	_, end := t.Head.NextRow.Earlier().Without(mayLand.Finish()).Bounds()
	return end
}

// allRemoved reports whether some ids have all of a write's rows, or else of its rejects if it has only those.
func allRemoved(rows, rejects, removed table.RowSet) bool {
	if rows.IsEmpty() {
		rows = rejects
	}
	return !rows.IsEmpty() && rows.Without(removed).IsEmpty()
}

// loseInTail gives the tail's lost writes table.LostDigest, and returns them. A removal whose ids are lost is made to remove nothing.
func (t *rolled) loseInTail(deleted table.RowSet) (lost []lostWrite) {
	t.Tail = slices.Clone(t.Tail)
	for i := range t.Tail {
		record := &t.Tail[i]
		record.Writes = slices.Clone(record.Writes)
		nextRow, nextReject := record.FirstRow, record.Of(table.OfRejects).FirstRow
		for j, w := range record.Writes {
			own, rejects := table.RowRange(nextRow, nextRow+table.RowID(w.Rows)), table.RowRange(nextReject, nextReject+table.RowID(w.Rejects))
			nextRow, nextReject = nextRow+table.RowID(w.Rows), nextReject+table.RowID(w.Rejects)
			// The repeat of a removal that has lost only its tombstones would take its keys' later rows.
			if !t.lostWrites[w.File] || w.HasTombstones() || allRemoved(own, rejects, deleted) {
				continue
			}
			record.Writes[record.NamedBy(j)].Digest = table.LostDigest
			if !addsParts(record, j) { // Otherwise it has lost its removal's ids, and its parts decide.
				someRemoved := !withOtherParts(record, j, own).Or(rejects).And(deleted).IsEmpty()
				lost = append(lost, lostWrite{record: record, index: j, rows: own, someRemoved: someRemoved})
			}
			if d := record.Change.Removal; d != nil && j == 0 {
				for later := i; later < len(t.Tail); later++ {
					addRows(&t.Tail[later], d.Content, d.Count)
				}
				record.Change.Removal = &table.Removal{Content: d.Content, Seen: d.Seen}
			}
		}
	}
	return lost
}
