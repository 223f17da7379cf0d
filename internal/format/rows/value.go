package rows

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/turntable-db/turntable/internal/table"
)

// The accept methods add a value that comes from outside, and report false, having added
// nothing, if the vector's type cannot hold it.

func (v *Vector) acceptInt(n int64) bool {
	if lo, hi, ok := intRange(v.Type.Primitive); !ok || n < lo || n > hi {
		return false
	}
	v.addInt(n)
	return true
}

// intRange is false for a type whose values are no integers.
func intRange(p table.Primitive) (lo, hi int64, ok bool) {
	switch p {
	case table.Boolean:
		return 0, 1, true
	case table.Int:
		return math.MinInt32, math.MaxInt32, true
	case table.Long:
		return math.MinInt64, math.MaxInt64, true
	case table.Date:
		return minDay, maxDay, true
	case table.Timestamp, table.Timestamptz:
		return minDay * microsPerDay, (maxDay+1)*microsPerDay - 1, true
	default:
		return 0, 0, false
	}
}

// acceptFloat refuses NaN and the infinities, which no NDJSON read could return.
func (v *Vector) acceptFloat(f float64) bool {
	if v.Type.Primitive == table.Float {
		f = float64(float32(f))
	}
	if !isFloat(v.Type) || math.IsNaN(f) || math.IsInf(f, 0) {
		return false
	}
	v.addFloat(f)
	return true
}

func (v *Vector) acceptBytes(b []byte) (ok bool) {
	switch v.Type.Primitive {
	case table.String:
		ok = utf8.Valid(b)
	case table.JSON:
		return v.acceptJSON(b)
	case table.UUID:
		ok = len(b) == len(uuid.UUID{})
	case table.Decimal:
		ok = len(b) == wideSize && wideOf(b).fits(v.Type.Precision)
	default:
		ok = v.Type.Primitive == table.Binary
	}
	if ok {
		v.addBytes(b)
	}
	return ok
}

// acceptJSON keeps a value's text without the space between its tokens, so that it fits on one line.
// Numbers, escapes and the order of fields stay as they were sent.
func (v *Vector) acceptJSON(text []byte) bool {
	data, ok := appendJSON(v.data, text, maxDepth)
	switch {
	case !ok:
	case string(data[len(v.data):]) == "null":
		v.addNull()
	default:
		v.data = data
		v.addBytes(nil)
	}
	return ok
}

// acceptText takes a value as JSON spells it, without quotes or escapes.
func (v *Vector) acceptText(text []byte) bool {
	switch p := v.Type.Primitive; p {
	case table.Boolean:
		return string(text) == "true" && v.acceptInt(1) || string(text) == "false" && v.acceptInt(0)
	case table.Int, table.Long:
		n, err := strconv.ParseInt(string(text), 10, 64)
		if err != nil {
			return v.acceptWhole(text)
		}
		return v.acceptInt(n)
	case table.Float, table.Double:
		f, err := strconv.ParseFloat(string(text), floatBits(v.Type))
		return err == nil && !isGoLiteral(text) && v.acceptFloat(f)
	case table.Decimal:
		w, ok := parseDecimal(text, v.Type)
		if ok = ok && (bytes.IndexAny(text, "eE") < printedDouble || !hidesDigits(text)); ok {
			v.addWide(w)
		}
		return ok
	case table.Date:
		days, ok := parseDate(text)
		return ok && v.acceptInt(days)
	case table.Timestamp, table.Timestamptz:
		micros, ok := parseTime(text, p == table.Timestamptz)
		return ok && v.acceptInt(micros)
	case table.UUID:
		id, err := uuid.ParseBytes(text)
		return err == nil && len(text) == len(exampleUUID) && v.acceptBytes(id[:])
	case table.Binary:
		b, err := base64.StdEncoding.AppendDecode(make([]byte, 0, 64), text)
		return err == nil && v.acceptBytes(b)
	default:
		return v.acceptBytes(text)
	}
}

// acceptWhole takes a whole number that is spelt like 12.0 or 1e3, as a sender that holds it in
// a float may spell it. Its digits are read exactly.
func (v *Vector) acceptWhole(text []byte) bool {
	w, ok := parseDecimal(text, table.Type{Primitive: table.Decimal, Precision: maxPrecision})
	n := int64(w.lo)
	return ok && w == wideOfInt(n) && !hidesDigits(text) && v.acceptInt(n)
}

// printedDouble is how long the part before the exponent is, at least, in nearly any double that has
// been printed short. A decimal takes a shorter one as it is written: whoever writes 1e27 means that.
const printedDouble = 14

