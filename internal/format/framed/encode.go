package framed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// The files named encode go the other way, for consumers. A row becomes values on a tape, each of the kind that its column has.
// The record's own schema then says which values it wants, and as what.

var errMisfit = errors.New("the row no longer fits the schema that its record had")

// What n says of a text or a null that has come from a row.
const (
	inJSON   = iota + 1 // bytes are in base64 there
	inUUID              // bytes are spelt as one
	inColumn            // the record may have had a null, or no such field
)

// isUnset reports whether a value only stands for a column or a struct's field that is null. A map has no such entry.
func (v *value) isUnset() bool { return v.kind == null && v.n == inColumn }

// Encoder makes records of one table's rows. It is not safe for concurrent use.
type Encoder struct {
	tape
	columns  table.Schema
	bindings map[string]*binding // by table.KafkaFrame

	// These are about one row.
	binding    *binding
	parsesJSON bool
	notes      map[table.FieldID][]int32
	branchesAt map[unionPlace][]branch
	rescued    map[string][]rescuedField // by the place of their struct, which is empty for the row
	place      []byte
}

// NewEncoder takes a table's present columns.
func NewEncoder(columns table.Schema) *Encoder {
	return &Encoder{
		columns: columns, bindings: map[string]*binding{}, branchesAt: map[unionPlace][]branch{},
		notes: map[table.FieldID][]int32{}, rescued: map[string][]rescuedField{},
	}
}

// bindingOf takes a row's table.KafkaFrame, and the schema that it names.
func (e *Encoder) bindingOf(s *Schema, stored []byte) (b *binding, err error) {
	if b = e.bindings[string(stored)]; b != nil {
		return b, nil
	}
	r, rest := plainJSON, stored[frameSize:]
	if s != nil {
		if r, rest, err = s.reopen(rest); err != nil {
			return nil, err
		}
	}
	if b, err = r.parseBinding(rest, e.columns); err != nil {
		return nil, err
	} else if len(e.bindings) == MaxSchemas {
		clear(e.bindings)
	}
	b.frameBytes, e.bindings[string(stored)] = len(stored)-len(rest), b
	return b, nil
}

// Append appends the record that a row was made of, given its table.KafkaFrame and table.KafkaNanoseconds. The schema is nil without a registry.
// A field whose column has been dropped is null if it may be, and otherwise zero.
func (e *Encoder) Append(dst []byte, s *Schema, frame []byte, b *rows.Batch, row int, notes []byte) (_ []byte, err error) {
	if e.binding, err = e.bindingOf(s, frame); err != nil {
		return nil, err
	}
	r := e.binding.record
	e.reset()
	e.recordLeft, e.batchLeft, e.parsesJSON = math.MaxInt64, math.MaxInt64, r.encode != nil // The record was bounded when it came.
	clear(e.notes)
	for id, n := range rows.Notes(notes) {
		e.notes[id] = append(e.notes[id], int32(n))
	}
	e.sortBranches(e.notes[rows.BranchNotes])
	if err := e.addRow(b, row); err != nil {
		return nil, err
	} else if dst = append(dst, frame[:e.binding.frameBytes]...); r.encode == nil {
		return e.appendShaped(dst, r.shape, 0), nil
	}
	return r.encode(e, dst)
}

func (e *Encoder) addRow(b *rows.Batch, row int) error {
	clear(e.rescued)
	rescue := e.binding.rescue
	rescues := rescue >= 0 && (b.Columns[rescue].IsNull(row) || !e.binding.columns[rescue].isBound)
	if rescues && !b.Columns[rescue].IsNull(row) {
		rescues = e.sortRescued(b.Columns[rescue].Bytes(row), e.notes[b.Schema[rescue].ID])
	}
	return e.nest(object, nil, func() (err error) {
		for c := 0; c < len(b.Columns) && err == nil; c++ {
			switch column, bound := &b.Schema[c], &e.binding.columns[c]; {
			case c == rescue && rescues, bound.isUsurper && b.Columns[c].IsNull(row):
			case table.IsFilledName(column.Name) && !bound.isBound: // The node has filled it, and not the record.
			case bound.isUsurper: // JSON had a field that its schema lacks, and two of its fields would now have one name.
				err = errMisfit
			default:
				e.place = append(e.place[:0], bound.name...)
				err = e.addValue(e.keep(bound.name), column, cmp.Or(e.binding.units[column.ID], column.Unit).Length(), &b.Columns[c], row)
			}
		}
		return cmp.Or(err, e.addRescued(nil))
	})
}

