package interchange

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/extensions"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// ErrTooLarge means that compression, dictionaries or nulls let a small body stand for more than the limit.
var ErrTooLarge = errors.New("the rows are too large once decoded")

// FromArrow parses an IPC stream whose rows come to at most limit bytes.
func FromArrow(schema table.Schema, body []byte, limit int64, options ...rows.Option) (file rows.File, err error) {
	// The library is built to be fast on good input, and panics on much of the rest.
	allocator := &boundedAllocator{left: 2*limit + int64(len(body))}
	defer func() {
		if p := recover(); p != nil {
			err = notArrow(p)
		}
		if allocator.left < 0 {
			err = ErrTooLarge
		}
	}()
	count, err := checkArrowStream(body)
	if err != nil {
		return file, notArrow(err)
	}
	if count > mostArrowRows(body) {
		return file, ErrTooLarge
	}
	reader, err := ipc.NewReader(bytes.NewReader(body), ipc.WithAllocator(allocator))
	if err != nil {
		return file, notArrow(err)
	}
	defer reader.Release()
	names := make([]string, reader.Schema().NumFields())
	for i := range names {
		names[i] = reader.Schema().Field(i).Name
	}
	in := arrowInput{schema: schema, left: limit, builder: rows.NewBuilder(schema, options...)}
	in.targets, err = targetsOf(in.builder, schema, names)
	if err != nil {
		return file, err
	}
	for reader.Next() {
		if err := in.addBatch(reader.RecordBatch()); err != nil {
			return file, err
		}
	}
	if reader.Err() != nil {
		return file, notArrow(reader.Err())
	}
	return in.builder.File()
}

func notArrow(why any) error {
	return table.Invalidf("the body is no Arrow IPC stream that can be read: %.200v", fmt.Sprint(why))
}

// boundedAllocator stops a compressed buffer that claims to be huge. It never gives credit back.
type boundedAllocator struct {
	memory.GoAllocator
	left int64
}

func (a *boundedAllocator) charge(size int) {
	if size < 0 || int64(size) > a.left {
		a.left = -1
		panic(ErrTooLarge)
	}
	a.left -= int64(size)
}

func (a *boundedAllocator) Allocate(size int) []byte {
	a.charge(size)
	return a.GoAllocator.Allocate(size)
}

func (a *boundedAllocator) Reallocate(size int, b []byte) []byte {
	a.charge(size)
	return a.GoAllocator.Reallocate(size, b)
}

type arrowInput struct {
	schema  table.Schema
	targets []target // for each of the stream's columns
	builder *rows.Builder
	row     int
	left    int64 // a value costs 1 and its bytes, if it is a string or binary
	text    []byte
}

func (in *arrowInput) addBatch(batch arrow.RecordBatch) error {
	if batch.NumRows() > in.left {
		return ErrTooLarge
	}
	adders := make([]adder, batch.NumCols())
	for c, values := range batch.Columns() {
		adders[c] = in.adderFor(in.targets[c], values)
	}
	for i := range int(batch.NumRows()) {
		in.row++
		if err := in.addRow(adders, i); err != nil {
			return fmt.Errorf("row %d: %w", in.row, err)
		}
	}
	return nil
}

func (in *arrowInput) addRow(adders []adder, i int) error {
	for _, add := range adders {
		if err := add(i); err != nil {
			return err
		}
		if in.left--; in.left < 0 {
			return ErrTooLarge
		}
	}
	return in.builder.EndRow()
}

// adder gives the builder one column's value from a row of a batch.
type adder func(row int) error

// adderFor looks at the types once for a whole batch. Values that are as the column keeps them
// are copied, and the others go through add.
func (in *arrowInput) adderFor(to target, values arrow.Array) adder {
	column := to.column
	switch column {
	case rows.Discarded:
		return func(int) error { return nil }
	case rows.Rescued:
		name := []byte(to.name)
		return func(i int) error { return in.rescue(name, values, i) }
	}
	copyValue := in.copierFor(column, values)
	switch {
	case copyValue == nil:
		return func(i int) error { return in.add(column, values, i) }
	case len(values.NullBitmapBytes()) == 0:
		return copyValue
	}
	return func(i int) error {
		if values.IsNull(i) {
			return nil
		}
		return copyValue(i)
	}
}

