package interchange

import (
	"encoding/binary"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/decimal128"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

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

func arrowSchema(schema table.Schema) *arrow.Schema {
	fields := make([]arrow.Field, len(schema))
	for i, c := range schema {
		fields[i] = arrow.Field{Name: c.Name, Type: arrowTypes[c.Type.Primitive], Nullable: !c.Required}
		if c.Type.Primitive == table.Decimal {
			fields[i].Type = &arrow.Decimal128Type{Precision: int32(c.Type.Precision), Scale: int32(c.Type.Scale)}
		}
		if c.Type.Primitive == table.UUID {
			fields[i].Metadata = arrow.NewMetadata(
				[]string{ipc.ExtensionTypeKeyName, ipc.ExtensionMetadataKeyName}, []string{"arrow.uuid", ""})
		}
	}
	return arrow.NewSchema(fields, nil)
}

// A table's newest rows come in batches of one small write each, which Arrow's readers
// handle badly. They are gathered up to either of these.
const (
	arrowBatchRows  = 8192
	arrowBatchBytes = 1 << 20
)

// WriteArrow writes an IPC stream. If it fails, it leaves out the mark that ends a stream.
func WriteArrow(w io.Writer, schema table.Schema, batches Batches) error {
	builder := array.NewRecordBuilder(memory.DefaultAllocator, arrowSchema(schema))
	defer builder.Release()
	writer := ipc.NewWriter(w, ipc.WithSchema(builder.Schema()))
	size := 0
	flush := func() error {
		record := builder.NewRecordBatch()
		defer record.Release()
		size = 0
		return writer.Write(record)
	}
	for batch, err := range batches {
		if err != nil {
			return err
		}
		for c := range batch.Columns {
			for i := range batch.Rows {
				size += appendValue(builder.Field(c), &batch.Columns[c], i)
			}
		}
		if size >= arrowBatchBytes || builder.Field(0).Len() >= arrowBatchRows {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	if size > 0 {
		if err := flush(); err != nil {
			return err
		}
	}
	return writer.Close()
}

// appendValue returns roughly how many bytes it added.
func appendValue(to array.Builder, v *rows.Vector, i int) int {
	const fixed = 8
	if v.IsNull(i) {
		to.AppendNull()
		return fixed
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
	}
	return fixed
}
