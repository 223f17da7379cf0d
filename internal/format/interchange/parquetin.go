package interchange

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/apache/arrow-go/v18/parquet/schema"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	maxFooterSize = 8 << 20
	// A row group's columns are read side by side, so a page of each is in memory at once.
	maxGroupMemory = 128 << 20
	// maxRowSize is checked before a row is copied: a dictionary lets every column repeat one huge value.
	maxRowSize = 32 << 20
	// valuesAtOnce is how many of a column's values are decoded together.
	valuesAtOnce = 256
)

// Value is one value of a row. Number and Bytes are as in a rows.Vector, with a float as its 64 bits, and a nested value as its JSON.
type Value struct {
	Present bool
	Number  int64
	Bytes   []byte
	// Blurred, unless it is nil, is a nested value as PyIceberg reads it: with each list or map of structs that is null made empty.
	Blurred []byte
}

// AddRow gives b a row from ReadParquet, which it checks like any other.
func AddRow(b *rows.Builder, columns table.Schema, row []Value) (err error) {
	for i, v := range row {
		switch p := columns[i].Type.Primitive; {
		case !v.Present:
		case columns[i].Type.IsNested():
			err = b.Text(i, v.Bytes)
		case p == table.Float || p == table.Double:
			err = b.Float(i, math.Float64frombits(uint64(v.Number)))
		case v.Bytes != nil:
			err = b.Bytes(i, v.Bytes)
		default:
			err = b.Int(i, v.Number)
		}
		if err != nil {
			return err
		}
	}
	return b.EndRow()
}

// ParquetOptions says what ReadParquet takes besides the columns.
type ParquetOptions struct {
	// Ignore reports whether a file may have a column with this id that is not asked for. It may be nil.
	Ignore func(table.FieldID) bool
	// CheckName may refuse the file for the name that it gives to a column that is asked for. It may be nil.
	CheckName func(string) error
	// Own says that Turntable wrote the file, so that its footer and any encoding are safe to decode.
	Own bool
	// Interrupt is called before each piece of the file is read, since any number of pages may lie between
	// two rows. Its error ends the reading, and is returned. It may be nil.
	Interrupt func() error
}

// ReadParquet reads a file that an Iceberg engine wrote, and calls each with every row, which is valid only
// during that call. Columns are found by their field ids. Those that the file lacks are null.
// A file that is at fault gives a table.ErrInvalid.
func ReadParquet(body []byte, columns table.Schema, options ParquetOptions, each func([]Value) error) (err error) {
	in := parquetInput{ParquetOptions: options, columns: columns}
	inLibrary := true // which panics on much bad input, and then each must not be blamed, nor its panics hidden
	defer func() {
		if !inLibrary {
			return
		}
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
		if in.allocator.left < 0 {
			err = fmt.Errorf("a row group needs over %d MiB to be read", maxGroupMemory>>20)
		}
		if in.interruption != nil {
			err = in.interruption
		} else if err != nil {
			err = table.Invalidf("it is no Parquet file that this table can take: %.300v", err.Error())
		}
	}()
	if err := in.open(body); err != nil {
		return err
	}
	row := make([]Value, len(columns))
	for g := range in.file.NumRowGroups() {
		group := in.file.RowGroup(g)
		readers, err := in.openGroup(g)
		if err != nil {
			return err
		}
		for range group.NumRows() {
			if err := readRow(row, readers); err != nil {
				return err
			}
			inLibrary = false
			if err := each(row); err != nil {
				return err
			}
			inLibrary = true
		}
	}
	return nil
}

type parquetInput struct {
	ParquetOptions
	columns   table.Schema
	places    []int // for each of the file's columns, the table's, or -1
	file      *file.Reader
	arrow     *pqarrow.FileReader
	allocator boundedAllocator

	unclaimed    int64 // how many of the file's bytes no column chunk has claimed so far
	interruption error
}

// interruptible is the file as the library sees it.
type interruptible struct {
	*bytes.Reader
	in *parquetInput
}

func (r interruptible) ReadAt(p []byte, offset int64) (int, error) {
	if in := r.in; in.Interrupt != nil && in.interruption == nil {
		in.interruption = in.Interrupt()
	}
	if r.in.interruption != nil {
		return 0, r.in.interruption
	}
	return r.Reader.ReadAt(p, offset)
}

