package framed

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// A *move* is an update of a primary key. Debezium sends it as a delete of the old key and a creation of the new one, which have
// the same place in the source's log. The creation's placeholders stand for the values that the old key had just before that delete.
//
// The two keys may be in different partitions. Until the delete has landed, an earlier change of the old key may still be on its
// way, so that key's newest row proves nothing. See journal/r5-debezium-key-updates.md.

// recentVersions is how far back a move's delete is looked for.
const recentVersions = 20_000

var sourceColumn = table.ChangeSchema[table.ChangeSource].Name

// place returns the event's source as a read spells it.
func (e *event) place() string {
	text, _ := json.Marshal(e.source)
	return string(text)
}

// findMoved looks in the table for the deletes of the moves at some places. For each that has landed
// it returns the old key's row, which is nil if there was none or it can't be read any more.
func (f *filling) findMoved(places map[string]bool) (map[string]members, error) {
	moved := map[string]members{}
	for some := range slices.Chunk(slices.Sorted(maps.Keys(places)), keysInRead) {
		head, _, err := f.from.Head()
		if err != nil {
			return nil, err
		}
		deletes := map[string]members{}
		err = f.each(Query{
			Changes: true, After: head - min(head, recentVersions), Partial: true,
			Where:   []string{table.DeletedColumn + ".eq.true", sourceColumn + ".in.[" + strings.Join(some, ",") + "]"},
			Columns: append(slices.Clone(f.columns[:len(f.key)]), sourceColumn, recordKeyColumn, table.VersionColumn),
		}, func(row members) {
			if place := string(row[sourceColumn]); deletes[place] == nil { // Connect sends events again after a restart.
				deletes[place] = row
			}
		})
		for place, removal := range deletes {
			if err == nil {
				moved[place], err = f.rowBefore(removal)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return moved, nil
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
			case !removes:
				before = row
			case bytes.Equal(row[sourceColumn], removal[sourceColumn]):
				reached = true
			default:
				before = nil
			}
		})
	}
	if errors.Is(err, table.ErrExpired) || errors.Is(err, table.ErrInvalid) { // That version has lost rows, or lacked a column.
		err = nil
	}
	if !reached || before == nil || err != nil {
		return nil, err
	}
	f.size += before.size()
	return before, f.addRejected([]storedRow{{before, removal.bytes(recordKeyColumn)}}, removal.bytes(sourceColumn))
}
