package framed

import (
	"cmp"
	"encoding/json"
	"hash/fnv"
	"iter"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Events is a batch of Debezium's change events on its way into a keyed table. Each value is first checked against its column,
// and spelt as a depot would send it (debezium_types.go). The values that Debezium has left out are then filled in (unavailable.go), and the rows are made.
type Events struct {
	schemas Schemas
	key     table.Schema
	byName  map[string]*table.Column // also by their earlier names
	events  []event
	// rescue names the table's rescue column, if it has one.
	rescue  string
	dropped []string // the names of its dropped columns

	// Nearly all events of a batch carry the same schema.
	schemaText json.RawMessage
	schema     *connectSchema

	// OnlyPlaces stores no more of each source, as is needed before table.FormatSources.
	OnlyPlaces bool
}

// event is one record. It has neither op nor bad if it is to be ignored.
type event struct {
	op  string
	row members // by the columns' present names
	// lacks has the fields that had a placeholder, and are not in row. Each has the schema by which its value would have been rescued.
	lacks     map[string]*connectSchema
	source    table.Source
	recordKey []byte
	bad       error
}

// members is a JSON object.
type members map[string]json.RawMessage

// has reports whether a member is there, and not null.
func (m members) has(name string) bool { return m[name] != nil && string(m[name]) != "null" }

func (m members) text() []byte {
	text := []byte{'{'}
	for i, name := range slices.Sorted(maps.Keys(m)) {
		if i > 0 {
			text = append(text, ',')
		}
		text = append(append(rows.AppendString(text, []byte(name)), ':'), m[name]...)
	}
	return append(text, '}')
}

const opCreate, opDelete, opTruncate = "c", "d", "t"

// Events reads the records of a batch, given as keys and values.
func (all Schemas) Events(root *table.Root, records iter.Seq2[[]byte, []byte]) *Events {
	e := &Events{schemas: all, key: root.Schema.Key(), byName: map[string]*table.Column{}, dropped: root.Intake.Dropped}
	if i := root.Schema.Field(root.Intake.Rescue); i >= 0 {
		e.rescue = root.Schema[i].Name
	}
	for _, earlier := range root.Intake.Renamed {
		if i := root.Schema.Field(earlier.Field); i >= 0 {
			e.byName[earlier.Name] = &root.Schema[i]
		}
	}
	for i := range root.Schema {
		e.byName[root.Schema[i].Name] = &root.Schema[i]
	}
	t := tape{batchLeft: maxBatchCost}
	for key, value := range records {
		next := event{recordKey: key}
		if value != nil { // A tombstone only repeats the delete before it.
			next.bad = e.read(&next, &t, key, value)
		}
		e.events = append(e.events, next)
	}
	return e
}

func (e *Events) read(into *event, t *tape, key, value []byte) error {
	record, err := e.schemas.whole(t, value)
	if err != nil {
		return err
	}
	sent, err := e.envelopeOf(record)
	if sent == nil {
		return err
	}
	switch into.op, into.source = sent.op, sourceOf(sent); sent.op {
	case opCreate, "r", "u":
		return e.spell(into, sent.after)
	case opDelete:
		if sent.before == nil {
			if sent.before, err = e.schemas.rowOfKey(t, key); err != nil {
				return err
			}
		}
		maps.DeleteFunc(sent.before, func(name string, _ sentValue) bool { return e.byName[name] == nil || e.byName[name].KeyPart == 0 })
		return e.spell(into, sent.before)
	case opTruncate:
		return nil
	}
	return table.Invalidf(`the topic takes Debezium's change events, whose "op" is c, r, u, d or t, and not %.20q`, sent.op)
}

// spell gives an event its row. That has the other values even if one is bad, since later events may leave them out.
func (e *Events) spell(into *event, sent sentRow) (bad error) {
	into.row = make(members, len(sent))
	var twice []string
	for _, name := range slices.Sorted(maps.Keys(sent)) {
		value, c := sent[name], e.byName[name]
		if c != nil {
			name = c.Name
		}
		if _, lacks := into.lacks[name]; lacks || into.row.has(name) { // under another of its column's names
			if string(value.asJSON().json) != "null" {
				twice = append(twice, name)
			}
			continue
		}
		var err error
		switch isStored := c != nil || e.rescues(name); {
		case !isStored:
			into.row[name] = json.RawMessage("null") // Its name alone decides whether it is discarded or refused.
		case value.isPlaceholder():
			if into.lacks == nil {
				into.lacks = map[string]*connectSchema{}
			}
			into.lacks[name] = value.asJSON().schema
		case c == nil:
			into.row[name] = value.asJSON().json
		default:
			into.row[name], err = value.spell(c)
		}
		if err != nil {
			bad = cmp.Or(bad, err)
			delete(into.row, name)
		}
	}
	for _, name := range twice {
		bad = cmp.Or(bad, table.Invalidf("column %q is given twice", name))
		delete(into.row, name)
		delete(into.lacks, name)
	}
	return bad
}

const sourceTime, sourcePlace, sourceTransaction = "ts_ms", "lsn", "txId"

// originFields name the connector and its table. Each partition of a Postgres table counts as a table.
var originFields = []string{"name", "db", "schema", "table"}

var sourceFields = append([]string{sourceTime, sourcePlace, sourceTransaction}, originFields...)

func sourceOf(sent *envelope) table.Source {
	if sent.op == "" {
		return ""
	}
	var millis, position, transaction uint64
	if json.Unmarshal(sent.source[sourceTime], &millis) != nil || json.Unmarshal(sent.source[sourcePlace], &position) != nil {
		millis, position = 0, 0
	}
	_ = json.Unmarshal(sent.source[sourceTransaction], &transaction) // Only Postgres's is needed, which is a number.
	origin := fnv.New64a()
	for _, field := range originFields {
		var name string
		_ = json.Unmarshal(sent.source[field], &name) // Some databases have no schemas.
		_, _ = origin.Write(append([]byte(name), 0))
	}
	return table.NewSource(millis, position, origin.Sum64(), uint32(transaction), sent.op[0])
}

// Read gives out a row or a reject for each event. records must be the same values again.
func (e *Events) Read(out *rows.Records, records iter.Seq[[]byte]) (rows.File, error) {
	rest := e.events
	for record := range records {
		if e.OnlyPlaces {
			rest[0].source = rest[0].source.Place()
		}
		if err := rest[0].addTo(out, record); err != nil {
			return rows.File{}, err
		}
		rest = rest[1:]
	}
	return out.File()
}

func (e *event) addTo(out *rows.Records, record []byte) error {
	switch {
	case e.bad != nil:
		return out.Reject(record, e.bad)
	case e.op == "":
		out.Remove(table.LacksAll)
	case e.op == opDelete:
		out.Remove(table.LacksNewestBy)
	case e.op == opTruncate:
		out.Remove(table.LacksKey)
	}
	out.SetSource(e.source)
	return out.JSONOf(record, e.row.text())
}

// EventColumns returns those of a table for events whose schemas have these columns.
func EventColumns(columns table.Schema) (after table.Schema) {
	for _, c := range columns {
		if c.Name == "after" && c.Type.Primitive == table.Struct {
			after = append(after, c.Type.Fields()...)
		}
	}
	return after
}
