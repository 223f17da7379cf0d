package framed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"iter"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Postgres does not log a large value that an update has left alone, and Debezium sends a placeholder for it.
// The value is then taken from the key's last row: in the same batch, or else in the table. If the key itself was updated, see moves.go.

const unavailable = "__debezium_unavailable_value"

// placeholders has the JSON of its forms: for text, bytes, hstore, and arrays of text, bytes, numbers and UUIDs.
var placeholders = func() map[string]bool {
	forms := map[string]bool{}
	hstore := map[string]string{unavailable: unavailable}
	hstoreText, _ := json.Marshal(hstore)
	for _, form := range []any{
		unavailable, []byte(unavailable), hstore, string(hstoreText),
		[]string{unavailable}, [][]byte{[]byte(unavailable)}, []rune(unavailable), []string{"b68a35a7-17ad-35b3-af2a-ae46edb4545a"},
	} {
		text, _ := json.Marshal(form)
		forms[string(text)] = true
	}
	return forms
}()

// Table is the one that events are for.
type Table interface {
	Read(Query) iter.Seq2[*rows.Batch, error]
	Head() (version uint64, _ []table.Truncation, _ error)
	// Await returns an error if the batch should be sent again, since the delete at this place in the source's log may yet land.
	Await(place string) error
}

// Query has the fields of scan.Query that events need.
type Query struct {
	Content          table.Content
	Version          *uint64
	After            uint64
	Changes, Partial bool
	Where, Columns   []string
}

// keysInRead is how many keys one read asks for.
const keysInRead = 128

