package rows

import (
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
func widens(from, to table.Type) bool { return inParquet(from).WidensTo(inParquet(to)) }

// inParquet returns the type that a footer shows for t. Polars cannot read a string that is annotated as JSON.
func inParquet(t table.Type) table.Type {
	if t.Primitive == table.JSON {
		t.Primitive = table.String
	}
	return t
}

// isStoredAs reports whether a file that is written with column c lists it as stored.
func isStoredAs(c, stored table.Column) bool {
	c.Type = inParquet(c.Type)
	return c == stored
}

// readsAs also allows the way back. A read of an old version has that version's schema, and may
// find its rows in a file that was compacted after a column was widened. Their values still fit.
func readsAs(stored, wanted table.Type) bool { return widens(stored, wanted) || widens(wanted, stored) }

func errLacksRequired(c *table.Column) error {
	return malformed("some rows lack the required column %q", c.Name)
}

// storedSchema returns the columns that a Parquet footer lists.
func storedSchema(meta *format.FileMetaData) (table.Schema, error) {
	if len(meta.Schema) < 2 {
		return nil, malformed("a file without columns")
	}
	s := make(table.Schema, len(meta.Schema)-1)
	for i := range s {
		e := &meta.Schema[i+1]
		t := typeOfLeaf(e)
		if t.Primitive == 0 {
			return nil, malformed("column %q is of an unknown type", e.Name)
		}
		s[i] = table.Column{ID: table.FieldID(e.FieldID), Name: e.Name, Type: t, Required: e.RepetitionType.V == format.Required}
	}
	return s, nil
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