// hidesDigits reports whether a number that parseDecimal has taken leaves its last digits to the exponent although
// it is no double. A double was then printed short: 1.2345678901234568e18 stands for 1234567890123456768.
func hidesDigits(text []byte) bool {
	e := bytes.IndexAny(text, "eE")
	if e < 0 {
		return false
	}
	exponent, _ := strconv.Atoi(string(text[e+1:]))
	_, fraction, _ := bytes.Cut(text[:e], []byte("."))
	f, _ := strconv.ParseFloat(string(text), 64)
	if exponent <= len(fraction) || math.Abs(f) < 1<<53 {
		return false
	}
	exact, ok := new(big.Rat).SetString(string(text))
	if ok {
		_, ok = exact.Float64()
	}
	return !ok
}

// isGoLiteral reports whether strconv has taken text only because Go would: 2026_03 is no 202603, and 0x1p4 no 16.
func isGoLiteral(text []byte) bool {
	for _, c := range text {
		if c == '_' || c == 'x' || c == 'X' {
			return true
		}
	}
	return false
}

func floatBits(t table.Type) int {
	if t.Primitive == table.Float {
		return 32
	}
	return 64
}

// AppendText appends row i, which must not be null, as JSON spells it but without quotes
// or escapes. [Builder.Text] reads it back.
func (v *Vector) AppendText(dst []byte, i int) []byte {
	switch v.Type.Primitive {
	case table.Boolean:
		return strconv.AppendBool(dst, v.Int(i) != 0)
	case table.Int, table.Long:
		return strconv.AppendInt(dst, v.Int(i), 10)
	case table.Float, table.Double:
		f, form := v.Float(i), byte('f')
		if abs := math.Abs(f); abs != 0 && (abs < 1e-6 || abs >= 1e21) {
			form = 'e'
		}
		return strconv.AppendFloat(dst, f, form, -1, floatBits(v.Type))
	case table.Decimal:
		return appendDecimal(dst, wideOf(v.Bytes(i)), v.Type.Scale)
	case table.Date:
		return appendDate(dst, v.Int(i))
	case table.Timestamp:
		return appendTime(dst, v.Int(i))
	case table.Timestamptz:
		return append(appendTime(dst, v.Int(i)), 'Z')
	case table.UUID:
		return append(dst, uuid.UUID(v.Bytes(i)).String()...)
	case table.Binary:
		return base64.StdEncoding.AppendEncode(dst, v.Bytes(i))
	case table.Struct, table.List, table.Map:
		return v.streamNested(dst, i, keepText)
	default:
		return append(dst, v.Bytes(i)...)
	}
}

const exampleUUID = "f79c3e09-677c-4bbd-a479-3f349cb785e7"

var expectations = map[table.Primitive]string{
	table.Boolean:     "true or false",
	table.Int:         "a whole number of 32 bits",
	table.Long:        "a whole number of 64 bits",
	table.Float:       "a finite number of 32 bits",
	table.Double:      "a finite number",
	table.Date:        `a date such as "2026-03-31"`,
	table.Timestamp:   `a time without an offset, such as "2026-03-31T08:15:00.25"`,
	table.Timestamptz: `a time with an offset, such as "2026-03-31T08:15:00.25Z"`,
	table.String:      "a string of valid UTF-8",
	table.UUID:        `a string such as "` + exampleUUID + `"`,
	table.Binary:      "a string of padded base64",
	table.Struct:      "a JSON object",
	table.List:        "a JSON array",
	table.Map:         "a JSON object",
	table.JSON:        fmt.Sprintf("JSON in UTF-8, at most %d levels deep", maxDepth),
}

// badValue tells a person what a column takes.
func badValue(c table.Column, got string) error {
	want := expectations[c.Type.Primitive]
	if t := c.Type; t.Primitive == table.Decimal {
		want = fmt.Sprintf("a number with at most %d digits before the point and %d after",
			t.Precision-t.Scale, t.Scale)
	}
	if c.Unit != 0 && c.Type.IsTime() {
		want += fmt.Sprintf(" or one as a number of %s since 1970", c.Unit)
	}
	return table.Invalidf("column %q (%.64s) needs %s, not %s", c.Name, c.Type, want, got)
}

// excerpt quotes the start of some input for an error message.
func excerpt(b []byte) string {
	const most = 48
	if len(b) > most {
		return strconv.Quote(string(b[:most])) + "..."
	}
	return strconv.Quote(string(b))
}
