package data

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/decimal128"
	"github.com/apache/arrow-go/v18/arrow/extensions"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

var arrowTypes = map[string]arrow.DataType{
	"boolean": arrow.FixedWidthTypes.Boolean, "int": arrow.PrimitiveTypes.Int32, "long": arrow.PrimitiveTypes.Int64,
	"float": arrow.PrimitiveTypes.Float32, "double": arrow.PrimitiveTypes.Float64, "date": arrow.FixedWidthTypes.Date32,
	"timestamp": &arrow.TimestampType{Unit: arrow.Microsecond}, "timestamptz": arrow.FixedWidthTypes.Timestamp_us,
	"string": arrow.BinaryTypes.String, "binary": arrow.BinaryTypes.Binary, "uuid": extensions.NewUUIDType(),
	"json": arrow.BinaryTypes.String,
}

// arrowType is the type that docs/reference/values.md gives the column.
func (c Column) arrowType() arrow.DataType {
	var fields []arrow.Field
	for _, f := range c.Fields() {
		fields = append(fields, arrow.Field{Name: f.Name, Type: f.arrowType(), Nullable: !f.Required})
	}
	switch c.Kind() {
	case "struct":
		return arrow.StructOf(fields...)
	case "list":
		return arrow.ListOfField(fields[0])
	case "map":
		return arrow.MapOfFields(fields[0], fields[1])
	case "decimal":
	default:
		return arrowTypes[c.Type]
	}
	precision, scale := c.digits()
	return &arrow.Decimal128Type{Precision: int32(precision), Scale: int32(scale)}
}

// Arrow writes an IPC stream with the columns' own types.
func Arrow(columns []Column, rows []Row) ([]byte, error) {
	fields := make([]arrow.Field, len(columns))
	for c, column := range columns {
		fields[c] = arrow.Field{Name: column.Name, Type: column.arrowType(), Nullable: true}
	}
	return writeArrow(fields, columns, rows, len(rows)+1)
}

// Arrow writes an IPC stream in one or more batches, with some columns in other types that a write takes.
func (r Random) Arrow(columns []Column, rows []Row) ([]byte, error) {
	wider := map[string]arrow.DataType{
		"int": arrow.PrimitiveTypes.Int64, "float": arrow.PrimitiveTypes.Float64, "binary": arrow.BinaryTypes.LargeBinary,
		"string": Pick[arrow.DataType](r, arrow.BinaryTypes.LargeString, arrow.BinaryTypes.StringView,
			&arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int32, ValueType: arrow.BinaryTypes.String}),
	}
	fields := make([]arrow.Field, len(columns))
	for c, column := range columns {
		fields[c] = arrow.Field{Name: column.Name, Type: column.arrowType(), Nullable: true}
		if t := wider[column.Type]; t != nil && r.OneIn(2) {
			fields[c].Type = t
		} else if column.Type != "binary" && r.OneIn(8) {
			fields[c].Type = arrow.BinaryTypes.String
		}
	}
	return writeArrow(fields, columns, rows, 1+len(rows)/r.UpTo(4))
}

