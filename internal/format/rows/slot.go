package rows

import (
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// Slot is the place of one value in the row that a Builder is making: a column, or a field of a nested value.
// It is valid until the row ends. A slot that is given nothing is null. Errors name the field.
//
//	a struct:       s.Field(i).Text(…) for any of its fields, and then s.End()
//	a list or map:  s.Field(0).Text(…), for a map also s.Field(1).Text(…), and s.EndEntry(), for each entry; then s.End()
type Slot struct {
	b      *Builder
	v      *Vector
	column *table.Column
	outer  *entries // nil for a column
}

// maxRowValues bounds what one row's lists and maps hold, since a row is always in memory whole.
const maxRowValues = 1 << 20

// Slot returns that of a column.
func (b *Builder) Slot(column int) Slot {
	return Slot{b: b, v: &b.batch.Columns[column], column: &b.batch.Schema[column]}
}

// Type returns the type of the slot's value.
func (s Slot) Type() table.Type { return s.v.Type }

// Text takes a value of any type, as JSON spells it but without quotes or escapes.
func (s Slot) Text(text []byte) error {
	if s.v.acceptText(text) {
		return nil
	}
	if s.v.inner != nil {
		return s.parse(text)
	}
	if s.v.acceptCount(text, s.Unit()) {
		return nil
	}
	return s.badText("", text)
}

// Int takes the value that [Vector.Int] will return.
func (s Slot) Int(n int64) error {
	if !s.v.acceptInt(n) {
		return s.bad(fmt.Sprint(n))
	}
	return nil
}

// Float takes the value that [Vector.Float] will return.
func (s Slot) Float(f float64) error {
	if !s.v.acceptFloat(f) {
		return s.bad(fmt.Sprint(f))
	}
	return nil
}

// Bytes takes the value that [Vector.Bytes] will return. It does not keep value.
func (s Slot) Bytes(value []byte) error {
	if !s.v.acceptBytes(value) {
		return s.bad(excerpt(value))
	}
	return nil
}

// Field returns the slot of one of a nested type's fields, in the entry that is being made.
func (s Slot) Field(position int) Slot { return s.open().slot(position) }

func (s Slot) open() *entries {
	s.v.inner.of = s
	return s.v.inner
}

func (e *entries) slot(position int) Slot {
	return Slot{b: e.of.b, v: &e.Columns[position], column: &e.Schema[position], outer: e}
}

// Find is [Builder.Find] for a struct's fields. One that is rescued goes under its RescueName.
func (s Slot) Find(name []byte) (int, error) {
	if position, found := s.v.Type.FieldNamed(name); found {
		return position, nil
	}
	if fate, taken := s.b.unknown(); taken && utf8.Valid(name) {
		return fate, nil
	}
	return 0, UnknownColumn(s.Name() + "." + string(name))
}

// EndEntry completes an entry of a list or a map.
func (s Slot) EndEntry() error {
	e := s.open()
	for f := range e.Columns {
		if v := &e.Columns[f]; v.Len() != e.Rows+1 || v.nulls[e.Rows] {
			if err := e.slot(f).fill(e.Rows); err != nil {
				return err
			}
		}
	}
	if e.Rows++; s.v.Type.Repeats() {
		s.b.rowValues += s.v.Type.Width()
	}
	if s.b.rowValues > maxRowValues {
		return table.Invalidf("a row's lists and maps may hold %d values, nulls included, and %q goes beyond that", maxRowValues, s.Name())
	}
	return nil
}

// fill sees to it that the slot, which is that row of its vector, has exactly one value or null.
func (s Slot) fill(row int) error {
	if s.v.Len() == row {
		s.v.addNull()
	} else if s.v.Len() > row+1 {
		return table.Invalidf("column %q is given twice", s.Name())
	}
	if s.v.IsNull(row) && s.column.Required {
		return table.Invalidf("column %q is required, but has no value", s.Name())
	}
	return nil
}

// End completes a nested value.
func (s Slot) End() (err error) {
	switch s.v.Type.Primitive {
	case table.Struct:
		err = s.EndEntry()
	case table.Map:
		err = s.checkKeys()
	default:
	}
	if err == nil {
		s.v.addNested()
	}
	return err
}

// checkKeys refuses a map that has a key twice. Engines would fail on it, or each show another of its values.
func (s Slot) checkKeys() error {
	keys, order := &s.v.inner.Columns[0], s.b.keyOrder[:0]
	for i := int(s.v.end()); i < keys.Len(); i++ {
		order = append(order, i)
	}
	s.b.keyOrder = order
	slices.SortFunc(order, func(a, b int) int { return keys.compareRows(a, keys, b) })
	for i := 1; i < len(order); i++ {
		if keys.compareRows(order[i-1], keys, order[i]) == 0 {
			return table.Invalidf("the map %q needs each key once, but found %s twice", s.Name(), excerpt(keys.AppendText(nil, order[i])))
		}
	}
	return nil
}

// TakeText appends the JSON of the value that a column has just been given, if any, and forgets the row.
func (s Slot) TakeText(dst []byte) []byte {
	defer s.b.abandonRow()
	if row := s.b.batch.Rows; s.v.Len() > row && !s.v.IsNull(row) {
		return s.v.AppendText(dst, row)
	}
	return dst
}

// Name returns the slot's path as Iceberg spells it, such as "items.element.price".
func (s Slot) Name() string {
	if s.outer == nil {
		return s.column.Name
	}
	return s.outer.of.Name() + "." + s.column.Name
}

// RescueName returns the name under which a field that the struct lacks is rescued, such as "items[2].colour". Rescue must follow.
func (s Slot) RescueName(field []byte) []byte {
	place := append(s.appendPlace(nil), '.')
	if s.b.kafka != nil {
		s.b.kafka.placeLength = len(place)
	}
	return append(place, field...)
}

func (s Slot) appendPlace(dst []byte) []byte {
	if s.outer == nil {
		return append(dst, s.column.Name...)
	}
	of := s.outer.of
	if dst = of.appendPlace(dst); of.v.Type.Repeats() {
		return append(strconv.AppendInt(append(dst, '['), int64(s.outer.Rows)-int64(of.v.end()), 10), ']')
	}
	return append(append(dst, '.'), s.column.Name...)
}

// Unit returns that of the column which the slot is in.
func (s Slot) Unit() table.Unit {
	for s.outer != nil {
		s = s.outer.of
	}
	return s.column.Unit
}

func (s Slot) bad(got string) error {
	return badValue(table.Column{Name: s.Name(), Type: s.v.Type, Unit: s.Unit()}, got)
}

// badText is bad for text that was sent in some form, such as "the string ".
func (s Slot) badText(form string, text []byte) error {
	got := form + excerpt(text)
	if s.v.Type.IsTime() && s.Unit() == 0 && isNumber(text) {
		got += ": a number is a time only if its column has a unit"
	}
	return s.bad(got)
}
