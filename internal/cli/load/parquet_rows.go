package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
)

// A run is the rows that are decoded together: about runSize bytes, and at most runRows.
const runSize, runRows = 1 << 20, 2048

// DuckDB takes the steps between 32-bit integers in 64 bits, and so may write them with 33, which Parquet forbids.
var errWideDeltas = errors.New("its 32-bit integers are stored in steps of over 32 bits, which cannot be read here. " +
	"Write the file again with the column as a BIGINT, or without DuckDB's PARQUET_VERSION v2")

// Arrow's library has no decoder for these. Spark stores a decimal of over 18 digits so, once its dictionary is full.
var errFixedDeltas = errors.New("its values have a fixed length and the encoding DELTA_BYTE_ARRAY, which cannot be read here. " +
	"Write the file again without parquet.writer.version=v2")

// runReader reads one row group at a time, so that a column which ends early can't put values beside the wrong rows.
type runReader struct {
	source  *pageSource
	file    *pqarrow.FileReader
	columns []*pqarrow.ColumnReader
	groups  int   // that have been opened
	left    int64 // rows in the open one
}

func newRunReader(r io.ReaderAt, size int64, f *footer) (*runReader, error) {
	properties := parquet.NewReaderProperties(memory.DefaultAllocator)
	properties.BufferedStreamEnabled = true // or a whole row group would be in memory
	source := &pageSource{file: r}
	stored, err := file.NewParquetReader(io.NewSectionReader(source, 0, size), file.WithMetadata(f.bare), file.WithReadProps(properties))
	if err != nil {
		return nil, err
	}
	reader, err := pqarrow.NewFileReader(stored, pqarrow.ArrowReadProperties{BatchSize: runRows}, memory.DefaultAllocator)
	return &runReader{source: source, file: reader}, err
}

// next binds the columns to the next run, and returns its length, or io.EOF.
func (r *runReader) next(columns []parquetColumn) (int, error) {
	meta := r.file.ParquetReader().MetaData()
	for r.left <= 0 {
		if r.groups == meta.NumRowGroups() {
			return 0, io.EOF
		}
		if err := r.openGroup(); err != nil {
			return 0, err
		}
	}
	group := meta.RowGroups[r.groups-1]
	rows := min(r.left, runRows, 1+runSize/max(1, group.TotalByteSize/group.NumRows))
	for i, column := range r.columns {
		values, err := readRun(column, rows)
		if err != nil {
			return 0, fmt.Errorf("column %q: %w", columns[i].name, err)
		}
		columns[i].bind(values)
	}
	r.left -= rows
	return int(rows), nil
}

func readRun(column *pqarrow.ColumnReader, rows int64) (arrow.Array, error) {
	values, err := column.NextBatch(rows)
	switch {
	case err != nil && strings.Contains(err.Error(), "exceeds decoder width"):
		return nil, errWideDeltas
	case err != nil:
		return nil, err
	case int64(values.Len()) < rows:
		return nil, io.EOF
	case len(values.Chunks()) == 1:
		return values.Chunk(0), nil
	}
	return array.Concatenate(values.Chunks(), memory.DefaultAllocator)
}

func (r *runReader) openGroup() (err error) {
	meta := r.file.ParquetReader().MetaData()
	group := meta.RowGroup(r.groups)
	if r.groups, r.left = r.groups+1, group.NumRows(); r.left <= 0 {
		return nil
	}
	r.source.hidden = nil
	var leaves []int
	for i := range meta.Schema.NumColumns() {
		chunk, err := group.ColumnChunk(i)
		if err == nil && chunk.Type() == parquet.Types.FixedLenByteArray && slices.Contains(chunk.Encodings(), parquet.Encodings.DeltaByteArray) {
			err = errFixedDeltas
		} else if err == nil {
			err = r.source.vet(chunk)
		}
		if leaves = append(leaves, i); err != nil {
			return fmt.Errorf("column %q: %w", meta.Schema.Column(i).Path(), err)
		}
	}
	r.columns, _, err = r.file.GetFieldReaders(context.Background(), leaves, []int{r.groups - 1})
	return err
}

// value is one value as Parquet stores it.
type value struct {
	stored parquet.Type
	number int64 // an integer, or 1 for true
	float  float64
	bytes  []byte
}

func (v value) isNaN() bool { return math.IsNaN(v.float) }

// at returns a value of the present run, which is not null or nested.
func (c *parquetColumn) at(i int) value {
	v := value{stored: c.stored}
	switch a := c.values.(type) {
	case *array.Boolean:
		if a.Value(i) {
			v.number = 1
		}
	case *array.Int32:
		v.number = int64(a.Value(i))
	case *array.Int64:
		v.number = a.Value(i)
	case *array.Float32:
		v.float = float64(a.Value(i))
	case *array.Float64:
		v.float = a.Value(i)
	case *array.Binary:
		v.bytes = a.Value(i)
	case *array.FixedSizeBinary:
		if v.bytes = a.Value(i); c.kind == "float" {
			return value{stored: parquet.Types.Float, float: halfFloat(binary.LittleEndian.Uint16(v.bytes))}
		}
	}
	return v
}

// halfFloat reads a sign, 5 bits of exponent and 10 of fraction. Arrow's float16 gets those below 2^-14 wrong.
func halfFloat(bits uint16) float64 {
	sign, exponent, fraction := 1-2*float64(bits>>15), int(bits>>10&31), float64(bits&1023)
	switch {
	case exponent == 0:
		return sign * math.Ldexp(fraction, -24)
	case exponent < 31:
		return sign * math.Ldexp(1024+fraction, exponent-25)
	case fraction == 0:
		return math.Inf(int(sign))
	}
	return math.NaN()
}
