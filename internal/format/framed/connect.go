package framed

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"
)

// This file has what Kafka Connect's converters say of the values in Debezium's events.

// connectType is what a value stands for, by the name that its schema has in Connect.
type connectType uint8

const (
	unnamed connectType = iota
	days
	milliTime
	microTime
	nanoTime
	milliTimestamp
	microTimestamp
	nanoTimestamp
	microDuration
	nanoDuration
	fixedDecimal
	variableDecimal
	// decimalBytes is a fixedDecimal that its format takes for plain bytes. The value's n is the scale.
	decimalBytes
	jsonText
	// plainText is a string without a name, in a format that would have kept one.
	plainText
)

var connectTypes = map[string]connectType{
	"io.debezium.time.Date": days, "org.apache.kafka.connect.data.Date": days,
	"io.debezium.time.Time": milliTime, "org.apache.kafka.connect.data.Time": milliTime,
	"io.debezium.time.MicroTime": microTime, "io.debezium.time.NanoTime": nanoTime,
	"io.debezium.time.Timestamp": milliTimestamp, "org.apache.kafka.connect.data.Timestamp": milliTimestamp,
	"io.debezium.time.MicroTimestamp": microTimestamp, "io.debezium.time.NanoTimestamp": nanoTimestamp,
	"io.debezium.time.MicroDuration": microDuration, "io.debezium.time.NanoDuration": nanoDuration,
	"org.apache.kafka.connect.data.Decimal": fixedDecimal, "io.debezium.data.VariableScaleDecimal": variableDecimal,
	"io.debezium.data.Json": jsonText,
}

// connectCounts has the types that count a unit. A duration has no kind of its own.
var connectCounts = [plainText + 1]struct {
	kind kind
	unit time.Duration
}{
	days:      {date, 24 * time.Hour},
	milliTime: {timeOfDay, time.Millisecond}, microTime: {timeOfDay, time.Microsecond}, nanoTime: {timeOfDay, time.Nanosecond},
	milliTimestamp: {localTime, time.Millisecond}, microTimestamp: {localTime, time.Microsecond}, nanoTimestamp: {localTime, time.Nanosecond},
	microDuration: {integer, time.Microsecond}, nanoDuration: {integer, time.Nanosecond},
}

// connectTypeOf takes a schema's type, such as "string", and its name.
func connectTypeOf(form, name string) connectType {
	if form == "string" {
		return cmp.Or(connectTypes[name], plainText)
	}
	return connectTypes[name]
}

// connectSchema is how Connect's JSON describes a value. It is nil if the record has none.
type connectSchema struct {
	Type       string            `json:"type"`
	Name       string            `json:"name"`
	Field      string            `json:"field"`
	Fields     []*connectSchema  `json:"fields"`
	Items      *connectSchema    `json:"items"`
	Values     *connectSchema    `json:"values"`
	Parameters map[string]string `json:"parameters"`
	Optional   bool              `json:"optional"`
	Default    json.RawMessage   `json:"default"`

	is      connectType // in place of Name
	byField map[string]*connectSchema
	place   int32 // among its struct's Fields, from 1 on
}

func (s *connectSchema) field(name string) *connectSchema {
	if s == nil {
		return nil
	}
	if s.byField == nil && len(s.Fields) > 0 {
		s.byField = map[string]*connectSchema{}
		for i, f := range slices.DeleteFunc(s.Fields, func(f *connectSchema) bool { return f == nil }) {
			s.byField[f.Field], f.place = f, int32(i+1)
		}
	}
	return s.byField[name]
}

// describe returns the schema of a value's JSON. It is made for placeholders, so a list's first element stands for all.
func (t *tape) describe(at int32) *connectSchema {
	v := &t.values[at]
	s := &connectSchema{Type: kindNames[v.kind], is: v.is}
	if v.end > at+1 {
		s.Items = t.describe(at + 1)
		s.Values = s.Items
	}
	return s
}

// connectJSONSchema is a JSON Schema as Confluent's converter writes it.
type connectJSONSchema struct {
	Type, Title             string
	ConnectType             string            `json:"connect.type"`
	Parameters              map[string]string `json:"connect.parameters"`
	Ref                     string            `json:"$ref"`
	OneOf                   []*connectJSONSchema
	Properties, Definitions map[string]*connectJSONSchema
	Items                   *connectJSONSchema
	AdditionalProperties    *connectJSONSchema

	converted *connectSchema
}

// connectSchemaOfJSON returns what a JSON Schema says in Connect's terms. The result is safe for concurrent use.
func connectSchemaOfJSON(text string) *connectSchema {
	var root connectJSONSchema
	_ = json.Unmarshal([]byte(text), &root) // A part of another shape is passed over, and its values then have no schema.
	return root.convert(&root)
}

func (j *connectJSONSchema) convert(root *connectJSONSchema) *connectSchema {
	if j == nil {
		return nil
	} else if j.converted != nil {
		return j.converted
	}
	s := &connectSchema{Type: cmp.Or(j.ConnectType, j.Type), Name: j.Title, Parameters: j.Parameters, byField: map[string]*connectSchema{}}
	j.converted = s
	choices := slices.DeleteFunc(j.OneOf, func(c *connectJSONSchema) bool { return c == nil || c.Type == "null" })
	if name, ok := strings.CutPrefix(j.Ref, "#/definitions/"); ok {
		choices = append(choices, root.Definitions[name])
	}
	if len(choices) == 1 {
		j.converted = choices[0].convert(root)
		return j.converted
	}
	s.Items, s.Values = j.Items.convert(root), j.AdditionalProperties.convert(root)
	for name, property := range j.Properties {
		s.byField[name] = property.convert(root)
	}
	return s
}
