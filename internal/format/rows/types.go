package rows

import (
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// VersionFieldID is table.VersionColumn's field id. It is an unassigned one of those that Iceberg
// reserves for metadata columns, because ClickHouse refuses any other id that the table lacks.
const VersionFieldID = 2_147_483_500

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
	case table.String:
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
	case p == table.String || p == table.Binary:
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

// describe returns the footer of a file with the columns of s and no rows.
func describe(s table.Schema) format.FileMetaData {
	meta := format.FileMetaData{Version: 2, CreatedBy: "turntable version 1"}
	meta.Schema = append(make([]format.SchemaElement, 0, 1+len(s)), format.SchemaElement{Name: "table", NumChildren: thrift.New(int32(len(s)))})
	for _, c := range s {
		t := leaf(c.Type).Type()
		e := format.SchemaElement{Name: c.Name, FieldID: int32(c.ID), Type: thrift.New(*t.PhysicalType()), RepetitionType: thrift.New(format.Optional)}
		if c.Required {
			e.RepetitionType.Set(format.Required)
		}
		if logical := t.LogicalType(); logical != nil {
			e.LogicalType = *logical
		}
		if converted := t.ConvertedType(); converted != nil {
			e.ConvertedType.Set(*converted)
		}
		if length := t.Length(); length > 0 {
			e.TypeLength.Set(int32(length))
		}
		if c.Type.Primitive == table.Decimal {
			e.Scale, e.Precision = thrift.New(int32(c.Type.Scale)), thrift.New(int32(c.Type.Precision))
		}
		meta.Schema, meta.ColumnOrders = append(meta.Schema, e), append(meta.ColumnOrders, format.ColumnOrder{Value: new(format.TypeDefinedOrder)})
	}
	return meta
}
