package framed

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A few bytes can stand for millions of nulls, or for a long name many times over. So each value
// costs valueCost, which is about its memory, and the length of its name and its text.
const (
	valueCost     = 96
	maxRecordCost = 32 << 20
	maxBatchCost  = 4 << 30
	maxDepth      = 100
)

var (
	errLargeRecord = fmt.Errorf("a record may take %d MiB once it is decoded, at %d bytes for each value", maxRecordCost>>20, valueCost)
	errLargeBatch  = fmt.Errorf("a batch may take %d GiB once it is decoded: send smaller ones", maxBatchCost>>30)
	errTooDeep     = fmt.Errorf("a record may nest %d levels deep", maxDepth)
	errCutOff      = errors.New("the record is cut off, or was not written with its schema")
)

type kind uint8

const (
	null    kind = iota
	boolean      // n is 0 or 1
	integer      // n
	single       // n is the bits of a double that has come from a float
	double
	decimal // text has its digits
	text
	symbol // an enum's: text is its name, and n its number
	blob   // text has its bytes
	rawJSON
	// For times, n counts seconds, and nanos the rest. unit is what the sender has counted in, if it sent one number.
	date
	instant
	localTime
	timeOfDay
	// Those up to end are in these. An object is a record, a message or a map.
	list
	object
)

var kindNames = [...]string{
	boolean: "boolean", integer: "number", single: "float", double: "double", decimal: "decimal", text: "string", symbol: "symbol", blob: "bytes", rawJSON: "JSON",
	date: "date", instant: "time", localTime: "local time", timeOfDay: "time of day", list: "list", object: "object",
}

var timeLayouts = [...]string{date: time.DateOnly, instant: time.RFC3339Nano, localTime: "2006-01-02T15:04:05.999999999", timeOfDay: "15:04:05.999999999"}

type value struct {
	name, text []byte // Only an object's members have names.
	n          int64
	unit       time.Duration
	nanos      int32
	end        int32 // the position of the next value that is not inside this one
	kind       kind
	is         connectType
	// isTag marks the object around a value of a tagged union. n is then its position in tape.branches, and isFirst says that it is the union's first type.
	isTag, isFirst bool
}

// tape is one record's values in the order of their beginnings, so the first is the record itself.
type tape struct {
	values                []value
	pieces                []piece // see protobuf.go
	bytes, spelt          []byte  // what the values point to outside the record; one value's text or JSON
	recordLeft, batchLeft int64
	depth                 int
	branches              []branch // see branches.go
	field                 int32    // the position of the record's own field that is being read or written
}

func (t *tape) reset() {
	t.values, t.bytes, t.recordLeft, t.depth = t.values[:0], t.bytes[:0], maxRecordCost, 0
	t.branches, t.field = t.branches[:0], 0
}

// enterField comes before each field of a record or a message, at any depth.
func (t *tape) enterField(position int) {
	if t.depth == 1 {
		t.field = int32(position)
	}
}

func (t *tape) charge(cost int) error {
	t.recordLeft, t.batchLeft = t.recordLeft-int64(cost), t.batchLeft-int64(cost)
	if t.recordLeft < 0 {
		return errLargeRecord
	} else if t.batchLeft < 0 {
		return errLargeBatch
	}
	return nil
}

func (t *tape) add(v value) error {
	v.end = int32(len(t.values) + 1)
	t.values = append(t.values, v)
	return t.charge(valueCost + len(v.name) + len(v.text))
}

// nest adds a list or an object, which has all that fill adds.
func (t *tape) nest(k kind, name []byte, fill func() error) error {
	at := len(t.values)
	if t.depth++; t.depth > maxDepth {
		return errTooDeep
	}
	err := t.add(value{kind: k, name: name})
	if err == nil {
		err = fill()
	}
	t.depth--
	t.values[at].end = int32(len(t.values))
	return err
}

// keep returns a copy of s that lasts until the next record.
func (t *tape) keep(s string) []byte {
	t.bytes = append(t.bytes, s...)
	return t.bytes[len(t.bytes)-len(s):]
}

// addDecimal takes a big-endian number in two's complement, of which scale digits are after the point.
func (t *tape) addDecimal(name, unscaled []byte, scale int) error {
	const maxBytes, maxScale = 64, 150
	if len(unscaled) > maxBytes || scale > maxScale || scale < -maxScale {
		return fmt.Errorf("a decimal may have %d digits", maxScale)
	}
	var n big.Int
	start := len(t.bytes)
	if n.SetBytes(unscaled); len(unscaled) > 0 && unscaled[0] >= 0x80 {
		n.Sub(new(big.Int).Lsh(big.NewInt(1), uint(8*len(unscaled))), &n)
		t.bytes = append(t.bytes, '-')
	}
	if n.IsUint64() {
		t.spelt = strconv.AppendUint(t.spelt[:0], n.Uint64(), 10)
	} else {
		t.spelt = n.Append(t.spelt[:0], 10)
	}
	if n.Sign() == 0 {
		scale = max(scale, 0)
	}
	for place := max(len(t.spelt)-1, scale); place >= min(scale, 0); place-- { // 0 is that of the last digit
		digit := byte('0')
		if place >= 0 && place < len(t.spelt) {
			digit = t.spelt[len(t.spelt)-1-place]
		}
		if t.bytes = append(t.bytes, digit); place == scale && scale > 0 {
			t.bytes = append(t.bytes, '.')
		}
	}
	return t.add(value{kind: decimal, name: name, text: t.bytes[start:]})
}

