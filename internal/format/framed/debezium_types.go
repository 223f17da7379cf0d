package framed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// An event's value is spelt as the JSON that gives its column just that value, so that it can stand beside those from earlier rows.
// What a column takes is decided by the ways of store.go, as for any record. This file adds Debezium's own types to those.

var (
	errWhichUnit  = errors.New("the record has no schema that says what it counts, so give the column a unit with turntable set-unit")
	errWhichBytes = errors.New("the text can stand for bytes in several ways: leave binary.handling.mode at its default, or use a string column")
	errNoBytes    = errors.New("the record has no schema that says how its text stands for bytes: set the converter's schemas.enable=true, or use a string column")
	errNoDecimal  = errors.New("it is none of Debezium's decimals")
)

// spell appends the value at a position, for a type in a column with some unit.
func (t *tape) spell(dst []byte, at int32, to table.Type, unit table.Unit) (_ []byte, err error) {
	at = t.unwrapped(at, to)
	v, brackets := &t.values[at], "{}"
	switch {
	case v.is == decimalBytes && to.Primitive != table.Binary && to.Primitive != table.JSON:
		number, err := decimalOf(v.text, int(v.n))
		if err != nil {
			return nil, err
		}
		return number.spell(dst, to, unit)
	case v.isScalar():
		return v.spell(dst, to, unit)
	case to.Primitive == table.JSON:
		return t.appendLegible(dst, at), nil
	case v.kind == object && !to.IsNested():
		return (&connectSchema{is: v.is}).spell(dst, t.appendJSON(nil, at), to, unit) // It may be a decimal with its scale.
	case (v.kind == list) != (to.Primitive == table.List):
		return nil, v.errChanged()
	case v.kind == list:
		brackets = "[]"
	}
	dst = append(dst, brackets[0])
	for i := at + 1; i < v.end && err == nil; i = t.values[i].end {
		if i > at+1 {
			dst = append(dst, ',')
		}
		if v.kind == object {
			dst = append(rows.AppendString(dst, t.values[i].name), ':')
		}
		dst, err = t.spell(dst, i, memberType(to, t.values[i].name), unit)
	}
	return append(dst, brackets[1]), err
}

// memberType returns that of an element, a map's value or a struct's field. A field that the struct lacks is rescued, as JSON.
func memberType(of table.Type, name []byte) table.Type {
	fields := of.Fields()
	if of.Primitive != table.Struct {
		return fields[len(fields)-1].Type
	} else if i, found := of.FieldNamed(name); found {
		return fields[i].Type
	}
	return jsonType
}

func (v *value) errChanged() error {
	return fmt.Errorf("it can't hold this %s unchanged", kindNames[v.kind])
}

// spell is for a value that is no list or object.
func (v *value) spell(dst []byte, to table.Type, unit table.Unit) ([]byte, error) {
	p, count := to.Primitive, connectCounts[v.is]
	switch isCount := v.kind == integer && count.unit != 0; {
	case v.kind == text && p == table.JSON && v.holdsJSON():
		return append(dst, v.text...), nil
	case p == table.JSON:
		return v.appendLegible(dst), nil
	case v.kind == null, v.kind == rawJSON, v.kind == text && isWhole(p):
		return v.appendJSON(dst), nil
	case isCount && p == table.String:
		return v.spellCount(dst)
	case isCount && to.IsTime():
		at, err := v.counted()
		if err != nil {
			return nil, err
		} else if at.kind == localTime { // Debezium counts it as if it were in UTC.
			at.kind = instant
		}
		return at.spellExactly(dst, p)
	case v.kind == integer && to.IsTime() && unit == 0:
		if p != table.Date {
			return nil, errWhichUnit
		}
		return (&value{kind: integer, n: v.n, is: days}).spell(dst, to, 0) // Debezium counts a date in nothing else.
	case v.kind == text && p == table.Binary && mayBeEncoded(v.text):
		return nil, errWhichBytes
	case v.kind == decimal && isFloat(p) && rows.FloatHolds(to, v.text):
		return v.appendText(dst), nil
	}
	return v.spellExactly(dst, p)
}

func isWhole(p table.Primitive) bool { return p == table.Int || p == table.Long }

func isFloat(p table.Primitive) bool { return p == table.Float || p == table.Double }

// holdsJSON reports whether a string is the text of a JSON value. A plain string such as "12" or "null" is not.
func (v *value) holdsJSON() bool {
	return json.Valid(v.text) && (v.is != plainText || bytes.IndexAny(bytes.TrimSpace(v.text), "{[") == 0)
}

// spellExactly is store.go's switch, with JSON in place of a slot.
func (v value) spellExactly(dst []byte, to table.Primitive) ([]byte, error) {
	switch v.way(to) {
	case noWay:
		return nil, v.errChanged()
	case asNumber:
		v.kind = min(v.kind, integer) // A symbol gives its number.
	case asCount:
		v.kind, v.n = integer, v.count()
	case asFloat:
		if v.kind = double; math.IsNaN(v.float()) || math.IsInf(v.float(), 0) {
			return nil, errors.New("it is no finite number")
		}
	case asBytes:
		if id, err := uuid.FromBytes(v.text); to == table.UUID && err == nil {
			v.text = []byte(id.String())
		} else if isText := to == table.String && utf8.Valid(v.text); !isText && to != table.Binary {
			return nil, v.errChanged()
		}
		if v.kind = text; to == table.Binary {
			v.kind = blob
		}
	default:
		if v.kind == decimal && to == table.String {
			v.kind = text
		}
	}
	return v.appendJSON(dst), nil
}

// counted returns the date or the timestamp that an integer of Connect's stands for.
func (v *value) counted() (value, error) {
	count := connectCounts[v.is]
	at := value{kind: count.kind, unit: count.unit}
	if isDate := count.kind == date && v.n == int64(int32(v.n)); !isDate && count.kind != localTime {
		return at, errors.New("it is no date or timestamp")
	}
	at.setCount(v.n)
	return at, nil
}

// spellCount spells such an integer for a string column.
func (v *value) spellCount(dst []byte) ([]byte, error) {
	count := connectCounts[v.is]
	if count.kind == date || count.kind == localTime {
		at, err := v.counted()
		return at.appendJSON(dst), err
	}
	length, sign := value{unit: count.unit}, ""
	if length.setCount(v.n); v.n < 0 {
		length.n, length.nanos, sign = -length.n, -length.nanos, "-"
	}
	clock := time.Unix(length.n, int64(length.nanos)).UTC()
	if count.kind == timeOfDay { // Postgres has 24:00:00, and MySQL -838:59:59.
		return fmt.Appendf(dst, `"%s%02d%s"`, sign, length.n/(60*60), clock.Format(":04:05.999999999")), nil
	}
	return fmt.Appendf(dst, `"PT%s%d%sS"`, sign, length.n, clock.Format(".999999999")), nil
}
