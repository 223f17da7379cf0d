package load

import (
	"encoding/base64"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/decimal128"
	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/format/interchange"
)

// parquetType is a table type, and the two ways in which a Parquet value gets there.
type parquetType struct {
	kind string
	// text spells a value as the API does. It is nil if no table column can have the type.
	text func(parquet.Value) string
	// native is the Arrow type that holds the values, if they need not go as text.
	native arrow.DataType
}

func typeFor(t parquet.Type) parquetType {
	var logical any
	if t.LogicalType() != nil {
		logical = t.LogicalType().Value
	}
	switch l := logical.(type) {
	case nil:
		return plainTypes[t.Kind()]
	case *format.IntType:
		if l.IsSigned || l.BitWidth < 32 {
			return plainTypes[t.Kind()]
		}
		if l.BitWidth == 32 {
			return parquetType{"long", func(v parquet.Value) string { return fmt.Sprint(v.Uint32()) }, arrow.PrimitiveTypes.Uint32}
		}
		return parquetType{"long", func(v parquet.Value) string { return fmt.Sprint(v.Uint64()) }, arrow.PrimitiveTypes.Uint64}
	case *format.NullType: // it fits a column of any type, and so declares none
		return parquetType{"", func(parquet.Value) string { return "" }, arrow.Null}
	case *format.StringType, *format.EnumType, *format.JsonType:
		return parquetType{"string", func(v parquet.Value) string { return string(v.ByteArray()) }, arrow.BinaryTypes.String}
	case *format.UUIDType:
		return parquetType{kind: "uuid", text: func(v parquet.Value) string { return uuid.UUID(v.ByteArray()).String() }}
	case *format.DateType:
		return parquetType{"date", func(v parquet.Value) string {
			return time.Unix(0, 0).UTC().AddDate(0, 0, int(v.Int32())).Format(time.DateOnly)
		}, arrow.FixedWidthTypes.Date32}
	case *format.DecimalType:
		return decimalType(l, t)
	case *format.TimestampType:
		return timestampType(l)
	}
	return parquetType{}
}

var binaryType = parquetType{"binary", func(v parquet.Value) string {
	return base64.StdEncoding.EncodeToString(v.ByteArray())
}, arrow.BinaryTypes.Binary}

func integerText(v parquet.Value) string { return v.String() }

var plainTypes = map[parquet.Kind]parquetType{
	parquet.Boolean: {"boolean", func(v parquet.Value) string { return strconv.FormatBool(v.Boolean()) }, arrow.FixedWidthTypes.Boolean},
	parquet.Int32:   {"int", integerText, arrow.PrimitiveTypes.Int32},
	parquet.Int64:   {"long", integerText, arrow.PrimitiveTypes.Int64},
	parquet.Float: {"float", func(v parquet.Value) string {
		return strconv.FormatFloat(float64(v.Float()), 'f', -1, 32)
	}, arrow.PrimitiveTypes.Float32},
	parquet.Double: {"double", func(v parquet.Value) string {
		return strconv.FormatFloat(v.Double(), 'f', -1, 64)
	}, arrow.PrimitiveTypes.Float64},
	parquet.ByteArray:         binaryType,
	parquet.FixedLenByteArray: binaryType,
	parquet.Int96: {"timestamptz", func(v parquet.Value) string {
		return time.UnixMicro(int96Micros(v)).UTC().Format(time.RFC3339Nano)
	}, arrow.FixedWidthTypes.Timestamp_us},
}

// int96Micros reads a time as Spark still writes it: nanoseconds of the day, and a Julian day.
func int96Micros(v parquet.Value) int64 {
	const julianEpoch, beyondAnyColumn = 2_440_588, 10_000_000
	parts := v.Int96()
	days, nanos := min(int64(parts[2])-julianEpoch, beyondAnyColumn), int64(parts[1])<<32|int64(parts[0])
	return time.Unix(days*24*60*60, nanos).UnixMicro()
}

func nanosTest(t parquet.Type) func(parquet.Value) bool {
	if t.Kind() == parquet.Int96 {
		return func(v parquet.Value) bool { return v.Int96().Int64()%1000 != 0 }
	}
	if logical := t.LogicalType(); logical != nil {
		if stamp, ok := logical.Value.(*format.TimestampType); ok {
			if _, nanos := stamp.Unit.Value.(*format.NanoSeconds); nanos {
				return func(v parquet.Value) bool { return v.Int64()%1000 != 0 }
			}
		}
	}
	return nil
}

// exactText is text, with the nanoseconds that it drops from Spark's times.
func (t parquetType) exactText(v parquet.Value) string {
	if v.Kind() == parquet.Int96 {
		return time.UnixMicro(int96Micros(v)).Add(time.Duration(v.Int96().Int64() % 1000)).UTC().Format(time.RFC3339Nano)
	}
	return t.text(v)
}

