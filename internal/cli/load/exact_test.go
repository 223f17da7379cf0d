package load

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"

	"github.com/turntable-db/turntable/client"
)

// DuckDB wrote the files, with PARQUET_VERSION v2: 1,000 INTEGERs that are hashes, or that count up.
func TestDeltasOfOver32BitsAreRefused(t *testing.T) {
	for name, want := range map[string]error{"wide-deltas": errWideDeltas, "narrow-deltas": nil} {
		file, err := os.ReadFile("testdata/" + name + ".parquet")
		if err != nil {
			t.Fatal(err)
		}
		if err := readWhole(file); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
	}
}

func readWhole(file []byte) error {
	in, err := openParquet(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return err
	}
	return new(Loader).rehearseParquet(context.Background(), in, client.Table{Columns: in.declared})
}

func TestAPageThatFailsItsChecksumIsRefused(t *testing.T) {
	var file bytes.Buffer
	if err := parquet.Write(&file, []struct{ S string }{{"a"}, {"middle"}, {"z"}}); err != nil || readWhole(file.Bytes()) != nil {
		t.Fatal("the whole file is not read:", err)
	}
	if err := readWhole(bytes.Replace(file.Bytes(), []byte("middle"), []byte("muddle"), 1)); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("got %v", err)
	}
}

func FuzzNoLineThatWouldBeChangedIsSpared(f *testing.F) {
	for _, text := range []string{"007", "-01", "+4", "1E-400", "16777217", "9007199254740993", "2026-03-31T08:15:00.1234567Z"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, kind := range []string{"float", "double", "timestamp"} {
			if isDecimal := strings.Trim(text, "0123456789+-.eE:TZ") == ""; !isDecimal || changes(kind, []byte(text)) == "" {
				continue
			}
			for _, c := range []struct{ kind, line string }{
				{"%s", `{"v":"%s"}`},
				{"%s", "\ufeff" + `{"s": "\",}" , "\u0076" : "%s" }`},
				{"list<%s>", `{"v":[null,"%s"]}`},
				{"struct<s:string,m:map<string,%s>>", `{"v":{"s":"]","m":{"k":"%s"}}}`},
			} {
				if c.kind = fmt.Sprintf(c.kind, kind); checkLine(c.kind, fmt.Sprintf(c.line, text)) == nil {
					t.Errorf("a %s would change %s in %s", c.kind, text, c.line)
				}
			}
		}
	})
}

func checkLine(kind, line string) error {
	return new(Loader).exactIn(client.Table{Columns: []client.Column{{Name: "v", Type: kind}}}).checkNDJSON([]byte(line))
}

func TestInnerValuesAndMapKeysAreKeptOrRefused(t *testing.T) {
	for _, c := range []struct{ kind, line, want string }{
		{"list<float>", `{"v":[1,16777217]}`, `"v.element" is a float, which would round 16777217`},
		{"map<int,string>", `{"v":{"007":"a"}}`, `"v.key" is a int, which would drop the start of 007`},
		{"map<timestamp,int>", `{"v":{"2026-01-01T00:00:00.123456789":1}}`, "drop the nanoseconds"},
		{"map<string,float>", `{"v":{"007":0.1,"16777217":16777216}}`, "<nil>"},
		{"struct<a:float,b:long>", `{"v":{"b":16777217,"c":16777217}}`, "<nil>"},
		{"list<float>", `{"v":[16777217],}`, "<nil>"}, // A node refuses or diverts it.
	} {
		if got := fmt.Sprint(checkLine(c.kind, c.line)); !strings.Contains(got, c.want) {
			t.Errorf("%s in a %s: got %s, want %s", c.line, c.kind, got, c.want)
		}
	}
}