func (in *parquetInput) open(body []byte) error {
	end := len(body) - len("SIZEPAR1")
	if end < 0 || !bytes.HasSuffix(body, []byte("PAR1")) {
		return errors.New("it does not end with PAR1")
	}
	size := int(binary.LittleEndian.Uint32(body[end:]))
	if size > min(end, maxFooterSize) {
		return errors.New("its footer is too large")
	}
	footer := body[end-size : end]
	var err error
	if !in.Own {
		footer, err = rows.CheckedFooter(footer)
	}
	if err != nil {
		return err
	}
	meta, err := metadata.NewFileMetaData(footer, nil)
	if err != nil {
		return err
	}
	meta.SetSourceFileSize(int64(len(body)))
	properties := parquet.NewReaderProperties(&in.allocator)
	properties.BufferedStreamEnabled = true // or each column would copy as much of the file as it claims
	in.unclaimed = int64(len(body))
	in.file, err = file.NewParquetReader(interruptible{bytes.NewReader(body), in}, file.WithMetadata(meta), file.WithReadProps(properties))
	if err != nil {
		return err
	}
	if in.arrow, err = pqarrow.NewFileReader(in.file, pqarrow.ArrowReadProperties{}, lendingAllocator{&in.allocator}); err != nil {
		return err
	}
	return in.findPlaces()
}

func (in *parquetInput) findPlaces() error {
	for i := range in.arrow.Manifest.Fields {
		c := in.file.MetaData().Schema.Root().Field(i)
		id := table.FieldID(c.FieldID())
		place := in.columns.Field(id)
		var err error
		switch {
		case id <= 0 || place < 0 && (in.Ignore == nil || !in.Ignore(id)):
			return fmt.Errorf("its column %q has no field id of the table's", c.Name())
		case place < 0:
		case slices.Contains(in.places, place):
			return fmt.Errorf("it has the column %q twice", in.columns[place].Name)
		default:
			if err = in.checkField(in.columns[place], &in.arrow.Manifest.Fields[i]); err == nil && in.CheckName != nil {
				err = in.CheckName(c.Name())
			}
		}
		if err != nil {
			return err
		}
		in.places = append(in.places, place)
	}
	return nil
}

// storedAs reports whether Iceberg stores a column of type t like c, or did before it was widened.
func storedAs(t table.Type, c *schema.Column) bool {
	physical, types := c.PhysicalType(), parquet.Types
	plain := c.LogicalType().IsNone()
	switch logical := c.LogicalType().(type) {
	case schema.IntLogicalType:
		plain = logical.IsSigned()
	case schema.StringLogicalType, schema.JSONLogicalType, schema.UUIDLogicalType:
		plain = true
	case schema.DateLogicalType:
		return t.Primitive == table.Date && physical == types.Int32
	case schema.TimestampLogicalType:
		zoned := logical.IsAdjustedToUTC()
		return physical == types.Int64 && logical.TimeUnit() == schema.TimeUnitMicros &&
			(zoned && t.Primitive == table.Timestamptz || !zoned && t.Primitive == table.Timestamp)
	case schema.DecimalLogicalType:
		return t.Primitive == table.Decimal && int(logical.Scale()) == t.Scale &&
			(physical == types.Int32 || physical == types.Int64 || physical == types.FixedLenByteArray && c.TypeLength() <= 16)
	}
	switch p := t.Primitive; physical {
	case types.Boolean:
		return plain && p == table.Boolean
	case types.Int32:
		return plain && (p == table.Int || p == table.Long)
	case types.Int64:
		return plain && p == table.Long
	case types.Float:
		return plain && (p == table.Float || p == table.Double)
	case types.Double:
		return plain && p == table.Double
	case types.ByteArray:
		return plain && (p == table.String || p == table.JSON || p == table.Binary)
	default:
		return plain && p == table.UUID && physical == types.FixedLenByteArray && c.TypeLength() == 16
	}
}

// columnReader sets a Value to its column's next one.
type columnReader func(*Value) error