func (e *Encoder) addValue(name []byte, column *table.Column, unit time.Duration, from *rows.Vector, row int) error {
	if from.IsNull(row) {
		return e.add(value{name: name, n: inColumn})
	}
	v := value{name: name, unit: unit}
	switch p := from.Type.Primitive; p {
	case table.Struct, table.List, table.Map:
		return e.addNested(name, unit, from, row)
	case table.JSON:
		return e.addJSON(name, from.Bytes(row))
	case table.Boolean:
		v.kind, v.n = boolean, from.Int(row)
	case table.Int, table.Long:
		v.kind, v.n = integer, from.Int(row)
	case table.Float:
		v.kind, v.n = single, from.Int(row)
	case table.Double:
		v.kind, v.n = double, from.Int(row)
	case table.Decimal:
		v.kind, v.text = decimal, e.keepText(from, row)
	case table.UUID:
		v.kind, v.text, v.n = text, e.keepText(from, row), inUUID
	case table.String:
		v.kind, v.text = text, from.Bytes(row)
	case table.Date:
		v.kind, v.n = date, from.Int(row)*24*60*60
	case table.Timestamp, table.Timestamptz:
		t := time.UnixMicro(from.Int(row))
		if v.kind, v.n, v.nanos = instant, t.Unix(), int32(t.Nanosecond()); p == table.Timestamp {
			v.kind = localTime
		}
		if rest := e.notes[column.ID]; len(rest) > 0 {
			v.nanos, e.notes[column.ID] = v.nanos+rest[0], rest[1:]
		}
	default:
		v.kind, v.text = blob, from.Bytes(row)
	}
	return e.add(v)
}

func (e *Encoder) keepText(from *rows.Vector, row int) []byte {
	start := len(e.bytes)
	e.bytes = from.AppendText(e.bytes, row)
	return e.bytes[start:]
}

func (e *Encoder) addNested(name []byte, unit time.Duration, from *rows.Vector, row int) error {
	entries, lo, hi := from.Entries(row)
	fields, outer, k := from.Type.Fields(), len(e.place), object
	if from.Type.Primitive == table.Struct {
		return e.nest(object, name, func() (err error) {
			for f := 0; f < len(fields) && err == nil; f++ {
				e.place = append(append(e.place[:outer], '.'), fields[f].Name...)
				err = e.addValue(e.keep(fields[f].Name), &fields[f], unit, &entries.Columns[f], lo)
			}
			return cmp.Or(err, e.addRescued(e.place[:outer]))
		})
	} else if from.Type.Primitive == table.List {
		k = list
	}
	return e.nest(k, name, func() (err error) {
		keys, last := &entries.Columns[0], len(fields)-1
		for i := lo; i < hi && err == nil; i++ {
			var key []byte
			if k == object && keys.Type.Primitive == table.Binary && e.parsesJSON {
				key = keys.Bytes(i)
			} else if k == object {
				key = e.keepText(keys, i)
			}
			if e.place = append(strconv.AppendInt(append(e.place[:outer], '['), int64(i-lo), 10), ']'); entries.Columns[last].IsNull(i) {
				err = e.add(value{name: key})
			} else {
				err = e.addValue(key, &fields[last], unit, &entries.Columns[last], i)
			}
		}
		return err
	})
}

func (e *Encoder) addJSON(name, text []byte) error {
	if !e.parsesJSON {
		return e.add(value{kind: rawJSON, name: name, text: text})
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return e.addParsed(name, decoder)
}

func (e *Encoder) addParsed(name []byte, decoder *json.Decoder) error {
	token, err := decoder.Token()
	switch token := token.(type) {
	case bool:
		if token {
			return e.add(value{kind: boolean, name: name, n: 1})
		}
		return e.add(value{kind: boolean, name: name})
	case json.Number:
		return e.add(value{kind: decimal, name: name, text: e.keep(string(token))})
	case string:
		return e.add(value{kind: text, name: name, text: e.keep(token), n: inJSON})
	case json.Delim:
		k := list
		if token == '{' {
			k = object
		}
		return e.nest(k, name, func() (err error) {
			for err == nil && decoder.More() {
				var key string
				if k == object {
					token, _ := decoder.Token() // The value's fails too.
					key, _ = token.(string)
				}
				err = e.addParsed(e.keep(key), decoder)
			}
			_, closing := decoder.Token()
			return cmp.Or(err, closing)
		})
	}
	return cmp.Or(err, e.add(value{name: name}))
}

// absent is the position of a value that the tape lacks.
const absent = -1

func (e *Encoder) at(position int32) *value {
	if position == absent {
		return new(value)
	}
	return &e.values[position]
}

// member returns the position of an object's member that is not null, or absent. Most are asked for in order, so the one after last is tried first.
func (e *Encoder) member(of int32, name []byte, last int32) int32 {
	end := e.at(of).end
	if next := max(e.at(last).end, of+1); next < end && e.values[next].kind != null && bytes.Equal(e.values[next].name, name) {
		return next
	}
	for i := of + 1; i < end; i = e.values[i].end {
		if v := &e.values[i]; v.kind != null && bytes.Equal(v.name, name) {
			return i
		}
	}
	return absent
}
