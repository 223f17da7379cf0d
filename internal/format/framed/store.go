package framed

import (
	"math"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// row decodes a record, and makes a row of it. An error leaves that row to be rejected.
func (t *tape) row(out *rows.Builder, r *recordType, body []byte) error {
	t.reset()
	if err := r.decode(t, body); err != nil {
		return table.Invalidf("%v", err)
	}
	return t.decodedRow(out)
}

// decodedRow is row for the record that t has.
func (t *tape) decodedRow(out *rows.Builder) error {
	if t.values[0].kind != object {
		return table.Invalidf("expected a record with fields, but found %.48s", t.json(0))
	}
	for at, guess := int32(1), 0; at < t.values[0].end; at = t.values[at].end {
		if t.values[at].kind == null && out.IsDisowned(t.values[at].name) { // A schema may keep an old field that it no longer fills.
			continue
		}
		column, err := out.Find(t.values[at].name, guess)
		if err == nil && column >= 0 {
			guess, err = column+1, t.store(out, out.Slot(column), at)
		} else if err == nil && column == rows.Rescued {
			err = out.Rescue(t.values[at].name, t.json(at))
		}
		if err != nil {
			return err
		}
	}
	t.noteBranches(out)
	return out.EndRow()
}

// store gives a slot the value at a position, unless the slot's type would change it. Only a time may be cut: see [rows.Slot.Time].
func (t *tape) store(out *rows.Builder, s rows.Slot, at int32) error {
	if t.values[at].isTag {
		at = t.unwrap(out, at, s.Type())
	}
	v, to := &t.values[at], s.Type().Primitive
	switch {
	case v.kind == null:
		return nil
	case to == table.JSON, v.kind == rawJSON && s.Type().IsNested():
		return s.Text(t.json(at))
	case v.kind == list && to == table.List, v.kind == object && to == table.Map, v.kind == object && to == table.Struct:
		for i := at + 1; i < v.end; i = t.values[i].end {
			if err := t.storeMember(out, s, i); err != nil {
				return err
			}
		}
		return s.End()
	}
	switch v.way(to) {
	case asNumber:
		return s.Int(v.n)
	case asCount:
		return s.Int(v.count())
	case asDays:
		return s.Int(v.n / (24 * 60 * 60))
	case asMicroseconds:
		return s.Time(time.Unix(v.n, int64(v.nanos)))
	case asFloat:
		return s.Float(v.float())
	case asBytes:
		return s.Bytes(v.text)
	case asDigits:
		t.spelt = v.appendDigits(t.spelt[:0])
		return s.Text(t.spelt)
	case asText:
		t.spelt = v.appendText(t.spelt[:0])
		return s.Text(t.spelt)
	default:
		return table.Invalidf("column %q (%s) needs a value that it can hold unchanged, not the %s %.48s", s.Name(), s.Type(), kindNames[v.kind], t.json(at))
	}
}

func (t *tape) storeMember(out *rows.Builder, s rows.Slot, at int32) (err error) {
	name, last := t.values[at].name, 0
	switch s.Type().Primitive {
	case table.Struct:
		field, err := s.Find(name)
		if err == nil && field >= 0 {
			return t.store(out, s.Field(field), at)
		} else if err == nil && field == rows.Rescued {
			return out.Rescue(s.RescueName(name), t.json(at))
		}
		return err
	case table.Map:
		if last = 1; s.Field(0).Type().Primitive == table.Binary {
			err = s.Field(0).Bytes(name)
		} else {
			err = s.Field(0).Text(name)
		}
	default:
	}
	if err == nil {
		err = t.store(out, s.Field(last), at)
	}
	if err != nil {
		return err
	}
	return s.EndEntry()
}

// way is how a value is given to a slot, which may still refuse it.
type way uint8

const (
	noWay way = iota
	asNumber
	asCount
	asDays
	asMicroseconds
	asFloat
	asBytes
	asDigits
	asText // as if it had come in JSON
)

// ways has, for each kind of value, the types that may take it.
var ways = [object + 1][table.Map + 1]way{
	boolean: {table.Boolean: asNumber},
	integer: {
		table.Int: asNumber, table.Long: asNumber, table.Float: asText, table.Double: asText, table.Decimal: asText,
		table.Date: asText, table.Timestamp: asText, table.Timestamptz: asText, // if the column has a unit
	},
	single:  {table.Float: asFloat, table.Double: asFloat, table.Decimal: asDigits},
	double:  {table.Float: asFloat, table.Double: asFloat, table.Decimal: asDigits},
	decimal: {table.Decimal: asText, table.Int: asText, table.Long: asText, table.String: asText},
	text: {
		table.String: asBytes, table.Binary: asBytes, table.UUID: asText, table.Decimal: asText,
		table.Date: asText, table.Timestamp: asText, table.Timestamptz: asText,
	},
	symbol:    {table.String: asBytes, table.Int: asNumber, table.Long: asNumber},
	blob:      {table.Binary: asBytes, table.String: asBytes, table.UUID: asBytes},
	date:      {table.Date: asDays, table.String: asText, table.Int: asCount, table.Long: asCount},
	instant:   {table.Timestamptz: asMicroseconds, table.Timestamp: asMicroseconds, table.String: asText, table.Long: asCount},
	localTime: {table.Timestamp: asMicroseconds, table.String: asText, table.Long: asCount},
	timeOfDay: {table.String: asText, table.Int: asCount, table.Long: asCount},
}

func (v *value) way(to table.Primitive) way {
	const maxSeconds = math.MaxInt64/1_000_000 - 1
	w, exact := ways[v.kind][to], true
	switch {
	case w == asCount:
		exact = v.unit != 0
	case w == asMicroseconds:
		exact = -maxSeconds <= v.n && v.n <= maxSeconds
	case v.kind == double && to == table.Float:
		exact = float64(float32(v.float())) == v.float()
	case v.kind == integer && to == table.Float:
		exact = -1<<24 <= v.n && v.n <= 1<<24
	case v.kind == integer && to == table.Double:
		exact = -1<<53 <= v.n && v.n <= 1<<53
	}
	if !exact {
		return noWay
	}
	return w
}
