package load

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"

	"github.com/turntable-db/turntable/internal/table"
)

// A nested parquetColumn has one of its own for each field of a struct, for a list's element, or for a map's key and value.
// So an inner value is converted and checked just as a column's is.

func (f *footer) nestedColumn(field *pqarrow.SchemaField, name string) (parquetColumn, error) {
	c, children := parquetColumn{name: name, size: valueSize}, field.Children
	kind := field.Field.Type.ID()
	if kind == arrow.MAP {
		children = children[0].Children
	}
	var fields table.Schema
	for i := range children {
		inner, err := f.column(&children[i], name+"."+children[i].Field.Name)
		if err != nil {
			return c, err
		}
		t, err := table.ParseType(cmp.Or(inner.kind, "string"))
		if err != nil {
			return c, fmt.Errorf("column %q: %w", inner.name, err)
		}
		c.fields, fields = append(c.fields, inner), append(fields, table.Column{Name: children[i].Field.Name, Type: t})
	}
	switch {
	case kind == arrow.STRUCT && len(fields) > 0:
		c.nested = table.StructOf(fields...)
	case kind == arrow.LIST && len(fields) == 1:
		c.nested = table.ListOf(fields[0].Type)
	case kind == arrow.MAP && len(fields) == 2:
		c.nested = table.MapOf(fields[0].Type, fields[1].Type)
	default:
		return c, errNoSuchType(name)
	}
	c.kind = c.nested.String()
	return c, nil
}

// fieldTargets returns the type that each of c's fields has within a table's type, or "" where that has no such field.
func (c *parquetColumn) fieldTargets(target string) []string {
	t, _ := table.ParseType(target) // It is a node's, or empty.
	targets := make([]string, len(c.fields))
	for i, f := range c.nested.Fields() {
		if at := t.Fields().Index(f.Name); at >= 0 {
			targets[i] = t.Fields()[at].Type.String()
		}
	}
	return targets
}

// checkBytes refuses bytes for anything else, and the other way round, in c and its fields.
func (c *parquetColumn) checkBytes(target, tableName string) (err error) {
	if target != "" && c.kind != "" && (target == binaryType.kind) != (c.kind == binaryType.kind) {
		return fmt.Errorf("its column %q is %s, but that of %s is %s", c.name, c.kind, tableName, target)
	}
	for i, inner := range c.fieldTargets(target) {
		err = cmp.Or(err, c.fields[i].checkBytes(inner, tableName))
	}
	return err
}

// dropsZone reports whether times of c's that may have a zone would go to a timestamp.
func (c *parquetColumn) dropsZone(target string) bool {
	for i, inner := range c.fieldTargets(target) {
		if c.fields[i].kind != "timestamp" && c.fields[i].dropsZone(inner) {
			return true
		}
	}
	return target == "timestamp"
}

func (c *parquetColumn) aimFieldsAt(target string, exact *exactType) arrow.DataType {
	var fields []arrow.Field
	for i, inner := range c.fieldTargets(target) {
		name := c.nested.Fields()[i].Name
		fields = append(fields, arrow.Field{Name: name, Type: c.fields[i].aimAt(inner, exact.field(name)), Nullable: true})
	}
	switch c.nested.Primitive {
	case table.List:
		return arrow.ListOf(fields[0].Type)
	case table.Map:
		return arrow.MapOf(fields[0].Type, fields[1].Type)
	default:
		return arrow.StructOf(fields...)
	}
}

func (c *parquetColumn) attachFields(to array.Builder) {
	switch c.to = to; b := to.(type) {
	case *array.ListBuilder:
		c.fields[0].attach(b.ValueBuilder())
	case *array.MapBuilder:
		c.fields[0].attach(b.KeyBuilder())
		c.fields[1].attach(b.ItemBuilder())
	case *array.StructBuilder:
		for i := range c.fields {
			c.fields[i].attach(b.FieldBuilder(i))
		}
	}
}

// bind takes the values of the next run.
func (c *parquetColumn) bind(values arrow.Array) {
	switch c.values = values; a := values.(type) {
	case *array.List:
		c.fields[0].bind(a.ListValues())
	case *array.Map:
		c.fields[0].bind(a.Keys())
		c.fields[1].bind(a.Items())
	case *array.Struct:
		for i := range c.fields {
			c.fields[i].bind(a.Field(i))
		}
	}
}

// members yields each field of each entry of a value, with its position in that field's values.
func (c *parquetColumn) members(i int) iter.Seq2[*parquetColumn, int] {
	return func(yield func(*parquetColumn, int) bool) {
		entry, end := int64(i), int64(i+1)
		if list, repeats := c.values.(array.ListLike); repeats {
			entry, end = list.ValueOffsets(i)
		}
		for ; entry < end && c.values.IsValid(i); entry++ {
			for f := range c.fields {
				if !yield(&c.fields[f], int(entry)) {
					return
				}
			}
		}
	}
}

func (c *parquetColumn) sizeOfMembers(i int) (size int) {
	for field, at := range c.members(i) {
		size += field.sizeOf(at)
	}
	return size
}

func (c *parquetColumn) copyMembers(b *madeBatch, i int) error {
	to, _ := c.to.(interface{ Append(valid bool) })
	to.Append(true)
	for field, at := range c.members(i) {
		if err := field.copyTo(b, at); err != nil {
			return err
		}
	}
	return nil
}

func (c *parquetColumn) spellMembers(i int) string {
	text := []byte{'['}
	for field, at := range c.members(i) {
		if inner, isNull := field.spell(at); !isNull {
			text = fmt.Appendf(text, "%d:%s", len(inner), inner)
		}
		text = append(text, ',')
	}
	return string(text)
}

// hasLeaf reports whether is holds for a field of Arrow's note that is not nested, or for one within it.
func hasLeaf(field arrow.Field, is func(arrow.Field) bool) bool {
	switch t := field.Type.(type) {
	case *arrow.DictionaryType:
		field.Type = t.ValueType
	case arrow.NestedType:
		return slices.ContainsFunc(t.Fields(), func(f arrow.Field) bool { return hasLeaf(f, is) })
	}
	return is(field)
}
