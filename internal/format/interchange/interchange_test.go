package interchange

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

const limit = 1 << 20

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// schemaOf names each column after its type.
func schemaOf(types string) (s table.Schema) {
	for spelling := range strings.FieldsSeq(types) {
		name, _, _ := strings.Cut(spelling, "(")
		s = append(s, table.Column{ID: table.FieldID(len(s) + 1), Name: name, Type: must(table.ParseType(spelling))})
	}
	return s
}

var allTypes = schemaOf("boolean int long float double decimal(38,2) date timestamp timestamptz string uuid binary")

const allValues = `{"boolean":true,"int":-2147483648,"long":9223372036854775807,"float":0.1,"double":-1e+300,` +
	`"decimal":"-999999999999999999999999999999999999.99","date":"0001-01-01","timestamp":"1969-12-31T23:59:59.999999",` +
	`"timestamptz":"9999-12-31T23:59:59.000001Z","string":"a,\"b\"\r\nü","uuid":"f79c3e09-677c-4bbd-a479-3f349cb785e7","binary":"AP8="}
{"string":"","binary":"","boolean":false,"float":1e-30}
{}
`

func asNDJSON(s table.Schema, f rows.File) string {
	return string(must(rows.Decode(s, f.Bytes)).AppendNDJSON(nil))
}

func written(write func(io.Writer, table.Schema, Batches) error, s table.Schema, ndjson string) []byte {
	var out bytes.Buffer
	batch := must(rows.Decode(s, must(rows.FromNDJSON(s, []byte(ndjson))).Bytes))
	must(0, write(&out, s, func(yield func(*rows.Batch, error) bool) { yield(batch, nil) }))
	return out.Bytes()
}

func TestEveryValueSurvivesEachFormat(t *testing.T) {
	for _, c := range []struct {
		schema table.Schema
		ndjson string
	}{{allTypes, allValues}, {schemaOf("string"), "{}\n{\"string\":\"\"}\n{}"}} {
		want := asNDJSON(c.schema, must(rows.FromNDJSON(c.schema, []byte(c.ndjson))))
		if got := asNDJSON(c.schema, must(FromCSV(c.schema, written(WriteCSV, c.schema, c.ndjson)))); got != want {
			t.Errorf("through CSV:\n%swant\n%s", got, want)
		}
		if got := asNDJSON(c.schema, must(FromArrow(c.schema, written(WriteArrow, c.schema, c.ndjson), limit))); got != want {
			t.Errorf("through Arrow:\n%swant\n%s", got, want)
		}
	}
}

// expect checks that a parser gave rows, or an ErrInvalid, whose text holds want.
func expect(t *testing.T, s table.Schema, input any, f rows.File, err error, want string) {
	t.Helper()
	var got string
	switch {
	case err == nil:
		got = asNDJSON(s, f)
	case errors.Is(err, table.ErrInvalid):
		got = err.Error()
	}
	if !strings.Contains(got, want) {
		t.Errorf("%q: got %s (%v), want %s", input, got, err, want)
	}
}

func TestCSV(t *testing.T) {
	s := schemaOf("string boolean")
	for text, want := range map[string]string{
		"\ufeffboolean,string\r\nTrue,a\r\n\r\n\"\",\"\"": `{"string":"a","boolean":true}` + "\n" + `{"string":"","boolean":null}`,
		"string,boolean\n\"a\nb\",true\nc,maybe\n":        `line 4: column "boolean"`,
		"string,boolean\na\n":                             "line 2: it has 1 fields",
		"string\n5\" disk\n":                              "line 2: field 1 has a stray",
		"string\n\"a\"b\n":                                "line 2: field 1 has a stray",
		"string\n\"a\n":                                   "line 2: field 1 opens a quote",
		"string\n\xff\n":                                  `line 2: column "string"`,
		"string,string\n":                                 "given twice",
		"other\n":                                         `line 1: the table has no column "other"`,
		"string\n":                                        "at least one row",
		"":                                                "no header",
	} {
		f, err := FromCSV(s, []byte(text))
		expect(t, s, text, f, err, want)
	}
}

