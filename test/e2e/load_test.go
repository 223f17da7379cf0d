package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/client"
)

func writeBelow(t *testing.T, sh shell, path, content string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Join(sh.dir, filepath.Dir(path)), 0o700); err != nil {
		t.Fatal(err)
	}
	sh.write(path, content)
}

func testLoadOfPartitions(t *testing.T, s site) {
	type row struct {
		N int64 `parquet:"n"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{7}}); err != nil {
		t.Fatal(err)
	}
	sh, paths := s.shell(), ""
	for _, f := range [][2]string{
		{"h/day=1/depot=a/part.parquet", file.String()},
		{"h/day=2/depot=a/part.parquet", file.String()},
		{"h/day=__HIVE_DEFAULT_PARTITION__/depot=x%2Fy,z/part.csv", "n\r\n8\r\n\r\n"},
		{"h/day=4/depot=b/both.csv", "n,depot\n9,own\n\n"},
		{"h/day=5/depot=12/part.ndjson", "{\"n\":10}\n\n{ }\n{\"day\":6}\n"},
	} {
		writeBelow(t, sh, f[0], f[1])
		paths += " " + f[0]
	}
	sh.prints("load --table hive"+paths, "Created table hive with n:long day:long depot:string")
	sh.prints("load --table hive"+paths, "loaded nothing")
	sh.prints("load --table hive "+filepath.Join(sh.dir, "h/day=2/depot=a/part.parquet"), "loaded nothing")
	writeBelow(t, sh, "h/day=03/depot=a/part.parquet", file.String())
	sh.prints("load --table hive h/day=03/depot=a/part.parquet", "loaded 1 row")
	sh.prints("read hive --format csv", "n,day,depot\n7,1,a\n7,2,a\n8,,\"x/y,z\"\n,,\"x/y,z\"\n9,4,own\n10,5,12\n,5,12\n,6,12\n7,3,a\n")
	sh.prints("describe hive", "hive: 9 rows")

	sh.prints("create flat n:long", "flat")
	sh.fails("load --table flat h/day=1/depot=a/part.parquet", `column "day"`)
	sh.prints("load --table flat --partition-columns=false h/day=1/depot=a/part.parquet", "loaded 1 row")
	sh.prints("load --table flat --partition-columns=false h/day=2/depot=a/part.parquet", "loaded 1 row")
}

func testLoadOfFilesThatLookAlike(t *testing.T, s site) {
	sh := s.shell()
	for dir, content := range map[string]string{"jan": "n\n1\n", "feb": "n\n1\n", "mar": "n\n1\n2\n", "copy": "n\n1\n"} {
		writeBelow(t, sh, dir+"/part.csv", content)
	}
	for range 2 {
		sh.prints("load --table alike jan/part.csv feb/part.csv ./jan/part.csv mar/part.csv", "mar/part.csv: loaded")
		sh.prints("describe alike", "alike: 4 rows")
	}
	sh.fails("load --table alike copy/part.csv", "--as NAME")
	sh.prints("load --table alike mar/part.csv jan/part.csv", "jan/part.csv: loaded nothing")
	if err := os.Rename(filepath.Join(sh.dir, "jan"), filepath.Join(sh.dir, "moved")); err != nil {
		t.Fatal(err)
	}
	sh.prints("load --table alike moved/part.csv", "loaded nothing")
	sh.prints("describe alike", "alike: 4 rows")
}

// All of each of these files is taken for a CSV header.
func testLoadOfAFileThatIsAllHeader(t *testing.T, s site) {
	sh := s.shell()
	sh.prints("create headers a:long b:string", "headers")
	sh.write("quote.csv", "a,b\"\n1,x\n2,y\n")
	sh.fails("load --table headers quote.csv", "no row")
	sh.write("bare.csv", "1,x\n")
	sh.fails("load --table headers bare.csv", "--no-header")
	for _, content := range []string{"", "\n", "b,a\n"} {
		sh.write("empty.csv", content)
		sh.prints("load --table headers empty.csv", "loaded 0 rows")
	}
}

func testLoadKeepsEveryValue(t *testing.T, s site) {
	sh := s.shell()
	file := func(name string, node parquet.Node, value any) {
		var out bytes.Buffer
		w := parquet.NewWriter(&out, parquet.NewSchema("t", parquet.Group{"v": node}))
		if _, err := w.WriteRows([]parquet.Row{{parquet.ValueOf(value)}}); err != nil || w.Close() != nil {
			t.Fatal(name, err)
		}
		sh.write(name, out.String())
	}
	file("double.parquet", parquet.Leaf(parquet.DoubleType), 0.1234567890123)
	file("float.parquet", parquet.Leaf(parquet.FloatType), float32(1.5))
	file("text.parquet", parquet.String(), "abcd")
	file("bytes.parquet", parquet.Leaf(parquet.ByteArrayType), []byte("abcd"))
	sh.prints("load --table widths double.parquet float.parquet", "v:double")
	sh.prints("read widths --format csv", "v\n0.1234567890123\n1.5\n")
	sh.fails("load --table mixed text.parquet bytes.parquet", "no one type")
	sh.prints("load text.parquet", "v:string")
	sh.prints("load bytes.parquet", "v:binary")
	sh.fails("load --table text bytes.parquet", "binary")
	sh.fails("load --table bytes text.parquet", "binary")

	sh.write("digits.csv", "exact,long\n9007199254740992,9007199254740993\n1.5,1.5\n")
	sh.prints("load digits.csv", "exact:double long:string")
	sh.write("amounts.csv", "v\n12345678901234567.89\n")
	sh.prints("load amounts.csv", "v:decimal(38,2)")
	sh.prints("read amounts --format csv", "v\n12345678901234567.89\n")
	sh.fails("load --table rounded double.parquet amounts.csv", "no one type")
	sh.write("fine.csv", "v\n0.1234567890123\n")
	sh.prints("load --table fine float.parquet fine.csv", "v:double")
	sh.expect(false, "load --table piped_amounts", "v\n"+strings.Repeat("1000000.5\n", 300_000)+"12345678901234567.89\n",
		`line 300002: column "v" is a double, which would round`)
	sh.write("reserved.csv", "_pos\n1\n")
	sh.fails("load --dry-run reserved.csv", "reserved")

	sh.prints("delete amounts --where v>0 --yes", "1 row")
	sh.prints("load amounts.csv", "it was already loaded into amounts. To add its rows again, even after a delete")

	sh.write("comma.csv", "\"city, state\"\n\n \nx\n")
	sh.prints("load comma.csv", "loaded 3 rows")
}

func testLoadOfOtherDialects(_ *testing.T, s site) {
	sh := s.shell()
	sh.write("survey.tsv", "place\tdelay\nYork, UK\t9\nNA\tNA\n\"NA\"\t100\n")
	sh.fails("load survey.tsv", "--null 'NA'")
	sh.prints("load --dry-run --json --null NA survey.tsv", `"name":"delay","type":"long"`)
	sh.fails("describe survey", "no such table")
	sh.prints("load --null NA survey.tsv", "place:string delay:long")
	sh.prints("read survey --format csv", "place,delay\n\"York, UK\",9\n,\nNA,100\n")

	// A marker that changes the first row must not make the file a new one.
	sh.write("marked.csv", "s\nNA\nx\n")
	sh.prints("load marked.csv", "loaded 2 rows")
	sh.fails("load --null NA marked.csv", "--as NAME")

	sh.prints("create late n:long", "late")
	sh.write("late.csv", "n\r\n"+strings.Repeat("1000000\r\n", 300_000)+"NA\r\n")
	sh.fails("load late.csv", "line 300002")
	sh.prints("load --null NA late.csv", "already")
	sh.prints("describe late", "late: 300,001 rows")
}

func testLoadOfParquetWithABadRow(t *testing.T, s site) {
	type row struct {
		V float64 `parquet:"v"`
	}
	sh, all := s.shell(), make([]row, 200_000)
	write := func(v float64) {
		var file bytes.Buffer
		if all[140_000].V = v; parquet.Write(&file, all) != nil {
			t.Fatal("the file could not be made")
		}
		sh.write("readings.parquet", file.String())
	}
	write(math.Inf(1))
	sh.fails("load readings.parquet", `row 140001: column "v"`)
	sh.fails("describe readings", "no such table")
	sh.prints("create readings v:double", "readings")
	sh.fails("load readings.parquet", `row 140001: column "v"`)
	sh.prints("describe readings", "readings: 131,072 rows")
	write(math.NaN())
	sh.prints("load readings.parquet", "loaded 1 NaN as null")
	sh.prints("load readings.parquet", "loaded nothing")
	sh.prints("describe readings", "readings: 200,000 rows")
}

// A load that is refused as changed can only be finished by loading all of it again.
func testLoadAfterARescuedFieldGetsItsColumn(t *testing.T, s site) {
	type row struct {
		Day int32 `parquet:"day,date"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{1}}); err != nil {
		t.Fatal(err)
	}
	sh := s.shell()
	sh.write("days.parquet", file.String())
	sh.prints("create days extra:json", "days")
	sh.prints("rescue days extra", "rescued")
	sh.prints("load days.parquet", "loaded 1 row")
	sh.prints("read days", "1970-01-02")
	sh.prints("add-column days day:date", "day")
	sh.prints("load days.parquet", "loaded nothing")
}

