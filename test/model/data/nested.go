package data

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// A nested Value is a chain of cells, so that == compares it whole. It holds a list's elements, a map's keys and values
// in turn, or a struct's fields up to the last that is not null. So a value stays the same when its type is widened.
type cell struct{ first, rest Value }

type chainEnd struct{}

func chain(values []Value) (v Value) {
	v = chainEnd{}
	for _, first := range slices.Backward(values) {
		v = cell{first, v}
	}
	return v
}

func structOf(fields []Value) Value {
	for len(fields) > 0 && fields[len(fields)-1] == nil {
		fields = fields[:len(fields)-1]
	}
	return chain(fields)
}

// members returns what a nested value holds, with all of a struct's fields. Member i is of the field i modulo their number.
func (c Column) members(v Value) (values []Value) {
	for next, more := v.(cell); more; next, more = next.rest.(cell) {
		values = append(values, next.first)
	}
	if c.Kind() == "struct" {
		values = append(values, make([]Value, max(0, len(c.Fields())-len(values)))...)
	}
	return values
}

// IsNested reports whether c is a struct, a list or a map.
func (c Column) IsNested() bool { return strings.HasSuffix(c.Type, ">") }

var fieldsByType sync.Map

// WithFields returns c as a struct, list or map. All nested types come from here, so none need be parsed.
func (c Column) WithFields(kind string, fields ...Column) Column {
	var parts []string
	for i, f := range fields {
		part := f.Type
		if f.Required && (kind != "map" || i > 0) {
			part += " not null"
		}
		if kind == "struct" && strings.ContainsAny(f.Name, " :,<>") {
			part = "`" + f.Name + "`:" + part
		} else if kind == "struct" {
			part = f.Name + ":" + part
		}
		parts = append(parts, part)
	}
	c.Type = kind + "<" + strings.Join(parts, ",") + ">"
	fieldsByType.Store(c.Type, fields)
	return c
}

// Fields returns those of a struct, a list's element, or a map's key and value.
func (c Column) Fields() []Column {
	stored, _ := fieldsByType.Load(c.Type)
	fields, _ := stored.([]Column)
	return fields
}

func (c Column) mapFields(f func(Column) Column) Column {
	fields := slices.Clone(c.Fields())
	for i := range fields {
		fields[i] = f(fields[i])
	}
	return c.WithFields(c.Kind(), fields...)
}

// StructFields returns the fields of c that a read can name, depth first.
func (c Column) StructFields() (all []Column) {
	for i := 0; c.Kind() == "struct" && i < len(c.Fields()); i++ {
		f := c.Fields()[i]
		f.Name, f.Required, f.path = c.Name+"."+f.Name, c.Required && f.Required, c.path+string(rune(i))
		all = append(append(all, f), f.StructFields()...)
	}
	return all
}

// Within returns the value of one of a column's StructFields, given that of the column. For the column itself that is v.
func (c Column) Within(v Value) Value {
	for _, position := range c.path {
		next, _ := v.(cell)
		for range position {
			next, _ = next.rest.(cell)
		}
		v = next.first
	}
	return v
}

// RowsWithin is Within for one column of some rows.
func (c Column) RowsWithin(rows []Row, column int) (values []Row) {
	for _, row := range rows {
		values = append(values, Row{c.Within(row[column])})
	}
	return values
}

// nest returns c with its type so many levels further down.
func (r Random) nest(c Column, levels int) Column {
	for range levels {
		inner := Column{Type: c.Type, Required: r.OneIn(5)}
		switch kind := Pick(r, "struct", "struct", "list", "map"); kind {
		case "list":
			inner.Name = "element"
			c = c.WithFields(kind, inner)
		case "map":
			inner.Name = "value"
			key := Pick(r, "string", "string", Pick(r, "boolean", "int", "long", "date", "timestamptz", "uuid", "binary", "decimal(20,2)"))
			c = c.WithFields(kind, Column{Name: "key", Type: key, Required: true}, inner)
		default:
			var fields []Column
			for i := range r.IntN(4) {
				fields = append(fields, Random{r.Rand, r.OneIn(4)}.Column(i))
			}
			inner.Name = "inner"
			c = c.WithFields(kind, slices.Insert(fields, r.IntN(len(fields)+1), inner)...)
		}
	}
	return c
}

