package model

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/test/model/data"
)

// deletedColumn is in a keyed table's writes, and in its reads of changes.
var deletedColumn = column{Column: data.Column{Name: "_turntable_deleted", Type: "boolean"}}

// keying is a table's key. Its columns are as they were at first.
type keying struct {
	key      []column
	newestBy *column
	// Writes take their keys and their values of newestBy from these, so that they meet.
	keys  []data.Row
	ranks []data.Value
}

func (k *keying) of(r row) string {
	var texts []string
	for _, c := range k.key {
		texts = append(texts, c.Text(r.value(c)))
	}
	return fmt.Sprintf("%q", texts)
}

func (k *keying) needs(c column) bool {
	return k != nil && (k.newestBy != nil && k.newestBy.id == c.id || slices.ContainsFunc(k.key, func(part column) bool { return part.id == c.id }))
}

// drawKey adds the columns for one to those of a new table, and says so in the request.
func (r *run) drawKey(columns []column, request map[string]any) []column {
	add := func(types ...string) column {
		for {
			c := column{r.random.Column(2000 + len(columns)), len(columns) + 1}
			if kind, _, _ := strings.Cut(c.Type, "("); slices.Contains(types, kind) {
				c.Required = true
				columns = append(columns, c)
				return c
			}
		}
	}
	k := new(keying)
	for range data.Pick(r.random, 1, 1, 2, 3) {
		k.key = append(k.key, add("boolean", "int", "long", "decimal", "date", "timestamp", "timestamptz", "string", "uuid", "binary"))
	}
	slices.Reverse(k.key)
	var names []string
	for _, c := range k.key {
		names = append(names, c.Name)
	}
	if request["key"] = names; !r.random.OneIn(3) {
		k.newestBy = new(add("int", "long", "float", "double", "date", "timestamp", "timestamptz"))
		request["newest_by"] = k.newestBy.Name
		for range data.Pick(r.random, 2, 10, 1000) {
			k.ranks = append(k.ranks, r.random.Value(k.newestBy.Column))
		}
	}
	for range data.Pick(r.random, 3, 30, 30, 300, 5000) {
		var key data.Row
		for _, c := range k.key {
			key = append(key, r.random.Value(c.Column))
		}
		k.keys = append(k.keys, key)
	}
	r.keying = k
	return columns
}

// giveKeys replaces the keys of rows that have these columns.
func (r *run) giveKeys(columns []column, rows []data.Row) {
	set := func(values data.Row, c column, v data.Value) {
		values[slices.IndexFunc(columns, func(given column) bool { return given.id == c.id })] = v
	}
	for _, values := range rows {
		for i, v := range data.Pick(r.random, r.keying.keys...) {
			set(values, r.keying.key[i], v)
		}
		if r.keying.newestBy != nil {
			set(values, *r.keying.newestBy, data.Pick(r.random, r.keying.ranks...))
		}
	}
}

// upsert applies the rule of keyed tables to one row after another.
func (s *state) upsert(k *keying, changes []row) {
	shown := map[string]row{}
	for _, r := range s.rows {
		shown[k.of(r)] = r
	}
	for _, next := range changes {
		key, wins := k.of(next), true
		if k.newestBy != nil {
			rank, highest := next.value(*k.newestBy), s.floors[key]
			if now, ok := shown[key]; ok {
				highest = now.value(*k.newestBy)
			}
			if rank == nil { // a tombstone
				rank = highest
			}
			wins = highest == nil || !data.Holds(rank, "lt", highest)
			if next.removes && (s.floors[key] == nil || data.Holds(rank, "gt", s.floors[key])) {
				s.floors[key] = rank
			}
		}
		if wins && next.removes {
			delete(shown, key)
		} else if wins {
			shown[key] = next
		}
	}
	kept := map[rowKey]bool{}
	for _, r := range shown {
		kept[r.key()] = true
	}
	s.rows = slices.DeleteFunc(append(s.rows, changes...), func(r row) bool { return !kept[r.key()] })
	s.changes = append(s.changes, changes...)
}

