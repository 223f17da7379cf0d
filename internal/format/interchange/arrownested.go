package interchange

import (
	"encoding/json"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// nestedAdder returns nil unless values are of t's kind. Its result is not for nulls.
func (in *arrowInput) nestedAdder(t table.Type, values arrow.Array) adder {
	switch a := values.(type) {
	case *array.Struct:
		if t.Primitive == table.Struct {
			return in.structAdder(t, a)
		}
	case *array.Map:
		if t.Primitive == table.Map {
			return in.entriesAdder(t, a, a.Keys(), a.Items())
		}
	case array.ListLike:
		if t.Primitive == table.List {
			return in.entriesAdder(t, a, a.ListValues())
		}
		// Polars has no maps, and holds one as a list of its entries.
		if pairs, ok := a.ListValues().(*array.Struct); ok && t.Primitive == table.Map && arePairs(pairs) {
			return in.entriesAdder(t, a, pairs.Field(0), pairs.Field(1))
		}
	}
	return nil
}

func fieldsOf(a *array.Struct) []arrow.Field {
	t, _ := a.DataType().(*arrow.StructType)
	return t.Fields()
}

func arePairs(a *array.Struct) bool {
	fields := fieldsOf(a)
	return len(fields) == 2 && fields[0].Name == "key" && fields[1].Name == "value" && a.NullN() == 0
}

func (in *arrowInput) entriesAdder(t table.Type, list array.ListLike, fields ...arrow.Array) adder {
	adders := make([]adder, len(fields))
	for f, values := range fields {
		adders[f] = in.valueAdder(t.Fields()[f].Type, values)
	}
	return func(to rows.Slot, i int) error {
		for entry, end := list.ValueOffsets(i); entry < end; entry++ {
			for f, add := range adders {
				if err := in.charge(add(to.Field(f), int(entry))); err != nil {
					return err
				}
			}
			if err := to.EndEntry(); err != nil {
				return err
			}
		}
		return to.End()
	}
}

func (in *arrowInput) structAdder(t table.Type, a *array.Struct) adder {
	adders, positions := make([]adder, a.NumField()), make([]int, a.NumField())
	for f, field := range fieldsOf(a) {
		if positions[f] = t.Fields().Index(field.Name); in.byID {
			positions[f] = t.Fields().Field(parquetID(&field))
		}
		if positions[f] >= 0 {
			adders[f] = in.valueAdder(t.Fields()[positions[f]].Type, a.Field(f))
		} else {
			adders[f] = in.unknownAdder([]byte(field.Name), a.Field(f))
		}
	}
	return func(to rows.Slot, i int) error {
		for f, add := range adders {
			slot := to
			if positions[f] >= 0 {
				slot = to.Field(positions[f])
			}
			if err := in.charge(add(slot, i)); err != nil {
				return err
			}
		}
		return to.End()
	}
}

// parquetID returns the field id of a field that was read from Parquet, or less than 1 if it has none.
func parquetID(f *arrow.Field) table.FieldID {
	text, _ := f.Metadata.GetValue("PARQUET:field_id")
	id, _ := strconv.ParseInt(text, 10, 32)
	return table.FieldID(id)
}

// unknownAdder is for a field that a struct lacks. It is given the struct's own slot.
func (in *arrowInput) unknownAdder(name []byte, values arrow.Array) adder {
	return func(of rows.Slot, i int) error {
		if fate, err := of.Find(name); err != nil || fate == rows.Discarded || isNull(values, i) {
			return err
		}
		return in.rescue(of.RescueName(name), values, i)
	}
}

func isNull(values arrow.Array, i int) bool {
	return values.DataType().ID() == arrow.NULL || values.IsNull(i)
}

// appendJSON spells a value of any type as a read of a column of that type would.
func (in *arrowInput) appendJSON(dst []byte, values arrow.Array, i int) (_ []byte, err error) {
	if isNull(values, i) {
		return append(dst, "null"...), in.charge(nil)
	}
	switch a := values.(type) {
	case *array.Struct:
		dst = append(dst, '{')
		for f, field := range fieldsOf(a) {
			in.left -= int64(len(field.Name))
			if dst, err = in.appendJSON(append(rows.AppendString(withComma(dst), []byte(field.Name)), ':'), a.Field(f), i); err != nil {
				return nil, err
			}
		}
		return append(dst, '}'), in.charge(nil)
	case *array.Map:
		dst = append(dst, '{')
		for entry, end := a.ValueOffsets(i); entry < end && err == nil; entry++ {
			if dst, err = in.appendKey(withComma(dst), a.Keys(), int(entry)); err == nil {
				dst, err = in.appendJSON(append(dst, ':'), a.Items(), int(entry))
			}
		}
		return append(dst, '}'), in.charge(err)
	case array.ListLike:
		dst = append(dst, '[')
		for entry, end := a.ValueOffsets(i); entry < end && err == nil; entry++ {
			dst, err = in.appendJSON(withComma(dst), a.ListValues(), int(entry))
		}
		return append(dst, ']'), in.charge(err)
	case *array.Dictionary:
		return in.appendJSON(dst, a.Dictionary(), a.GetValueIndex(i))
	}
	text, quoted, err := spell(values, i)
	if in.left -= int64(len(text)); quoted || !json.Valid([]byte(text)) { // JSON has no NaN and no infinity, so those are kept as strings.
		return rows.AppendString(dst, []byte(text)), in.charge(err)
	}
	return append(dst, text...), in.charge(err)
}

func (in *arrowInput) appendKey(dst []byte, keys arrow.Array, i int) ([]byte, error) {
	key, err := in.appendJSON(nil, keys, i)
	if err == nil && key[0] != '"' {
		return rows.AppendString(dst, key), nil
	}
	return append(dst, key...), err
}

// withComma readies JSON text for the next member of an array or object.
func withComma(text []byte) []byte {
	if last := text[len(text)-1]; last == '[' || last == '{' {
		return text
	}
	return append(text, ',')
}