// copierFor returns nil if the values must be converted. Its result is not for nulls.
func (in *arrowInput) copierFor(column int, values arrow.Array) adder {
	b, t := in.builder, in.schema[column].Type
	whole := t.Primitive == table.Int || t.Primitive == table.Long
	switch a := values.(type) {
	case *array.Int32:
		if whole {
			return func(i int) error { return b.Int(column, int64(a.Value(i))) }
		}
	case *array.Int64:
		if whole {
			return func(i int) error { return b.Int(column, a.Value(i)) }
		}
	case *array.Date32:
		if t.Primitive == table.Date {
			return func(i int) error { return b.Int(column, int64(a.Value(i))) }
		}
	case *array.Float64:
		if t.Primitive == table.Double {
			return func(i int) error { return b.Float(column, a.Value(i)) }
		}
	case *array.Decimal128:
		if from, _ := a.DataType().(*arrow.Decimal128Type); t.Primitive == table.Decimal && int(from.Scale) == t.Scale {
			unscaled := make([]byte, arrow.Decimal128SizeBytes)
			return func(i int) error {
				binary.BigEndian.PutUint64(unscaled, uint64(a.Value(i).HighBits()))
				binary.BigEndian.PutUint64(unscaled[8:], a.Value(i).LowBits())
				if b.Bytes(column, unscaled) == nil {
					return nil
				}
				return in.add(column, values, i) // whose error shows the number
			}
		}
	case interface{ Value(int) string }:
		if t.Primitive == table.String {
			return func(i int) error {
				in.text = append(in.text[:0], a.Value(i)...)
				in.left -= int64(len(in.text))
				return b.Bytes(column, in.text)
			}
		}
	}
	return nil
}

// add converts one value, if that loses nothing that the column could have kept.
func (in *arrowInput) add(column int, values arrow.Array, i int) error {
	if values.DataType().ID() == arrow.NULL || values.IsNull(i) {
		return nil
	}
	b, kind := in.builder, in.schema[column].Type.Primitive
	switch a := values.(type) {
	case *array.Dictionary:
		return in.add(column, a.Dictionary(), a.GetValueIndex(i))
	case array.ExtensionArray:
		if _, isUUID := a.(*extensions.UUIDArray); isUUID && kind == table.String {
			return b.Text(column, []byte(a.ValueStr(i))) // and not its 16 bytes, which may happen to be UTF-8
		}
		return in.add(column, a.Storage(), i)
	case interface{ Value(int) string }:
		in.left -= int64(len(a.Value(i)))
		in.text = append(in.text[:0], a.Value(i)...)
		return AddText(b, column, kind, in.text)
	case interface{ Value(int) []byte }:
		in.left -= int64(len(a.Value(i)))
		if kind == table.Binary || kind == table.UUID || kind == table.String || kind == table.JSON {
			return b.Bytes(column, a.Value(i))
		}
	case *array.Boolean:
		if kind == table.Boolean {
			return b.Text(column, strconv.AppendBool(in.text[:0], a.Value(i)))
		}
	case *array.Date32:
		if kind == table.Date {
			return b.Int(column, int64(a.Value(i)))
		}
	case *array.Date64:
		if kind == table.Date {
			return b.Int(column, floorDiv(int64(a.Value(i)), 24*60*60*1000))
		}
	case *array.Timestamp:
		// A time without a zone names no instant, so it is no timestamptz.
		t, _ := a.DataType().(*arrow.TimestampType)
		if kind == table.Timestamp && !HasOtherZone(t) || kind == table.Timestamptz && t.TimeZone != "" {
			return b.Int(column, microseconds(int64(a.Value(i)), t.Unit))
		}
	default:
		if text, ok := appendNumber(in.text[:0], values, i, kind); ok {
			in.text = text
			return b.Text(column, text)
		}
	}
	return table.Invalidf("column %q is %s, and cannot take Arrow's %s", in.schema[column].Name, in.schema[column].Type, values.DataType())
}

