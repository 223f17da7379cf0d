package framed

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/avro"

	"github.com/turntable-db/turntable/internal/table"
)

// avroType is a part of a schema, with its names resolved.
type avroType struct {
	form, name string // as Avro spells them
	// kind is that of its values. Only times have a unit.
	kind                   kind
	unit                   time.Duration
	size, precision, scale int
	uuid                   bool
	// inner has a record's fields, a union's branches, or what an array or a map holds. names has theirs, or an enum's symbols.
	inner []*avroType
	names [][]byte
	// tagged is set for a union of which two branches look alike in JSON. Its value is then {"BRANCH": value}, as in Avro's own JSON.
	tagged bool
	// number counts, from 1, the unions that have several types besides null. See branches.go.
	number int32
	is     connectType
}

var avroKinds = map[string]kind{
	"null": null, "boolean": boolean, "int": integer, "long": integer, "float": single, "double": double, "string": text, "bytes": blob,
	"fixed": blob, "enum": text, "array": list, "map": object, "record": object, "error": object, "union": rawJSON,
}

// avroTimes is by form and logical type. Avro has any other logical type read as its plain form.
var avroTimes = map[[2]string]struct {
	kind kind
	unit time.Duration
}{
	{"int", "date"}:                    {date, 24 * time.Hour},
	{"int", "time-millis"}:             {timeOfDay, time.Millisecond},
	{"long", "time-micros"}:            {timeOfDay, time.Microsecond},
	{"long", "timestamp-millis"}:       {instant, time.Millisecond},
	{"long", "timestamp-micros"}:       {instant, time.Microsecond},
	{"long", "timestamp-nanos"}:        {instant, time.Nanosecond},
	{"long", "local-timestamp-millis"}: {localTime, time.Millisecond},
	{"long", "local-timestamp-micros"}: {localTime, time.Microsecond},
	{"long", "local-timestamp-nanos"}:  {localTime, time.Nanosecond},
}

func fieldNamesOf(records []*avroType) (names []string) {
	for _, record := range records {
		for i := 0; i < len(record.names) && record.form == "record"; i++ {
			names = append(names, string(record.names[i]))
		}
	}
	return names
}

func compileAvro(text string, references []Reference) (*Schema, error) {
	var cache avro.SchemaCache
	var root *avroType
	named := avroNames{}
	for _, r := range append(slices.Clip(references), Reference{Text: text}) {
		parsed, err := cache.Parse(bareAvro(r.Text), avro.WithLaxNames(nil))
		if err == nil {
			root, err = named.resolve(parsed.Root(), "")
		}
		if err != nil {
			return nil, err
		}
	}
	root.numberUnions(map[*avroType]bool{}, new(int32))
	records := []*avroType{root}
	if root.form == "union" { // as for a topic with several kinds of event
		records = root.inner
	}
	names := sortedOnce(func() []string { return fieldNamesOf(records) })
	r := &recordType{decode: root.decodeRecord, encode: root.encodeRecord, names: names, columns: sync.OnceValue(func() table.Schema {
		var columns table.Schema
		var y typer
		for _, record := range records {
			if y.inside = []any{record}; record.form == "record" {
				columns = append(columns, record.fields(&y)...)
			}
		}
		return fitted(columns)
	})}
	return r.schema(), nil
}

// avroNames has the named types by their full names.
type avroNames map[string]*avroType

func fullName(namespace, name string) string {
	if namespace == "" || strings.Contains(name, ".") {
		return name
	}
	return namespace + "." + name
}

// isReference reports whether n refers to a type that has been given the name of a form, such as a record called "error".
func isReference(n *avro.SchemaNode) bool {
	switch n.Type {
	case "record", "error", "enum", "fixed":
		return n.Name == ""
	case "array", "map":
		return n.Items == nil && n.Values == nil
	}
	return false
}

func (named avroNames) resolve(n *avro.SchemaNode, namespace string) (*avroType, error) {
	k, isForm := avroKinds[n.Type]
	if !isForm || isReference(n) {
		if known := cmp.Or(named[fullName(namespace, n.Type)], named[n.Type]); known != nil {
			return known, nil
		}
		return nil, fmt.Errorf("the type %q is not defined", n.Type)
	}
	a := &avroType{form: strings.Replace(n.Type, "error", "record", 1), name: n.Type, kind: k, size: n.Size}
	if n.Name != "" && slices.Contains([]string{"record", "enum", "fixed"}, a.form) {
		a.name = fullName(n.Namespace, n.Name)
		named[a.name], namespace = a, a.name[:max(strings.LastIndexByte(a.name, '.'), 0)]
	}
	a.applyLogicalType(n)
	var inner []*avro.SchemaNode
	switch a.form {
	case "record":
		for i := range n.Fields {
			inner, a.names = append(inner, &n.Fields[i].Type), append(a.names, []byte(n.Fields[i].Name))
		}
	case "union":
		for i := range n.Branches {
			inner = append(inner, &n.Branches[i])
		}
	case "array":
		inner = append(inner, n.Items)
	case "map":
		inner = append(inner, n.Values)
	case "enum":
		for _, s := range n.Symbols {
			a.names = append(a.names, []byte(s))
		}
	}
	for _, node := range inner {
		resolved, err := named.resolve(node, namespace)
		if err != nil {
			return nil, err
		}
		a.inner = append(a.inner, resolved)
	}
	if a.form == "union" {
		a.nameBranches()
	}
	return a, nil
}

