package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
)

// paddedRows returns lines of CSV, of which about twenty fill a batch.
func paddedRows(from, to int) (lines []string) {
	for i := from; i < to; i++ {
		lines = append(lines, fmt.Sprintf("%d,%s\n", i, strings.Repeat("x", 100_000)))
	}
	return lines
}

func testLoadOfAFileThatWasSavedAnew(t *testing.T, s site) {
	sh := s.shell()
	sh.write("saved.csv", "at,v,ok\n2026-03-01T08:15:00Z,1.50,true\n")
	sh.prints("load saved.csv", "loaded 1 row")
	const respelt = "ok,v,at\nTRUE,15e-1,2026-03-01 09:15:00.000+01:00\n"
	sh.write("saved.csv", respelt)
	sh.fails("load saved.csv", "has other contents now")
	writeBelow(t, sh, "elsewhere/saved.csv", respelt)
	sh.fails("load elsewhere/saved.csv", "another spelling")
	sh.expect(true, "load --table saved", `{"v":2,"ok":true}`, "loaded 1 row")
	sh.expect(false, "load --table saved", `{"ok": true, "v": 2.0}`, "another spelling")

	lines := paddedRows(0, 45)
	sh.write("window.csv", "n,s\n"+strings.Join(lines, ""))
	sh.prints("load window.csv", "loaded 45 rows")
	// The first has none of the earlier file's first batch, and the second has its first row only at the end.
	for _, next := range [][]string{paddedRows(44, 50), slices.Concat(paddedRows(50, 75), lines[:1])} {
		sh.write("window.csv", "n,s\n"+strings.Join(next, ""))
		sh.fails("load window.csv", "has other contents now")
	}
}

func testLoadOfAFileThatHasLostAColumn(t *testing.T, s site) {
	sh := s.shell()
	sh.write("narrowed.csv", "parcel,grams,depot\nP1,8,York\nP2,9,York\n")
	sh.prints("load narrowed.csv", "loaded 2 rows")
	sh.write("narrowed.csv", "parcel\nP2\nP1\n")
	sh.fails("load narrowed.csv", "has other contents now")
	sh.prints("load --as narrow narrowed.csv", "loaded 2 rows")
	sh.write("narrowed.csv", "parcel\nP3\n")
	sh.prints("load --new narrowed.csv", "loaded 1 row")
}

func testLoadOfAPathWithOtherContents(t *testing.T, s site) {
	sh := s.shell()
	for suffix, file := range map[string]func(...int64) string{
		"csv":    func(ns ...int64) string { return "n,s\n" + eachAs("%d,\"a\nb\"\n\n", ns) },
		"ndjson": func(ns ...int64) string { return eachAs(`{"n":%d}`+"\n", ns) },
		"parquet": func(ns ...int64) string {
			type row struct {
				N int64 `parquet:"n"`
			}
			var rows []row
			for _, n := range ns {
				rows = append(rows, row{n})
			}
			var out strings.Builder
			if err := parquet.Write(&out, rows); err != nil {
				t.Fatal(err)
			}
			return out.String()
		},
	} {
		name := "export_" + suffix
		load := "load " + name + "." + suffix
		sh.write(name+"."+suffix, file(1, 2))
		sh.prints(load, "loaded 2 rows")
		for _, step := range []struct {
			rows       []int64
			flag, says string
		}{
			{[]int64{1, 2, 3}, "--same-file", "loaded 1 row"},
			{[]int64{10, 20, 3}, "--same-file", "passed over the first 3 rows"},
			{[]int64{10, 20, 3, 4}, "--same-file", "loaded 1 row"},
			{[]int64{1, 5}, "--new", "loaded 2 rows"},
			{[]int64{6}, "--new", "loaded 1 row"},
			{[]int64{1, 5}, "--new", "loaded 2 rows"},
		} {
			sh.write(name+"."+suffix, file(step.rows...))
			sh.fails(load, "give --new")
			sh.prints(load+" "+step.flag, step.says)
			for _, again := range []string{"", " --new", " --same-file"} {
				sh.prints(load+" --json"+again, `"rows":0`)
			}
		}
		// Nothing shows that these begin with the rows 1 and 5.
		for _, rows := range [][]int64{{10, 50}, {10, 50, 6}, {0, 1, 5}, {1, 3, 5}, {5, 6}, {1}} {
			sh.write(name+"."+suffix, file(rows...))
			sh.fails(load+" --same-file", "the 2 rows that it had before have landed")
		}
		sh.prints("read "+name+" --columns n --format csv", "n\n1\n2\n3\n4\n1\n5\n6\n1\n5\n")
		sh.prints("describe "+name, ": 9 rows")
	}

	// A job that always says --new carries on after a bad row has been corrected.
	rows := "n,s\n" + strings.Join(paddedRows(0, 25), "")
	sh.write("nightly.csv", rows)
	sh.prints("load --new nightly.csv", "loaded 25 rows")
	sh.write("nightly.csv", rows+"bad,x\n")
	sh.fails("load --new nightly.csv", "line 27")
	sh.write("nightly.csv", rows+"25,x\n")
	sh.prints("load --new nightly.csv", "already loaded the rest")
	sh.prints("describe nightly", ": 51 rows")
}

