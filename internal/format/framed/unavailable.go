package framed

import (
	"bytes"
	"encoding/json"
	"iter"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Postgres does not log a large value that an update has left alone, and Debezium sends a placeholder for it.
// The value is then taken from the key's last row: in the same batch, or else in the table.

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

// Table is the newest version of the one that events are for.
type Table interface {
	Read(where, columns []string) iter.Seq2[*rows.Batch, error]
	Truncations() ([]table.Truncation, error)
}

// keysInRead is how many keys one read asks for.
const keysInRead = 128

// Lacking returns the columns in which some event has a placeholder.
func (e *Events) Lacking() []string {
	columns := map[string]bool{}
	for i := range e.events {
		for name, value := range e.events[i].row {
			if c := e.byName[name]; c != nil && c.KeyPart == 0 && placeholders[string(value)] {
				columns[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(columns))
}

// Fill replaces the placeholders. One stays if its key has no row. admit is told how many bytes have been read or added so far, and may refuse them.
func (e *Events) Fill(from Table, admit func(bytes int64) error) error {
	lacking, keys := e.Lacking(), make([]string, len(e.events))
	last := map[string]members{}
	var wanted []members
	for i := range e.events {
		row := e.events[i].row
		key := e.keyOf(row)
		keys[i] = string(key.text())
		_, seen := last[keys[i]]
		if last[keys[i]] = nil; !seen && key != nil && slices.ContainsFunc(lacking, func(name string) bool { return placeholders[string(row[name])] }) {
			wanted = append(wanted, key)
		}
	}
	var size int64
	for some := range slices.Chunk(wanted, keysInRead) {
		for batch, err := range from.Read(e.query(some, lacking)) {
			if err != nil {
				return err
			}
			for line := range bytes.Lines(batch.AppendNDJSON(nil)) {
				var row members
				if err := json.Unmarshal(line, &row); err != nil {
					return err
				}
				key := string(e.pickKey(row).text())
				if _, needed := last[key]; needed {
					last[key], size = row, size+int64(len(line))
				}
			}
			if err := admit(size); err != nil {
				return err
			}
		}
	}
	truncations, err := from.Truncations() // after the reads, so that it has any which those have seen
	if err != nil {
		return err
	}
	size = 0
	for i := range e.events {
		next := &e.events[i]
		if slices.ContainsFunc(truncations, func(t table.Truncation) bool { return t.Covers(t.Row, next.source) }) {
			next.op = "" // It has been overtaken, so its values have gone, and it would change nothing.
		}
		for _, name := range lacking {
			if value, known := last[keys[i]][name]; known && placeholders[string(next.row[name])] {
				next.row[name], size = value, size+int64(len(value))
			}
		}
		last[keys[i]] = next.row
	}
	return admit(size)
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

func (e *Events) query(keys []members, lacking []string) (where, columns []string) {
	for _, c := range e.key {
		values := make([][]byte, len(keys))
		for i, key := range keys {
			values[i] = key[c.Name]
		}
		where, columns = append(where, c.Name+".in.["+string(bytes.Join(values, []byte(",")))+"]"), append(columns, c.Name)
	}
	return where, append(columns, lacking...)
}
