package load

import (
	"cmp"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// exactType is a column or a field whose type could change a value, or has fields that could.
// It is nil for any other, and its methods then pass every value.
type exactType struct {
	name, kind string
	nested     bool
	fields     map[string]*exactType // of a struct
	key        *exactType            // of a map
	element    *exactType            // of a list, or a map's value
}

func newExactType(name string, t table.Type) *exactType {
	e := &exactType{name: name, kind: t.String(), nested: t.IsNested(), fields: map[string]*exactType{}}
	mayChange := !e.nested && mayRound(e.kind)
	for i, field := range t.Fields() {
		inner := newExactType(name+"."+field.Name, field.Type)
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

// check is checkKept for a value as CSV has it, and for each one within it.
func (e *exactType) check(text []byte) error {
	if e == nil {
		return nil
	} else if !e.nested {
		return checkKept(e.name, e.kind, text)
	}
	for name, value := range rows.Members(text) {
		if err := cmp.Or(e.key.check(name), cmp.Or(e.element, e.fields[string(name)]).checkJSON(value)); err != nil {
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