func testLoadOfAFileThatWasMoved(t *testing.T, s site) {
	sh := s.shell()
	move := func(from, to string) {
		writeBelow(t, sh, to, "")
		if err := os.Rename(filepath.Join(sh.dir, from), filepath.Join(sh.dir, to)); err != nil {
			t.Fatal(err)
		}
	}
	sh.write("daily.csv", "n\n1\n2\n")
	sh.prints("load --new daily.csv", "loaded 2 rows")
	move("daily.csv", "monday/daily.csv")
	sh.write("daily.csv", "n\n1\n3\n")
	sh.prints("load --new daily.csv", "loaded 2 rows")
	sh.prints("load --new monday/daily.csv", "loaded nothing")
	move("daily.csv", "tuesday/daily.csv")
	sh.prints("load --new tuesday/daily.csv", "loaded nothing")

	move("tuesday/daily.csv", "grown/daily.csv")
	writeBelow(t, sh, "grown/daily.csv", "n\n1\n3\n4")
	sh.prints("load --same-file grown/daily.csv", "loaded 1 row")
	writeBelow(t, sh, "grown/daily.csv", "n\n1\n3\n400\n")
	sh.fails("load --same-file grown/daily.csv", "the last of them has changed")

	move("monday/daily.csv", "daily.csv")
	sh.prints("load --new daily.csv", "loaded nothing")
	sh.prints("read daily --format csv", "n\n1\n2\n1\n3\n4\n")
	sh.prints("describe daily", ": 5 rows")

	// A job's --new does not let a stopped file begin again elsewhere, in another spelling.
	rest := strings.Join(paddedRows(1, 25), "")
	sh.prints("create halted n:long s:string", "halted")
	sh.write("halted.csv", "n,s\n0.0,x\n"+rest+"bad,x\n")
	sh.fails("load --new halted.csv", "line 27")
	writeBelow(t, sh, "mended/halted.csv", "n,s\n0,x\n"+rest+"25,x\n")
	sh.fails("load --new mended/halted.csv", "stopped part-way")
}

func testResendChangesNoNumber(_ *testing.T, s site) {
	sh := s.shell()
	sh.prints("create routes parcel:string", "routes")
	sh.write("routes.csv", "parcel;metres\nP1;1.200\n")
	sh.fails("load --decimal-comma --bad-rows divert routes.csv", "Add the column first")
	sh.write("routes.csv", "parcel,zip\nP1,10001\nP2,01234\n")
	sh.prints("load --bad-rows divert routes.csv", "loaded 0 rows")
	sh.prints("add-column routes zip:long", "routes")
	sh.fails("rejects routes --resend", "01234")
	sh.prints("describe routes", ": 0 rows")
	sh.prints("rejects routes --records", "parcel,zip\nP1,10001\nP2,01234\n")
}

func eachAs(format string, ns []int64) (text string) {
	for _, n := range ns {
		text += fmt.Sprintf(format, n)
	}
	return text
}

func testLoadOfACopy(t *testing.T, s site) {
	sh, rows := s.shell(), "n,s\n"+strings.Join(paddedRows(0, 25), "")
	write := func(path, content string, age time.Duration) {
		writeBelow(t, sh, path, content)
		if err := os.Chtimes(filepath.Join(sh.dir, path), time.Time{}, time.Now().Add(-age)); err != nil {
			t.Fatal(err)
		}
	}
	sh.prints("create copied n:long s:string", "copied")
	write("gone/copied.csv", rows+"bad,x\n", 2*time.Hour)
	sh.fails("load gone/copied.csv", "line 27")
	write("second/copied.csv", rows, time.Hour)
	sh.fails("load second/copied.csv", "--same-file")
	if err := os.RemoveAll(filepath.Join(sh.dir, "gone")); err != nil {
		t.Fatal(err)
	}
	sh.prints("load second/copied.csv", "already loaded the rest")
	write("gone/copied.csv", rows, 0)
	sh.fails("load gone/copied.csv", "--same-file")
	sh.prints("load --same-file gone/copied.csv", "loaded nothing")
	sh.prints("describe copied", "copied: 25 rows")

	// Of look-alikes that are loaded at once, only one may be called loaded.
	var loads sync.WaitGroup
	var succeeded atomic.Int32
	for i := range 3 {
		path := fmt.Sprintf("depot%d/count.csv", i)
		write(path, "n\n12\n", 0)
		loads.Go(func() {
			if sh.command("load --table copied "+path).Run() == nil {
				succeeded.Add(1)
			}
		})
	}
	loads.Wait()
	if n := succeeded.Load(); n != 1 {
		t.Errorf("%d loads of one row each have succeeded, and one row has landed", n)
	}
	sh.prints("describe copied", "copied: 26 rows")
}
