package framed

import (
	"cmp"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/turntable-db/turntable/internal/table"
)

// compileJSON never fails, since a JSON record can be read without its schema. That only gives the columns for a topic that evolves.
func compileJSON(text string, references []Reference) *Schema {
	root := linkJSON(text, references)
	if root == nil {
		return plainJSON.schema()
	}
	y := jsonTyper{order: map[string]int{}}
	for _, r := range slices.Concat([]Reference{{Text: text}}, references) {
		for _, key := range jsonKey.FindAllStringSubmatch(r.Text, -1) {
			y.order[key[1]] = cmp.Or(y.order[key[1]], len(y.order)+1)
		}
	}
	root = y.only(root)
	y.inside = []any{root}
	properties := y.properties(root, 0)
	columns := fitted(y.fields(properties))
	shape := new(jsonTyper).shape(root, 0)
	names := sortedOnce(func() []string { return slices.Collect(maps.Keys(properties)) })
	return (&recordType{columns: func() table.Schema { return columns }, names: names, shape: shape, connect: connectSchemaOfJSON(text)}).schema()
}

var (
	jsonKey    = regexp.MustCompile(`"([^"]*)"\s*:\s*\{`)
	anyPattern = regexp.MustCompile("")
)

// linkJSON resolves $ref among these texts alone, and never reads a file or a URL. It returns nil if it can't.
func linkJSON(text string, references []Reference) *jsonschema.Schema {
	const own = "registry://schemas/schema"
	c := jsonschema.NewCompiler()
	c.UseLoader(jsonschema.SchemeURLLoader{})
	c.UseRegexpEngine(func(string) (jsonschema.Regexp, error) { return anyPattern, nil }) // Go's are not JavaScript's.
	c.DefaultDraft(jsonschema.Draft7)
	c.AssertFormat()
	base, _ := url.Parse(own)
	bases := []*url.URL{base}
	for _, r := range slices.Concat([]Reference{{own, text}}, references) {
		document, err := jsonschema.UnmarshalJSON(strings.NewReader(r.Text))
		if err != nil {
			return nil
		}
		for _, base := range bases {
			if at, err := base.Parse(r.Name); err == nil {
				_ = c.AddResource(at.String(), document) // If it is needed and not there, Compile fails.
			}
		}
		// The names of the references are relative to the schema's $id.
		members, _ := document.(map[string]any)
		if id, ok := members["$id"].(string); ok && r.Name == own {
			if at, err := base.Parse(id); err == nil {
				bases = append(bases, at)
			}
		}
	}
	root, err := c.Compile(own)
	if err != nil {
		return nil
	}
	return root
}

type jsonTyper struct {
	typer
	order     map[string]int // in which the names first come in the text, since the library keeps none
	ofChoices *jsonTyper     // see branch
}

func typesBesideNull(s *jsonschema.Schema) []string {
	if s.Types == nil {
		return []string{"any"}
	}
	return slices.DeleteFunc(s.Types.ToStrings(), func(name string) bool { return name == "null" })
}

// only follows references, and choices between null and one other schema.
func (y *jsonTyper) only(s *jsonschema.Schema) *jsonschema.Schema {
	for range table.MaxDepth {
		choices := slices.DeleteFunc(slices.Concat(s.OneOf, s.AnyOf), func(c *jsonschema.Schema) bool { return len(typesBesideNull(c)) == 0 })
		if choices = append(choices, s.AllOf...); s.Ref != nil {
			choices = append(choices, s.Ref)
		}
		if y.typed += len(choices); len(choices) != 1 || len(s.Properties) > 0 {
			break
		}
		s = choices[0]
	}
	return s
}

// properties includes those of the schemas that s is put together from.
func (y *jsonTyper) properties(s *jsonschema.Schema, depth int) map[string]*jsonschema.Schema {
	all := map[string]*jsonschema.Schema{}
	for _, part := range append(slices.Clip(s.AllOf), s.Ref) {
		if part != nil && depth < table.MaxDepth && y.typed < maxTyped {
			y.typed += 1 + len(part.Properties)
			maps.Copy(all, y.properties(part, depth+1))
		}
	}
	maps.Copy(all, s.Properties)
	return all
}

func (y *jsonTyper) fields(properties map[string]*jsonschema.Schema) (fields table.Schema) {
	inOrder := func(a, b string) int { return cmp.Or(y.order[a]-y.order[b], strings.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(properties), inOrder) {
		fields = append(fields, table.Column{Name: name, Type: y.columnType(properties[name])})
	}
	return fields
}

var (
	jsonPrimitives = map[string]table.Primitive{"boolean": table.Boolean, "integer": table.Long, "number": table.Double, "string": table.String}
	jsonFormats    = map[string]table.Primitive{"date-time": table.Timestamptz, "date": table.Date, "uuid": table.UUID}
)

func (y *jsonTyper) columnType(s *jsonschema.Schema) table.Type {
	if y.typed > maxTyped {
		return jsonType
	}
	s = y.only(s)
	name := strings.Join(typesBesideNull(s), " ")
	items, _ := s.Items.(*jsonschema.Schema)
	others, _ := s.AdditionalProperties.(*jsonschema.Schema)
	switch items, properties := cmp.Or(items, s.Items2020), y.properties(s, 0); {
	case name == "string" && s.Format != nil:
		return primitive(cmp.Or(jsonFormats[s.Format.Name], table.String))
	case name == "array" && items != nil && len(s.PrefixItems) == 0:
		return y.nested(s, 1, func() table.Type { return table.ListOf(y.columnType(items)) })
	case name == "object" && len(properties)+len(s.PatternProperties) == 0 && others != nil:
		return y.nested(s, 2, func() table.Type { return table.MapOf(primitive(table.String), y.columnType(others)) })
	case name == "object" || name == "any":
		return y.nested(s, len(properties), func() table.Type { return table.StructOf(y.fields(properties)...) })
	}
	return primitive(cmp.Or(jsonPrimitives[name], table.JSON))
}