// Lacking returns the fields in which some event has a placeholder that would be stored.
func (e *Events) Lacking() []string {
	fields := map[string]bool{}
	for i := range e.events {
		for name, value := range e.events[i].row {
			if placeholders[string(value)] && (e.byName[name] != nil || e.rescues(name)) {
				fields[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(fields))
}

func (e *Events) rescues(name string) bool {
	return e.rescue != "" && e.byName[name] == nil && !slices.Contains(e.dropped, name)
}

// filling is the state of one Fill.
type filling struct {
	*Events
	from    Table
	lacking []string
	columns []string // the key's, then those that tell where a row came from, and those that have the lacking fields
	admit   func(bytes int64) error
	size    int64
}

// Fill replaces the placeholders. An event for which a value can't be had becomes a reject.
// admit is told how many bytes have been read or added so far, and may refuse them.
func (e *Events) Fill(from Table, admit func(bytes int64) error) error {
	f := &filling{Events: e, from: from, lacking: e.Lacking(), admit: admit}
	f.chooseColumns()
	keys, moves := make([]members, len(e.events)), map[string]bool{}
	for i := range e.events {
		next := &e.events[i]
		if keys[i] = e.keyOf(next.row); next.op == opCreate && next.source != nil && f.firstLacking(next.row) != "" {
			moves[next.place()] = true
		}
	}
	last, err := f.findLast(keys, moves)
	if err != nil {
		return err
	}
	moved, err := f.findMoved(moves)
	if err != nil {
		return err
	}
	_, truncations, err := from.Head() // after the reads, so that it has any which those have seen
	if err != nil {
		return err
	}
	f.size = 0
	for i := range e.events {
		next, key := &e.events[i], string(keys[i].text())
		before, place := last[key], next.place()
		old, deleted := moved[place]
		switch awaited := moves[place] && !deleted; {
		case slices.ContainsFunc(truncations, func(t table.Truncation) bool { return t.Covers(t.Row, next.source) }):
			next.op = "" // It has been overtaken, so its values have gone, and it would change nothing.
		case next.op == opDelete && awaited:
			moved[place] = before
		case next.op == opCreate:
			if before = old; awaited {
				err = cmp.Or(err, from.Await(place))
			}
		}
		f.fill(next, before)
		last[key] = next.row
	}
	return cmp.Or(err, admit(f.size))
}

func (f *filling) chooseColumns() {
	for _, c := range f.key {
		f.columns = append(f.columns, c.Name)
	}
	f.columns = append(f.columns, sourceColumn, recordKeyColumn, table.VersionColumn)
	for _, name := range f.lacking {
		if f.rescues(name) {
			name = f.rescue
		}
		if !slices.Contains(f.columns, name) {
			f.columns = append(f.columns, name)
		}
	}
}

// firstLacking returns the name of a field in which row has a placeholder, if there is one.
func (f *filling) firstLacking(row members) string {
	if i := slices.IndexFunc(f.lacking, func(name string) bool { return placeholders[string(row[name])] }); i >= 0 {
		return f.lacking[i]
	}
	return ""
}

func (f *filling) fill(next *event, before members) {
	for _, name := range f.lacking {
		if value, known := before[name]; known && placeholders[string(next.row[name])] {
			next.row[name], f.size = value, f.size+int64(len(value))
		}
	}
	if name := f.firstLacking(next.row); name != "" && next.op != "" {
		next.bad = table.Invalidf("the event leaves out the large value of %.100q, and no earlier row that has it was found. "+
			"Give the source's table REPLICA IDENTITY FULL, and update the row again", name)
	}
}

// findLast returns the table's rows of those keys whose first event in the batch may need one, by the keys' texts.
func (f *filling) findLast(keys []members, moves map[string]bool) (map[string]members, error) {
	last := map[string]members{}
	var wanted []members
	for i, key := range keys {
		next, text := &f.events[i], string(key.text())
		_, seen := last[text]
		needs := f.firstLacking(next.row) != "" || moves[next.place()]
		if last[text] = nil; !seen && key != nil && needs {
			wanted = append(wanted, key)
		}
	}
	for some := range slices.Chunk(wanted, keysInRead) {
		var stored []members
		err := f.each(Query{Where: f.where(some), Columns: f.columns}, func(row members) {
			key := string(f.pickKey(row).text())
			if _, needed := last[key]; needed {
				last[key], stored, f.size = row, append(stored, row), f.size+row.size()
			}
		})
		if err == nil {
			err = f.addRejected(stored, nil)
		}
		if err != nil {
			return nil, err
		}
	}
	return last, nil
}

// each gives take the rows of a read, with their rescued fields beside their columns.
func (f *filling) each(q Query, take func(members)) error {
	for batch, err := range f.from.Read(q) {
		if err != nil {
			return err
		}
		for line := range bytes.Lines(batch.AppendNDJSON(nil)) {
			var row, rescued members
			if err := json.Unmarshal(line, &row); err != nil {
				return err
			}
			if json.Unmarshal(row[f.rescue], &rescued) == nil {
				maps.DeleteFunc(rescued, func(name string, _ json.RawMessage) bool { return row[name] != nil })
				maps.Copy(row, rescued)
			}
			take(row)
		}
		if err := f.admit(f.size); err != nil {
			return err
		}
	}
	return nil
}

func (m members) size() (size int64) {
	for name, value := range m {
		size += int64(len(name) + len(value))
	}
	return size
}

func (e *Events) pickKey(row members) members {
	key := members{}
	for _, c := range e.key {
		if value, ok := row[c.Name]; ok {
			key[c.Name] = value
		}
	}
	return key
}

// keyOf returns a row's key as a read spells it, or nil if it has no valid one.
func (e *Events) keyOf(row members) (key members) {
	file, err := rows.FromNDJSON(e.key, e.pickKey(row).text())
	if err != nil {
		return nil
	}
	if batch, err := rows.Decode(e.key, file.Bytes); err != nil || json.Unmarshal(batch.AppendNDJSON(nil), &key) != nil {
		return nil
	}
	return key
}

func (e *Events) where(keys []members) (where []string) {
	for _, c := range e.key {
		values := make([][]byte, len(keys))
		for i, key := range keys {
			values[i] = key[c.Name]
		}
		where = append(where, c.Name+".in.["+string(bytes.Join(values, []byte(",")))+"]")
	}
	return where
}
