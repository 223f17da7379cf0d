package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/client"
)

func testLoadOfAFileWithAnotherFirstRow(t *testing.T, s site) {
	sh, quoted := s.shell(), "n,s\n"
	for i := range 30 {
		quoted += fmt.Sprintf("%d,\"%s\"\n", i, strings.Repeat("x", 100_000))
	}
	plain := strings.ReplaceAll(quoted, `"`, "")
	for _, name := range []string{"respelt", "respelt_pipe"} {
		sh.prints("create "+name+" n:long s:string", name)
	}
	sh.write("respelt.csv", "n,s\nbad,x\n")
	sh.fails("load respelt.csv", "line 2")
	sh.write("respelt.csv", quoted+"bad,x\n")
	sh.fails("load respelt.csv", "line 32")
	sh.write("respelt.csv", plain+"30,x\n")
	sh.fails("load respelt.csv", "stopped part-way")
	writeBelow(t, sh, "fixed/respelt.csv", plain+"30,x\n")
	sh.fails("load fixed/respelt.csv", "stopped part-way")
	sh.write("respelt.csv", quoted+"30,x\n")
	sh.prints("load respelt.csv", "already loaded the rest")
	sh.write("respelt.csv", strings.Replace(quoted, "\n0,", "\n-1,", 1))
	sh.fails("load respelt.csv", "has other contents now")
	sh.write("respelt.csv", "n,s\n31,the next day's\n")
	sh.fails("load respelt.csv", "--new")
	sh.prints("load --new respelt.csv", "loaded 1 row")
	sh.prints("describe respelt", "respelt: 32 rows")

	sh.expect(false, "load --table respelt_pipe", quoted+"bad,x\n", "line 32")
	sh.expect(false, "load --table respelt_pipe", plain+"30,x\n", "stopped part-way")
	sh.expect(true, "load --table respelt_pipe", "n,s\n31,other\n", "loaded 1 row")
	sh.expect(false, "load --table respelt_pipe", plain+"30,x\n", "stopped part-way")
}

func testAnInferredTypeChangesNoValue(t *testing.T, s site) {
	sh := s.shell()
	late := "zip,pad\n" + strings.Repeat("10001,"+strings.Repeat("x", 100_000)+"\n", 25) + "02134,x\n"
	for range 2 {
		sh.expect(false, "load --table zips", late, `line 27: column "zip" is a long, which would drop the start of 02134`)
	}
	sh.expect(true, "load --table zips --allow-rounding", late, "already loaded the rest")

	const nanos = `{"at":"2026-03-31T08:15:00.123456111Z"}` + "\n"
	sh.expect(true, "load --table nanos", nanos, "at:string")
	sh.expect(true, "load --table micros", `{"at":"2026-03-31T08:15:00.123456000Z","v":0.5}`, "at:timestamptz v:double")
	sh.prints("rename-column micros v w", "w")
	sh.expect(false, "load --table micros", nanos, "drop the nanoseconds")
	sh.expect(false, "load --table micros", `{"w":9007199254740993}`, "would round")
	sh.expect(false, "load --table micros", `{"at":"2026-03-31T08:15:00\u002e123456111Z"}`, "drop the nanoseconds")
	sh.prints("create chosen at:timestamptz", "chosen")
	sh.expect(false, "load --table chosen", nanos, "drop the nanoseconds")
	sh.expect(true, "load --table chosen --allow-rounding", nanos, "loaded 1 row")

	type row struct {
		Zip int64 `parquet:"zip"`
		At  int64 `parquet:"at,timestamp(nanosecond)"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{1, 1000}, {2, -1}}); err != nil {
		t.Fatal(err)
	}
	sh.write("ticks.parquet", file.String())
	sh.write("east.csv", "zip\n02134\n")
	sh.fails("load --table ticks ticks.parquet east.csv", "no one type")
	sh.fails("load ticks.parquet", `row 2: column "at" is a timestamptz, which would drop the nanoseconds`)
	sh.fails("describe ticks", "no such table")

	for _, dir := range []string{"zip=10001/month=12", "zip=10001/month=01", "zip=02134/month=12"} {
		writeBelow(t, sh, dir+"/part.csv", "n\n1\n")
	}
	sh.prints("load --table towns zip=10001/month=12/part.csv", "zip:long month:long")
	sh.prints("load --table towns zip=10001/month=01/part.csv", "loaded 1 row")
	sh.fails("load --table towns zip=02134/month=12/part.csv", "would drop the start of its directory's 02134")
}

func testLoadOfAPipeThatIsCutOff(t *testing.T, s site) {
	sh := s.shell()
	sh.prints("create cut n:long", "cut")
	sh.expect(false, "load --table cut", "n\n1100\n12", "cut off")
	sh.expect(false, "load --table cut --bad-rows divert", `{"n":1}`+"\n"+`{"n":12`, "cut off")
	// gzip ends its own output properly when the program before it dies.
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	if _, err := zipper.Write([]byte("n\n1100\n12")); err != nil || zipper.Close() != nil {
		t.Fatal("could not compress")
	}
	sh.expect(false, "load --table cut", zipped.String(), "cut off")
	sh.expect(true, "load --table cut", "n\n1100\n1200\n", "loaded 2 rows")
	sh.expect(true, "load --table cut --last-line-is-whole", "n\n13", "loaded 1 row")
	sh.prints("read cut --format csv", "n\n1100\n1200\n13\n")
}

func testRejectsAreSentAgain(t *testing.T, s site) {
	sh := s.shell()
	divert := func(format client.Format, body string) {
		if _, err := s.client().Write(t.Context(), "again", client.Write{Body: []byte(body), Format: format, Divert: true}); err != nil {
			t.Fatal(err)
		}
	}
	sh.prints("create again n:long", "again")
	const first = "n,volts\n1,\"3\n4\"\n2,5\n"
	divert(client.CSV, first)
	sh.prints("rejects again --records", first)
	sh.write("again.csv", first)
	sh.prints("load again.csv --bad-rows divert", "kept 2 bad rows")
	sh.fails("load again.csv --bad-rows divert", "not tried again")
	divert(client.CSV, "volts,n\n6,3\n"+strings.Repeat(",", 1000)+"\n")
	divert(client.NDJSON, `{"n":4,"volts":"7"}`+"\n"+`{"n":5,"amps":8}`)
	divert(client.NDJSON, "9,9\n") // as CSV was kept before there were notes of its header
	sh.fails("rejects again --records", "--resend")

	sh.prints("add-column again volts:string", "volts")
	sh.prints("rejects again --resend --json", `{"rows":6,"rejected":2,"unsent":1,"deleted":8}`)
	sh.prints("add-column again amps:long", "amps")
	sh.prints("rejects again --resend --json", `{"rows":1,"rejected":1,"unsent":1,"deleted":2}`)
	sh.prints("read again --format csv", "n,volts,amps\n1,\"3\n4\",\n2,5,\n1,\"3\n4\",\n2,5,\n3,6,\n4,7,\n5,,8\n")
	sh.fails("rejects again --records", "9,9\nvolts,n\n,,,,")
}