func arrowStream(name string, values arrow.Array, options ...ipc.Option) []byte {
	schema := arrow.NewSchema([]arrow.Field{{Name: name, Type: values.DataType(), Nullable: true}}, nil)
	var out bytes.Buffer
	w := ipc.NewWriter(&out, append(options, ipc.WithSchema(schema))...)
	must(0, errors.Join(w.Write(array.NewRecordBatch(schema, []arrow.Array{values}, int64(values.Len()))), w.Close()))
	return out.Bytes()
}

func arrayOf(t arrow.DataType, values string) arrow.Array {
	a, _, err := array.FromJSON(memory.DefaultAllocator, t, strings.NewReader(values))
	return must(a, err)
}

var dictionary = &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: arrow.BinaryTypes.String}

func TestArrowTypesConvertOnlyWithoutLoss(t *testing.T) {
	for _, c := range []struct {
		column       string
		from         arrow.DataType
		values, want string
	}{
		{"int", arrow.PrimitiveTypes.Float64, "[3]", `"int":3,`},
		{"int", arrow.PrimitiveTypes.Float64, "[3, 3.5]", `row 2: column "int"`},
		{"int", arrow.PrimitiveTypes.Int64, `["2147483648"]`, `row 1: column "int"`},
		{"long", arrow.PrimitiveTypes.Float64, "[1e17]", `row 1: column "long"`},
		{"long", arrow.PrimitiveTypes.Uint64, `["9223372036854775808"]`, `row 1: column "long"`},
		{"long", arrow.FixedWidthTypes.Date32, "[1]", "cannot take Arrow's date32"},
		{"decimal", &arrow.Decimal128Type{Precision: 5, Scale: 1}, `["-0.5"]`, `"decimal":"-0.50"`},
		{"decimal", &arrow.Decimal128Type{Precision: 5, Scale: 3}, `["0.125"]`, `row 1: column "decimal"`},
		{"decimal", &arrow.Decimal128Type{Precision: 5, Scale: 2}, `[null, "-0.25"]`, `"decimal":"-0.25"`},
		{"timestamp", &arrow.TimestampType{Unit: arrow.Nanosecond}, "[-1]", `"1969-12-31T23:59:59.999999"`},
		{"timestamp", &arrow.TimestampType{Unit: arrow.Second}, "[18446744073709]", `row 1: column "timestamp"`},
		{"timestamptz", &arrow.TimestampType{Unit: arrow.Second}, "[1]", "cannot take"},
		{"timestamp", &arrow.TimestampType{Unit: arrow.Second, TimeZone: "Europe/Berlin"}, "[1]", "cannot take"},
		{"timestamp", &arrow.TimestampType{Unit: arrow.Second, TimeZone: "+02:00"}, "[1]", "cannot take"},
		{"timestamp", &arrow.TimestampType{Unit: arrow.Second, TimeZone: "UTC"}, "[1]", `"1970-01-01T00:00:01.000000"`},
		{"timestamptz", &arrow.TimestampType{Unit: arrow.Second, TimeZone: "+02:00"}, "[1]", `"1970-01-01T00:00:01.000000Z"`},
		{"string", dictionary, `["a", null, "a"]`, `"string":"a"`},
		{"string", arrow.BinaryTypes.StringView, `["more than twelve bytes"]`, "more than twelve bytes"},
		{"string", arrow.PrimitiveTypes.Int8, "[1]", "cannot take"},
		{"string", arrow.Null, "[null]", `"string":null`},
		{"string", arrow.ListOf(arrow.Null), "[[]]", "cannot take Arrow's list"},
		{"string", arrow.ListOf(arrow.FixedWidthTypes.Duration_s), "[[]]", "no table column can have"},
	} {
		f, err := FromArrow(allTypes, arrowStream(c.column, arrayOf(c.from, c.values)), limit)
		expect(t, allTypes, c, f, err, c.want)
	}
	one := written(WriteArrow, allTypes, allValues)
	f, err := FromArrow(allTypes, append(one, one...), limit)
	expect(t, allTypes, "two streams", f, err, "more follows")
}

func TestUnknownColumnsCanBeDropped(t *testing.T) {
	s := schemaOf("long")
	csv, csvErr := FromCSV(s, written(WriteCSV, allTypes, allValues), rows.IgnoreUnknown)
	stream, streamErr := FromArrow(s, written(WriteArrow, allTypes, allValues), limit, rows.IgnoreUnknown)
	const want = `{"long":9223372036854775807}` + "\n" + `{"long":null}` + "\n" + `{"long":null}`
	expect(t, s, "CSV", csv, csvErr, want)
	expect(t, s, "Arrow", stream, streamErr, want)
	if !csv.OtherNames || !stream.OtherNames {
		t.Error("a file does not say that it lacks something")
	}
}