func TestATimeAsANumberKeepsItsNanosecondsOrIsRefused(t *testing.T) {
	for _, c := range []struct {
		unit, number string
		refused      bool
	}{
		{"ns", "1700000000123456789", true}, {"ns", "1700000000123456000", false}, {"ns", "-1", true},
		{"us", "1700000000123457", false}, {"s", "1700000000.1234567", true}, {"s", "1700000000.123456", false},
	} {
		files := map[string]string{"v\n" + c.number + "\n": "timestamp", `{"v":[` + c.number + "]}\n": "list<timestamp>"}
		if n, err := strconv.ParseInt(c.number, 10, 64); err == nil {
			type row struct {
				V map[int64]int64 `parquet:"v"`
			}
			for _, entries := range []map[int64]int64{{n: 0}, {0: n}} {
				var file bytes.Buffer
				if err := parquet.Write(&file, []row{{entries}}); err != nil {
					t.Fatal(err)
				}
				files[file.String()] = "map<timestamp,timestamp>"
			}
		}
		for file, kind := range files {
			err := prepareFirst(t, file, client.Table{Columns: []client.Column{{Name: "v", Type: kind, Unit: c.unit}}})
			if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), dropsNanos) {
				t.Errorf("%s %s in a %s: %v", c.number, c.unit, kind, err)
			}
		}
	}
}

func prepareFirst(t *testing.T, file string, target client.Table) error {
	t.Helper()
	in, err := openStream("file", strings.NewReader(file), Dialect{table: target})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = in.close() }()
	exact := new(Loader).exactIn(target)
	if in.parquet != nil {
		in.parquet.exact = exact
		in.parquet.start(target, nil)
		defer in.parquet.stop()
	}
	b, err := in.next()
	if err == nil {
		_, err = in.prepare(b, exact)
	}
	return err
}

type deltaRow struct {
	N int32 `parquet:"n,delta"`
	O int32 `parquet:"o,optional,delta"` // null if it is 0
}

func TestDeltasOf32BitsAreRead(t *testing.T) {
	var all []deltaRow
	for i := range uint32(5000) {
		all = append(all, deltaRow{N: int32(i * 2654435761)})
		if i%3 == 0 && i > 2000 {
			all[i].O = all[i].N
		}
	}
	for _, version := range []int{1, 2} {
		var file bytes.Buffer
		err := parquet.Write(&file, all, parquet.DataPageVersion(version), parquet.PageBufferSize(1000), parquet.Compression(&parquet.Snappy))
		if err == nil {
			err = readWhole(file.Bytes())
		}
		if err != nil {
			t.Errorf("pages of version %d: %v", version, err)
		}
	}
}

type shrinking struct{ bytes []byte }

func (s *shrinking) ReadAt(p []byte, at int64) (int, error) {
	return bytes.NewReader(s.bytes).ReadAt(p, at)
}

func TestParquetThatIsCutShortWhileItIsReadIsAnError(t *testing.T) {
	var out bytes.Buffer
	if err := parquet.Write(&out, make([]struct{ N int64 }, 20), parquet.MaxRowsPerRowGroup(10)); err != nil {
		t.Fatal(err)
	}
	file := &shrinking{out.Bytes()}
	whole, err := parquet.OpenFile(file, int64(out.Len()))
	in, openErr := openParquet(file, int64(out.Len()))
	if err != nil || openErr != nil {
		t.Fatal(err, openErr)
	}
	file.bytes = file.bytes[:whole.Metadata().RowGroups[1].Columns[0].MetaData.DataPageOffset]
	in.parquet.start(client.Table{}, nil)
	defer in.parquet.stop()
	if _, err := in.next(); err == nil || !strings.Contains(err.Error(), "after 10 of the 20 rows") {
		t.Errorf("got %v", err)
	}
}

func TestADuplicateOfItsOwnAttemptCountsAsLoaded(t *testing.T) {
	for landedIn, want := range map[string]Progress{"8": {Rows: 1}, "7": {Repeated: 1, Resent: true}} {
		var writes atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				_, _ = io.WriteString(w, `{"name":"t","version":7}`)
			} else if writes.Add(1) == 1 {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				_, _ = io.WriteString(w, `{"rows":1,"duplicate":true,"version":`+landedIn+`}`)
			}
		}))
		defer node.Close()
		c, _ := client.New(client.Config{URLs: []string{node.URL}})
		var got Progress
		l := Loader{Client: c, Table: "t", Stdin: strings.NewReader("n\n1\n"), Progress: func(p Progress) { got = p }}
		if err := l.Load(t.Context(), []string{Stdin}); err != nil || got.Rows != want.Rows || got.Repeated != want.Repeated || got.Resent != want.Resent {
			t.Errorf("a duplicate in version %s: %+v, %v", landedIn, got, err)
		}
	}
}

