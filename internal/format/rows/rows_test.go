package rows_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// schemaOf reads columns such as "parcel:string!", where "!" means required.
func schemaOf(t testing.TB, columns string) (s table.Schema) {
	t.Helper()
	for column := range strings.FieldsSeq(columns) {
		column, required := strings.CutSuffix(column, "!")
		name, spelled, _ := strings.Cut(column, ":")
		typ, err := table.ParseType(spelled)
		if err != nil {
			t.Fatal(err)
		}
		s = append(s, table.Column{ID: table.FieldID(len(s) + 1), Name: name, Type: typ, Required: required})
	}
	return s
}

const (
	everyType = "z:boolean i:int l:long f:float d:double m:decimal(9,2) n:decimal(18,0) w:decimal(38,10) " +
		"x:decimal(20,20) day:date ts:timestamp tz:timestamptz s:string u:uuid a.b:binary"
	everyValue = `{"z":true,"i":-2147483648,"l":9223372036854775807,"f":1.1,"d":-1e-300,"m":"-9999999.99",` +
		`"n":"999999999999999999","w":"-9999999999999999999999999999.9999999999","x":"-0.00000000000000000001",` +
		`"day":"0001-01-01","ts":"1969-12-31T23:59:59.999999","tz":"9999-12-31T23:59:59.000001Z",` +
		`"s":"é\"\\\n\u0001😀","u":"f79c3e09-677c-4bbd-a479-3f349cb785e7","a.b":"AP8="}` + "\n"
	everyNull = `{"z":null,"i":null,"l":null,"f":null,"d":null,"m":null,"n":null,"w":null,"x":null,` +
		`"day":null,"ts":null,"tz":null,"s":null,"u":null,"a.b":null}` + "\n"
)

