package rows

import (
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// Stored columns are matched with a schema's by field id alone. So a column can be renamed,
// moved, dropped or widened without a file being rewritten.

// findField is s.Field for ids that mostly come in the order of s. It looks at *next first, and moves that on.
func findField(s table.Schema, id table.FieldID, next *int) int {
	for i := *next; i < len(s); i++ {
		if s[i].ID == id {
			*next = i + 1
			return i
		}
	}
	return s.Field(id)
}

// A Vector holds the values of a type and of a wider one in the same way, and they have the same keys in an index.
// Of a nested type only the kind counts here, since its fields are matched by their own ids.
func widens(from, to table.Type) bool {
	if from.Primitive == to.Primitive && to.Primitive != table.Decimal {
		return true
	}
	return inParquet(from).WidensTo(inParquet(to))
}

// takesFields reports whether t has all the fields of a stored type, at all depths, and none of them narrower.
func takesFields(t, stored table.Type) bool {
	n := len(stored.Fields())
	return n <= len(t.Fields()) && slices.EqualFunc(t.Fields()[:n], stored.Fields(), func(c, f table.Column) bool {
		return widens(f.Type, c.Type) && takesFields(c.Type, f.Type)
	})
}

// inParquet returns the type that a footer shows for t. Polars cannot read a string that is annotated as JSON.
func inParquet(t table.Type) table.Type {
	if t.Primitive == table.JSON {
		t.Primitive = table.String
	}
	return t
}

// isStoredAs reports whether a file that is written with column c lists it as stored.
func isStoredAs(c table.Column, stored storedField) bool {
	if c.Type = inParquet(c.Type); c.Type.IsNested() && c.Type.Primitive == stored.Type.Primitive &&
		slices.EqualFunc(c.Type.Fields(), stored.fields, isStoredAs) {
		c.Type = stored.Type
	}
	return c.Name == stored.Name && c.ID == stored.ID && c.Type == stored.Type && c.Required == stored.Required
}

// readsAs also allows the way back. A read of an old version has that version's schema, and may
// find its rows in a file that was compacted after a column was widened. Their values still fit.
func readsAs(stored, wanted table.Type) bool { return widens(stored, wanted) || widens(wanted, stored) }

func errLacksRequired(c *table.Column) error {
	return malformed("some rows lack the required column %q", c.Name)
}

// storedField is a column, or a field at any depth, as a data file has it.
type storedField struct {
	table.Column
	around     levels // of the entries that it is in
	first, end int    // its leaves are these chunks
	fields     []storedField
}

func (f *storedField) valued() levels { return f.around.of(&f.Column) }

// storedSchema is what a Parquet footer lists.
type storedSchema struct {
	columns []storedField
	leaves  []*storedField                 // one for each chunk
	inner   map[table.FieldID]*storedField // the fields of nested columns
}

// field returns nil if the file lacks it.
func (s *storedSchema) field(id table.FieldID) *storedField {
	if i := int(id) - 1; i >= 0 && i < len(s.columns) && s.columns[i].ID == id {
		return &s.columns[i]
	}
	for i := range s.columns {
		if s.columns[i].ID == id {
			return &s.columns[i]
		}
	}
	return s.inner[id]
}

// schemaReader takes a footer's elements, which list the tree of fields depth first.
type schemaReader struct {
	storedSchema
	rest []format.SchemaElement
}

func readSchema(meta *format.FileMetaData) (_ storedSchema, err error) {
	if len(meta.Schema) < 2 {
		return storedSchema{}, malformed("a file without columns")
	}
	r := schemaReader{rest: meta.Schema[1:]}
	r.leaves = make([]*storedField, 0, len(r.rest))
	if r.columns, err = r.readFields(&meta.Schema[0], levels{}, 0); err == nil && len(r.rest) > 0 {
		err = malformed("a file with fields outside its columns")
	}
	return r.storedSchema, err
}

func (r *schemaReader) readFields(group *format.SchemaElement, around levels, depth int) ([]storedField, error) {
	n := int(group.NumChildren.V)
	if n < 1 || n > len(r.rest) || depth > table.MaxDepth {
		return nil, malformed("the fields of %q", group.Name)
	}
	fields := make([]storedField, n)
	for i := range fields {
		f := &fields[i]
		f.around, f.first = around, len(r.leaves)
		if err := r.readField(f, depth); err != nil {
			return nil, err
		}
		if f.end = len(r.leaves); depth > 0 {
			r.inner[f.ID] = f
		}
	}
	return fields, nil
}

// next returns an element without a type or fields if there is none left.
func (r *schemaReader) next() (e *format.SchemaElement) {
	if len(r.rest) == 0 {
		return new(format.SchemaElement)
	}
	e, r.rest = &r.rest[0], r.rest[1:]
	return e
}

func (r *schemaReader) readField(f *storedField, depth int) (err error) {
	e := r.next()
	f.Column = table.Column{ID: table.FieldID(e.FieldID), Name: e.Name, Required: e.RepetitionType.V == format.Required}
	if e.Type.Valid {
		if f.Type, r.leaves = typeOfLeaf(e), append(r.leaves, f); f.Type.Primitive == 0 {
			return malformed("column %q is of an unknown type", e.Name)
		}
		return nil
	}
	switch e.LogicalType.Value.(type) {
	case *format.ListType:
		f.Type.Primitive, e = table.List, r.next()
	case *format.MapType:
		f.Type.Primitive, e = table.Map, r.next()
	default:
		f.Type.Primitive = table.Struct
	}
	if r.inner == nil {
		r.inner = map[table.FieldID]*storedField{}
	}
	f.fields, err = r.readFields(e, f.around.inside(&f.Column), depth+1)
	fields := make(table.Schema, len(f.fields))
	for i := range fields {
		fields[i] = f.fields[i].Column
		fields[i].Name = strings.Clone(fields[i].Name) // The type may outlive the footer.
	}
	f.Type = f.Type.WithFields(fields)
	return err
}

var plainTypes = map[format.Type]table.Primitive{
	format.Boolean: table.Boolean, format.Int32: table.Int, format.Int64: table.Long,
	format.Float: table.Float, format.Double: table.Double, format.ByteArray: table.Binary,
}

// typeOfLeaf is the inverse of leaf. It returns zero for a type that leaf does not make.
func typeOfLeaf(e *format.SchemaElement) (t table.Type) {
	switch logical := e.LogicalType.Value.(type) {
	case nil, *format.IntType:
		t.Primitive = plainTypes[e.Type.V]
	case *format.StringType:
		t.Primitive = table.String
	case *format.UUIDType:
		t.Primitive = table.UUID
	case *format.DateType:
		t.Primitive = table.Date
	case *format.TimestampType:
		if t.Primitive = table.Timestamp; logical.IsAdjustedToUTC {
			t.Primitive = table.Timestamptz
		}
	case *format.DecimalType:
		if logical.Precision >= 1 && logical.Precision <= maxPrecision {
			t = table.Type{Primitive: table.Decimal, Precision: int(logical.Precision), Scale: int(logical.Scale)}
		}
	}
	return t
}
