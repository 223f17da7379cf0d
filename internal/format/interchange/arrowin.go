package interchange

import (
	"encoding/binary"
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
	reader, err := readInPlace(body, allocator)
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
	run     run
	byID    bool // A struct's fields are matched by their ids in Parquet, and not by their names.
	blurs   bool // see Value.Blurred
}

func (in *arrowInput) addBatch(batch arrow.RecordBatch) error {
	if batch.NumRows() > in.left {
		return ErrTooLarge
	}
	adders := make([]adder, batch.NumCols())
	for c, values := range batch.Columns() {
		adders[c] = in.adderFor(in.targets[c], values)
	}
	copiers, all, step := in.runCopiers(batch), int(batch.NumRows()), in.builder.RunRows()
	for lo := 0; lo < all; lo += step {
		hi := min(lo+step, all)
		if copiers != nil && in.addRun(batch, copiers, lo, hi-lo) {
			continue
		}
		for i := lo; i < hi; i++ {
			in.row++
			if err := in.addRow(adders, i); err != nil {
				return fmt.Errorf("row %d: %w", in.row, err)
			}
		}
	}
	return nil
}

func (in *arrowInput) addRow(adders []adder, i int) error {
	b, targets := in.builder, in.targets[:len(adders)]
	for c, add := range adders {
		if err := in.charge(add(b.Slot(max(targets[c].column, 0)), i)); err != nil {
			return err
		}
	}
	return in.builder.EndRow()
}

// charge counts a value, unless it has failed with err.
func (in *arrowInput) charge(err error) error {
	if in.left--; err == nil && in.left < 0 {
		return ErrTooLarge
	}
	return err
}

// adder gives a slot its value from a row of an array.
type adder func(to rows.Slot, row int) error

// adderFor's result ignores the slot if the values go to no column.
func (in *arrowInput) adderFor(to target, values arrow.Array) adder {
	switch to.column {
	case rows.Discarded:
		return func(rows.Slot, int) error { return nil }
	case rows.Rescued:
		name := []byte(to.name)
		return func(_ rows.Slot, i int) error { return in.rescue(name, values, i) }
	}
	return in.valueAdder(in.schema[to.column].Type, values)
}

// valueAdder looks at the types once for a whole batch. Values that are as the column keeps them
// are copied, and the others go through add.
func (in *arrowInput) valueAdder(t table.Type, values arrow.Array) adder {
	copyValue := in.copierFor(t, values)
	switch {
	case copyValue == nil:
		return func(to rows.Slot, i int) error { return in.add(to, values, i) }
	case len(values.NullBitmapBytes()) == 0:
		return copyValue
	}
	emptied := in.blurs && repeatsStructs(t)
	return func(to rows.Slot, i int) error {
		if !values.IsNull(i) {
			return copyValue(to, i)
		} else if emptied {
			return to.End()
		}
		return nil
	}
}

// copierFor returns nil if the values must be converted. Its result is not for nulls.
func (in *arrowInput) copierFor(t table.Type, values arrow.Array) adder {
	if t.IsNested() {
		return in.nestedAdder(t, values)
	}
	whole := t.Primitive == table.Int || t.Primitive == table.Long
	switch a := values.(type) {
	case *array.Int32:
		if whole {
			return func(to rows.Slot, i int) error { return to.Int(int64(a.Value(i))) }
		}
	case *array.Int64:
		if whole {
			return func(to rows.Slot, i int) error { return to.Int(a.Value(i)) }
		}
	case *array.Date32:
		if t.Primitive == table.Date {
			return func(to rows.Slot, i int) error { return to.Int(int64(a.Value(i))) }
		}
	case *array.Timestamp:
		if from, _ := a.DataType().(*arrow.TimestampType); takesTimes(t.Primitive, from) {
			return func(to rows.Slot, i int) error { return to.Int(microseconds(int64(a.Value(i)), from.Unit)) }
		}
	case *array.Float64:
		if t.Primitive == table.Double {
			return func(to rows.Slot, i int) error { return to.Float(a.Value(i)) }
		}
	case *array.Decimal128:
		if from, _ := a.DataType().(*arrow.Decimal128Type); t.Primitive == table.Decimal && int(from.Scale) == t.Scale {
			unscaled := make([]byte, arrow.Decimal128SizeBytes)
			return func(to rows.Slot, i int) error {
				binary.BigEndian.PutUint64(unscaled, uint64(a.Value(i).HighBits()))
				binary.BigEndian.PutUint64(unscaled[8:], a.Value(i).LowBits())
				if to.Bytes(unscaled) == nil {
					return nil
				}
				return in.add(to, values, i) // whose error shows the number
			}
		}
	case interface{ Value(int) string }:
		if t.Primitive == table.String {
			return func(to rows.Slot, i int) error {
				in.text = append(in.text[:0], a.Value(i)...)
				in.left -= int64(len(in.text))
				return to.Bytes(in.text)
			}
		}
	}
	return nil
}

