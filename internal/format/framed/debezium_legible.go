package framed

import (
	"cmp"
	"encoding/json"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A value that is kept as JSON, in a json column or among the rescued fields, has no schema any more. So what Connect has encoded
// is spelt out: a decimal as a number, and a time as text. Otherwise 12.50 and 1.250 would both be "BOI=".

func (v sentValue) legible() json.RawMessage {
	if v.tape != nil {
		return v.tape.appendLegible(nil, v.at)
	}
	return v.schema.legible(v.json, 0)
}

// legible takes JSON that s describes. It leaves alone what does not fit s.
func (s *connectSchema) legible(sent json.RawMessage, depth int) json.RawMessage {
	if s == nil || depth > maxDepth {
		return sent
	}
	var items []json.RawMessage
	var object members
	switch is := cmp.Or(s.is, connectTypes[s.Name]); {
	case is == fixedDecimal, is == variableDecimal, connectCounts[is].unit != 0:
		if v, err := s.decode(sent, primitive(table.String)); err == nil {
			return v.appendLegible(nil)
		}
	case sent[0] == '[' && json.Unmarshal(sent, &items) == nil:
		list := []byte{'['}
		for i, item := range items {
			if i > 0 {
				list = append(list, ',')
			}
			list = append(list, s.Items.legible(item, depth+1)...)
		}
		return append(list, ']')
	case sent[0] == '{' && json.Unmarshal(sent, &object) == nil:
		for name, member := range object {
			object[name] = cmp.Or(s.field(name), s.Values).legible(member, depth+1)
		}
		return object.text()
	}
	return sent
}

// appendLegible is for a value that is no list or object.
func (v *value) appendLegible(dst []byte) []byte {
	if v.is == decimalBytes {
		if number, err := decimalOf(v.text, int(v.n)); err == nil {
			return number.appendJSON(dst)
		}
	} else if v.kind == integer && connectCounts[v.is].unit != 0 {
		if spelt, err := v.spellCount(dst); err == nil {
			return spelt
		}
	}
	return v.appendJSON(dst)
}

func (t *tape) appendLegible(dst []byte, at int32) []byte {
	v, brackets := &t.values[at], "{}"
	switch {
	case v.isScalar():
		return v.appendLegible(dst)
	case v.is == variableDecimal:
		return append(dst, (&connectSchema{is: v.is}).legible(t.appendJSON(nil, at), 0)...)
	case v.kind == list:
		brackets = "[]"
	}
	dst = append(dst, brackets[0])
	for i := at + 1; i < v.end; i = t.values[i].end {
		if i > at+1 {
			dst = append(dst, ',')
		}
		if v.kind == object {
			dst = append(rows.AppendString(dst, t.values[i].name), ':')
		}
		dst = t.appendLegible(dst, i)
	}
	return append(dst, brackets[1])
}