func TestARetryDoesNotTakeALookAlikesWriteForItsOwn(t *testing.T) {
	file := filepath.Join(t.TempDir(), "counts.csv")
	if err := os.WriteFile(file, []byte("n\n1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	var writes atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			_, _ = io.WriteString(w, `{"name":"t","version":7,"note":{"host":"elsewhere","finished":true}}`)
		} else if writes.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			_, _ = io.WriteString(w, `{"rows":1,"duplicate":true,"version":8}`)
		}
	}))
	defer node.Close()
	c, _ := client.New(client.Config{URLs: []string{node.URL}})
	l := Loader{Client: c, Table: "t", Progress: func(Progress) {}}
	if err := l.Load(t.Context(), []string{file}); err == nil || !strings.Contains(err.Error(), "--same-file") {
		t.Errorf("the load ended with %v", err)
	}
}

func TestALoadThatWaitsForItsInputCanBeStopped(t *testing.T) {
	silent, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	l := Loader{Stdin: silent, Inferring: func(string) {}}
	if _, err := l.Infer(ctx, []string{Stdin}); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestALongFileDoesNotTakeOverALoadWhoseNoteIsDamaged(t *testing.T) {
	file := filepath.Join(t.TempDir(), "counts.csv")
	if err := os.WriteFile(file, []byte("n\n"+strings.Repeat("1234567\n", batchSize/7)), 0o600); err != nil {
		t.Fatal(err)
	}
	var writes atomic.Int32
	var notes sync.Map
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		note, found := notes.Load(r.URL.Path)
		switch {
		case r.Method == http.MethodPost:
			writes.Add(1)
			_, _ = io.WriteString(w, `{"rows":1,"duplicate":true,"version":7}`)
		case r.Method == http.MethodPut:
			notes.Store(r.URL.Path, string(body))
			_, _ = io.WriteString(w, `{}`)
		case strings.HasSuffix(r.URL.Path, "/versions"):
			w.Header().Set("Turntable-Version", "7")
		case found:
			_, _ = fmt.Fprint(w, note)
		case writes.Load() > 0: // Only the owner's note is read after the first write.
			_, _ = io.WriteString(w, `{"note":{"damaged":true}}`)
		default:
			_, _ = io.WriteString(w, `{"name":"t","version":7}`)
		}
	}))
	defer node.Close()
	c, _ := client.New(client.Config{URLs: []string{node.URL}})
	l := Loader{Client: c, Table: "t", Progress: func(Progress) {}}
	if err := l.Load(t.Context(), []string{file}); err == nil || !strings.Contains(err.Error(), "--same-file") {
		t.Errorf("it counts as loaded: %v", err)
	}
	l.SameFile = true
	if err := l.Load(t.Context(), []string{file}); err != nil {
		t.Errorf("as the same file: %v", err)
	}
}

// firstBody returns the first write of a file of one column, which goes to a table's column of a type.
func firstBody(t *testing.T, node parquet.Node, value parquet.Value, kind string, options ...parquet.WriterOption) ([]byte, error) {
	t.Helper()
	var out bytes.Buffer
	w := parquet.NewWriter(&out, append(options, parquet.NewSchema("t", parquet.Group{"v": node}))...)
	if _, err := w.WriteRows([]parquet.Row{{value.Level(0, 0, 0)}}); err != nil || w.Close() != nil {
		t.Fatal("the file could not be written:", err)
	}
	in, err := openParquet(bytes.NewReader(out.Bytes()), int64(out.Len()))
	if err != nil {
		t.Fatal(err)
	}
	in.parquet.start(client.Table{Columns: []client.Column{{Name: "v", Type: kind}}}, nil)
	defer in.parquet.stop()
	b, err := in.next()
	return b.body, err
}