func mustFile(t testing.TB, s table.Schema, body string) rows.File {
	t.Helper()
	f, err := rows.FromNDJSON(s, []byte(body))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func readBack(t testing.TB, s table.Schema, f rows.File) string {
	t.Helper()
	b, err := rows.Decode(s, f.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	if int64(b.Rows) != f.Rows {
		t.Fatalf("decoded %d rows of %d", b.Rows, f.Rows)
	}
	return string(b.AppendNDJSON(nil))
}

func TestEveryTypeComesBackAsItWent(t *testing.T) {
	s := schemaOf(t, everyType)
	// One small block, one compressed, and several.
	for _, repeats := range []int{1, 1000, 20_000} {
		body := strings.Repeat(everyValue+everyNull+everyValue, repeats)
		if got := readBack(t, s, mustFile(t, s, body)); got != body {
			t.Errorf("%d repeats came back as %.2000s", repeats, got)
		}
	}
}

func TestOlderFilesLackLaterColumns(t *testing.T) {
	f := mustFile(t, schemaOf(t, "a:int!"), `{"a":1}`)
	if got := readBack(t, schemaOf(t, "a:int! b:string"), f); got != `{"a":1,"b":null}`+"\n" {
		t.Error(got)
	}
}

func TestValues(t *testing.T) {
	const refused = ""
	for _, c := range []struct{ typ, in, out string }{
		{"boolean", `false`, `false`},
		{"boolean", `1`, refused},
		{"boolean", `"true"`, refused},
		{"int", `2147483648`, refused},
		{"int", `1.5`, refused},
		{"int", `01`, refused},
		{"int", `+1`, refused},
		{"int", `[1]`, refused},
		{"long", `9007199254740993`, `9007199254740993`},
		{"long", `-9223372036854775809`, refused},
		{"long", `"7"`, `7`},
		{"float", `3.4028235e38`, `3.4028235e+38`},
		{"float", `1e39`, refused},
		{"double", `7`, `7`},
		{"double", `1e999`, refused},
		{"double", `NaN`, refused},
		{"double", `0x1p2`, refused},
		{"double", `1.`, refused},
		{"decimal(5,2)", `"7"`, `"7.00"`},
		{"decimal(5,2)", `"-.5000"`, `"-0.50"`},
		{"decimal(5,2)", `"1.5E+2"`, `"150.00"`},
		{"decimal(5,2)", `"0E-10"`, `"0.00"`},
		{"decimal(5,2)", `"1.005"`, refused},
		{"decimal(5,2)", `"1000"`, refused},
		{"decimal(5,2)", `"1.0.0"`, refused},
		{"decimal(5,2)", `"."`, refused},
		{"decimal(5,2)", `1.5`, `"1.50"`},
		{"decimal(5,2)", `-1.25e2`, `"-125.00"`},
		{"decimal(5,2)", `0.30000000000000004`, refused},
		{"decimal(5,2)", `.5`, refused},
		{"decimal(5,2)", `true`, refused},
		{"decimal(38,2)", `123456789012345678901234567890.01`, `"123456789012345678901234567890.01"`},
		{"int", `12.0`, `12`},
		{"int", `-0.0`, `0`},
		{"int", `1.2e3`, `1200`},
		{"int", `12.`, refused},
		{"int", `2147483648.0`, refused},
		{"int", `1.00000000000000000001`, refused},
		{"long", `9007199254740993.0`, `9007199254740993`},
		{"long", `-9223372036854775808.0`, `-9223372036854775808`},
		{"long", `9223372036854775808.0`, refused},
		{"long", `18446744073709551617`, refused},
		{"long", `1e-1`, refused},
		{"long", `1e300`, refused},
		{"long", `1.2345678901234568e+18`, refused}, // how Python prints the double 1234567890123456768
		{"long", `-9.007199254740993e17`, refused},
		{"long", `9.007199254740993e15`, `9007199254740993`},
		{"long", `1.234567890123456800e18`, `1234567890123456800`},
		{"long", `1e18`, `1000000000000000000`},
		{"timestamptz", `"2026-01-01 10:00:00+00"`, `"2026-01-01T10:00:00.000000Z"`},
		{"timestamptz", `"2026-01-01 10:00:00.5-08"`, `"2026-01-01T18:00:00.500000Z"`},
		{"timestamptz", `"2026-01-01T10:00:00+0100"`, `"2026-01-01T09:00:00.000000Z"`},
		{"timestamptz", `"1900-01-01 00:19:32+00:19:32"`, `"1900-01-01T00:00:00.000000Z"`},
		{"timestamptz", `"1900-01-01 00:00:00-001932"`, `"1900-01-01T00:19:32.000000Z"`},
		{"timestamptz", `"2026-01-01 10:00:00+1"`, refused},
		{"timestamptz", `"2026-01-01 10:00:00+100"`, refused},
		{"timestamptz", `"2026-01-01 10:00:00+01:"`, refused},
		{"timestamptz", `"2026-01-01 10:00:00+0160"`, refused},
		{"timestamptz", `"2026-01-01 10:00:00+01:0000"`, refused},
		{"timestamptz", `"2026-01-01 10:00:00+01000000"`, refused},
		{"timestamptz", `"2026-01-01 10:00:0001"`, refused},
		{"timestamptz", `"2026-01-01 10:00:00 CST"`, refused},
		{"timestamptz", `1767261600`, refused},
		{"timestamp", `"2026-01-01 10:00:00+00"`, `"2026-01-01T10:00:00.000000"`},
		{"timestamp", `"2026-01-01 10:00:00+01"`, refused},
		{"decimal(19,0)", `"-9999999999999999999"`, `"-9999999999999999999"`},
		{"date", `"2024-02-29"`, `"2024-02-29"`},
		{"date", `"2023-02-29"`, refused},
		{"date", `"2023-13-01"`, refused},
		{"timestamp", `"2026-03-31T08:15:00Z"`, `"2026-03-31T08:15:00.000000"`},
		{"timestamp", `"2026-03-31 08:15:00.25"`, `"2026-03-31T08:15:00.250000"`},
		{"timestamp", `"2026-03-31T08:15:00+01:00"`, refused},
		{"timestamp", `"2026-03-31T24:00:00"`, refused},
		{"timestamp", `"2026-03-31T08:15:00."`, refused},
		{"timestamptz", `"2026-01-01T00:15:00.123456789+05:30"`, `"2025-12-31T18:45:00.123456Z"`},
		{"timestamptz", `"2026-03-31T08:15:00"`, refused},
		{"timestamptz", `"9999-12-31T23:00:00-02:00"`, refused},
		{"string", `""`, `""`},
		{"string", `"\ud83d\ude00\u00e9\/"`, `"😀é/"`},
		{"string", `"\ud83d"`, refused},
		{"string", `"\x"`, refused},
		{"string", "\"\xff\"", refused},
		{"string", "\"\t\"", refused},
		{"string", `7`, refused},
		{"uuid", `"F79C3E09-677C-4BBD-A479-3F349CB785E7"`, `"f79c3e09-677c-4bbd-a479-3f349cb785e7"`},
		{"uuid", `"f79c3e09"`, refused},
		{"binary", `""`, `""`},
		{"binary", `"A"`, refused},
	} {
		s := schemaOf(t, "v:"+c.typ)
		f, err := rows.FromNDJSON(s, []byte(`{"v":`+c.in+`}`))
		switch {
		case c.out == refused:
			if !errors.Is(err, table.ErrInvalid) || !strings.HasPrefix(err.Error(), `line 1: column "v"`) {
				t.Errorf("%s %s: got error %v, want one that names line and column", c.typ, c.in, err)
			}
		case err != nil:
			t.Errorf("%s %s: %v", c.typ, c.in, err)
		default:
			if got := readBack(t, s, f); got != `{"v":`+c.out+"}\n" {
				t.Errorf("%s %s came back as %s", c.typ, c.in, got)
			}
		}
	}
}

func TestBadBodies(t *testing.T) {
	s := schemaOf(t, "a:int! b:string")
	for body, want := range map[string]string{
		"":                                  "at least one row",
		"\n \r\n":                           "at least one row",
		"{\"a\":1}\r\n\n{\"b\":\"x\"}":      `line 3: column "a" is required`,
		`{"a":null}`:                        `line 1: column "a" is required`,
		`{"a":1,"b":null,"b":"x"}`:          `line 1: column "b" is given twice`,
		"{\"a\":1}\n{\"a\":1,\"c\":2}":      `line 2: the table has no column "c"`,
		"{\"a\":1}\n{\"a\":1,\"b\":\"cut o": `line 2: column "b"`,
		`{"a":1`:                            `line 1: expected a comma or a closing brace after column "a"`,
		`{"a":1,}`:                          "line 1: expected a column's name",
		`{"a" 1}`:                           "line 1: expected a colon",
		`{"a":1}{"a":2}`:                    "line 1: expected the end of the line",
		`[{"a":1}]`:                         "line 1: expected a JSON object",
	} {
		_, err := rows.FromNDJSON(s, []byte(body))
		if !errors.Is(err, table.ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got error %v, want %q", body, err, want)
		}
		if errors.Is(err, rows.ErrUnknownColumn) != strings.Contains(want, "no column") {
			t.Errorf("%q: ErrUnknownColumn is wrong for %v", body, err)
		}
	}
}

func FuzzFromNDJSON(f *testing.F) {
	s := schemaOf(f, everyType)
	f.Add([]byte(everyValue + everyNull))
	f.Add([]byte(` { "s" : "\ud83d\ude00" , "m":"1e2", "tz":"2026-01-01t00:00:00-01:30" }` + "\r\n{}"))
	f.Add([]byte(`{"l":12.0,"i":1e3,"m":4.5,"tz":"2026-01-01 10:00:00+00","ts":"2026-01-01 10:00:00-0000"}`))
	f.Add([]byte("\ufeff" + `{"l":"0"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		file, err := rows.FromNDJSON(s, body)
		if err != nil {
			if !errors.Is(err, table.ErrInvalid) || !utf8.ValidString(err.Error()) {
				t.Fatalf("a client would be told %q", err)
			}
			return
		}
		out := readBack(t, s, file)
		if again := readBack(t, s, mustFile(t, s, out)); again != out {
			t.Fatalf("%s\ncame back as\n%s", out, again)
		}
		// encoding/json is the second opinion on what is JSON, and on what a string says.
		results := json.NewDecoder(strings.NewReader(out))
		for line := range bytes.Lines(bytes.TrimPrefix(body, []byte("\ufeff"))) {
			var sent, got map[string]any
			if len(bytes.TrimSpace(line)) == 0 {
				continue
			}
			if err := errors.Join(json.Unmarshal(line, &sent), results.Decode(&got)); err != nil || !utf8.Valid(line) {
				t.Fatalf("accepted %q: %v", line, err)
			}
			if quoted, is := sent["l"].(string); is {
				var number float64
				if err := json.Unmarshal([]byte(quoted), &number); err != nil {
					t.Fatalf("accepted %q: %v", line, err)
				}
				sent["l"] = number
			}
			for _, column := range []string{"z", "l", "d", "s", "day"} {
				if sent[column] != got[column] {
					t.Fatalf("%v came back as %v", sent[column], got[column])
				}
			}
		}
	})
}

const scanColumns = "parcel:string! depot:string! event:string! at:timestamptz! seq:long! weight:double " +
	"charge:decimal(9,2) note:string"

// scans returns n rows of scanColumns, different for each write.
func scans(write, n int) string {
	var body strings.Builder
	for i := write * n; i < (write+1)*n; i++ {
		r := uint64(i+1) * 0x9e3779b97f4a7c15
		fmt.Fprintf(&body, `{"parcel":"P%013d","depot":"depot-%d","event":"%s","at":"2026-03-31T08:%02d:%02d.%06dZ",`+
			`"seq":%d,"weight":%d.5,"charge":"%d.25","note":null}`+"\n",
			r>>21, write*7919%30_000, []string{"arrived", "sorted", "loaded"}[r%3], i/360_000%60, i/6000%60, r>>9%1e6,
			write, r>>30%400, r>>40%90)
	}
	return body.String()
}

func BenchmarkFromNDJSON(b *testing.B) {
	for _, n := range []int{20, 500, 100_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			s, body := schemaOf(b, scanColumns), []byte(scans(1, n))
			b.SetBytes(int64(len(body)))
			b.ReportAllocs()
			var f rows.File
			for b.Loop() {
				f, _ = rows.FromNDJSON(s, body)
			}
			b.ReportMetric(float64(len(f.Bytes)), "file-bytes")
		})
	}
}

func TestAPageOfNullsInAColumnWithADictionary(t *testing.T) {
	const page, value, null = 8192, `{"note":"delivered"}` + "\n", `{"note":null}` + "\n"
	s := schemaOf(t, "note:string")
	for _, body := range []string{
		strings.Repeat(value, page) + null,
		strings.Repeat(null, page) + strings.Repeat(value, page),
		strings.Repeat(value, page) + strings.Repeat(null, page) + value,
	} {
		f, file := compacted(t, s, 0, body)
		checkPadded(t, s, f, file, body)
	}
}
