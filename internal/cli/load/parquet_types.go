package load

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/decimal128"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/schema"
	"github.com/google/uuid"

	"github.com/turntable-db/turntable/internal/format/interchange"
)

// parquetType is a table type, and the two ways in which a Parquet value gets there.
type parquetType struct {
	kind string
	// text spells a value as the API does. It is nil if no table column can have the type.
	text func(value) string
	// native is the Arrow type that holds the values, if they need not go as text.
	native arrow.DataType
}

func typeFor(t *schema.PrimitiveNode) parquetType {
	switch l := t.LogicalType().(type) {
	case schema.NoLogicalType:
		return plainTypes[t.PhysicalType()]
	case schema.IntLogicalType:
		if l.IsSigned() || l.BitWidth() < 32 {
			return plainTypes[t.PhysicalType()]
		}
		if l.BitWidth() == 32 {
			return parquetType{"long", func(v value) string { return fmt.Sprint(uint32(v.number)) }, arrow.PrimitiveTypes.Uint32}
		}
		return parquetType{"long", func(v value) string { return fmt.Sprint(uint64(v.number)) }, arrow.PrimitiveTypes.Uint64}
	case schema.NullLogicalType: // it fits a column of any type, and so declares none
		return parquetType{"", func(value) string { return "" }, arrow.Null}
	case schema.StringLogicalType, schema.EnumLogicalType, schema.JSONLogicalType:
		return parquetType{"string", func(v value) string { return string(v.bytes) }, arrow.BinaryTypes.String}
	case schema.UUIDLogicalType:
		return parquetType{kind: "uuid", text: func(v value) string { return uuid.UUID(v.bytes).String() }}
	case schema.DateLogicalType:
		return parquetType{"date", func(v value) string {
			return time.Unix(0, 0).UTC().AddDate(0, 0, int(v.number)).Format(time.DateOnly)
		}, arrow.FixedWidthTypes.Date32}
	case schema.DecimalLogicalType:
		return decimalType(l, t)
	case schema.TimestampLogicalType:
		return timestampType(l)
	case schema.TimeLogicalType: // No column has times of day.
		return parquetType{kind: "string", text: func(v value) string {
			since := time.Duration(v.number) * timeUnits[l.TimeUnit()].Multiplier()
			return fmt.Sprintf("%02d", since/time.Hour) + time.Time{}.Add(since).Format(":04:05.999999999")
		}}
	case schema.Float16LogicalType:
		return plainTypes[parquet.Types.Float]
	}
	return parquetType{}
}

var binaryType = parquetType{"binary", func(v value) string {
	return base64.StdEncoding.EncodeToString(v.bytes)
}, arrow.BinaryTypes.Binary}

func integerText(v value) string { return strconv.FormatInt(v.number, 10) }

var plainTypes = map[parquet.Type]parquetType{
	parquet.Types.Boolean: {"boolean", func(v value) string { return strconv.FormatBool(v.number == 1) }, arrow.FixedWidthTypes.Boolean},
	parquet.Types.Int32:   {"int", integerText, arrow.PrimitiveTypes.Int32},
	parquet.Types.Int64:   {"long", integerText, arrow.PrimitiveTypes.Int64},
	parquet.Types.Float: {"float", func(v value) string {
		return strconv.FormatFloat(v.float, 'f', -1, 32)
	}, arrow.PrimitiveTypes.Float32},
	parquet.Types.Double: {"double", func(v value) string {
		return strconv.FormatFloat(v.float, 'f', -1, 64)
	}, arrow.PrimitiveTypes.Float64},
	parquet.Types.ByteArray:         binaryType,
	parquet.Types.FixedLenByteArray: binaryType,
	parquet.Types.Int96: {"timestamptz", func(v value) string {
		return time.UnixMicro(int96Micros(v)).UTC().Format(time.RFC3339Nano)
	}, arrow.FixedWidthTypes.Timestamp_us},
}

// int96Micros reads a time as Spark still writes it: nanoseconds of the day, and a Julian day.
func int96Micros(v value) int64 {
	const julianEpoch, beyondAnyColumn = 2_440_588, 10_000_000
	days := min(int64(binary.LittleEndian.Uint32(v.bytes[8:]))-julianEpoch, beyondAnyColumn)
	return time.Unix(days*24*60*60, int96Nanos(v)).UnixMicro()
}

func int96Nanos(v value) int64 { return int64(binary.LittleEndian.Uint64(v.bytes)) }

var timeUnits = map[schema.TimeUnitType]arrow.TimeUnit{
	schema.TimeUnitMillis: arrow.Millisecond, schema.TimeUnitMicros: arrow.Microsecond, schema.TimeUnitNanos: arrow.Nanosecond,
}

