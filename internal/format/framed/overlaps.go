package framed

import (
	"bytes"
	"encoding/json"

	"github.com/turntable-db/turntable/internal/table"
)

// Under a deferrable primary key, a row can take a key before the row that has it moves on, as in UPDATE t SET id = id + 1.
// The key then gets a creation, and after that a delete which is meant for the *displaced* row.
// Such a delete is stored as a copy of the row that stays, with the delete's source. So it is known again if Connect repeats it.

// NewKeyHeader marks the delete of a move.
const NewKeyHeader = "__debezium.newkey"

// occupant is a change of a key. Its row is nil if it has removed the key.
type occupant struct {
	row    members
	source table.Source
}

// occupancy is what the changes so far have made of a key.
type occupancy struct {
	occupant
	displaced members // by a creation in the occupant's transaction
}

func (o *occupancy) apply(next occupant) {
	switch {
	case next.source.Precedes(o.source):
		return
	case next.source == o.source:
	case next.source.Op() == opCreate:
		o.displaced = o.row
	case next.source.Op() == opDelete || !next.source.SharesTransaction(o.source):
		o.displaced = nil
	}
	o.occupant = next
}

// SpareSuccessors keeps the deletes of moves from removing the rows that have taken their keys. It is given their records, by their positions in the batch.
func (e *Events) SpareSuccessors(deletes map[int][]byte, from Table, admit func(bytes int64) error) error {
	f := &filling{Events: e, from: from, admit: admit}
	f.chooseColumns()
	keys := make([]members, len(e.events))
	for i := range e.events {
		if next := &e.events[i]; next.op != "" && next.bad == nil {
			keys[i] = e.keyOf(next.row)
		}
	}
	contested, err := f.findContested(deletes, keys)
	if err != nil || len(contested) == 0 {
		return err
	}
	all, err := f.findOccupancies(contested)
	if err != nil {
		return err
	}
	for i := range e.events {
		next, o := &e.events[i], all[string(keys[i].text())]
		if o == nil {
			continue
		}
		if next.op == opDelete && deletes[i] != nil && o.row != nil {
			mayBeDisplaced := o.displaced != nil && next.source.SharesTransaction(o.source)
			if isDisplaced := mayBeDisplaced && e.deletes(deletes[i], o.displaced); isDisplaced || next.source == o.source {
				next.op, next.row, f.size = opUpdate, o.row, f.size+o.row.size()
			}
		}
		if next.op == opDelete {
			o.apply(occupant{source: next.source})
		} else {
			o.apply(occupant{next.row, next.source})
		}
	}
	return admit(f.size)
}

// findContested returns those keys of the deletes which their own transactions have written before, by their texts.
func (f *filling) findContested(deletes map[int][]byte, keys []members) (map[string]members, error) {
	wanted, last := map[string]members{}, map[string]table.Source{}
	for i := range deletes {
		if keys[i] != nil && f.events[i].source.IsOrdered() {
			wanted[string(keys[i].text())] = keys[i]
		}
	}
	err := f.eachOfKeys(wanted, Query{Columns: f.columns}, func(key string, row members) { last[key] = row.source() })
	contested := map[string]members{}
	for i := range f.events {
		key, source := string(keys[i].text()), f.events[i].source
		if deletes[i] != nil && wanted[key] != nil && source.SharesTransaction(last[key]) {
			contested[key] = keys[i]
		}
		last[key] = source
	}
	return contested, err
}

// findOccupancies plays the stored changes of some keys.
func (f *filling) findOccupancies(keys map[string]members) (map[string]*occupancy, error) {
	_, truncations, err := f.from.Head()
	if err != nil {
		return nil, err
	}
	all, q := map[string]*occupancy{}, Query{Changes: true, Partial: true, Columns: []string{sourceColumn}}
	for key := range keys {
		all[key] = new(occupancy)
	}
	for name, c := range f.byName {
		if name == c.Name {
			q.Columns = append(q.Columns, name)
		}
	}
	return all, f.eachOfKeys(keys, q, func(key string, row members) {
		o, next := all[key], occupant{row, row.source()}
		if string(row[table.DeletedColumn]) == "true" || isOvertaken(next.source, truncations) {
			next.row = nil
		}
		delete(row, sourceColumn)
		delete(row, table.DeletedColumn)
		f.size -= o.row.size() + o.displaced.size()
		o.apply(next)
		f.size += o.row.size() + o.displaced.size()
	})
}

// deletes reports whether an event's "before" has a row's values. The row's nulls don't count, since a column may be newer than it.
func (e *Events) deletes(record []byte, row members) bool {
	whole, err := e.schemas.whole(&tape{batchLeft: maxBatchCost}, record)
	if err != nil {
		return false
	}
	var before event
	if sent, _ := e.envelopeOf(whole); sent == nil || e.spell(&before, sent.before) != nil {
		return false
	}
	for name, value := range row {
		c := e.byName[name]
		if c == nil || name == e.rescue || !row.has(name) || before.row[name] == nil {
			continue
		}
		stored := func(value json.RawMessage) []byte { return asRead(table.Schema{*c}, members{name: value})[name] }
		if !bytes.Equal(stored(value), stored(before.row[name])) {
			return false
		}
	}
	return true
}