// add converts one value, if that loses nothing that the column could have kept.
func (in *arrowInput) add(to rows.Slot, values arrow.Array, i int) error {
	if isNull(values, i) {
		return nil
	}
	kind := to.Type().Primitive
	switch a := values.(type) {
	case *array.Dictionary:
		return in.add(to, a.Dictionary(), a.GetValueIndex(i))
	case array.ExtensionArray:
		if _, isUUID := a.(*extensions.UUIDArray); isUUID && kind == table.String {
			return to.Text([]byte(a.ValueStr(i))) // and not its 16 bytes, which may happen to be UTF-8
		}
		return in.add(to, a.Storage(), i)
	case interface{ Value(int) string }:
		in.left -= int64(len(a.Value(i)))
		in.text = append(in.text[:0], a.Value(i)...)
		return AddText(to, in.text)
	case interface{ Value(int) []byte }:
		in.left -= int64(len(a.Value(i)))
		if kind == table.Binary || kind == table.UUID || kind == table.String || kind == table.JSON {
			return to.Bytes(a.Value(i))
		}
	case *array.Boolean:
		if kind == table.Boolean {
			return to.Text(strconv.AppendBool(in.text[:0], a.Value(i)))
		}
	case *array.Date32:
		if kind == table.Date {
			return to.Int(int64(a.Value(i)))
		}
	case *array.Date64:
		if kind == table.Date {
			return to.Int(floorDiv(int64(a.Value(i)), 24*60*60*1000))
		}
	case *array.Timestamp:
		if t, _ := a.DataType().(*arrow.TimestampType); takesTimes(kind, t) {
			return to.Int(microseconds(int64(a.Value(i)), t.Unit))
		}
	case *array.Struct, array.ListLike:
		if add := in.nestedAdder(to.Type(), values); add != nil { // It was in a dictionary or an extension.
			return add(to, i)
		}
		if kind == table.JSON {
			return in.addAsJSON(to, values, i)
		}
	default:
		if to.Type().IsTime() && to.Unit() != 0 {
			kind = table.Decimal
		}
		if text, ok := appendNumber(in.text[:0], values, i, kind); ok {
			in.text = text
			return to.Text(text)
		}
	}
	return table.Invalidf("column %q is %s, and cannot take Arrow's %s", to.Name(), to.Type(), values.DataType())
}

func (in *arrowInput) addAsJSON(to rows.Slot, values arrow.Array, i int) (err error) {
	if in.text, err = in.appendJSON(in.text[:0], values, i); err != nil {
		return err
	}
	return to.Text(in.text)
}

// rescue leaves out a null.
func (in *arrowInput) rescue(name []byte, values arrow.Array, i int) (err error) {
	if in.text, err = in.appendJSON(in.text[:0], values, i); err != nil {
		return fmt.Errorf("the field %.64q cannot be rescued: %w", name, err)
	} else if string(in.text) == "null" {
		return nil
	}
	return in.builder.Rescue(name, in.text)
}

// spell returns a flat value that is not null as a read of a column of its type would, and whether JSON has it in quotes.
func spell(values arrow.Array, i int) (text string, quoted bool, _ error) {
	switch a := values.(type) {
	case *extensions.UUIDArray, *array.Date32, *array.Date64, interface{ Value(int) string }, interface{ Value(int) []byte }:
		return values.ValueStr(i), true, nil
	case array.ExtensionArray:
		return spell(a.Storage(), i)
	case *array.Timestamp:
		t, _ := a.DataType().(*arrow.TimestampType)
		if text = a.Value(i).ToTime(t.Unit).Format(time.RFC3339Nano); t.TimeZone == "" {
			text = strings.TrimSuffix(text, "Z")
		}
		return text, true, nil
	case *array.Boolean, *array.Float32, *array.Float64:
		return values.ValueStr(i), false, nil
	}
	number, ok := appendNumber(nil, values, i, table.Decimal)
	if !ok {
		return "", false, table.Invalidf("Arrow's %s has no spelling in JSON", values.DataType())
	}
	return string(number), !arrow.IsInteger(values.DataType().ID()), nil
}

// takesTimes reports whether a column can take t. A time without a zone names no instant, so it is no timestamptz.
func takesTimes(kind table.Primitive, t *arrow.TimestampType) bool {
	return kind == table.Timestamp && !HasOtherZone(t) || kind == table.Timestamptz && t.TimeZone != ""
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
	if unit == arrow.Microsecond {
		return t
	}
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