func nanosTest(t *schema.PrimitiveNode) func(value) bool {
	if t.PhysicalType() == parquet.Types.Int96 {
		return func(v value) bool { return int96Nanos(v)%1000 != 0 }
	}
	if stamp, ok := t.LogicalType().(schema.TimestampLogicalType); ok && stamp.TimeUnit() == schema.TimeUnitNanos {
		return func(v value) bool { return v.number%1000 != 0 }
	}
	return nil
}

// exactText is text, with the nanoseconds that it drops from Spark's times.
func (t parquetType) exactText(v value) string {
	if v.stored == parquet.Types.Int96 {
		return time.UnixMicro(int96Micros(v)).Add(time.Duration(int96Nanos(v) % 1000)).UTC().Format(time.RFC3339Nano)
	}
	return t.text(v)
}

// sentText is text, but gives a whole float all its digits: the shortest spelling of 1073741952 is 1073742000.
// text itself must stay as it is, since producers are named after it.
func (t parquetType) sentText(v value) string {
	if f := v.float; v.stored == parquet.Types.Float && f == math.Trunc(f) {
		return strconv.FormatFloat(f, 'f', 0, 64)
	}
	return t.text(v)
}

func timestampType(t schema.TimestampLogicalType) parquetType {
	kind, layout, native := "timestamptz", time.RFC3339Nano, &arrow.TimestampType{Unit: timeUnits[t.TimeUnit()], TimeZone: "UTC"}
	if !t.IsAdjustedToUTC() {
		kind, layout, native.TimeZone = "timestamp", "2006-01-02T15:04:05.999999999", ""
	}
	return parquetType{kind, func(v value) string { return arrow.Timestamp(v.number).ToTime(native.Unit).Format(layout) }, native}
}

func decimalType(l schema.DecimalLogicalType, t *schema.PrimitiveNode) parquetType {
	d := parquetType{kind: fmt.Sprintf("decimal(%d,%d)", l.Precision(), l.Scale()), text: func(v value) string {
		return string(interchange.AppendDecimal(nil, unscaled(v), int(l.Scale())))
	}}
	fits := t.PhysicalType() == parquet.Types.Int32 || t.PhysicalType() == parquet.Types.Int64 ||
		t.PhysicalType() == parquet.Types.FixedLenByteArray && t.TypeLength() <= arrow.Decimal128SizeBytes
	if fits && l.Precision() <= decimal128.MaxPrecision {
		d.native = &arrow.Decimal128Type{Precision: l.Precision(), Scale: l.Scale()}
	}
	return d
}

// unscaled reads a decimal's digits, which are an integer or big-endian two's complement.
func unscaled(v value) *big.Int {
	if v.stored == parquet.Types.Int32 || v.stored == parquet.Types.Int64 {
		return unscaled128(v).BigInt()
	}
	b := v.bytes
	n := new(big.Int).SetBytes(b)
	if len(b) > 0 && b[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
	}
	return n
}

// unscaled128 is unscaled for up to 16 bytes, without allocating.
func unscaled128(v value) decimal128.Num {
	if v.stored == parquet.Types.Int32 || v.stored == parquet.Types.Int64 {
		return decimal128.FromI64(v.number)
	}
	var hi, lo uint64
	for i, c := range v.bytes {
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
		return t.native == nil
	case "float":
		return column == "double" || strings.HasPrefix(column, "decimal")
	}
	// What is rescued goes as it will once it has its column, or a load could not be repeated after that.
	return t.native == nil || column != "" && column != t.kind
}

// appender returns the function that adds a value, which is not null, to a builder of a native type.
func appender(to array.Builder) func(value) {
	switch b := to.(type) {
	case *array.BooleanBuilder:
		return func(v value) { b.Append(v.number == 1) }
	case *array.Int32Builder:
		return func(v value) { b.Append(int32(v.number)) }
	case *array.Int64Builder:
		return func(v value) { b.Append(v.number) }
	case *array.Uint32Builder:
		return func(v value) { b.Append(uint32(v.number)) }
	case *array.Uint64Builder:
		return func(v value) { b.Append(uint64(v.number)) }
	case *array.Float32Builder:
		return func(v value) { b.Append(float32(v.float)) }
	case *array.Float64Builder:
		return func(v value) { b.Append(v.float) }
	case *array.Date32Builder:
		return func(v value) { b.Append(arrow.Date32(v.number)) }
	case *array.Decimal128Builder:
		return func(v value) { b.Append(unscaled128(v)) }
	case *array.StringBuilder:
		return func(v value) { b.BinaryBuilder.Append(v.bytes) }
	case *array.BinaryBuilder:
		return func(v value) { b.Append(v.bytes) }
	case *array.TimestampBuilder:
		return func(v value) {
			if v.stored == parquet.Types.Int96 {
				v.number = int96Micros(v)
			}
			b.Append(arrow.Timestamp(v.number))
		}
	}
	return func(value) { to.AppendNull() }
}