// rescue spells a value as a read of a column of its type would, and leaves out a null.
func (in *arrowInput) rescue(name []byte, values arrow.Array, i int) error {
	if values.DataType().ID() == arrow.NULL || values.IsNull(i) {
		return nil
	}
	var text string
	switch a := values.(type) {
	case *array.Dictionary:
		return in.rescue(name, a.Dictionary(), a.GetValueIndex(i))
	case *extensions.UUIDArray, *array.Date32, *array.Date64, interface{ Value(int) string }, interface{ Value(int) []byte }:
		text = values.ValueStr(i)
	case array.ExtensionArray:
		return in.rescue(name, a.Storage(), i)
	case *array.Timestamp:
		t, _ := a.DataType().(*arrow.TimestampType)
		text = a.Value(i).ToTime(t.Unit).Format(time.RFC3339Nano)
		if t.TimeZone == "" {
			text = strings.TrimSuffix(text, "Z")
		}
	case *array.Boolean, *array.Float32, *array.Float64:
		// JSON has no NaN and no infinity, so those are kept as strings.
		if text = values.ValueStr(i); json.Valid([]byte(text)) {
			return in.builder.Rescue(name, []byte(text))
		}
	default:
		number, ok := appendNumber(in.text[:0], values, i, table.Decimal)
		if !ok {
			return table.Invalidf("the field %.64q cannot be rescued from Arrow's %s", name, values.DataType())
		}
		if arrow.IsInteger(values.DataType().ID()) {
			return in.builder.Rescue(name, number)
		}
		text = string(number)
	}
	return in.builder.RescueString(name, []byte(text))
}

// HasOtherZone reports whether t is a time in another zone than UTC. Arrow keeps such a time in
// UTC, so a timestamp column would show another hour than its sender sees.
func HasOtherZone(t arrow.DataType) bool {
	stamp, ok := t.(*arrow.TimestampType)
	return ok && !slices.Contains([]string{"", "UTC", "utc", "Etc/UTC", "GMT", "Z", "+00:00"}, stamp.TimeZone)
}

// appendNumber spells a number, which leaves it to the builder to say whether it fits. A
// whole float fits an integer column: that is what pandas makes of integers with gaps.
func appendNumber(dst []byte, values arrow.Array, i int, kind table.Primitive) ([]byte, bool) {
	switch kind {
	case table.Int, table.Long, table.Float, table.Double, table.Decimal:
	default:
		return nil, false
	}
	switch a := values.(type) {
	case *array.Float32:
		return appendFloat(dst, float64(a.Value(i)), kind)
	case *array.Float64:
		return appendFloat(dst, a.Value(i), kind)
	case *array.Decimal128:
		t, _ := a.DataType().(*arrow.Decimal128Type)
		if t.Scale < 0 || t.Scale > 38 {
			return nil, false
		}
		return AppendDecimal(dst, a.Value(i).BigInt(), int(t.Scale)), true
	}
	if !arrow.IsInteger(values.DataType().ID()) {
		return nil, false
	}
	return append(dst, values.ValueStr(i)...), true
}

// appendFloat gives an integer or a decimal column no float beyond 2^53, which stands for many integers.
func appendFloat(dst []byte, f float64, kind table.Primitive) ([]byte, bool) {
	if math.Abs(f) > 1<<53 {
		return strconv.AppendFloat(dst, f, 'e', -1, 64), kind == table.Float || kind == table.Double
	}
	return strconv.AppendFloat(dst, f, 'f', -1, 64), true
}

// AppendDecimal spells unscaled divided by ten to the scale.
func AppendDecimal(dst []byte, unscaled *big.Int, scale int) []byte {
	divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	return append(dst, new(big.Rat).SetFrac(unscaled, divisor).FloatString(scale)...)
}

// microseconds drops what is finer, and saturates, which the builder then refuses as out of range.
func microseconds(t int64, unit arrow.TimeUnit) int64 {
	if unit == arrow.Nanosecond {
		return floorDiv(t, 1000)
	}
	factor := unit.Multiplier().Microseconds()
	return min(max(t, math.MinInt64/factor), math.MaxInt64/factor) * factor
}

func floorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}
