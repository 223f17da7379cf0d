package data

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow/decimal128"
)

// Random draws columns and rows that are unlike a benchmark's.
type Random struct {
	*rand.Rand
	Nests bool // whether it draws nested columns
}

// NewRandom returns a source whose every draw follows from seed.
func NewRandom(seed uint64) Random { return Random{Rand: rand.New(rand.NewPCG(seed, 0))} }

// Pick returns one of the choices.
func Pick[T any](r Random, choices ...T) T { return choices[r.IntN(len(choices))] }

// OneIn is true once in n times.
func (r Random) OneIn(n int) bool { return r.IntN(n) == 0 }

// UpTo draws from 1 to n, with every order of magnitude as likely as any other.
func (r Random) UpTo(n int) int { return min(n, int(math.Pow(float64(n+1), r.Float64()))) }

// Column draws an optional column. Columns with different numbers have different names.
func (r Random) Column(number int) Column { return r.anyColumn(number).loosened() }

// anyColumn may have a required field in an optional struct, which no new column may.
func (r Random) anyColumn(number int) Column {
	c := Column{Name: fmt.Sprint("c", number), Type: Pick(r, "boolean", "int", "long", "float", "double", "decimal", "decimal",
		"date", "timestamp", "timestamptz", "string", "string", "uuid", "binary", "json")}
	if r.OneIn(6) {
		c.Name = Pick(r, "Mixed", "a b", "a.b", `"q"`, "größe", "1st", "a-b", "x&y=z", "back\\slash") + c.Name
	}
	if c.Type == "decimal" {
		// Parquet changes its way of storing a decimal above 9 digits, and again above 18.
		precision := Pick(r, 1, 9, 10, 18, 19, 38, 1+r.IntN(38), 1+r.IntN(38))
		c.Type = fmt.Sprintf("decimal(%d,%d)", precision, Pick(r, 0, precision, r.IntN(precision+1)))
	}
	if r.Nests && r.OneIn(2) {
		return r.nest(c, Pick(r, 1, 1, 1, 2, 2, 3, r.UpTo(8)))
	}
	return c
}

// Wider returns c with a type that Iceberg lets it take, or as it is if there is none.
func (r Random) Wider(c Column) Column {
	switch c.Kind() {
	case "struct", "list", "map":
		return r.widerFields(c)
	case "int":
		c.Type = "long"
	case "float":
		c.Type = "double"
	case "decimal":
		precision, scale := c.digits()
		c.Type = fmt.Sprintf("decimal(%d,%d)", min(precision+Pick(r, 1, 9, 20), 38), scale)
	}
	return c
}

// Columns draws a new table's columns.
func (r Random) Columns() []Column {
	columns := make([]Column, r.UpTo(12))
	if r.OneIn(25) && !r.Nests {
		columns = make([]Column, 60+r.IntN(40)) // a write's Bloom filter covers only the first 64
	}
	for i := range columns {
		columns[i] = r.anyColumn(i)
		columns[i].Required = r.OneIn(5)
		columns[i] = columns[i].loosened()
	}
	return columns
}

// Count draws a number of rows from 1 to most, often one beside a size at which encodings change.
func (r Random) Count(most int) int {
	edge := Pick(r, 8, 64, 80, 1024, 8192, 8192, 16384, 32768, 49999) + r.IntN(3) - 1
	if r.OneIn(2) && edge <= most {
		return edge
	}
	return r.UpTo(most)
}

const (
	minDay, maxDay       = -719_528, 2_932_896 // the years 0000 to 9999
	minMicros, maxMicros = minDay * secondsPerDay * 1_000_000, (maxDay+1)*secondsPerDay*1_000_000 - 1
)

// Value draws a value that is not null: an extreme, a small one that may recur, or any at all.
func (r Random) Value(c Column) Value {
	switch c.Kind() {
	case "struct", "list", "map":
		return r.nestedValue(c)
	case "boolean":
		return r.OneIn(2)
	case "int":
		return r.integer(math.MinInt32, math.MaxInt32)
	case "long":
		return r.integer(math.MinInt64, math.MaxInt64)
	case "date":
		return r.integer(minDay, maxDay)
	case "timestamp", "timestamptz":
		return r.integer(minMicros, maxMicros)
	case "float":
		return float64(float32(r.float(math.SmallestNonzeroFloat32, math.MaxFloat32)))
	case "double":
		return r.float(math.SmallestNonzeroFloat64, math.MaxFloat64)
	case "decimal":
		return r.decimal(c)
	case "uuid":
		return Pick(r, strings.Repeat(Pick(r, "\x00", "\x7f", "\x80", "\xff"), 16), strings.Repeat("\x01", 8)+r.bytes(8), r.bytes(16))
	case "binary":
		return Pick(r, "", "\x00", "\x80", strings.Repeat("\xff", r.UpTo(70)), r.bytes(r.UpTo(70)), r.bytes(3))
	case "json":
		return r.json(3)
	default:
		return r.text()
	}
}

