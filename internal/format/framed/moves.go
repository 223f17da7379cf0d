package framed

import (
	"encoding/base64"
	"errors"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A *move* is an update of a primary key. Debezium sends it as a delete of the old key and a creation of the new one, which have
// the same place in the source's log. The creation's placeholders stand for the values that the old key had just before that delete.
//
// The two keys may be in different partitions. Until the delete has landed, an earlier change of the old key may still be on its
// way, so that key's newest row proves nothing. See journal/r5-debezium-key-updates.md.

var sourceColumn = table.ChangeSchema[table.ChangeSource].Name

const isRemoval = table.DeletedColumn + ".eq.true"

// sourceIs returns a condition of a Query.
func sourceIs(op string, source table.Source) string {
	return sourceColumn + "." + op + "." + base64.StdEncoding.EncodeToString([]byte(source))
}

// OldRow is the row that a move's delete takes, if any. Its zero value stands for a delete that has not come. Nothing changes it.
type OldRow struct {
	values  members
	deleted bool
}

// Size is in bytes.
func (r OldRow) Size() int64 { return r.values.size() }

// FirstPlace returns that of the batch's first event that has one.
func (e *Events) FirstPlace() table.Source {
	for i := range e.events {
		if place := e.events[i].source.Place(); place != "" {
			return place
		}
	}
	return ""
}

// findOwed returns the places of the batch's deletes that other batches wait for, and adds the fields which those need to f.lacking.
// The batch has all that the table lacks of its keys' earlier events. So it knows what they will take, even if it can't land yet.
func (f *filling) findOwed() map[table.Source]bool {
	owed := map[table.Source]bool{}
	for i := range f.events {
		if next := &f.events[i]; next.op == opDelete {
			if fields := f.from.Awaited(next.source.Place()); len(fields) > 0 {
				owed[next.source.Place()], f.lacking = true, append(f.lacking, fields...)
			}
		}
	}
	slices.Sort(f.lacking)
	f.lacking = slices.Compact(f.lacking)
	return owed
}

// findMoved looks in the table for the deletes of the moves at some places. For each that has landed
// it returns the old key's row, which is nil if there was none or it can't be read any more.
func (f *filling) findMoved(places map[table.Source]bool) (map[table.Source]members, error) {
	moved, err := f.findMovedAfter(f.recent, places)
	if err != nil || f.recent == 0 {
		return moved, err
	}
	repeats := map[table.Source]bool{} // A delete that has taken no row may repeat an older one.
	for place, row := range moved {
		if row == nil {
			repeats[place] = true
		}
	}
	older, err := f.findMovedAfter(0, repeats)
	maps.Copy(moved, older)
	return moved, err
}

func (f *filling) findMovedAfter(version uint64, places map[table.Source]bool) (map[table.Source]members, error) {
	moved, sorted := map[table.Source]members{}, slices.Sorted(maps.Keys(places))
	if len(sorted) == 0 {
		return moved, nil
	}
	deletes := map[table.Source]members{}
	err := f.each(Query{
		Changes: true, After: version, Partial: true,
		Where:   []string{isRemoval, sourceIs("ge", sorted[0]), sourceIs("le", sorted[len(sorted)-1].LastAtPlace())},
		Columns: append(slices.Clone(f.columns[:len(f.key)]), sourceColumn, recordKeyColumn, table.VersionColumn),
	}, func(row members) {
		if place := row.source().Place(); places[place] && deletes[place] == nil { // Connect sends events again after a restart.
			deletes[place] = row
		}
	})
	for place, removal := range deletes {
		if err == nil {
			moved[place], err = f.rowBefore(removal)
		}
	}
	return moved, err
}

// rowBefore returns the row that a removal has taken. It may have come in the same version.
func (f *filling) rowBefore(removal members) (before members, _ error) {
	key, version := f.pickKey(removal), removal.version()
	q := Query{Version: new(version - 1), Where: f.where([]members{key}), Columns: f.columns}
	err := f.each(q, func(row members) { before = row })
	var reached bool
	if q.Changes, q.After, q.Version = true, version-1, &version; err == nil {
		err = f.each(q, func(row members) {
			removes := string(row[table.DeletedColumn]) == "true"
			switch {
			case reached:
			case row.source().Precedes(before.source()): // It has lost. If it is the removal, the key has another row by now.
			case !removes:
				before = row
			case row.source() == removal.source():
				reached = true
			default:
				before = nil
			}
		})
	}
	if errors.Is(err, table.ErrExpired) || errors.Is(err, table.ErrInvalid) { // That version has lost rows, or a column has just gone.
		err = nil
	}
	if !reached || before == nil || err != nil {
		return nil, err
	}
	f.size += before.size()
	return before, f.addRejected([]storedRow{{before, removal.bytes(recordKeyColumn)}}, removal.source().Place())
}
