package rows

import (
	"reflect"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// pageRows is the most rows in a page, and so the least that a lookup must decode.
const pageRows = 8192

// leaf returns the Parquet type that Iceberg's specification gives to t.
func leaf(t table.Type) parquet.Node {
	switch t.Primitive {
	case table.Boolean:
		return parquet.Leaf(parquet.BooleanType)
	case table.Int:
		return parquet.Leaf(parquet.Int32Type)
	case table.Long:
		return parquet.Leaf(parquet.Int64Type)
	case table.Float:
		return parquet.Leaf(parquet.FloatType)
	case table.Double:
		return parquet.Leaf(parquet.DoubleType)
	case table.Decimal:
		physical := parquet.FixedLenByteArrayType(decimalSize(t.Precision))
		if kind, _ := storage(t); kind == parquet.Int32 {
			physical = parquet.Int32Type
		} else if kind == parquet.Int64 {
			physical = parquet.Int64Type
		}
		return parquet.Decimal(t.Scale, t.Precision, physical)
	case table.Date:
		return parquet.Date()
	case table.Timestamp, table.Timestamptz:
		return parquet.TimestampAdjusted(parquet.Microsecond, t.Primitive == table.Timestamptz)
	case table.String, table.JSON:
		return parquet.String()
	case table.UUID:
		return parquet.UUID()
	default:
		return parquet.Leaf(parquet.ByteArrayType)
	}
}

// storage returns leaf(t)'s physical type, and the bytes in one value if that is fixed.
func storage(t table.Type) (kind parquet.Kind, width int) {
	switch p := t.Primitive; {
	case p == table.Boolean:
		return parquet.Boolean, 0
	case p == table.Float:
		return parquet.Float, 4
	case p == table.Double:
		return parquet.Double, 8
	case p == table.String || p == table.Binary || p == table.JSON:
		return parquet.ByteArray, 0
	case p == table.UUID:
		return parquet.FixedLenByteArray, 16
	case p == table.Decimal && t.Precision > 18:
		return parquet.FixedLenByteArray, decimalSize(t.Precision)
	case p == table.Int || p == table.Date || p == table.Decimal && t.Precision <= 9:
		return parquet.Int32, 4
	default:
		return parquet.Int64, 8
	}
}

// record is a Parquet group that keeps its fields in order; parquet.Group sorts them by name.
type record struct {
	parquet.Group
	fields []parquet.Field
}

func (r record) Fields() []parquet.Field { return r.fields }

type field struct {
	parquet.Node
	name string
}

func (f field) Name() string { return f.name }

// Value serves writers of Go structs. Ours write columns.
func (field) Value(reflect.Value) reflect.Value { return reflect.Value{} }

func recordOf(s table.Schema) (r record) {
	for _, c := range s {
		node := nodeOf(c.Type)
		if !c.Required {
			node = parquet.Optional(node)
		}
		r.fields = append(r.fields, field{parquet.FieldID(node, int(c.ID)), c.Name})
	}
	return r
}

func nodeOf(t table.Type) parquet.Node {
	switch inner := recordOf(t.Fields()); t.Primitive {
	case table.Struct:
		return inner
	case table.List:
		return parquet.List(inner.fields[0])
	case table.Map:
		return parquet.Map(inner.fields[0], inner.fields[1])
	default:
		return leaf(t)
	}
}

// emptyFooter describes a file that has the columns s, and no rows yet.
func emptyFooter(s table.Schema) format.FileMetaData {
	meta := format.FileMetaData{Version: 2, CreatedBy: "turntable version 1"}
	describeNode(&meta, "table", recordOf(s))
	return meta
}

// describeNode lists a node in a footer, and then all that is below it.
func describeNode(meta *format.FileMetaData, name string, node parquet.Node) {
	t, element := node.Type(), format.SchemaElement{Name: name, FieldID: int32(node.ID())}
	switch {
	case len(meta.Schema) == 0: // the root
	case node.Optional():
		element.RepetitionType.Set(format.Optional)
	case node.Repeated():
		element.RepetitionType.Set(format.Repeated)
	default:
		element.RepetitionType.Set(format.Required)
	}
	if logical := t.LogicalType(); logical != nil {
		element.LogicalType = *logical
	}
	if decimal, ok := element.LogicalType.Value.(*format.DecimalType); ok {
		element.Precision.Set(decimal.Precision)
		element.Scale.Set(decimal.Scale)
	}
	if converted := t.ConvertedType(); converted != nil {
		element.ConvertedType.Set(*converted)
	}
	if t.Length() > 0 {
		element.TypeLength.Set(int32(t.Length()))
	}
	if node.Leaf() {
		element.Type.Set(*t.PhysicalType())
		meta.ColumnOrders = append(meta.ColumnOrders, *t.ColumnOrder())
	} else {
		element.NumChildren.Set(int32(len(node.Fields())))
	}
	meta.Schema = append(meta.Schema, element)
	for _, f := range node.Fields() {
		describeNode(meta, f.Name(), f)
	}
}
