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

// Table is the one that events are for.
type Table interface {
	Read(Query) iter.Seq2[*rows.Batch, error]
	Head() (version uint64, _ []table.Truncation, _ error)
	// Await is for a move whose delete, at this place in the source's log, has not landed. It returns what another batch has handed over,
	// or an error if this one should be sent again. Without either, the delete is not expected any more.
	Await(place table.Source, fields []string) (OldRow, error)
	// Awaited returns the fields that another batch has given to Await. This one, which has that delete, then calls HandOver.
	Awaited(place table.Source) (fields []string)
	HandOver(place table.Source, row OldRow)
	// LostRejects returns the newest version in which each Kafka key had a reject that has since gone, or 0.
	LostRejects(recordKeys [][]byte) ([]uint64, error)
	// Schemas returns those of a rejected record, which the batch may not have.
	Schemas(record []byte) (Schemas, error)
}

// Query has the fields of scan.Query that events need. Its names are the columns' present ones, whatever its Version.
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
		for name := range e.events[i].lacks {
			fields[name] = true
		}
	}
	return slices.Sorted(maps.Keys(fields))
}

func (e *Events) rescues(name string) bool {
	return e.rescue != "" && e.byName[name] == nil
}

// filling is the state of one Fill.
type filling struct {
	*Events
	from    Table
	lacking []string
	columns []string // the key's, then those that tell where a row came from, and those that have the lacking fields
	admit   func(bytes int64) error
	size    int64
	recent  uint64 // the version before the last table.RecentVersions
}

// Fill replaces the placeholders. An event for which a value can't be had becomes a reject.
// admit is told how many bytes have been read or added so far, and may refuse them.
func (e *Events) Fill(from Table, admit func(bytes int64) error) error {
	head, _, err := from.Head()
	if err != nil {
		return err
	}
	f := &filling{Events: e, from: from, lacking: e.Lacking(), admit: admit, recent: head - min(head, table.RecentVersions)}
	owed := f.findOwed()
	f.chooseColumns()
	keys, moves := make([]members, len(e.events)), maps.Clone(owed)
	for i := range e.events {
		next := &e.events[i]
		if keys[i] = e.keyOf(next.row); next.op == opCreate && next.source.Place() != "" && len(next.lacks) > 0 {
			moves[next.source.Place()] = true
		}
	}
	last, err := f.findLast(keys, moves)
	if err != nil {
		return err
	}
	newest, err := f.findNewest(keys, last)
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
	unread := map[string]bool{} // the Kafka keys whose last event has not even a key that can be read
	// These have the keys whose rows still wait for the values of a move, and the places of those rows' deletes.
	waiting, unfinished := map[string]bool{}, map[table.Source]bool{}
	for i := range e.events {
		next, key := &e.events[i], string(keys[i].text())
		before, place := last[key], next.source.Place()
		if unread[string(next.recordKey)] {
			before = nil
		}
		if isIgnored := next.op == "" && next.bad == nil; !isIgnored && next.recordKey != nil {
			unread[string(next.recordKey)] = keys[i] == nil
		}
		old, deleted := moved[place]
		if next.source.Precedes(newest[key]) {
			if next.op == opDelete && moves[place] && !deleted {
				moved[place] = nil
			}
			if len(next.lacks) > 0 { // It would lose, and the key's values are no longer those that it stands for.
				next.op = ""
			}
			continue
		}
		switch awaited := moves[place] && !deleted; {
		case slices.ContainsFunc(truncations, func(t table.Truncation) bool { return t.Covers(t.Row, next.source) }):
			next.op = "" // It has been overtaken, so its values have gone, and it would change nothing.
		case next.op == opDelete && awaited:
			moved[place], unfinished[place] = before, waiting[key] || next.bad != nil
		case next.repeats(newest[key]): // That row has its values, even after a move.
		case next.op == opCreate && next.source.IsBehind(newest[key]) && next.isFilledBy(before):
			// A snapshot has read this key's row after the move, and by then the old key may have had another.
		case next.op == opCreate:
			own := before
			if before = old; awaited {
				handed, refusal := from.Await(place, slices.Collect(maps.Keys(next.lacks)))
				before, deleted, waiting[key], err = handed.values, handed.deleted, refusal != nil, cmp.Or(err, refusal)
			} else {
				waiting[key] = unfinished[place]
			}
			if _, ofSnapshot := newest[key].Snapshot(); deleted && before == nil && ofSnapshot {
				before = own // The snapshot began before the move, but came to its table afterwards.
			}
		}
		f.fill(next, before)
		last[key], newest[key] = next.row, next.source
	}
	for place := range owed {
		if row, found := moved[place]; found && !unfinished[place] {
			from.HandOver(place, OldRow{values: row, deleted: true})
		}
	}
	return cmp.Or(err, admit(f.size))
}

// repeats reports whether a row with this source, which may be only a place, was made of the same event.
func (e *event) repeats(row table.Source) bool {
	place := e.source.Place()
	isSame := row == e.source || row == place
	return isSame && place != ""
}

