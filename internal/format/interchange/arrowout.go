package interchange

import (
	"encoding/binary"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/decimal128"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

var arrowTypes = map[table.Primitive]arrow.DataType{
	table.Boolean:     arrow.FixedWidthTypes.Boolean,
	table.Int:         arrow.PrimitiveTypes.Int32,
	table.Long:        arrow.PrimitiveTypes.Int64,
	table.Float:       arrow.PrimitiveTypes.Float32,
	table.Double:      arrow.PrimitiveTypes.Float64,
	table.Date:        arrow.FixedWidthTypes.Date32,
	table.Timestamp:   &arrow.TimestampType{Unit: arrow.Microsecond},
	table.Timestamptz: &arrow.TimestampType{Unit: arrow.Microsecond, TimeZone: "UTC"},
	table.String:      arrow.BinaryTypes.String,
	table.UUID:        &arrow.FixedSizeBinaryType{ByteWidth: 16},
	table.Binary:      arrow.BinaryTypes.Binary,
	table.JSON:        arrow.BinaryTypes.String,
}

func arrowType(t table.Type) arrow.DataType {
	switch fields := arrowFields(t.Fields()); t.Primitive {
	case table.Decimal:
		return &arrow.Decimal128Type{Precision: int32(t.Precision), Scale: int32(t.Scale)}
	case table.Struct:
		return arrow.StructOf(fields...)
	case table.List:
		return arrow.ListOfField(fields[0])
	case table.Map:
		return arrow.MapOfFields(fields[0], fields[1])
	default:
		return arrowTypes[t.Primitive]
	}
}

func arrowSchema(schema table.Schema) *arrow.Schema { return arrow.NewSchema(arrowFields(schema), nil) }

func arrowFields(schema table.Schema) []arrow.Field {
	fields := make([]arrow.Field, len(schema))
	for i, c := range schema {
		fields[i] = arrow.Field{Name: c.Name, Type: arrowType(c.Type), Nullable: !c.Required}
		if c.Type.Primitive == table.UUID {
			fields[i].Metadata = arrow.NewMetadata(
				[]string{ipc.ExtensionTypeKeyName, ipc.ExtensionMetadataKeyName}, []string{"arrow.uuid", ""})
		}
	}
	return fields
}

// A table's newest rows come in batches of one small write each, which Arrow's readers
// handle badly. They are gathered up to either of these.
const (
	arrowBatchRows  = 8192
	arrowBatchBytes = 1 << 20
)

// WriteArrow writes an IPC stream. If it fails, it leaves out the mark that ends a stream.
func WriteArrow(w io.Writer, schema table.Schema, batches Batches) error {
	fields, columns := arrowSchema(schema), make([]arrowColumn, len(schema))
	for c := range columns {
		columns[c] = newArrowColumn(schema[c].Type)
	}
	writer := ipc.NewWriter(w, ipc.WithSchema(fields))
	var size, gathered int
	flush := func() error {
		if gathered == 0 {
			return nil
		}
		arrays := make([]arrow.Array, len(columns))
		for c := range columns {
			arrays[c] = columns[c].take()
		}
		record := array.NewRecordBatch(fields, arrays, int64(gathered))
		size, gathered = 0, 0
		return writer.Write(record)
	}
	for batch, err := range batches {
		if err != nil {
			return err
		}
		if batch.Rows == 1 && batch.Values(0, 1) > largeRowValues {
			if err := flush(); err != nil {
				return err
			}
			if err := writer.Write(largeRecord(fields, batch)); err != nil {
				return err
			}
			continue
		}
		for c := range batch.Columns {
			size += columns[c].add(&batch.Columns[c], batch.Rows)
		}
		if gathered += batch.Rows; size >= arrowBatchBytes || gathered >= arrowBatchRows {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	if err := flush(); err != nil {
		return err
	}
	return writer.Close()
}

// appendValue returns roughly how many bytes it added.
func appendValue(to array.Builder, v *rows.Vector, i int) int {
	const fixed = 8
	if v.IsNull(i) {
		to.AppendNull()
		return fixed * (1 + v.Type.Width())
	}
	switch b := to.(type) {
	case *array.BooleanBuilder:
		b.Append(v.Int(i) != 0)
	case *array.Int32Builder:
		b.Append(int32(v.Int(i)))
	case *array.Int64Builder:
		b.Append(v.Int(i))
	case *array.Float32Builder:
		b.Append(float32(v.Float(i)))
	case *array.Float64Builder:
		b.Append(v.Float(i))
	case *array.Date32Builder:
		b.Append(arrow.Date32(v.Int(i)))
	case *array.TimestampBuilder:
		b.Append(arrow.Timestamp(v.Int(i)))
	case *array.Decimal128Builder:
		b.Append(decimal128.New(int64(binary.BigEndian.Uint64(v.Bytes(i))), binary.BigEndian.Uint64(v.Bytes(i)[8:])))
	case *array.FixedSizeBinaryBuilder:
		b.Append(v.Bytes(i))
	case *array.StringBuilder:
		b.BinaryBuilder.Append(v.Bytes(i))
		return fixed + len(v.Bytes(i))
	case *array.BinaryBuilder:
		b.Append(v.Bytes(i))
		return fixed + len(v.Bytes(i))
	case *array.StructBuilder:
		b.Append(true)
		return fixed + appendEntries(b.FieldBuilder, v, i)
	case *array.ListBuilder:
		b.Append(true)
		return fixed + appendEntries(func(int) array.Builder { return b.ValueBuilder() }, v, i)
	case *array.MapBuilder:
		b.Append(true)
		return fixed + appendEntries(func(f int) array.Builder { return [...]array.Builder{b.KeyBuilder(), b.ItemBuilder()}[f] }, v, i)
	}
	return fixed
}

func appendEntries(field func(int) array.Builder, v *rows.Vector, i int) (size int) {
	entries, lo, hi := v.Entries(i)
	for f := range entries.Columns {
		for to, entry := field(f), lo; entry < hi; entry++ {
			size += appendValue(to, &entries.Columns[f], entry)
		}
	}
	return size
}