func (r Random) widerFields(c Column) Column {
	if c = c.mapFields(func(f Column) Column { return Pick(r, f, r.Wider(f)) }); c.Kind() == "struct" && r.OneIn(2) {
		gained := Random{r.Rand, len(c.Type) < 500}.Column(100 + len(c.Fields()))
		return c.WithFields("struct", append(slices.Clone(c.Fields()), gained)...)
	}
	return c
}

func (r Random) nestedValue(c Column) Value {
	fields, entries := c.Fields(), 1
	if c.Kind() != "struct" {
		entries = Pick(r, 0, 1, 1, 2, 3)
		if r.OneIn(50) && !fields[len(fields)-1].IsNested() {
			entries = r.UpTo(300)
		}
	}
	var values []Value
	keys := map[Value]bool{}
	for range entries {
		entry := make([]Value, len(fields))
		for i, f := range fields {
			if f.Required || !r.OneIn(5) {
				entry[i] = r.Value(f)
			}
		}
		if c.Kind() != "map" || !keys[entry[0]] {
			values, keys[entry[0]] = append(values, entry...), true
		}
	}
	if c.Kind() == "struct" {
		return structOf(values)
	}
	return chain(values)
}

// nestedText spells a value as a read does, or with r as a writer might: a struct's fields in any order, and without its nulls.
func (c Column) nestedText(v Value, r *Random) string {
	fields, values, parts := c.Fields(), c.members(v), []string{}
	for i, member := range values {
		f := fields[i%len(fields)]
		switch kind := c.Kind(); {
		case kind == "list":
			parts = append(parts, f.asJSON(member, r))
		case kind == "map" && i%2 == 1:
			parts = append(parts, string(quote(fields[0].Text(values[i-1])))+":"+f.asJSON(member, r))
		case kind == "struct" && (member != nil || r == nil || r.OneIn(2)):
			parts = append(parts, string(quote(f.Name))+":"+f.asJSON(member, r))
		}
	}
	comma := ","
	if r != nil && r.OneIn(4) {
		if comma = " , "; c.Kind() == "struct" {
			slices.Reverse(parts)
		}
	}
	if c.Kind() == "list" {
		return "[" + strings.Join(parts, comma) + "]"
	}
	return "{" + strings.Join(parts, comma) + "}"
}

func (c Column) asJSON(v Value, r *Random) (text string) {
	switch {
	case v == nil:
		return "null"
	case r == nil:
		text = c.Text(v)
	default:
		text = r.spell(c, v)
	}
	if c.quotedInJSON() {
		return string(quote(text))
	}
	return text
}

// cutNested takes a nested value off valid JSON that has no spaces.
func (c Column) cutNested(b []byte) (v Value, rest []byte, err error) {
	kind, fields := c.Kind(), c.Fields()
	if (b[0] == '[') != (kind == "list") || b[0] != '[' && b[0] != '{' {
		return nil, nil, fmt.Errorf("%.80q is no %s", b, kind)
	}
	var values []Value
	more := b[1] != ']' && b[1] != '}'
	if rest = b[1:]; !more {
		rest = b[2:]
	}
	for ; more; more = b[len(b)-len(rest)-1] == ',' {
		var name string
		if kind != "list" {
			name, _, rest = cutJSON(rest)
		}
		if kind == "map" {
			if v, err = fields[0].Parse(name); err != nil {
				return nil, nil, err
			}
			values = append(values, v)
		}
		f := fields[len(values)%len(fields)]
		if kind == "struct" && name != f.Name {
			return nil, nil, fmt.Errorf("a field is %q, want %q", name, f.Name)
		}
		if v, rest, err = f.cutValue(rest); err != nil {
			return nil, nil, err
		}
		values = append(values, v)
	}
	if kind != "struct" {
		return chain(values), rest, nil
	} else if len(values) != len(fields) {
		return nil, nil, fmt.Errorf("a %s has %d fields", c.Type, len(values))
	}
	return structOf(values), rest, nil
}