func TestSparksJulianDaysAreRefused(t *testing.T) {
	const day1500, day1582, micros1900 = -171_655, -141_427, -2_208_988_800_000_000
	int96, old96 := parquet.Leaf(parquet.Int96Type), parquet.Int96Value(deprecated.Int96{0, 0, 2_440_588 + day1500})
	for i, c := range []struct {
		node          parquet.Node
		value         parquet.Value
		version, note string
		refused       bool
	}{
		{parquet.Date(), parquet.Int32Value(day1582 - 1), "4.1.4", "legacyDateTime", true},
		{parquet.Date(), parquet.Int32Value(day1582), "4.1.4", "legacyDateTime", false},
		{parquet.Date(), parquet.Int32Value(day1500), "4.1.4", "legacyINT96", false},
		{parquet.Date(), parquet.Int32Value(day1500), "2.4.8", "other", true},
		{parquet.Date(), parquet.Int32Value(day1500), "3.0.3", "other", false},
		{int96, old96, "3.0.3", "other", true},
		{int96, old96, "4.1.4", "legacyINT96", true},
		{int96, old96, "4.1.4", "legacyDateTime", false},
		{parquet.Timestamp(parquet.Microsecond), parquet.Int64Value(micros1900 - 1), "4.1.4", "legacyDateTime", true},
		{parquet.Timestamp(parquet.Microsecond), parquet.Int64Value(micros1900), "4.1.4", "legacyDateTime", false},
		{parquet.Timestamp(parquet.Millisecond), parquet.Int64Value(micros1900/1000 - 1), "4.1.4", "legacyDateTime", true},
		{parquet.TimestampAdjusted(parquet.Microsecond, false), parquet.Int64Value(micros1900 - 1), "4.1.4", "legacyDateTime", false},
	} {
		_, err := firstBody(t, c.node, c.value, "string",
			parquet.KeyValueMetadata("org.apache.spark.version", c.version), parquet.KeyValueMetadata("org.apache.spark."+c.note, ""))
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "Julian") {
			t.Errorf("file %d: %v", i, err)
		}
	}
}

func TestAStringKeepsTheNanosecondsOfAnInt96(t *testing.T) {
	body, err := firstBody(t, parquet.Leaf(parquet.Int96Type), parquet.Int96Value(deprecated.Int96{123_456_789, 0, 2_440_588}), "string")
	if want := "1970-01-01T00:00:00.123456789Z"; err != nil || !bytes.Contains(body, []byte(want)) {
		t.Errorf("the write lacks %s: %q, %v", want, body, err)
	}
}

func TestADirectorysValueMustBeText(t *testing.T) {
	in, err := openText(bufio.NewReader(strings.NewReader(`{"n":1}`)), Dialect{})
	if err != nil {
		t.Fatal(err)
	}
	in.partitions = partitionsOf("/city=M%FCller/part.ndjson")
	if err := in.fillPartitions(client.Table{Columns: []client.Column{{Name: "city", Type: "string"}}}); err == nil {
		b, _ := in.next()
		t.Errorf("it is sent as %s", b.body)
	}
}

func TestDuckDBsInfinityIsKeptOrRefused(t *testing.T) {
	const refused = "no column but a string"
	nanos, micros := parquet.Timestamp(parquet.Nanosecond), parquet.Timestamp(parquet.Microsecond)
	for i, c := range []struct {
		node               parquet.Node
		value              any
		writer, kind, want string
	}{
		{parquet.Date(), int32(math.MaxInt32), "DuckDB", "string", "\x00infinity"},
		{parquet.Date(), int32(-math.MaxInt32), "DuckDB", "string", "-infinity"},
		{parquet.Date(), int32(1), "DuckDB", "string", "1970-01-02"},
		{parquet.Date(), int32(math.MaxInt32), "DuckDB", "", refused},                // It would be rescued.
		{parquet.Date(), int32(math.MaxInt32), "DuckDB", "date", "\xff\xff\xff\x7f"}, // A node refuses or diverts that row.
		{micros, int64(-math.MaxInt64), "DuckDB", "string", "-infinity"},
		{micros, int64(math.MaxInt32), "DuckDB", "string", "1970-01-01T00:35:47.483647Z"},
		{nanos, int64(math.MaxInt64), "DuckDB", "string", "\x00infinity"},
		{nanos, int64(math.MaxInt64), "DuckDB", "timestamptz", refused},
		{nanos, int64(math.MaxInt64), "parquet-cpp-arrow", "string", "2262-04-11T23:47:16.854775807Z"}, // pandas's last time
		{parquet.Leaf(parquet.Int64Type), int64(math.MaxInt64), "DuckDB", "", "\xff\xff\xff\x7f"},
	} {
		body, err := firstBody(t, c.node, parquet.ValueOf(c.value), c.kind, parquet.CreatedBy(c.writer, "v1.5.5", ""))
		if !strings.Contains(fmt.Sprintf("%s%v", body, err), c.want) {
			t.Errorf("file %d lacks %q: %v", i, c.want, err)
		}
	}
}
