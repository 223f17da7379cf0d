package table

import (
	"regexp"
	"slices"
	"strings"
)

// Nested types are spelt as in Spark and Hive:
//
//	type  = primitive | "struct<" name ":" inner {"," name ":" inner} ">" | "list<" inner ">" | "map<" type "," inner ">"
//	inner = type [" not null"]
//
// A name with a space or one of :,<>` stands in backticks, in which a backtick is doubled.

const notNull = "not null"

var (
	typeWord   = regexp.MustCompile(`^\w+(\([^()]*\))?`)
	bareName   = regexp.MustCompile("^[^\\s:,<>`]+")
	quotedName = regexp.MustCompile("^(`[^`]*`)+")
)

// typeParser keeps its first error, and reads nothing after that.
type typeParser struct {
	rest   string
	fields int
	err    error
}

func parseNested(text string) (Type, error) {
	p := typeParser{rest: text}
	t := p.readType(0)
	if strings.TrimSpace(p.rest) != "" {
		p.expected("its end")
	}
	if p.err != nil {
		return Type{}, p.err
	}
	return t, nil
}

func (p *typeParser) fail(err error) {
	if p.err == nil && err != nil {
		p.rest, p.err = "", err
	}
}

func (p *typeParser) expected(what string) {
	p.fail(Invalidf("a type such as struct<zip:string>, list<long> or map<string,double> needs %s where it has %.32q", what, p.rest))
}

func (p *typeParser) take(word string) (found bool) {
	p.rest, found = strings.CutPrefix(strings.TrimLeft(p.rest, spaces), word)
	return found
}

const spaces = " \t\r\n"

func (p *typeParser) need(word string) {
	if !p.take(word) {
		p.expected(`"` + word + `"`)
	}
}

func (p *typeParser) match(pattern *regexp.Regexp) string {
	found := pattern.FindString(strings.TrimLeft(p.rest, spaces))
	p.take(found)
	return found
}

func (p *typeParser) readType(depth int) (t Type) {
	word := p.match(typeWord)
	if !p.take("<") {
		t, err := parsePrimitive(word)
		p.fail(err)
		return t
	}
	if depth >= MaxDepth {
		p.fail(errTooDeep)
	}
	var fields Schema
	switch t.Primitive = nestedKind(word); t.Primitive {
	case List:
		fields = Schema{p.readField("element", depth)}
	case Map:
		key := p.readField("key", depth)
		key.Required = true
		p.need(",")
		fields = Schema{key, p.readField("value", depth)}
	case Struct:
		for more := true; more; more = p.take(",") {
			fields = append(fields, p.readField(p.readName(), depth))
		}
	default:
		p.fail(unknownType(word + "<...>"))
	}
	p.need(">")
	return t.WithFields(fields)
}

// nestedKind returns Struct, List or Map by its name, or else 0.
func nestedKind(name string) Primitive {
	if i := slices.Index(primitiveNames, name); i >= int(Struct) {
		return Primitive(i)
	}
	return 0
}

func (p *typeParser) readName() string {
	name := p.match(quotedName)
	if name != "" {
		name = strings.ReplaceAll(name[1:len(name)-1], "``", "`")
	} else if name = p.match(bareName); name == "" {
		p.expected("a field's name")
	}
	p.need(":")
	return strings.Clone(name)
}

func (p *typeParser) readField(name string, depth int) Column {
	if p.fields++; p.fields > MaxColumns {
		p.fail(Invalidf("a table can have at most %d columns, counting the fields in them", MaxColumns))
	}
	return Column{Name: name, Type: p.readType(depth + 1), Required: p.take(notNull)}
}

func (t Type) spellFields() string {
	parts := make([]string, len(t.Fields()))
	for i, f := range t.Fields() {
		parts[i] = f.Type.String()
		if isKey := t.Primitive == Map && i == 0; f.Required && !isKey {
			parts[i] += " " + notNull
		}
		if t.Primitive != Struct {
			continue
		}
		if bareName.FindString(f.Name) != f.Name {
			f.Name = "`" + strings.ReplaceAll(f.Name, "`", "``") + "`"
		}
		parts[i] = f.Name + ":" + parts[i]
	}
	return "<" + strings.Join(parts, ",") + ">"
}