func testLoadWithADepotsToken(t *testing.T, s site) {
	type row struct {
		N int64 `parquet:"n"`
	}
	type rawRow struct {
		Note []byte `parquet:"note"`
	}
	var file, raw bytes.Buffer
	if err := errors.Join(parquet.Write(&file, []row{{3}}), parquet.Write(&raw, []rawRow{{[]byte("x")}})); err != nil {
		t.Fatal(err)
	}
	sh := s.shell()
	sh.prints("create depots n:long note:string", "depots")
	sh.write("raw.parquet", raw.String())
	files := map[string]string{"a.csv": "n\n1\n", "a.ndjson": `{"n":2}`, "note=7/a.parquet": file.String()}
	for _, depot := range []string{"north", "south"} { // whose files look alike, and are not the same rows
		token, err := s.client().CreateToken(t.Context(), client.Token{Name: depot, Right: "append", Tables: []string{"depots"}, Producer: depot})
		if err != nil {
			t.Fatal(err)
		}
		as := " --token " + token.Secret
		for name, content := range files {
			writeBelow(t, sh, name, content)
			sh.prints("load --table depots "+name+as, "loaded 1 row")
			sh.prints("load --table depots "+name+as, "loaded nothing")
		}
		sh.fails("load --table depots raw.parquet"+as, `"note" is binary`)
		sh.prints("last-sequence --json depots "+depot+as, `{"last_sequence":0}`)
		sh.fails("describe depots"+as, "may only append")
	}
	sh.prints("rename-column depots note remark", "remark")
	sh.fails("load --table depots raw.parquet", `"note" is binary`)
	sh.prints("describe depots", "depots: 6 rows")
	sh.prints("read depots --where n=3 --format csv", "n,remark\n3,7\n3,7\n")
	sh.prints("history depots --json", `"key":"north:load-`)
}

