package framed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"iter"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Events is a batch of Debezium's change events on its way into a keyed table. Each is first spelt as the JSON row
// that a depot would send. The values that Debezium has left out are then filled in (unavailable.go), and the rows are made.
type Events struct {
	schemas Schemas
	key     table.Schema
	byName  map[string]*table.Column // also by their earlier names
	events  []event
	// rescue names the table's rescue column, if it has one. That takes no field of a dropped column.
	rescue  string
	dropped []string

	// Nearly all events of a batch carry the same schema.
	schemaText json.RawMessage
	schema     *connectSchema
}

// event is one record. It has neither op nor bad if it is to be ignored.
type event struct {
	op     string
	row    members // by the columns' present names
	source []byte
	bad    error
}

// members is a JSON object.
type members map[string]json.RawMessage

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

// envelope is an event. Kafka Connect's JSON may wrap one into another, together with its schema.
type envelope struct {
	Schema  json.RawMessage `json:"schema"`
	Payload json.RawMessage `json:"payload"`

	Op     string  `json:"op"`
	Before members `json:"before"`
	After  members `json:"after"`
	Source members `json:"source"`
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
		var next event
		if value != nil { // A tombstone only repeats the delete before it.
			next.bad = e.read(&next, &t, key, value)
		}
		e.events = append(e.events, next)
	}
	return e
}

// asJSON returns a record of any format. The result is valid until t is used again.
func (all Schemas) asJSON(t *tape, record []byte) ([]byte, error) {
	id, framed := ID(record)
	if !framed {
		return record, nil
	}
	r, body, err := all.open(id, record[frameSize:])
	if err != nil || r.decode == nil {
		return body, err
	}
	t.reset()
	if err := r.decode(t, body); err != nil {
		return nil, table.Invalidf("%v", err)
	}
	return t.json(0), nil
}

func (e *Events) read(into *event, t *tape, key, value []byte) error {
	text, err := e.schemas.asJSON(t, value)
	if err != nil {
		return err
	}
	var outer, inner envelope
	var schema *connectSchema
	if err = json.Unmarshal(text, &outer); outer.Payload == nil {
		inner = outer
	} else if string(outer.Payload) == "null" {
		return nil
	} else if err == nil {
		schema, err = e.schemaOf(outer.Schema)
		err = cmp.Or(err, json.Unmarshal(outer.Payload, &inner))
	}
	if err != nil {
		return table.Invalidf("the record is none of Debezium's change events: %.200v", err)
	}
	switch into.op, into.source = inner.Op, sourceOf(inner.Source); inner.Op {
	case opCreate, "r", "u":
		into.row, err = e.spell(inner.After, schema.field("after"))
	case opDelete:
		into.row, err = e.keyOfDelete(inner.Before, schema.field("before"), func() ([]byte, error) { return e.schemas.asJSON(t, key) })
	case opTruncate:
	default:
		err = table.Invalidf(`the topic takes Debezium's change events, whose "op" is c, r, u, d or t, and not %.20q`, inner.Op)
	}
	return err
}

func (e *Events) schemaOf(text json.RawMessage) (schema *connectSchema, err error) {
	if text == nil {
		return nil, nil
	} else if bytes.Equal(text, e.schemaText) {
		return e.schema, nil
	}
	if err = json.Unmarshal(text, &schema); err == nil {
		e.schemaText, e.schema = text, schema
	}
	return schema, err
}

// keyOfDelete takes it from the row before, or from the record's key if the source has sent no such row.
func (e *Events) keyOfDelete(before members, schema *connectSchema, recordKey func() ([]byte, error)) (members, error) {
	if before == nil {
		text, err := recordKey()
		if err != nil {
			return nil, err
		}
		var wrapped struct {
			Schema  *connectSchema `json:"schema"`
			Payload members        `json:"payload"`
		}
		if json.Unmarshal(text, &wrapped) == nil && wrapped.Payload != nil {
			before, schema = wrapped.Payload, wrapped.Schema
		} else if json.Unmarshal(text, &before) != nil {
			return nil, table.Invalidf(`a delete needs "before", or a key that is an object`)
		}
	}
	maps.DeleteFunc(before, func(name string, _ json.RawMessage) bool { return e.byName[name] == nil || e.byName[name].KeyPart == 0 })
	return e.spell(before, schema)
}

// spell returns the other values even if one is bad, since later events may leave them out.
func (e *Events) spell(sent members, schema *connectSchema) (row members, bad error) {
	row = make(members, len(sent))
	for name, value := range sent {
		c := e.byName[name]
		if c == nil {
			row[name] = value
			continue
		}
		spelt, err := schema.field(name).spell(value, c.Type, c.Unit)
		if err != nil {
			bad = table.Invalidf("column %q (%s) can't take %.48s: %v", c.Name, c.Type, value, err)
			continue
		}
		row[c.Name] = spelt
	}
	return row, bad
}

// sourceOf returns an event's table.ChangeSource: the time of its commit, and then its place in Postgres's log.
// The time comes first because a new server's log starts again from 0.
func sourceOf(source members) []byte {
	var millis, place uint64
	if json.Unmarshal(source["ts_ms"], &millis) != nil || json.Unmarshal(source["lsn"], &place) != nil || place == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, millis), place)
}

// Read gives out a row or a reject for each event. records must be the same values again.
func (e *Events) Read(out *rows.Records, records iter.Seq[[]byte]) (rows.File, error) {
	rest := e.events
	for record := range records {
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
