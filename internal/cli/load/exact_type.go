package load

import (
	"cmp"
	"fmt"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// exactType is a column or a field whose type could change a value, or has fields that could.
// It is nil for any other, and its methods then pass every value.
type exactType struct {
	name, kind string
	nested     bool
	unit       table.Unit            // of a timestamp
	fields     map[string]*exactType // of a struct
	key        *exactType            // of a map
	element    *exactType            // of a list, or a map's value
}

func newExactType(name string, t table.Type, unit table.Unit) *exactType {
	e := &exactType{name: name, kind: t.String(), nested: t.IsNested(), fields: map[string]*exactType{}}
	if t.IsTime() {
		e.unit = unit
	}
	mayChange := !e.nested && mayRound(e.kind)
	for i, field := range t.Fields() {
		inner := newExactType(name+"."+field.Name, field.Type, unit)
		mayChange = mayChange || inner != nil
		switch {
		case t.Primitive == table.Struct:
			e.fields[field.Name] = inner
		case t.Primitive == table.Map && i == 0:
			e.key = inner
		default:
			e.element = inner
		}
	}
	if !mayChange {
		return nil
	}
	return e
}

// field takes the name that a field has in its type, such as "element".
func (e *exactType) field(name string) *exactType {
	if e == nil {
		return nil
	} else if name == "key" {
		return cmp.Or(e.fields[name], e.key)
	}
	return cmp.Or(e.fields[name], e.element)
}

func (e *exactType) refusal(how string, text []byte) error {
	if how == "" {
		return nil
	}
	return fmt.Errorf("column %q is a %s, which would %s %.40s. %s", e.name, e.kind, how, text, roundingAdvice)
}

// check stops at a value that would be changed, or has one within it. It takes the value as CSV has it.
func (e *exactType) check(text []byte) error { return e.each(text, (*exactType).checkOne) }

func (e *exactType) checkOne(text []byte) error {
	if rows.DropsNanos(text, e.unit) {
		return e.refusal(dropsNanos, text)
	}
	return e.refusal(changes(e.kind, text), text)
}

// each calls check with the value, or with those within it, until that fails.
func (e *exactType) each(text []byte, check func(*exactType, []byte) error) error {
	if e == nil {
		return nil
	} else if !e.nested {
		return check(e, text)
	}
	for name, value := range rows.Members(text) {
		if err := cmp.Or(e.key.each(name, check), cmp.Or(e.element, e.fields[string(name)]).each(rows.Unquote(value), check)); err != nil {
			return err
		}
	}
	return nil
}

func (e *exactType) checkJSON(value []byte) error {
	if e == nil {
		return nil
	}
	return e.check(rows.Unquote(value))
}