func TestArrowBombs(t *testing.T) {
	long := `"` + strings.Repeat("x", 50_000) + `"`
	for name, body := range map[string][]byte{
		"nulls":       arrowStream("string", array.NewNull(1<<40)),
		"dictionary":  arrowStream("string", arrayOf(dictionary, "["+strings.Repeat(long+",", 30)+long+"]")),
		"compression": arrowStream("string", arrayOf(arrow.BinaryTypes.String, "["+strings.Repeat(long+",", 60)+long+"]"), ipc.WithZstd()),
	} {
		if _, err := FromArrow(allTypes, body, limit); len(body) > limit/10 || !errors.Is(err, ErrTooLarge) {
			t.Errorf("%s, of %d bytes: %v", name, len(body), err)
		}
	}
}

// parseAnything fails if body is answered with an error of the wrong kind, or takes much memory.
func parseAnything(t *testing.T, body []byte) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, csvErr := FromCSV(allTypes, body)
	_, arrowErr := FromArrow(allTypes, body, limit)
	_, laxCSVErr := FromCSV(allTypes[:6], body, rows.IgnoreUnknown)
	_, laxArrowErr := FromArrow(allTypes[:6], body, limit, rows.IgnoreUnknown)
	_, rescuedCSVErr := FromCSV(schemaOf("json int"), body, rescuing)
	_, rescuedArrowErr := FromArrow(schemaOf("json int"), body, limit, rescuing)
	_, nestedErr := FromArrow(nestedTypes, body, limit)
	runtime.ReadMemStats(&after)
	for _, err := range []error{nestedErr, csvErr, arrowErr, laxCSVErr, laxArrowErr, rescuedCSVErr, rescuedArrowErr} {
		if err != nil && !errors.Is(err, table.ErrInvalid) && !errors.Is(err, ErrTooLarge) {
			t.Fatalf("%q: %v", body, err)
		}
	}
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 256<<20 {
		t.Fatalf("%q allocated %d MiB", body, allocated>>20)
	}
}

var nestedTypes = tableWith("v", "list<map<string,struct<a:int,b:string>>>")

func seeds() [][]byte {
	return [][]byte{
		written(WriteArrow, allTypes, allValues),
		arrowStream("string", arrayOf(dictionary, `["a", null]`), ipc.WithLZ4()),
		arrowStream("string", arrayOf(arrow.BinaryTypes.StringView, `["more than twelve bytes"]`), ipc.WithZstd()),
		written(WriteCSV, allTypes, allValues),
		written(WriteArrow, nestedTypes, `{"v":[{"k":{"a":1,"b":"x"}},null]}`),
	}
}

// Without checkArrowStream, this ends the process for want of memory.
func TestNoChangedByteDoesHarm(t *testing.T) {
	for _, body := range seeds() {
		for i := range body {
			body[i] ^= 0x7f
			parseAnything(t, body)
			body[i] ^= 0x7f
		}
	}
}

func FuzzParsers(f *testing.F) {
	for _, seed := range seeds() {
		f.Add(seed)
	}
	f.Fuzz(parseAnything)
}

func BenchmarkParse(b *testing.B) {
	schema := schemaOf("string long timestamptz double")
	for _, count := range []int{20, 20_000} {
		var text strings.Builder
		for i := range count {
			fmt.Fprintf(&text, `{"string":"P%08d","long":%[1]d,"timestamptz":"2026-03-31T08:15:00.%06[1]dZ","double":%[1]d.25}`+"\n", i)
		}
		ndjson, csv, stream := []byte(text.String()), written(WriteCSV, schema, text.String()), written(WriteArrow, schema, text.String())
		for name, parse := range map[string]func() (rows.File, error){
			"ndjson": func() (rows.File, error) { return rows.FromNDJSON(schema, ndjson) },
			"csv":    func() (rows.File, error) { return FromCSV(schema, csv) },
			"arrow":  func() (rows.File, error) { return FromArrow(schema, stream, 16<<20) },
		} {
			b.Run(fmt.Sprint(name, "/", count), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					must(parse())
				}
			})
		}
	}
}