func writeArrow(fields []arrow.Field, columns []Column, rows []Row, batchRows int) ([]byte, error) {
	var out bytes.Buffer
	b := array.NewRecordBuilder(memory.DefaultAllocator, arrow.NewSchema(fields, nil))
	w := ipc.NewWriter(&out, ipc.WithSchema(b.Schema()))
	for batch := range slices.Chunk(rows, batchRows) {
		for _, row := range batch {
			for c, v := range row {
				if err := appendArrow(b.Field(c), columns[c], v); err != nil {
					return nil, err
				}
			}
		}
		if err := w.Write(b.NewRecordBatch()); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return out.Bytes(), err
}

func appendArrow(to array.Builder, c Column, v Value) error {
	if v == nil {
		to.AppendNull()
		return nil
	}
	switch b := to.(type) {
	case *array.BooleanBuilder:
		b.Append(v.(bool))
	case *array.Int32Builder:
		b.Append(int32(v.(int64)))
	case *array.Int64Builder:
		b.Append(v.(int64))
	case *array.Float32Builder:
		b.Append(float32(v.(float64)))
	case *array.Float64Builder:
		b.Append(v.(float64))
	case *array.Decimal128Builder:
		b.Append(v.(decimal128.Num))
	case *array.Date32Builder:
		b.Append(arrow.Date32(v.(int64)))
	case *array.TimestampBuilder:
		b.Append(arrow.Timestamp(v.(int64)))
	case *extensions.UUIDBuilder:
		b.AppendBytes([16]byte([]byte(v.(string))))
	case *array.BinaryBuilder:
		b.AppendString(v.(string))
	case *array.BinaryDictionaryBuilder:
		return b.AppendString(v.(string))
	case *array.StructBuilder:
		b.Append(true)
		return appendMembers(b.FieldBuilder, c, v)
	case *array.ListBuilder:
		b.Append(true)
		return appendMembers(func(int) array.Builder { return b.ValueBuilder() }, c, v)
	case *array.MapBuilder:
		b.Append(true)
		return appendMembers(func(f int) array.Builder { return []array.Builder{b.KeyBuilder(), b.ItemBuilder()}[f] }, c, v)
	default:
		to.(array.StringLikeBuilder).Append(c.Text(v))
	}
	return nil
}

func appendMembers(to func(field int) array.Builder, c Column, v Value) (err error) {
	fields := c.Fields()
	for i, member := range c.members(v) {
		err = errors.Join(err, appendArrow(to(i%len(fields)), fields[i%len(fields)], member))
	}
	return err
}

// FromArrow reads a whole IPC stream that has exactly these columns.
func FromArrow(columns []Column, body []byte) (rows []Row, err error) {
	if !bytes.HasSuffix(body, []byte("\xff\xff\xff\xff\x00\x00\x00\x00")) {
		return nil, errors.New("the stream lacks its end")
	}
	r, err := ipc.NewReader(bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(r.Schema().Fields(), columns, func(f arrow.Field, c Column) bool {
		return f.Name == c.Name && f.Nullable != c.Required && arrow.TypeEqual(f.Type, c.arrowType())
	}) {
		return nil, fmt.Errorf("got %v, want %v", r.Schema(), columns)
	}
	for r.Next() {
		batch := r.RecordBatch()
		for i := range int(batch.NumRows()) {
			row := make(Row, len(columns))
			for c := range row {
				row[c] = arrowValue(batch.Column(c), i)
			}
			rows = append(rows, row)
		}
	}
	return rows, r.Err()
}

func arrowValue(from arrow.Array, i int) Value {
	if from.IsNull(i) {
		return nil
	}
	var members []Value
	switch a := from.(type) {
	case *array.Struct:
		for f := range a.NumField() {
			members = append(members, arrowValue(a.Field(f), i))
		}
		return structOf(members)
	case *array.Map:
		for entry, end := a.ValueOffsets(i); entry < end; entry++ {
			members = append(members, arrowValue(a.Keys(), int(entry)), arrowValue(a.Items(), int(entry)))
		}
		return chain(members)
	case *array.List:
		for entry, end := a.ValueOffsets(i); entry < end; entry++ {
			members = append(members, arrowValue(a.ListValues(), int(entry)))
		}
		return chain(members)
	case *array.Boolean:
		return a.Value(i)
	case *array.Int32:
		return int64(a.Value(i))
	case *array.Int64:
		return a.Value(i)
	case *array.Float32:
		return float64(a.Value(i))
	case *array.Float64:
		return a.Value(i)
	case *array.Decimal128:
		return a.Value(i)
	case *array.Date32:
		return int64(a.Value(i))
	case *array.Timestamp:
		return int64(a.Value(i))
	case *extensions.UUIDArray:
		id := a.Value(i)
		return string(id[:])
	case *array.Binary:
		return string(a.Value(i))
	default:
		return string([]byte(a.(*array.String).Value(i)))
	}
}