// forget takes the keys of some deleted rows out of the changes, and adds a tombstone for each.
func (s *state) forget(k *keying, version uint64, gone map[rowKey]bool) {
	keys := map[string]bool{}
	var tombstones []row
	for _, r := range s.rows {
		if gone[r.key()] {
			keys[k.of(r)] = true
			tombstone := (&keying{key: k.key}).removal(version, r.values)
			tombstone.brought, tombstone.partition = true, r.partition
			tombstones = append(tombstones, tombstone)
		}
	}
	slices.SortStableFunc(tombstones, func(a, b row) int { return int(a.partition - b.partition) })
	s.changes = append(s.changes, tombstones...)
	for i, r := range s.changes {
		if keys[k.of(r)] && !r.removes {
			s.changes[i].hidden = true
		}
	}
}

// asChanges returns what a read with after is answered from, and the read with the columns that it gets.
func (s state) asChanges(q query) (state, query) {
	s.rows = slices.DeleteFunc(slices.Clone(s.changes), func(r row) bool { return r.hidden || r.brought && *q.after == 0 })
	return s, s.withDeleted(q)
}

func (s state) withDeleted(q query) query {
	if q.columns == nil {
		q.columns = s.columns
	}
	q.columns = append(slices.Clip(q.columns), deletedColumn)
	for i, c := range q.columns {
		q.columns[i].Required = c == versionColumn
	}
	return q
}

// spellDeleted gives the field to the lines that lack it.
func spellDeleted(body []byte) (spelt []byte) {
	for line := range bytes.Lines(body) {
		if spelt = append(spelt, line...); !bytes.HasSuffix(line, []byte(`,"_turntable_deleted":true}`+"\n")) {
			spelt = append(spelt[:len(spelt)-2], `,"_turntable_deleted":null}`+"\n"...)
		}
	}
	return spelt
}

// compareFollowed is compare for a stream whose first answer was of one version, and which has reached another.
func (r *run) compareFollowed(first, version uint64, q query, body []byte) error {
	s := r.model.at(version)
	if r.keying == nil || q.after != nil {
		return r.compare(s, q, ndjsonType, body)
	}
	s.rows = append(r.model.at(first).rows, slices.DeleteFunc(s.changes, func(r row) bool { return r.version <= first })...)
	return r.compare(s, s.withDeleted(q), ndjsonType, spellDeleted(body))
}

// mayBeErased reports whether err is a 410 for superseded rows, which leave an erasing cluster at a time that the model does not know.
func (r *run) mayBeErased(q query, err error) bool {
	refused, _ := errors.AsType[refusal](err)
	if r.keying == nil || !r.erases || refused.status != 410 || q.version == nil && q.after == nil {
		return false
	}
	s := r.model.now()
	r.reached.add("erased changes", 1)
	return len(s.changes) > len(s.rows)
}

// removeKeys is a write in which some rows remove their keys. Their other values must not be kept.
func (r *run) removeKeys() {
	columns, rows, byID := r.drawRows(2000)
	share := data.Pick(r.random, 1, 2, 10)
	removes := make([]bool, len(rows))
	for i := range rows {
		flag := data.Pick[data.Value](r.random, nil, false)
		if removes[i] = r.random.OneIn(share); removes[i] {
			flag = true
		}
		rows[i] = append(rows[i], flag)
	}
	w := r.newWrite(append(columns, deletedColumn.Column), rows, byID)
	w.removes = removes
	r.must(r.land(w), w.key)
	r.appended(w)
	r.reached.add("removals of keys", 1)
}

// removal returns a row that has only the values which a removal keeps.
func (k *keying) removal(version uint64, values data.Row) row {
	kept := make(data.Row, len(values))
	for i, v := range values {
		if k.needs(column{id: i + 1}) {
			kept[i] = v
		}
	}
	return row{version: version, values: kept, removes: true}
}

// withTombstones makes some of a batch's records tombstones, and returns the records' keys.
func (r *run) withTombstones(w *write, values [][]byte) [][]byte {
	keys, s := make([][]byte, len(values)), r.model.now()
	s.columns = slices.DeleteFunc(s.columns, func(c column) bool { return !(&keying{key: r.keying.key}).needs(c) })
	w.removes = make([]bool, len(values))
	for i := range values {
		if w.removes[i] = r.random.OneIn(4); !w.removes[i] {
			continue
		}
		if keys[i], values[i] = r.random.NDJSON(s.answerFor(w.rows[i:i+1])), nil; r.keying.newestBy != nil {
			w.rows[i][r.keying.newestBy.id-1] = nil
		}
		r.reached.add("tombstones", 1)
	}
	return keys
}
