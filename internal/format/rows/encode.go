package rows

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"
	"slices"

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

// groupEncoder writes batches as Parquet files of one row group each, and keeps its memory from one to the next.
type groupEncoder struct {
	output bytes.Buffer
	values []parquet.Value
	set    keySet
	keys   []uint64
	last   usedWriter
	yield  func() // if set, is called before each page
}

// usedWriter is a writer that has finished a file, and what it was made for.
type usedWriter struct {
	writer     *parquet.GenericWriter[any]
	schema     table.Schema
	repetitive []int
}

// columnWriterBytes is about what the library allocates for a column before it has any value.
const columnWriterBytes = 10 << 10

// held is about how many bytes e keeps, apart from a small batch's writer.
func (e *groupEncoder) held() int {
	return e.output.Cap() + 8*(cap(e.keys)+cap(e.set.slots)) + 4*cap(e.set.rows) + 24*max(cap(e.values)-2*pageRows, 0)
}

// nodeMaker makes a Parquet schema, with a dictionary for the leaves listed in repetitive.
type nodeMaker struct {
	repetitive []int
	leaves     int
}

func (m *nodeMaker) record(s table.Schema) (r record) {
	for _, c := range s {
		node := m.node(c)
		if !c.Required {
			node = parquet.Optional(node)
		}
		r.fields = append(r.fields, field{parquet.FieldID(node, int(c.ID)), c.Name})
	}
	return r
}

func (m *nodeMaker) node(c table.Column) parquet.Node {
	switch inner := m.record(c.Type.Fields()); c.Type.Primitive {
	case table.Struct:
		return inner
	case table.List:
		return parquet.List(inner.fields[0])
	case table.Map:
		return parquet.Map(inner.fields[0], inner.fields[1])
	default:
	}
	switch m.leaves++; {
	case isLineage(c.ID):
		return parquet.Encoded(leaf(c.Type), &parquet.DeltaBinaryPacked)
	case slices.Contains(m.repetitive, m.leaves-1):
		return parquet.Encoded(leaf(c.Type), &parquet.RLEDictionary)
	}
	return parquet.Encoded(leaf(c.Type), &parquet.Plain)
}

func newWriter(w io.Writer, s table.Schema, repetitive []int, options ...parquet.WriterOption) *parquet.GenericWriter[any] {
	nodes := nodeMaker{repetitive: repetitive}
	return parquet.NewGenericWriter[any](w, append(options,
		parquet.NewSchema("table", nodes.record(s)),
		parquet.DataPageVersion(1),
		parquet.DataPageStatistics(false),
		parquet.DeprecatedDataPageStatistics(false),
		// The library allocates this much for each column at once. encode cuts the pages itself.
		parquet.PageBufferSize(256),
		parquet.WriteBufferSize(0),
		&parquet.WriterConfig{CreatedBy: "turntable version 1"},
	)...)
}

// writerFor returns a writer to e.output. Making one is a third of a small checkpoint's work, so the
// writer of a small batch is used again for the next that has the same columns and dictionaries.
func (e *groupEncoder) writerFor(b *Batch, paths []leafPath, repetitive []int) (w *parquet.GenericWriter[any], mayKeep bool) {
	var skipped []parquet.WriterOption
	for _, path := range paths {
		// As a bound, a long value would be copied several times over, only to be dropped.
		if path.leaf().hasLong() {
			skipped = append(skipped, parquet.SkipPageBounds(path.names()...))
		}
	}
	last := e.last
	e.last = usedWriter{}
	e.output.Reset()
	mayKeep = skipped == nil && b.size()+len(paths)*columnWriterBytes <= OrdinaryBytes/2
	if mayKeep && last.writer != nil && slices.Equal(last.schema, b.Schema) && slices.Equal(last.repetitive, repetitive) {
		last.writer.Reset(&e.output)
		return last.writer, true
	}
	return newWriter(&e.output, b.Schema, repetitive, append(skipped, parquet.Compression(compression))...), mayKeep
}