// sentText is text, but gives a whole float all its digits: the shortest spelling of 1073741952 is 1073742000.
// text itself must stay as it is, since producers are named after it.
func (t parquetType) sentText(v parquet.Value) string {
	if f := float64(v.Float()); v.Kind() == parquet.Float && f == math.Trunc(f) {
		return strconv.FormatFloat(f, 'f', 0, 64)
	}
	return t.text(v)
}

func timestampType(t *format.TimestampType) parquetType {
	kind, layout, native := "timestamptz", time.RFC3339Nano, &arrow.TimestampType{Unit: arrow.Nanosecond, TimeZone: "UTC"}
	if !t.IsAdjustedToUTC {
		kind, layout, native.TimeZone = "timestamp", "2006-01-02T15:04:05.999999999", ""
	}
	instant := func(n int64) time.Time { return time.Unix(0, n) }
	switch t.Unit.Value.(type) {
	case *format.MilliSeconds:
		instant, native.Unit = time.UnixMilli, arrow.Millisecond
	case *format.MicroSeconds:
		instant, native.Unit = time.UnixMicro, arrow.Microsecond
	}
	return parquetType{kind, func(v parquet.Value) string { return instant(v.Int64()).UTC().Format(layout) }, native}
}

func decimalType(l *format.DecimalType, t parquet.Type) parquetType {
	d := parquetType{kind: fmt.Sprintf("decimal(%d,%d)", l.Precision, l.Scale), text: func(v parquet.Value) string {
		return string(interchange.AppendDecimal(nil, unscaled(v), int(l.Scale)))
	}}
	fits := t.Kind() == parquet.Int32 || t.Kind() == parquet.Int64 ||
		t.Kind() == parquet.FixedLenByteArray && t.Length() <= arrow.Decimal128SizeBytes
	if fits && l.Precision <= decimal128.MaxPrecision {
		d.native = &arrow.Decimal128Type{Precision: l.Precision, Scale: l.Scale}
	}
	return d
}

// unscaled reads a decimal's digits, which are an integer or big-endian two's complement.
func unscaled(v parquet.Value) *big.Int {
	if v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64 {
		return unscaled128(v).BigInt()
	}
	b := v.ByteArray()
	n := new(big.Int).SetBytes(b)
	if len(b) > 0 && b[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
	}
	return n
}

// unscaled128 is unscaled for up to 16 bytes, without allocating.
func unscaled128(v parquet.Value) decimal128.Num {
	if v.Kind() == parquet.Int32 {
		return decimal128.FromI64(int64(v.Int32()))
	}
	if v.Kind() == parquet.Int64 {
		return decimal128.FromI64(v.Int64())
	}
	var hi, lo uint64
	for i, c := range v.ByteArray() {
		if i == 0 && c >= 0x80 {
			hi, lo = ^hi, ^lo
		}
		hi, lo = hi<<8|lo>>56, lo<<8|uint64(c)
	}
	return decimal128.New(int64(hi), lo)
}

// goesAsText reports whether values are spelt out for a column of the given type. As text, a date
// or a decimal loads into a string column, and a float's 0.1 is 0.1 in a double or a decimal too.
func (t parquetType) goesAsText(column string) bool {
	switch t.kind {
	case "", "boolean", "int", "long", "double", "string", "binary":
		return false
	case "float":
		return column == "double" || strings.HasPrefix(column, "decimal")
	}
	// What is rescued goes as it will once it has its column, or a load could not be repeated after that.
	return t.native == nil || column != "" && column != t.kind
}

// appender returns the function that adds a value, which is not null, to a builder of a native type.
func appender(to array.Builder) func(parquet.Value) {
	switch b := to.(type) {
	case *array.BooleanBuilder:
		return func(v parquet.Value) { b.Append(v.Boolean()) }
	case *array.Int32Builder:
		return func(v parquet.Value) { b.Append(v.Int32()) }
	case *array.Int64Builder:
		return func(v parquet.Value) { b.Append(v.Int64()) }
	case *array.Uint32Builder:
		return func(v parquet.Value) { b.Append(v.Uint32()) }
	case *array.Uint64Builder:
		return func(v parquet.Value) { b.Append(v.Uint64()) }
	case *array.Float32Builder:
		return func(v parquet.Value) { b.Append(v.Float()) }
	case *array.Float64Builder:
		return func(v parquet.Value) { b.Append(v.Double()) }
	case *array.Date32Builder:
		return func(v parquet.Value) { b.Append(arrow.Date32(v.Int32())) }
	case *array.Decimal128Builder:
		return func(v parquet.Value) { b.Append(unscaled128(v)) }
	case *array.StringBuilder:
		return func(v parquet.Value) { b.BinaryBuilder.Append(v.ByteArray()) }
	case *array.BinaryBuilder:
		return func(v parquet.Value) { b.Append(v.ByteArray()) }
	case *array.TimestampBuilder:
		return func(v parquet.Value) {
			if v.Kind() == parquet.Int96 {
				v = parquet.Int64Value(int96Micros(v))
			}
			b.Append(arrow.Timestamp(v.Int64()))
		}
	}
	return func(parquet.Value) { to.AppendNull() }
}
