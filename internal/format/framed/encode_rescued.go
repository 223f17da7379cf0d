package framed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// This file puts rescued fields back where they were in their record. In the rescue column, a struct's field is called like "items[2].colour".

// rescuedField is one whose struct, or row, has been found.
type rescuedField struct {
	whole, name string // as the rescue column has it, and its own part of that
	text        json.RawMessage
}

// sortRescued takes the value of the rescue column, and the row's notes about it. It is false if that is no object.
func (e *Encoder) sortRescued(object []byte, notes []int32) bool {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if opening, _ := decoder.Token(); opening != json.Delim('{') {
		return false
	}
	for position := int32(0); decoder.More(); position++ {
		var f rescuedField
		token, _ := decoder.Token() // The value's fails too.
		if f.whole, _ = token.(string); decoder.Decode(&f.text) != nil {
			return false
		}
		first := f.whole[:max(strings.IndexAny(f.whole, ".["), 0)]
		column, isNested := e.binding.nested[first]
		place, start := "", 0
		if len(notes) >= 2 && notes[0] == position {
			start, notes = len(f.whole)-int(notes[1]), notes[2:]
		} else if isNested {
			start = ownNameAt(f.whole, len(first), column.Type)
		}
		if f.name = f.whole; isNested && start > len(first) {
			place, f.name = column.Name+f.whole[len(first):start-1], f.whole[start:]
		}
		e.rescued[place] = append(e.rescued[place], f)
	}
	return true
}

// ownNameAt follows a rescued name through a type, from some position on. It returns where the name of a struct's unknown field begins, or else 0.
func ownNameAt(whole string, at int, t table.Type) int {
	rest := whole[at:]
	if end := strings.IndexByte(rest, ']'); t.Repeats() && end > 0 && rest[0] == '[' {
		return ownNameAt(whole, at+end+1, memberType(t, nil))
	} else if t.Primitive != table.Struct || !strings.HasPrefix(rest, ".") {
		return 0
	}
	start := at + 1
	for _, f := range t.Fields() {
		if strings.HasPrefix(rest[1:], f.Name) {
			start = max(start, ownNameAt(whole, at+1+len(f.Name), f.Type))
		}
	}
	return start
}

// addRescued adds the fields of one place. The row itself comes last, and gets those whose struct it does not have.
func (e *Encoder) addRescued(place []byte) (err error) {
	if len(e.rescued) == 0 {
		return nil
	}
	fields := e.rescued[string(place)]
	if delete(e.rescued, string(place)); len(place) == 0 {
		for _, f := range slices.Concat(slices.Collect(maps.Values(e.rescued))...) {
			fields = append(fields, rescuedField{name: f.whole, text: f.text})
		}
	}
	slices.SortStableFunc(fields, func(a, b rescuedField) int { return strings.Compare(a.name, b.name) })
	for _, f := range fields {
		err = cmp.Or(err, e.addJSON([]byte(f.name), f.text))
	}
	return err
}