func testLoadOfNestedEvents(t *testing.T, s site) {
	webhooks := []string{
		`{"action":"opened","number":7,"pull_request":{"id":12345678901234567890123,"labels":[],"_links":{"self":{"href":"a?b=<c>&d"}},"body":"é\n\"x\""},"ref":1}`,
		`{"ref":"refs/heads/main","commits":[{"added":["a"],"reactions":{"+1":1}}],"deleted":false,"+1":2,"_links":{}}`,
		`{"action":"created","Action":"shout","_deleted":true,"":[null],"_turntable_x":1.10,"` + strings.Repeat("k", 300) + `":0}`,
	}
	features := []string{
		`{"type":"Feature","properties":{"mag":1.20,"felt":null,"time":1767225600000},"geometry":{"type":"Point","coordinates":[-116.7861667,33.49,-0.0]},"id":"ci41"}`,
		`{"type":"Feature","properties":{"mag":2},"geometry":{"type":"Point","coordinates":[1,2,3e0]},"id":42}`,
	}
	var indented bytes.Buffer
	for _, hook := range webhooks {
		if err := json.Indent(&indented, []byte(hook+"\n"), "", "  "); err != nil {
			t.Fatal(err)
		}
	}
	decode := func(text string) (row map[string]any) {
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.UseNumber()
		if err := decoder.Decode(&row); err != nil {
			t.Fatal(err)
		}
		rescued, _ := row["_rescued"].(map[string]any)
		maps.Copy(row, rescued)
		maps.DeleteFunc(row, func(name string, v any) bool { return v == nil || name == "_rescued" })
		return row
	}
	sh := s.shell()
	// This is what a load leaves that is killed as soon as it has created its table.
	sh.prints("create halfway action:string _rescued:json", "halfway")
	for name, c := range map[string]struct {
		content string
		rows    []string
	}{
		"hooks.ndjson":   {strings.Join(webhooks, "\n"), webhooks},
		"halfway.ndjson": {strings.Join(webhooks, "\n"), webhooks},
		"indented.json":  {indented.String(), webhooks},
		"quakes.geojson": {
			`{"type":"FeatureCollection","metadata":{"count":2},"features":[` + strings.Join(features, ",\n") + `],"bbox":[-179.9,1]}`, features,
		},
	} {
		sh.write(name, c.content)
		sh.prints("load "+name, fmt.Sprintf("loaded %d rows", len(c.rows)))
		sh.prints("load "+name, "loaded nothing")
		got := strings.Split(strings.TrimSpace(s.send(1, "GET /v1/tables/"+strings.TrimSuffix(name, filepath.Ext(name))+"/rows", "").body), "\n")
		if !slices.EqualFunc(got, c.rows, func(a, b string) bool { return reflect.DeepEqual(decode(a), decode(b)) }) {
			t.Errorf("%s came back as %s", name, got)
		}
	}
	sh.prints("load quakes.geojson --as again", `left out ["metadata" "bbox"]`)
}
