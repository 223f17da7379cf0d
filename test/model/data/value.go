// Package data makes odd rows from a seed, and reads and writes them in every format that
// Turntable does. It is the tests' second opinion, so it imports nothing of Turntable's, and
// reads Parquet with another library than the one that writes it.
package data

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow/decimal128"
	"github.com/google/uuid"
)

// Column is a table's column, as the API spells it.
type Column struct {
	Name     string `json:"name"`
	Type     string `json:"type"`
	Required bool   `json:"required"`

	path string // of one of StructFields: its positions
}

// Value is nil for a null, a bool, a float64, a decimal's unscaled decimal128.Num, a string
// with the bytes of a string, binary or uuid or with compact JSON, or else an int64. Dates are in days since 1970,
// and times in microseconds. For nested values see nested.go.
type Value = any

// Row has a value for each of some columns.
type Row []Value

// Kind is the column's type without its parameters.
func (c Column) Kind() string {
	if i := strings.IndexAny(c.Type, "(<"); i >= 0 {
		return c.Type[:i]
	}
	return c.Type
}

func (c Column) digits() (precision, scale int) {
	p, s, _ := strings.Cut(c.Type[len("decimal("):len(c.Type)-1], ",")
	precision, _ = strconv.Atoi(p)
	scale, _ = strconv.Atoi(s)
	return precision, scale
}

func (c Column) floatBits() int {
	if c.Type == "float" {
		return 32
	}
	return 64
}

// Compare orders two values of one column as SQL does, so the two zeros are equal. Neither may be null.
func Compare(a, b Value) int {
	switch a := a.(type) {
	case bool:
		return strings.Compare(strconv.FormatBool(a), strconv.FormatBool(b.(bool)))
	case int64:
		return cmp.Compare(a, b.(int64))
	case float64:
		return cmp.Compare(a, b.(float64))
	case cell, chainEnd:
		return 0 // They have no order.
	case decimal128.Num:
		return a.Cmp(b.(decimal128.Num))
	default:
		return strings.Compare(a.(string), b.(string))
	}
}

// exact returns a form of v in which == tells the two zeros apart.
func exact(v Value) any {
	if f, ok := v.(float64); ok {
		return math.Float64bits(f)
	}
	if c, ok := v.(cell); ok {
		return cell{exact(c.first), exact(c.rest)}
	}
	return v
}

const (
	secondsPerDay = 24 * 60 * 60
	timeLayout    = "2006-01-02T15:04:05.000000"
)

// Text spells a value that is not null as docs/reference/values.md says that a read does, without JSON's quotes.
func (c Column) Text(v Value) string {
	switch c.Kind() {
	case "struct", "list", "map":
		return c.nestedText(v, nil)
	case "boolean":
		return strconv.FormatBool(v.(bool))
	case "int", "long":
		return strconv.FormatInt(v.(int64), 10)
	case "float", "double":
		return strconv.FormatFloat(v.(float64), 'g', -1, c.floatBits())
	case "decimal":
		_, scale := c.digits()
		digits, negative := strings.CutPrefix(v.(decimal128.Num).BigInt().String(), "-")
		if digits = strings.Repeat("0", max(0, scale+1-len(digits))) + digits; scale > 0 {
			digits = digits[:len(digits)-scale] + "." + digits[len(digits)-scale:]
		}
		if negative {
			return "-" + digits
		}
		return digits
	case "date":
		return time.Unix(v.(int64)*secondsPerDay, 0).UTC().Format(time.DateOnly)
	case "timestamp":
		return time.UnixMicro(v.(int64)).UTC().Format(timeLayout)
	case "timestamptz":
		return time.UnixMicro(v.(int64)).UTC().Format(timeLayout) + "Z"
	case "uuid":
		return uuid.UUID([]byte(v.(string))).String()
	case "binary":
		return base64.StdEncoding.EncodeToString([]byte(v.(string)))
	default:
		return v.(string)
	}
}

// Parse is the inverse of Text, and takes no other spelling, except of a float or double.
func (c Column) Parse(text string) (v Value, err error) {
	switch c.Kind() {
	case "struct", "list", "map":
		if !json.Valid([]byte(text)) {
			return nil, fmt.Errorf("%.80q is no JSON", text)
		}
		v, _, err = c.cutNested([]byte(text))
		return v, err
	case "string", "json":
		return text, nil
	case "float", "double":
		return strconv.ParseFloat(text, c.floatBits())
	case "boolean":
		v, err = strconv.ParseBool(text)
	case "int", "long":
		v, err = strconv.ParseInt(text, 10, 64)
	case "decimal":
		n, ok := new(big.Int).SetString(strings.Replace(text, ".", "", 1), 10)
		if !ok || n.BitLen() > 127 {
			return nil, fmt.Errorf("%q is no decimal", text)
		}
		v = decimal128.FromBigInt(n)
	case "date":
		t, bad := time.Parse(time.DateOnly, text)
		v, err = t.Unix()/secondsPerDay, bad
	case "timestamp", "timestamptz":
		t, bad := time.Parse(timeLayout, strings.TrimSuffix(text, "Z"))
		v, err = t.UnixMicro(), bad
	case "uuid":
		id, bad := uuid.Parse(text)
		v, err = string(id[:]), bad
	default:
		b, bad := base64.StdEncoding.DecodeString(text)
		v, err = string(b), bad
	}
	if err == nil && c.Text(v) != text {
		err = fmt.Errorf("%.80q should be spelt %.80q", text, c.Text(v))
	}
	return v, err
}

func (c Column) show(v Value) string {
	if v == nil {
		return "null"
	}
	return fmt.Sprintf("%.80q", c.Text(v))
}

// ForEngines returns c as Iceberg engines see it.
func (c Column) ForEngines() Column {
	if c.IsNested() {
		return c.mapFields(Column.ForEngines)
	}
	if c.Type == "json" {
		c.Type = "string"
	}
	return c
}