func (v *value) float() float64 { return math.Float64frombits(uint64(v.n)) }

// widenedBits returns those of the double that equals a float.
func widenedBits(bits uint64) int64 {
	return int64(math.Float64bits(float64(math.Float32frombits(uint32(bits)))))
}

// count returns the number that a time was sent as.
func (v *value) count() int64 {
	if v.unit > time.Second {
		return v.n / int64(v.unit/time.Second)
	}
	return v.n*int64(time.Second/v.unit) + int64(v.nanos)/int64(v.unit)
}

// appendCount spells count with its fraction, which only JSON can have sent.
func (v *value) appendCount(dst []byte) []byte {
	rest := int64(v.nanos) % int64(v.unit)
	if rest == 0 || v.unit > time.Second {
		return strconv.AppendInt(dst, v.count(), 10)
	}
	count := big.NewRat(rest, int64(v.unit))
	decimals, _ := count.Add(count, big.NewRat(v.count(), 1)).FloatPrec() // It is exact, since the unit is a power of ten.
	return append(dst, count.FloatString(decimals)...)
}

// appendDigits spells a float for a decimal. A whole one has all its digits, since its shortest text would be filled up with zeros.
func (v *value) appendDigits(dst []byte) []byte {
	if f := v.float(); f == math.Trunc(f) {
		return strconv.AppendFloat(dst, f, 'f', 0, 64)
	}
	return v.appendText(dst)
}

// appendText spells a value that is no list or object as JSON does, but without quotes or escapes.
func (v *value) appendText(dst []byte) []byte {
	switch v.kind {
	case null:
		return append(dst, "null"...)
	case boolean:
		return strconv.AppendBool(dst, v.n != 0)
	case integer:
		return strconv.AppendInt(dst, v.n, 10)
	case single:
		return strconv.AppendFloat(dst, v.float(), 'g', -1, 32)
	case double:
		return strconv.AppendFloat(dst, v.float(), 'g', -1, 64)
	case blob:
		return base64.StdEncoding.AppendEncode(dst, v.text)
	case date, instant, localTime, timeOfDay:
		return time.Unix(v.n, int64(v.nanos)).UTC().AppendFormat(dst, timeLayouts[v.kind])
	default:
		return append(dst, v.text...)
	}
}

// json returns the value at a position. The result is valid until the next call. With a NaN or invalid UTF-8 in it, package rows refuses it.
func (t *tape) json(at int32) []byte {
	t.spelt = t.appendJSON(t.spelt[:0], at)
	return t.spelt
}

// appendJSON is for a value that is no list or object.
func (v *value) appendJSON(dst []byte) []byte {
	switch v.kind {
	case text, symbol:
		return rows.AppendString(dst, v.text)
	case blob, date, instant, localTime, timeOfDay:
		return append(v.appendText(append(dst, '"')), '"')
	default:
		return v.appendText(dst)
	}
}

func (t *tape) appendJSON(dst []byte, at int32) []byte {
	v, brackets := &t.values[at], "{}"
	if v.isScalar() {
		return v.appendJSON(dst)
	} else if v.kind == list {
		brackets = "[]"
	}
	dst = append(dst, brackets[0])
	for i := at + 1; i < v.end; i = t.values[i].end {
		if i > at+1 {
			dst = append(dst, ',')
		}
		if v.kind == object {
			dst = append(rows.AppendString(dst, t.values[i].name), ':')
		}
		dst = t.appendJSON(dst, i)
	}
	return append(dst, brackets[1])
}

// fieldError is why a record can't be decoded, and where.
type fieldError struct {
	path  string
	cause error
}

func (e *fieldError) Error() string {
	return fmt.Sprintf("the field %.200q can't be read: %v", e.path, e.cause)
}

// in puts a name in front of an error's path.
func in(name []byte, err error) error {
	if inner, ok := errors.AsType[*fieldError](err); ok {
		return &fieldError{fmt.Sprintf("%.*s.%.200s", table.MaxColumnNameSize, name, inner.path), inner.cause}
	}
	return &fieldError{string(name[:min(len(name), table.MaxColumnNameSize)]), err}
}