// encode returns b as a file, which is valid until the next call, and that file's footer.
func (e *groupEncoder) encode(b *Batch, repetitive ...int) ([]byte, *format.FileMetaData, error) {
	paths := b.leafPaths()
	writer, mayKeep := e.writerFor(b, paths, repetitive)
	defer func() { clear(e.values[:cap(e.values)]) }() // they point into b
	for c, column := range writer.ColumnWriters() {
		for lo := 0; lo < b.Rows; lo += pageRows {
			if e.yield != nil {
				e.yield()
			}
			n := min(pageRows, b.Rows-lo)
			if path := paths[c]; len(path) > 1 {
				e.values = path.appendValues(e.values[:0], lo, lo+n, 0)
			} else {
				e.values = slices.Grow(e.values[:0], n)[:n]
				path[0].toValues(e.values, lo, path[0].column.Required)
			}
			_, err := column.WriteRowValues(e.values)
			if err == nil {
				err = column.Flush()
			}
			if err != nil {
				return nil, nil, fmt.Errorf("encoding column %q: %w", paths[c][0].column.Name, err)
			}
		}
	}
	if err := writer.Close(); err != nil {
		return nil, nil, fmt.Errorf("encoding Parquet: %w", err)
	}
	if mayKeep {
		e.last = usedWriter{writer, b.Schema, repetitive}
	}
	footer, err := footerOf(e.output.Bytes())
	if err != nil {
		return nil, nil, err
	}
	meta, err := newThriftReader().readFooter(footer)
	return e.output.Bytes(), meta, err
}

// toValues fills dst with the rows from lo on.
func (v *Vector) toValues(dst []parquet.Value, lo int, required bool) {
	if required {
		v.makeValues(dst, lo)
		return
	}
	clear(dst) // to nulls
	nulls := v.nulls[lo:][:len(dst)]
	for end := 0; end < len(dst); {
		for end < len(dst) && nulls[end] {
			end++
		}
		start := end
		if end += slices.Index(nulls[start:], true); end < start {
			end = len(dst)
		}
		run := dst[start:end]
		v.makeValues(run, lo+start)
		for i := range run {
			run[i] = run[i].Level(0, 1, 0) // a column's writer looks only at the definition level
		}
	}
}

// makeValues takes rows that are not null. A parquet.Value is slow to return or to copy,
// so each type has a loop that makes them in place.
func (v *Vector) makeValues(dst []parquet.Value, lo int) {
	switch kind, width := storage(v.Type); {
	case kind == parquet.ByteArray:
		for i := range dst {
			dst[i] = parquet.ByteArrayValue(v.Bytes(lo + i))
		}
	case hasBytes(v.Type):
		for i := range dst {
			dst[i] = fixedValue(v.Bytes(lo+i), kind, width)
		}
	case kind == parquet.Boolean:
		for i := range dst {
			dst[i] = parquet.BooleanValue(v.Int(lo+i) != 0)
		}
	case kind == parquet.Float:
		for i := range dst {
			dst[i] = parquet.FloatValue(float32(v.Float(lo + i)))
		}
	case kind == parquet.Double:
		for i := range dst {
			dst[i] = parquet.DoubleValue(v.Float(lo + i))
		}
	case kind == parquet.Int32:
		for i := range dst {
			dst[i] = parquet.Int32Value(int32(v.Int(lo + i)))
		}
	default:
		for i := range dst {
			dst[i] = parquet.Int64Value(v.Int(lo + i))
		}
	}
}

// fixedValue takes the 16 bytes of a uuid or a decimal.
func fixedValue(b []byte, kind parquet.Kind, width int) parquet.Value {
	switch n := int64(binary.BigEndian.Uint64(b[8:])); kind {
	case parquet.Int32:
		return parquet.Int32Value(int32(n))
	case parquet.Int64:
		return parquet.Int64Value(n)
	default:
		return parquet.FixedLenByteArrayValue(b[wideSize-width:])
	}
}
