package load

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func inferred(t *testing.T, data string) string {
	t.Helper()
	in, err := openStream("in", strings.NewReader(data), Dialect{})
	if err != nil {
		return err.Error()
	}
	var g inference
	if err := errors.Join(g.addAll(t.Context(), in), g.checkMarkers(), g.settle(), in.close()); err != nil {
		return err.Error()
	}
	var columns []string
	for _, c := range g.result() {
		columns = append(columns, c.Name+":"+c.Type)
	}
	return strings.Join(columns, " ")
}

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = io.WriteString(w, text)
	w.Close()
	return out.String()
}

func TestInference(t *testing.T) {
	padding := strings.Repeat(`{"n":1,"s":"`+strings.Repeat("x", 1000)+"\"}\n", 3000)
	var manyKeys string
	for i := range table.MaxColumns {
		manyKeys += fmt.Sprintf(`"k%d":1,`, i)
	}
	for data, want := range map[string]string{
		"b,n,f,d,none\nTRUE,1,1,2026-01-31,\nfalse,,2.5,,\n":                  "b:boolean n:long f:double d:date none:string",
		"zip,phone,code\n007,+44,1234567890123456789012\n":                    "zip:string phone:string code:string",
		"z,t,u\n2026-01-31T08:00:00Z,2026-01-31 08:00:00," + uuid.NewString(): "z:timestamptz t:timestamp u:uuid",
		gzipped("\ufeffa,b\n"): "a:string b:string",
		`{"z":"1","a":null}` + "\n\n" + `{"a":1,"y":"2026-01-31","b":true,"z":"true"}`: "z:string a:long y:date b:boolean",
		padding + `{"n":1.5}`: "n:double s:string",
		padding + `{"n":"x"}`: "n:json s:string",
		padding + `{"n":`:     "line 3001 is no JSON object",
		`{"n":[1]}`:           "n:json",
		`{"a":null,"b":true}` + "\n" + `{"a":{},"b":1}`:        "a:json b:json",
		`{"id":1,"ID":2,"":3,"_pos":4,"_Rescued":5,"a.b c":6}`: "id:long a.b c:long _rescued:json",
		`{"_file":1}`:                                                   "_rescued:json",
		"{" + manyKeys + `"last":1}`:                                    "k998:long _rescued:json",
		"{\r\n \"a\": [\n1]\n}{\"b\": 2}":                               "a:json b:long",
		"{\n\"a\": 1}\n{\n\"a\":":                                       "object 2: unexpected EOF",
		"whole,at\n1.0,2026-01-01 10:00:00+00\n":                        "whole:double at:timestamptz",
		"a,b\n12345678901234567.89,0.1234567890123456789\n-1.500,1e3\n": "a:decimal(38,3) b:decimal(38,19)",
		`{"a":12345678901234567.89}`:                                    "a:decimal(38,2)",
		"a,b,c\n0.30000000000000004,1.000000000000000056e-01,0.000000000000000000\n": "a:double b:double c:double",
		"a,b,c\n1e-400,1.2345678901234567890123e50,\"\"\"e\"\"\"\n":                  "a:string b:string c:string",
		`{"a":1e-400}`:            "a:json",
		"n,_Pos\n1,2\n":           `"_Pos" is reserved`,
		"n\n1\nNA\n":              `column "n" would be a long, but for the value NA`,
		"land,none\nNA,NA\nDE,\n": "land:string none:string",
		"a\tb\n1\t2\n":            "a:long b:long",
		"[id],[name]\n1,x\n":      "[id]:long",
		" [\n {\"a\":1}]":         "a:long",
		gzipped("PK\x03\x04abc"):  "it is a zip archive",
		gzipped(padding)[:1000]:   "unexpected EOF",
	} {
		if got := inferred(t, data); !strings.Contains(got, want) {
			t.Errorf("%.60q: got %s, want %s", data, got, want)
		}
	}
}

