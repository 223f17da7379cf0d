package framed

import (
	"cmp"
	"maps"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// jsonShape is what it takes to spell a value so that its JSON schema accepts it. The zero shape knows nothing.
type jsonShape struct {
	// nullable says that the schema names null. A column does not tell a null from a missing field, so any other is left out.
	nullable, isString, isNumber bool
	members                      map[string]jsonShape
	others                       *jsonShape     // of a list's elements, or a map's values
	first                        []jsonShape    // of the elements before those
	patterns                     []patternShape // of the members that are none of those

	// choices has the branches of a oneOf or an anyOf. The rest tells which of them a value can be.
	choices                  []jsonShape
	required                 []string // the members that must be there, and not null
	barsNumbers, barsObjects bool
	isClosed                 bool     // It allows no other members.
	words                    []string // If there are any, a string must be one of them.
}

type patternShape struct {
	names jsonschema.Regexp
	jsonShape
}

func (y *jsonTyper) shape(s *jsonschema.Schema, depth int) (shape jsonShape) {
	if y.typed++; y.typed > maxTyped || depth > table.MaxDepth {
		return shape
	}
	only := y.only(s)
	namesNull := func(s *jsonschema.Schema) bool { return s.Types != nil && slices.Contains(s.Types.ToStrings(), "null") }
	shape.nullable = slices.ContainsFunc(slices.Concat(s.OneOf, s.AnyOf, only.OneOf, only.AnyOf, []*jsonschema.Schema{s, only}), namesNull)
	types := typesBesideNull(only)
	shape.isString, shape.isNumber = slices.Contains(types, "string"), slices.Contains(types, "integer") || slices.Contains(types, "number")
	isTyped := !slices.Contains(types, "any")
	shape.barsNumbers, shape.barsObjects = isTyped && !shape.isNumber, isTyped && !slices.Contains(types, "object")
	if slices.Contains(y.inside, any(only)) { // Its column is json.
		return shape
	}
	y.inside = append(y.inside, only)
	items, _ := only.Items.(*jsonschema.Schema)
	values, _ := only.AdditionalProperties.(*jsonschema.Schema)
	if others := cmp.Or(items, only.Items2020, values); others != nil {
		shape.others = new(y.shape(others, depth+1))
	}
	for _, item := range only.PrefixItems {
		shape.first = append(shape.first, y.shape(item, depth+1))
	}
	for names, property := range only.PatternProperties {
		shape.patterns = append(shape.patterns, patternShape{names, y.shape(property, depth+1)})
	}
	slices.SortFunc(shape.patterns, func(a, b patternShape) int { return cmp.Compare(a.names.String(), b.names.String()) })
	shape.members = map[string]jsonShape{}
	properties := y.properties(only, 0)
	for _, name := range slices.Sorted(maps.Keys(properties)) { // so that all nodes agree, if maxTyped runs out
		member := y.shape(properties[name], depth+1)
		if !member.nullable && slices.Contains(only.Required, name) {
			member.nullable, shape.required = true, append(shape.required, name)
		}
		shape.members[name] = member
	}
	for _, choice := range slices.Concat(only.OneOf, only.AnyOf) {
		if len(typesBesideNull(choice)) > 0 {
			shape.choices = append(shape.choices, y.branch(choice, depth+1))
		}
	}
	shape.isClosed, shape.words = only.AdditionalProperties == false && len(shape.patterns) == 0, wordsOf(only)
	y.inside = y.inside[:len(y.inside)-1]
	return shape
}

func (e *Encoder) appendShaped(dst []byte, shape jsonShape, at int32) []byte {
	v, brackets := &e.values[at], "{}"
	if len(shape.choices) > 0 {
		shape = e.chosen(shape, at)
	}
	switch {
	case v.kind == decimal && shape.isString:
		return rows.AppendString(dst, v.text)
	case (v.kind == integer || v.kind == single || v.kind == double) && shape.isString && !shape.isNumber:
		return append(v.appendText(append(dst, '"')), '"')
	case v.isTime() && v.unit != 0 && shape.isNumber:
		return v.appendCount(dst)
	case v.isScalar():
		return e.appendJSON(dst, at)
	case v.kind == list:
		brackets = "[]"
	}
	dst = append(dst, brackets[0])
	for i, n, start := at+1, 0, len(dst); i < v.end; i, n = e.values[i].end, n+1 {
		name := e.values[i].name
		inner := shape.of(name)
		if v.kind == list && n < len(shape.first) {
			inner = shape.first[n]
		}
		if e.values[i].isUnset() && (!inner.nullable || e.member(at, name, absent) != absent) {
			continue
		} else if len(dst) > start {
			dst = append(dst, ',')
		}
		if v.kind == object {
			dst = append(rows.AppendString(dst, name), ':')
		}
		dst = e.appendShaped(dst, inner, i)
	}
	return append(dst, brackets[1])
}

// of returns the shape of a member.
func (s *jsonShape) of(name []byte) jsonShape {
	if shape, known := s.members[string(name)]; known {
		return shape
	}
	for _, pattern := range s.patterns {
		if pattern.names.MatchString(string(name)) {
			return pattern.jsonShape
		}
	}
	if s.others != nil || len(s.choices) == 0 {
		return *cmp.Or(s.others, new(jsonShape))
	}
	either := jsonShape{nullable: true, choices: make([]jsonShape, len(s.choices))}
	for i := range s.choices {
		either.choices[i] = s.choices[i].of(name)
		either.nullable = either.nullable && either.choices[i].nullable
	}
	return either
}