// applyLogicalType also takes a decimal that Avro calls invalid, since Kafka Connect writes those for scales below 0 or above the precision.
func (a *avroType) applyLogicalType(n *avro.SchemaNode) {
	others, _ := n.Props[annotations].(map[string]any)
	logical, _ := others["logicalType"].(string)
	name, _ := others["connect.name"].(string)
	parameters, _ := others["connect.parameters"].(map[string]any)
	a.is = connectTypeOf(a.form, name)
	switch t, isTime := avroTimes[[2]string{a.form, logical}]; {
	case isTime:
		a.kind, a.unit = t.kind, t.unit
	case logical == "decimal" && a.kind == blob:
		a.makeDecimal(others["precision"], others["scale"])
	case a.is == fixedDecimal && a.kind == blob: // To Avro these are bytes. Only Debezium's events go by Connect's name.
		if scale, err := strconv.ParseInt(fmt.Sprint(parameters["scale"]), 10, 16); err == nil {
			a.is, a.scale = decimalBytes, int(scale)
		}
	case logical == "uuid" && a.form == "string", logical == "uuid" && a.form == "fixed" && a.size == 16:
		a.kind, a.uuid = text, true
	}
}

// makeDecimal leaves a as bytes if its scale is no small whole number.
func (a *avroType) makeDecimal(precision, scale any) {
	if n, err := strconv.ParseInt(fmt.Sprint(scale), 10, 16); err == nil || scale == nil {
		a.kind, a.scale = decimal, int(n)
		a.precision, _ = strconv.Atoi(fmt.Sprint(precision)) // Without one, its column is a string.
	}
}

func (a *avroType) nameBranches() {
	objects, quoted := 0, 0
	for _, branch := range a.inner {
		a.names = append(a.names, []byte(branch.name))
		if branch.kind == object {
			objects++
		} else if branch.kind == text || branch.kind == blob || branch.unit != 0 {
			quoted++
		}
	}
	a.tagged = objects > 1 || quoted > 1
}

func (a *avroType) numberUnions(seen map[*avroType]bool, last *int32) {
	if seen[a] {
		return
	}
	if seen[a] = true; a.form == "union" && len(a.besideNull()) > 1 {
		*last++
		a.number = *last
	}
	for _, inner := range a.inner {
		inner.numberUnions(seen, last)
	}
}

// besideNull returns a union's other branches.
func (a *avroType) besideNull() []*avroType {
	return slices.DeleteFunc(slices.Clone(a.inner), func(b *avroType) bool { return b.kind == null })
}

func (a *avroType) fields(y *typer) (fields table.Schema) {
	for i, inner := range a.inner {
		fields = append(fields, table.Column{Name: string(a.names[i]), Type: inner.columnType(y)})
	}
	return fields
}

var typesOfKinds = map[kind]table.Primitive{
	null: table.JSON, boolean: table.Boolean, integer: table.Long, single: table.Float, double: table.Double, text: table.String, blob: table.Binary,
	date: table.Date, instant: table.Timestamptz, localTime: table.Timestamp, timeOfDay: table.String,
}

func (a *avroType) columnType(y *typer) table.Type {
	switch {
	case a.form == "record":
		return y.nested(a, len(a.inner), func() table.Type { return table.StructOf(a.fields(y)...) })
	case a.form == "array":
		return y.nested(a, 1, func() table.Type { return table.ListOf(a.inner[0].columnType(y)) })
	case a.form == "map":
		return y.nested(a, 2, func() table.Type { return table.MapOf(primitive(table.String), a.inner[0].columnType(y)) })
	case a.form == "union":
		if others := a.besideNull(); len(others) == 1 {
			return others[0].columnType(y)
		}
		return jsonType
	case a.kind == decimal:
		return decimalType(a.precision, a.scale)
	case a.uuid:
		return primitive(table.UUID)
	case a.kind == integer && a.form == "int":
		return primitive(table.Int)
	}
	return primitive(typesOfKinds[a.kind])
}