func TestBatchesEndOnlyBetweenRecords(t *testing.T) {
	const header, records = "a,b\n", 3000
	record := `1,"` + strings.Repeat("line\n", 400) + "\"\n"
	in, err := openStream("in", strings.NewReader(header+strings.Repeat(record, records)), Dialect{})
	if err != nil {
		t.Fatal(err)
	}
	seen, batches := 0, 0
	for ; ; batches++ {
		b, err := in.next()
		if errors.Is(err, io.EOF) {
			break
		}
		n := len(b.body) / len(record)
		if err != nil || string(b.body) != header+strings.Repeat(record, n) {
			t.Fatalf("batch %d is not the header and whole records: %v", batches, err)
		}
		if got, want := in.locate(errors.New("line 2: x"), b).Error(), fmt.Sprintf("line %d: x", 2+401*seen); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		seen += n
	}
	if seen != records || batches != 3 {
		t.Errorf("%d records in %d batches", seen, batches)
	}
}

func TestParquet(t *testing.T) {
	type row struct {
		U uint32    `parquet:"u"`
		F float32   `parquet:"f"`
		S *string   `parquet:"s,optional"`
		B []byte    `parquet:"b"`
		M int64     `parquet:"m,decimal(2:12)"`
		W [2]byte   `parquet:"w,decimal(1:4)"`
		D int32     `parquet:"d,date"`
		T int64     `parquet:"t,timestamp(millisecond)"`
		I uuid.UUID `parquet:"i,uuid"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{U: 1 << 31, F: 0.1, B: []byte{255}, M: -5, W: [2]byte{255, 254}, D: -1, T: 1500}}); err != nil {
		t.Fatal(err)
	}
	const columns = "u:long f:float s:string b:binary m:decimal(12,2) w:decimal(4,1) d:date t:timestamptz i:uuid"
	if got := inferred(t, file.String()); got != columns {
		t.Errorf("columns: %s", got)
	}
	const want = `{"u":2147483648,"f":0.1,"s":null,"b":"/w==","m":"-0.05","w":"-0.2","d":"1969-12-31",` +
		`"t":"1970-01-01T00:00:01.500000Z","i":"00000000-0000-0000-0000-000000000000"}` + "\n"
	const others = "u:double f:double s:string b:binary m:string w:decimal(3,1) d:string t:timestamptz i:string"
	for _, columns := range []string{columns, others} {
		if got := asNodeReads(t, columns, parquetBatches(t, file.Bytes(), columns)[0]); got != want {
			t.Errorf("into %s: got %s", columns, got)
		}
	}
}

func TestAZoneInParquetIsNotDropped(t *testing.T) {
	type row struct {
		T int64 `parquet:"t,timestamp(microsecond)"`
	}
	for zone, refused := range map[string]bool{"Europe/Berlin": true, "UTC": false} {
		var noted, file bytes.Buffer
		schema := arrow.NewSchema([]arrow.Field{{Name: "t", Type: &arrow.TimestampType{Unit: arrow.Microsecond, TimeZone: zone}}}, nil)
		if err := errors.Join(ipc.NewWriter(&noted, ipc.WithSchema(schema)).Close(), parquet.Write(&file, []row{{}},
			parquet.KeyValueMetadata("ARROW:schema", base64.StdEncoding.EncodeToString(noted.Bytes())))); err != nil {
			t.Fatal(err)
		}
		in, err := openParquet(bytes.NewReader(file.Bytes()), int64(file.Len()))
		if err != nil {
			t.Fatal(err)
		}
		if err := in.checkTypes(tableOf("t:timestamp")); (err != nil) != refused || in.checkTypes(tableOf("t:timestamptz")) != nil {
			t.Errorf("%s: %v", zone, err)
		}
	}
}

func tableOf(columns string) (t client.Table) {
	for column := range strings.FieldsSeq(columns) {
		name, kind, _ := strings.Cut(column, ":")
		t.Columns = append(t.Columns, client.Column{Name: name, Type: kind})
	}
	return t
}

func parquetBatches(t testing.TB, file []byte, columns string) (all []batch) {
	t.Helper()
	in, err := openParquet(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	in.parquet.start(tableOf(columns), nil)
	defer in.parquet.stop()
	for {
		b, err := in.next()
		if errors.Is(err, io.EOF) {
			return all
		} else if err != nil {
			t.Fatal(err)
		}
		all = append(all, b)
	}
}

// asNodeReads returns the rows that a node makes of a batch of a Parquet file, as NDJSON.
func asNodeReads(t *testing.T, columns string, b batch) string {
	t.Helper()
	var schema table.Schema
	for i, c := range tableOf(columns).Columns {
		kind, _ := table.ParseType(c.Type)
		schema = append(schema, table.Column{ID: table.FieldID(i + 1), Name: c.Name, Type: kind})
	}
	file, err := interchange.FromArrow(schema, b.body, 16<<20)
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := rows.Decode(schema, file.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	return string(decoded.AppendNDJSON(nil))
}

// A file that is written again to correct a row must give the same bytes for the batches before it.
func TestParquetIsCutByItsRowsAlone(t *testing.T) {
	type row struct {
		N float64 `parquet:"n"`
		S *string `parquet:"s,optional"`
	}
	const columns = "n:double s:string"
	all := make([]row, 100_000)
	var want, got strings.Builder
	for i := range all {
		n, s := fmt.Sprint(i), "null"
		if all[i].N = float64(i); i%1000 == 0 {
			all[i].N, n = math.NaN(), "null"
		}
		if i%7 > 0 {
			all[i].S = new(strings.Repeat("x", i%500) + n)
			s = `"` + *all[i].S + `"`
		}
		fmt.Fprintf(&want, `{"n":%s,"s":%s}`+"\n", n, s)
	}
	var one, other bytes.Buffer
	if err := errors.Join(parquet.Write(&one, all),
		parquet.Write(&other, all, parquet.MaxRowsPerRowGroup(7001), parquet.PageBufferSize(5000), parquet.Compression(&parquet.Snappy))); err != nil {
		t.Fatal(err)
	}
	batches, nans := parquetBatches(t, other.Bytes(), columns), int64(0)
	if len(batches) != 3 || !reflect.DeepEqual(batches, parquetBatches(t, one.Bytes(), columns)) {
		t.Fatalf("the %d batches differ with the file's layout", len(batches))
	}
	for _, b := range batches {
		if before := strings.Count(got.String(), "\n"); b.linesBefore != before {
			t.Errorf("a batch after %d rows says %d", before, b.linesBefore)
		}
		got.WriteString(asNodeReads(t, columns, b))
		nans += b.nans
	}
	if got.String() != want.String() || nans != 100 {
		t.Errorf("the rows have changed, or %d is not the number of NaNs", nans)
	}
}

func TestDialects(t *testing.T) {
	tabs, nulls := Dialect{}.forFile("A.TSV.gz"), Dialect{Nulls: []string{"NA", `\N`}}
	for _, c := range []struct {
		dialect  Dialect
		in, want string
	}{
		{tabs, "a,b\tc\n1,5\t\n5\" disk\t\"x\ty\n\"\"z\"\"\"\r\n\t\"\"", "\"a,b\",c\n\"1,5\",\n\"5\"\" disk\",\"x\ty\n\"\"z\"\"\"\r\n,\"\"\n"},
		{tabs, "a\n1\n\"x\"y\n", "line 3: field 1 goes on after its closing quote: put all of it in quotes, and double the quotes in it"},
		{tabs, "a\n\"x\ny\n", "line 2: a field opens a quote and never closes it"},
		{nulls, "NA,b\r\nNA,\"NA\"\r\n\r\nNAN,\\N\n\"x,NA,y\",1\n", "NA,b\r\n,\"NA\"\r\n\r\nNAN,\n\"x,NA,y\",1\n"},
		{Dialect{Delimiter: ';', Nulls: []string{"-"}}, "a;b\n-;1,5\n", "a,b\n,\"1,5\"\n"},
	} {
		in, err := openStream("in", strings.NewReader(c.in), c.dialect)
		if err != nil {
			t.Fatal(err)
		}
		b, err := in.next()
		if err != nil {
			b.body = []byte(err.Error())
		}
		if string(b.body) != c.want {
			t.Errorf("%q: got %q, want %q", c.in, b.body, c.want)
		}
	}
}

// FuzzDialect holds the rewriting of records to what the nodes' own reader makes of the original.
func FuzzDialect(f *testing.F) {
	f.Add("a,b\n1,\"x,\"\"\n\"\r\n,\"\"\n")
	fields := func(text []byte) (all []string, err error) {
		for reader := interchange.NewCSVReader(text); ; {
			record, err := reader.Next()
			if errors.Is(err, io.EOF) {
				return all, nil
			} else if err != nil {
				return nil, err
			}
			all = append(all, strings.ReplaceAll(fmt.Sprintf("%#v", record), "0x3b", "0x2c"))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		d, r := syntax{delimiter: ';', lineEnd: '\n'}, bufio.NewReader(strings.NewReader(strings.ReplaceAll(text, ",", ";")))
		var out []byte
		record, err := d.appendRecord(nil, r)
		for ; err == nil; record, err = d.appendRecord(nil, r) {
			var split [][]byte
			if split, err = d.split(nil, record); err != nil {
				break
			}
			out = append(d.appendStandard(out, split, nil), record[len(trimLineEnd(record)):]...)
		}
		if want, refusal := fields([]byte(text)); refusal == nil && !strings.ContainsAny(text, ";\ufeff") {
			if got, _ := fields(out); !errors.Is(err, io.EOF) || !slices.Equal(got, want) {
				t.Fatalf("%q became %q: %v", text, out, err)
			}
		}
	})
}

func TestEachFeatureIsARowAndACollectionThatIsCutShortIsAnError(t *testing.T) {
	const one = `{"type":"FeatureCollection","metadata":{"features":[0]},"features":[{"id": 1.50},` + "\n" + `{"id":"<é>"}],"bbox":[1,2]}`
	read := func(text string) (string, error) {
		in, err := openStream("in", strings.NewReader(text), Dialect{})
		if err != nil {
			return "", err
		}
		b, err := in.next()
		return string(b.body), err
	}
	const rows = `{"id":1.50}` + "\n" + `{"id":"<é>"}` + "\n"
	if got, err := read(one + `{"features":[]}` + "\n" + one + "\n"); got != rows+rows || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
	bad := []string{one + `{"type":"Feature"}`, one + "7", one + "]", one + `{"features":null}`, one + "{"}
	for end := len(`{"type":"FeatureCollection"`); end < len(one); end++ {
		bad = append(bad, one[:end])
	}
	for _, text := range bad {
		if _, err := read(text); err == nil || errors.Is(err, io.EOF) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestRowsThatWillBeDivertedSayNothingOfTheColumns(t *testing.T) {
	for _, data := range []string{
		"n,s\n1,a\n2,caf\xe9\n", "n,s\n1,a\nTotal: 1 row\n", "n,s\n1,a\nx,2,b\n", `{"n":1,"s":"a"}` + "\n{\"caf\xe9\":1,\"n\":[]}",
	} {
		l := Loader{Divert: true, Stdin: strings.NewReader(data), Inferring: func(string) {}}
		got, err := l.Infer(t.Context(), []string{Stdin})
		if want := []client.Column{{Name: "n", Type: "long"}, {Name: "s", Type: "string"}}; !slices.Equal(got, want) || err != nil {
			t.Errorf("%q: got %v, %v", data, got, err)
		}
	}
}
