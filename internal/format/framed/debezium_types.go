package framed

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// connectSchema is how Kafka Connect's JSON describes a value. It is nil if the record has none, and the column's type then decides.
type connectSchema struct {
	Name       string            `json:"name"`
	Field      string            `json:"field"`
	Fields     []*connectSchema  `json:"fields"`
	Items      *connectSchema    `json:"items"`
	Values     *connectSchema    `json:"values"`
	Parameters map[string]string `json:"parameters"`

	byField map[string]*connectSchema
}

func (s *connectSchema) field(name string) *connectSchema {
	if s == nil {
		return nil
	}
	if s.byField == nil {
		s.byField = map[string]*connectSchema{}
		for _, f := range slices.DeleteFunc(s.Fields, func(f *connectSchema) bool { return f == nil }) {
			s.byField[f.Field] = f
		}
	}
	return s.byField[name]
}

var timeUnits = map[string]func(int64) time.Time{
	"io.debezium.time.Timestamp":              time.UnixMilli,
	"org.apache.kafka.connect.data.Timestamp": time.UnixMilli,
	"io.debezium.time.MicroTimestamp":         time.UnixMicro,
	"io.debezium.time.NanoTimestamp":          func(n int64) time.Time { return time.Unix(0, n) },
}

// spell returns a value of Debezium's default types as a row's JSON has it. It leaves alone what it does not recognize.
func (s *connectSchema) spell(value json.RawMessage, to table.Type, unit table.Unit) (json.RawMessage, error) {
	s = cmp.Or(s, &connectSchema{})
	switch to.Primitive {
	case table.Decimal, table.Double, table.Float:
		return s.spellDecimal(value, to)
	case table.Date, table.Timestamp, table.Timestamptz:
		if n, err := strconv.ParseInt(string(value), 10, 64); err == nil {
			return s.spellTime(n, to, unit)
		}
	case table.JSON:
		if text := ""; value[0] == '"' && json.Unmarshal(value, &text) == nil && json.Valid([]byte(text)) {
			return json.RawMessage(text), nil
		}
	case table.List:
		if value[0] == '[' {
			return s.spellList(value, to, unit)
		}
	case table.Struct, table.Map:
		if value[0] == '{' {
			return s.spellObject(value, to, unit)
		}
	default:
		if s.Name == connectDecimal || s.Name == variableDecimal {
			number, err := s.spellDecimal(value, to)
			if to.Primitive == table.String && string(number) != "null" {
				number = strconv.AppendQuote(nil, string(number))
			}
			return number, err
		}
	}
	return value, nil
}

const connectDecimal, variableDecimal = "org.apache.kafka.connect.data.Decimal", "io.debezium.data.VariableScaleDecimal"

// spellDecimal takes the unscaled number in base64, by itself or in an object with its scale.
func (s *connectSchema) spellDecimal(value json.RawMessage, to table.Type) (json.RawMessage, error) {
	decimal := struct {
		Scale int    `json:"scale"`
		Value []byte `json:"value"`
	}{Scale: to.Scale}
	var err error
	switch {
	case value[0] == '{':
		err = json.Unmarshal(value, &decimal)
	case value[0] == '"' && s.Name == connectDecimal:
		decimal.Scale, err = strconv.Atoi(s.Parameters["scale"])
		err = cmp.Or(err, json.Unmarshal(value, &decimal.Value))
	case value[0] != '"' || s.Field != "" || to.Primitive != table.Decimal || json.Unmarshal(value, &decimal.Value) != nil:
		return value, nil
	}
	if err != nil || len(decimal.Value) == 0 {
		return nil, errors.New("it is none of Debezium's decimals")
	}
	t := tape{batchLeft: maxRecordCost, recordLeft: maxRecordCost}
	err = t.addDecimal(nil, decimal.Value, decimal.Scale)
	return t.bytes, err
}

// Without a schema, a number is taken for microseconds only if it would be after the year 5000 as milliseconds, and before 1974 as nanoseconds.
const leastMicros, mostMicros = 1e14, 1e17

var errWhichUnit = errors.New("the record has no schema that says what it counts, so give the column a unit")

func (s *connectSchema) spellTime(n int64, to table.Type, unit table.Unit) (json.RawMessage, error) {
	const maxDays = 4_000_000
	layout, at := `"2006-01-02T15:04:05.999999Z"`, timeUnits[s.Name]
	switch size := max(n, -n); {
	case at == nil && unit != 0:
		return strconv.AppendInt(nil, n, 10), nil
	case to.Primitive == table.Date && (at != nil || size < 0 || size > maxDays):
		return nil, errors.New("it is no number of days")
	case to.Primitive == table.Date:
		return time.Unix(n*24*60*60, 0).UTC().AppendFormat(nil, `"2006-01-02"`), nil
	case at == nil && n != 0 && (size < leastMicros || size > mostMicros):
		return nil, errWhichUnit
	case at == nil:
		at = time.UnixMicro
	}
	if to.Primitive == table.Timestamp {
		layout = `"2006-01-02T15:04:05.999999"`
	}
	return at(n).UTC().AppendFormat(nil, layout), nil
}

func (s *connectSchema) spellList(value json.RawMessage, to table.Type, unit table.Unit) (json.RawMessage, error) {
	var items []json.RawMessage
	err := json.Unmarshal(value, &items)
	text := []byte{'['}
	for i := 0; i < len(items) && err == nil; i++ {
		if items[i], err = s.Items.spell(items[i], to.Fields()[0].Type, unit); i > 0 {
			text = append(text, ',')
		}
		text = append(text, items[i]...)
	}
	return append(text, ']'), err
}

func (s *connectSchema) spellObject(value json.RawMessage, to table.Type, unit table.Unit) (json.RawMessage, error) {
	var object members
	err := json.Unmarshal(value, &object)
	for name, member := range object {
		if err != nil {
			break
		} else if to.Primitive == table.Map {
			object[name], err = s.Values.spell(member, to.Fields()[1].Type, unit)
		} else if i, found := to.FieldNamed([]byte(name)); found {
			object[name], err = s.field(name).spell(member, to.Fields()[i].Type, unit)
		}
	}
	return object.text(), err
}