// json draws compact JSON other than null. Its numbers are those that a float would change.
func (r Random) json(depth int) string {
	if depth == 0 || r.OneIn(2) {
		return Pick(r, "true", "-0", "1.10", "1E+400", "123456789012345678901234567890.000000000000000000001", "[null]", "{}",
			`"\u00e9\/"`, string(quote(r.text())), string(quote(r.text())), fmt.Sprint(r.Uint64()))
	}
	if r.OneIn(200) {
		return strings.Repeat("[", 256) + strings.Repeat("]", 256)
	}
	open, end := "[", "]"
	items := make([]string, r.IntN(4))
	for i := range items {
		items[i] = r.json(depth - 1)
	}
	if r.OneIn(2) {
		open, end = "{", "}"
		for i := range items {
			items[i] = string(quote(fmt.Sprint(r.text(), i))) + ":" + items[i]
		}
	}
	return open + strings.Join(items, ",") + end
}

func (r Random) integer(least, most int64) int64 {
	switch r.IntN(4) {
	case 0:
		return Pick(r, least, least+1, most-1, most)
	case 1:
		return r.Int64N(7) - 3
	default:
		return min(max(int64(r.Uint64())>>r.IntN(64), least), most)
	}
}

func (r Random) float(smallest, largest float64) float64 {
	size := Pick(r, 0, 0, smallest, largest, 5, r.Float64(), float64(r.IntN(1000)), math.Pow(largest, 2*r.Float64()-1))
	return math.Copysign(min(size, largest), Pick(r, 1.0, -1.0))
}

func (r Random) decimal(c Column) decimal128.Num {
	precision, _ := c.digits()
	limit := decimal128.GetScaleMultiplier(precision).BigInt()
	n := big.NewInt(Pick[int64](r, 0, 1, 127, 128, 129, 255, 256, 32768))
	if r.OneIn(4) {
		n.Sub(limit, big.NewInt(1))
	} else if r.OneIn(2) {
		n.SetBytes([]byte(r.bytes(1 + r.IntN(16))))
	}
	if n.Mod(n, limit); r.OneIn(2) {
		n.Neg(n)
	}
	return decimal128.FromBigInt(n)
}

func (r Random) bytes(n int) string {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return string(b)
}

// pieces need escapes in JSON, CSV or a URL, or sort differently in UTF-8 and in UTF-16.
var pieces = []string{"", "a", "b", "z", " ", ",", `"`, `\`, "\n", "\r\n", "\r", "\t", "\x00", "\x7f", "null", "+", "%", ".",
	"é", "\u2028", "\ufeff", "\ufffd", "\uffff", "😀", "\U0010ffff"}

func (r Random) text() string {
	switch r.IntN(6) {
	case 0, 1:
		return Pick(r, pieces...)
	case 2:
		return Pick(r, pieces...) + Pick(r, pieces...) + Pick(r, pieces...)
	case 3: // about as long as the bounds that Iceberg's writers keep, or ours
		return strings.Repeat("a", Pick(r, 14, 15, 16, 61, 62, 63, 64)) + Pick(r, pieces...)
	default:
		return fmt.Sprint("P", r.UpTo(1_000_000))
	}
}

// long draws a string, binary or json of up to about size bytes.
func (r Random) long(c Column, size int) string {
	if c.Type == "binary" && r.OneIn(2) {
		return r.bytes(r.UpTo(size))
	}
	piece := r.text() + "x"
	text := strings.Repeat(piece, 1+Pick(r, size, r.UpTo(size))/len(piece))
	if c.Type == "json" {
		return string(quote(text))
	}
	return text
}

// Rows draws n rows. Each column is made of runs, each with a pattern of its own.
// Long values add at most about longBytes in all.
func (r Random) Rows(columns []Column, n, longBytes int) []Row {
	rows, cells := make([]Row, n), make([]Value, n*len(columns))
	for i := range rows {
		rows[i] = cells[i*len(columns):][:len(columns):len(columns)]
	}
	for c, column := range columns {
		values := make([]Value, 0, n)
		for len(values) < n {
			left := n - len(values)
			values = append(values, r.run(column, Pick(r, left, r.Count(left), r.Count(left)))...)
		}
		if (column.Type == "string" || column.Type == "binary" || column.Type == "json") && longBytes > 0 && r.OneIn(2) {
			repeats := r.UpTo(min(n, 100))
			v := r.long(column, 1+longBytes/repeats/len(columns))
			for range repeats {
				values[r.IntN(n)] = v
			}
		}
		for i, v := range values {
			rows[i][c] = v
		}
	}
	return rows
}

// run draws n values that are all null, constant, few, distinct or sorted, with or without nulls among them.
func (r Random) run(c Column, n int) []Value {
	values := make([]Value, n)
	nulls := Pick(r, 0, 0, 0, 1, 1, 0.01, 0.5, 0.999)
	if c.Required {
		nulls = 0
	}
	few := make([]Value, min(n, Pick(r, 0, 0, 1, 1, 2, 3, r.UpTo(5000))))
	for i := range few {
		few[i] = r.Value(c)
	}
	for i := range values {
		if len(few) > 0 {
			values[i] = Pick(r, few...)
		} else {
			values[i] = r.Value(c)
		}
	}
	if r.OneIn(4) {
		slices.SortStableFunc(values, Compare)
	}
	for i := range values {
		if r.Float64() < nulls {
			values[i] = nil
		}
	}
	return values
}