// openGroup returns a reader for each of the table's columns that the file has.
func (in *parquetInput) openGroup(group int) (_ []columnReader, err error) {
	in.allocator.left = maxGroupMemory
	buffers := &sync.Pool{New: func() any { return memory.NewResizableBuffer(&in.allocator) }}
	readers := make([]columnReader, len(in.columns))
	for i, place := range in.places {
		if place < 0 {
			continue
		}
		if in.columns[place].Type.IsNested() {
			if readers[place], err = in.nestedReader(group, i, in.columns[place]); err != nil {
				return nil, err
			}
			continue
		}
		leaf := in.arrow.Manifest.Fields[i].ColIndex
		pages, err := in.vetPages(in.file.RowGroup(group), leaf)
		if err != nil {
			return nil, err
		}
		//nolint:staticcheck // It is the only way to see a page before it is decoded.
		chunk := file.NewColumnReader(in.file.MetaData().Schema.Column(leaf), pages, &in.allocator, buffers)
		readers[place] = readerOf(chunk)
		if in.columns[place].Type.Primitive == table.Decimal {
			readers[place] = asDecimals(readers[place])
		}
	}
	return readers, nil
}

func readRow(row []Value, readers []columnReader) error {
	size := 0
	for i, read := range readers {
		if read == nil {
			continue
		}
		if err := read(&row[i]); err != nil {
			return err
		}
		size += len(row[i].Bytes)
	}
	if size > maxRowSize {
		return fmt.Errorf("a row has over %d MiB", maxRowSize>>20)
	}
	return nil
}

func readerOf(chunk file.ColumnChunkReader) columnReader {
	number := func(n int64) Value { return Value{Present: true, Number: n} }
	float := func(f float64) Value { return number(int64(math.Float64bits(f))) }
	text := func(b []byte) Value {
		if b == nil {
			b = []byte{}
		}
		return Value{Present: true, Bytes: b}
	}
	switch c := chunk.(type) {
	case *file.BooleanColumnChunkReader:
		return readValues(c, func(b bool) Value {
			if b {
				return number(1)
			}
			return number(0)
		})
	case *file.Int32ColumnChunkReader:
		return readValues(c, func(n int32) Value { return number(int64(n)) })
	case *file.Int64ColumnChunkReader:
		return readValues(c, number)
	case *file.Float32ColumnChunkReader:
		return readValues(c, func(f float32) Value { return float(float64(f)) })
	case *file.Float64ColumnChunkReader:
		return readValues(c, float)
	case *file.ByteArrayColumnChunkReader:
		return readValues(c, func(b parquet.ByteArray) Value { return text(b) })
	default:
		return readValues(chunk.(*file.FixedLenByteArrayColumnChunkReader), func(b parquet.FixedLenByteArray) Value { return text(b) })
	}
}

type typedChunk[T any] interface {
	file.ColumnChunkReader
	ReadBatchInPage(size int64, values []T, definitions, repetitions []int16) (total int64, present int, err error)
}

// readValues copies no bytes: a batch ends with its page, and the next is read only once it is used up.
func readValues[T any](chunk typedChunk[T], convert func(T) Value) columnReader {
	allValues, allLevels := make([]T, valuesAtOnce), make([]int16, valuesAtOnce)
	values, levels := allValues[:0], allLevels[:0]
	present := chunk.Descriptor().MaxDefinitionLevel()
	return func(v *Value) error {
		if len(levels) == 0 {
			total, n, err := chunk.ReadBatchInPage(valuesAtOnce, allValues, allLevels, nil)
			if err != nil || total == 0 {
				return fmt.Errorf("column %q: %w", chunk.Descriptor().Name(), cmp.Or(err, chunk.Err(), io.ErrUnexpectedEOF))
			}
			values, levels = allValues[:n], allLevels[:total]
		}
		*v = Value{}
		if levels[0] == present {
			*v, values = convert(values[0]), values[1:]
		}
		levels = levels[1:]
		return nil
	}
}

// asDecimals turns each of the forms in which a decimal may be stored into 16 bytes.
func asDecimals(read columnReader) columnReader {
	var small [8]byte
	var wide [16]byte
	return func(v *Value) error {
		if err := read(v); err != nil || !v.Present {
			return err
		}
		if v.Bytes == nil {
			v.Bytes = binary.BigEndian.AppendUint64(small[:0], uint64(v.Number))
		}
		for i := range wide {
			wide[i] = byte(int8(v.Bytes[0]) >> 7)
		}
		copy(wide[len(wide)-len(v.Bytes):], v.Bytes)
		v.Number, v.Bytes = 0, wide[:]
		return nil
	}
}