// isFilledBy reports whether a row has a value for each of the event's placeholders.
func (e *event) isFilledBy(row members) bool {
	for name := range e.lacks {
		if !row.has(name) {
			return false
		}
	}
	return true
}

func (f *filling) chooseColumns() {
	for _, c := range f.key {
		f.columns = append(f.columns, c.Name)
	}
	f.columns = append(f.columns, sourceColumn, recordKeyColumn, table.VersionColumn)
	for _, name := range append(slices.Clip(f.lacking), f.rescue) {
		if f.byName[name] != nil && !slices.Contains(f.columns, name) {
			f.columns = append(f.columns, name)
		}
	}
}

// rescuedAs returns the name under which a stored row has the value that a field had before it got its column. No column can have it.
func rescuedAs(name string) string { return "_turntable_rescued." + name }

// fill takes no null for a large value. That only shows that the row before was stored without it.
func (f *filling) fill(next *event, before members) {
	for _, name := range slices.Sorted(maps.Keys(next.lacks)) {
		var err error
		value := before[name]
		switch {
		case before.has(name):
		case before.has(rescuedAs(name)) && f.byName[name] != nil:
			value, err = sentValue{json: before[rescuedAs(name)], schema: next.lacks[name]}.spell(f.byName[name])
		case slices.Contains(f.dropped, name): // Its value has gone with its column.
			continue
		default:
			err = table.Invalidf("the event leaves out the large value of %.100q, and no earlier row that has it was found. "+
				"Give the source's table REPLICA IDENTITY FULL, and update the row again", name)
		}
		if err == nil {
			next.row[name], f.size = value, f.size+int64(len(value))
		} else if next.op != "" {
			next.bad = cmp.Or(next.bad, err)
		}
	}
}

// findLast returns the table's rows of those keys whose events may need one, by the keys' texts.
func (f *filling) findLast(keys []members, moves map[table.Source]bool) (map[string]members, error) {
	last := map[string]members{}
	var wanted []members
	recordKeys := map[string][]byte{}
	for i, key := range keys {
		next, text := &f.events[i], string(key.text())
		_, seen := recordKeys[text]
		needs := len(next.lacks) > 0 || moves[next.source.Place()]
		if !seen && key != nil && needs { // An earlier event of the batch won't do if it is late.
			wanted, recordKeys[text] = append(wanted, key), next.recordKey
		}
	}
	for some := range slices.Chunk(wanted, keysInRead) {
		var stored []storedRow
		err := f.each(Query{Where: f.where(some), Columns: f.columns}, func(row members) {
			key := string(f.pickKey(row).text())
			if recordKey, needed := recordKeys[key]; needed {
				last[key], stored, f.size = row, append(stored, storedRow{row, recordKey}), f.size+row.size()
			}
		})
		if err == nil {
			err = f.addRejected(stored, "")
		}
		if err != nil {
			return nil, err
		}
	}
	return last, nil
}

// findNewest returns the source of each row in last. For the other keys whose events have placeholders, it returns that of a later removal, if there is one.
func (f *filling) findNewest(keys []members, last map[string]members) (map[string]table.Source, error) {
	newest, wanted := map[string]table.Source{}, map[string]members{}
	var places []table.Source
	for i, key := range keys {
		if next, text := &f.events[i], string(key.text()); last[text] != nil {
			newest[text] = last[text].source()
		} else if key != nil && len(next.lacks) > 0 && next.source.IsOrdered() {
			wanted[text], places = key, append(places, next.source.Place())
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Values(wanted)), keysInRead) {
		err := f.each(Query{
			Changes: true, After: f.recent, Partial: true,
			Where: append(f.where(some), isRemoval, sourceIs("gt", slices.Min(places))), Columns: f.columns[:len(f.key)+1],
		}, func(row members) {
			if key := string(f.pickKey(row).text()); wanted[key] != nil && !row.source().Precedes(newest[key]) {
				newest[key] = row.source()
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return newest, nil
}

// each gives take the rows of a read, with the lacking fields that they have rescued beside their columns.
func (f *filling) each(q Query, take func(members)) error {
	for batch, err := range f.from.Read(q) {
		if err != nil {
			return err
		}
		for line := range bytes.Lines(batch.AppendNDJSON(nil)) {
			var row members
			if err := json.Unmarshal(line, &row); err != nil {
				return err
			}
			if q.Content == table.OfRows {
				f.addRescued(row)
			}
			take(row)
		}
		if err := f.admit(f.size); err != nil {
			return err
		}
	}
	return nil
}

func (f *filling) addRescued(row members) {
	var rescued members
	_ = json.Unmarshal(row[f.rescue], &rescued) // If it is no object, nothing was rescued.
	for _, name := range slices.Sorted(maps.Keys(rescued)) {
		if c := f.byName[name]; c != nil && slices.Contains(f.lacking, c.Name) {
			row[rescuedAs(c.Name)] = rescued[name]
		} else if slices.Contains(f.lacking, name) {
			row[name] = rescued[name]
		}
	}
	if !slices.Contains(f.lacking, f.rescue) {
		delete(row, f.rescue)
	}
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
