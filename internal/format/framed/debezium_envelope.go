package framed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"hash/maphash"

	"github.com/turntable-db/turntable/internal/table"
)

// This file finds the parts of an event, or of its key, in any format.

// sentValue is a field of an event's row, as it was sent: on a tape, or else as JSON.
type sentValue struct {
	tape *tape
	at   int32

	json   json.RawMessage
	schema *connectSchema
}

func (v sentValue) spell(c *table.Column) (spelt json.RawMessage, err error) {
	to := c.Type
	if c.KeyPart != 0 && to.Primitive == table.String && v.isBytes() {
		to = primitive(table.Binary) // Stored keys have bytes in base64. With another spelling, an event would miss its row.
	}
	if v.tape != nil {
		spelt, err = v.tape.spell(nil, v.at, to, c.Unit)
	} else {
		spelt, err = v.schema.spell(nil, v.json, to, c.Unit)
	}
	if err != nil {
		return nil, table.Invalidf("column %q (%s) can't take %.48s: %v", c.Name, c.Type, v.asJSON().json, err)
	}
	return spelt, nil
}

func (v sentValue) isBytes() bool {
	if v.tape != nil {
		return v.tape.values[v.at].kind == blob
	}
	return v.schema != nil && v.schema.Type == "bytes" && connectTypes[v.schema.Name] != fixedDecimal
}

func (v sentValue) isPlaceholder() bool {
	if v.tape != nil {
		return v.tape.isPlaceholder(v.at)
	}
	return v.schema.isPlaceholder(v.json)
}

// asJSON returns the value as Connect's JSON would have it. The result outlasts the tape.
func (v sentValue) asJSON() sentValue {
	if v.tape != nil {
		return sentValue{json: v.tape.appendJSON(nil, v.at), schema: v.tape.describe(v.at)}
	}
	return v
}

// sentRow is nil if the event has none.
type sentRow map[string]sentValue

func (s *connectSchema) row(fields members) (row sentRow) {
	if fields != nil {
		row = make(sentRow, len(fields))
	}
	for name, text := range fields {
		row[name] = sentValue{json: text, schema: s.field(name)}
	}
	return row
}

// fields returns those of an object on a tape.
func (v sentValue) fields() sentRow {
	if v.tape == nil {
		return nil
	}
	t, at := v.tape, v.tape.unwrapped(v.at, table.Type{})
	if t.values[at].kind != object {
		return nil
	}
	row := sentRow{}
	for i := at + 1; i < t.values[at].end; i = t.values[i].end {
		row[string(t.values[i].name)] = sentValue{tape: t, at: i}
	}
	return row
}

// whole returns a record of any format. The result is valid until t is used again.
func (all Schemas) whole(t *tape, record []byte) (sentValue, error) {
	id, framed := ID(record)
	if !framed {
		return sentValue{json: record}, nil
	}
	r, body, err := all.open(id, record[frameSize:])
	if err != nil {
		return sentValue{}, err
	} else if r.decode == nil {
		return sentValue{json: body, schema: r.connect}, nil
	}
	t.reset()
	if err := r.decode(t, body); err != nil {
		return sentValue{}, table.Invalidf("%v", err)
	}
	return sentValue{tape: t}, nil
}

// envelope is an event as it was sent.
type envelope struct {
	op            string
	before, after sentRow
	source        members
	schema        uint64 // a digest of its text, or of its id
	at            Position
	renamed       map[string]string // see Events.rename
}

func (v *envelope) hasField(name string) bool {
	_, isBefore := v.before[name]
	_, isAfter := v.after[name]
	return isBefore || isAfter
}

// jsonEnvelope is one in JSON. Kafka Connect may wrap it into another, together with its schema.
type jsonEnvelope struct {
	Schema  json.RawMessage `json:"schema"`
	Payload json.RawMessage `json:"payload"`

	Op     string  `json:"op"`
	Before members `json:"before"`
	After  members `json:"after"`
	Source members `json:"source"`
}

// IsEvent reports whether a record in JSON has the shape of Debezium's events.
func IsEvent(record []byte) bool {
	var e jsonEnvelope
	if _ = json.Unmarshal(record, &e); e.Payload != nil { // The fields that can be read are enough.
		_ = json.Unmarshal(bytes.Clone(e.Payload), &e)
	}
	hasPart := e.Before != nil || e.After != nil || e.Source != nil
	return e.Op != "" && hasPart
}

// envelopeIn returns nil for a tombstone, which Connect may have wrapped.
func (e *Events) envelopeIn(t *tape, value []byte) (*envelope, error) {
	if value == nil {
		return nil, nil
	}
	record, err := e.schemas.whole(t, value)
	if err != nil {
		return nil, err
	}
	if record.tape != nil {
		parts := record.fields()
		sent := &envelope{before: parts["before"].fields(), after: parts["after"].fields(), source: members{}, schema: maphash.Bytes(seed, value[:frameSize])}
		_ = json.Unmarshal(parts["op"].asJSON().json, &sent.op) // An event without one is refused.
		source := parts["source"].fields()
		for _, name := range sourceFields {
			sent.source[name] = source[name].asJSON().json
		}
		return sent, nil
	}
	var outer, inner jsonEnvelope
	schema, err := record.schema, json.Unmarshal(record.json, &outer)
	if outer.Payload == nil {
		inner = outer
	} else if string(outer.Payload) == "null" {
		return nil, nil
	} else if err == nil {
		schema, err = e.valueSchemas.of(outer.Schema)
		err = cmp.Or(err, json.Unmarshal(outer.Payload, &inner))
	}
	if err != nil {
		return nil, table.Invalidf("the record is none of Debezium's change events: %.200v", err)
	}
	described := outer.Schema
	if _, framed := ID(value); framed {
		described = value[:frameSize]
	}
	return &envelope{inner.Op, schema.field("before").row(inner.Before), schema.field("after").row(inner.After), inner.Source, maphash.Bytes(seed, described), Position{}, nil}, nil
}

// lastSchema spares the parsing of schemas, since nearly all records of a batch carry the same.
type lastSchema struct {
	text   json.RawMessage
	schema *connectSchema
}

func (l *lastSchema) of(text json.RawMessage) (schema *connectSchema, err error) {
	if text == nil {
		return nil, nil
	} else if bytes.Equal(text, l.text) {
		return l.schema, nil
	}
	if err = json.Unmarshal(text, &schema); err == nil {
		l.text, l.schema = text, schema
	}
	return schema, err
}

// rowOfKey returns the fields of a record's key.
func (e *Events) rowOfKey(recordKey []byte) (sentRow, error) {
	key, err := e.schemas.whole(&e.keyTape, recordKey)
	if err != nil {
		return nil, err
	} else if row := key.fields(); row != nil {
		return row, nil
	}
	var fields members
	schema, err := key.schema, json.Unmarshal(key.json, &fields)
	described, payload := fields["schema"], fields["payload"]
	if isWrapped := payload != nil && (payload[0] == '{' || len(fields) == 2 && described != nil && described[0] != '"'); isWrapped {
		fields = nil
		schema, err = e.keySchemas.of(described)
		err = cmp.Or(err, json.Unmarshal(payload, &fields))
	}
	if err != nil {
		return nil, table.Invalidf(`a delete needs "before", or a key that is an object`)
	}
	return schema.row(fields), nil
}
