package rows

import (
	"fmt"

	"github.com/turntable-db/turntable/internal/table"
)

// In JSON a struct and a map are objects, and a list is an array. A map's keys are their text, in quotes.

// parse takes the JSON text of a nested value.
func (s Slot) parse(text []byte) error {
	p := parser{out: s.b, rest: text, unit: "value"}
	err := p.value(s)
	if p.skipSpace(); err == nil && len(p.rest) > 0 {
		return p.expected(fmt.Sprintf("the end of column %q", s.Name()))
	}
	return err
}

func brackets(t table.Type) (opening, closing byte) {
	if t.Primitive == table.List {
		return '[', ']'
	}
	return '{', '}'
}

// nested reads what follows a nested value's opening bracket.
func (p *parser) nested(s Slot, closing byte) (err error) {
	e, guess := s.open(), 0
	if p.take(closing) {
		return s.End()
	}
	for more := true; more; more = p.take(',') {
		switch {
		case s.v.Type.Repeats():
			err = p.entry(e)
		case guess < len(e.Schema) && s.v.Type.HasPlainNames() && startsWithKey(p.rest, e.Schema[guess].Name):
			p.rest = p.rest[len(e.Schema[guess].Name)+len(`"":`):]
			err = p.value(e.slot(guess))
			guess++
		default:
			guess, err = p.field(e)
		}
		if err != nil {
			return err
		}
	}
	if !p.take(closing) {
		return p.expected(fmt.Sprintf("a comma or %c in column %q", closing, s.Name()))
	}
	return s.End()
}

// entry reads a list's element, or a map's key and value.
func (p *parser) entry(e *entries) error {
	last := len(e.Schema) - 1
	if last > 0 {
		key, err := p.name()
		if err == nil {
			err = e.slot(0).Text(key)
		}
		if err != nil {
			return err
		}
	}
	if err := p.value(e.slot(last)); err != nil {
		return err
	}
	return e.of.EndEntry()
}

// field reads any field of a struct, and returns which is likely to follow.
func (p *parser) field(e *entries) (next int, _ error) {
	name, err := p.name()
	if err != nil {
		return 0, err
	}
	switch position, err := e.of.Find(name); {
	case err != nil:
		return 0, err
	case position < 0:
		return 0, p.otherField(e.of.RescueName(name), position)
	default:
		return position + 1, p.value(e.slot(position))
	}
}

func keepText(text []byte) []byte { return text }

// StreamJSON appends row i as JSON, with spill as in [Batch.StreamNDJSON].
func (v *Vector) StreamJSON(dst []byte, i int, spill func([]byte) []byte) []byte {
	switch {
	case v.IsNull(i):
		return append(dst, "null"...)
	case v.inner != nil:
		return v.streamNested(dst, i, spill)
	case v.IsLong(i):
		return appendLong(dst, v, i, spill)
	case v.Type.Primitive == table.String:
		return AppendString(dst, v.Bytes(i))
	case isQuoted(v.Type):
		return append(v.AppendText(append(dst, '"'), i), '"')
	}
	return v.AppendText(dst, i)
}

func (v *Vector) streamNested(dst []byte, i int, spill func([]byte) []byte) []byte {
	opening, closing := brackets(v.Type)
	dst = append(dst, opening)
	e, lo, hi := v.Entries(i)
	members := hi - lo
	if v.Type.Primitive == table.Struct {
		members = len(e.Columns)
	}
	for m := range members {
		if m > 0 {
			dst = append(dst, ',')
		}
		switch v.Type.Primitive {
		case table.Struct:
			dst = e.Columns[m].StreamJSON(v.appendName(dst, e.Schema[m].Name), lo, spill)
		case table.Map:
			dst = e.Columns[1].StreamJSON(e.Columns[0].streamKey(dst, lo+m, spill), lo+m, spill)
		default:
			dst = e.Columns[0].StreamJSON(dst, lo+m, spill)
		}
		if len(dst) > TextPiece {
			dst = spill(dst)
		}
	}
	return append(dst, closing)
}

func (v *Vector) appendName(dst []byte, field string) []byte {
	if v.Type.HasPlainNames() {
		return append(append(append(dst, '"'), field...), '"', ':')
	}
	return append(AppendString(dst, []byte(field)), ':')
}

func (v *Vector) streamKey(dst []byte, i int, spill func([]byte) []byte) []byte {
	if isQuoted(v.Type) {
		return append(v.StreamJSON(dst, i, spill), ':')
	}
	return append(v.AppendText(append(dst, '"'), i), '"', ':')
}
