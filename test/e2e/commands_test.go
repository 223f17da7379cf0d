package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// shell runs commands in a directory, with no flag or variable that says where a cluster is.
type shell struct {
	t   *testing.T
	dir string
}

// shell stands in a new directory below the one that the cluster was started in.
func (s site) shell() shell {
	dir, err := os.MkdirTemp(filepath.Dir(s.Config().Dir), "work")
	if err != nil {
		s.t.Fatal(err)
	}
	return shell{s.t, dir}
}

func (sh shell) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(sh.t.Context(), cluster.Binary(sh.t), strings.Fields(line)...)
	cmd.Dir, cmd.Env = sh.dir, []string{cluster.RaceOptions}
	return cmd
}

// expect checks whether a command succeeds, and that its output holds want.
func (sh shell) expect(succeeds bool, line, stdin, want string) {
	sh.t.Helper()
	cmd := sh.command(line)
	cmd.Stdin = strings.NewReader(stdin)
	if out, err := cmd.CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(out), want) {
		sh.t.Errorf("turntable %s: %v, with\n%s\nwant\n%s", line, err, out, want)
	}
}

func (sh shell) prints(line, want string) { sh.t.Helper(); sh.expect(true, line, "", want) }
func (sh shell) fails(line, want string)  { sh.t.Helper(); sh.expect(false, line, "", want) }

func (sh shell) write(name, content string) {
	if err := os.WriteFile(filepath.Join(sh.dir, name), []byte(content), 0o600); err != nil {
		sh.t.Fatal(err)
	}
}

func TestCommands(t *testing.T) {
	s := start(t, up.Config{Dir: filepath.Join(t.TempDir(), up.DefaultDir)})
	s.run("a first session", testFirstSession)
	s.run("a killed load", testKilledLoad)
	s.run("a bad row", testLoadWithABadRow)
	s.run("Hive partitions", testLoadOfPartitions)
	s.run("files that look alike", testLoadOfFilesThatLookAlike)
	s.run("a file that is all header", testLoadOfAFileThatIsAllHeader)
	s.run("delimiters and null markers", testLoadOfOtherDialects)
	s.run("Parquet with a bad row", testLoadOfParquetWithABadRow)
	s.run("a depot's token", testLoadWithADepotsToken)
	s.run("a rescued field gets its column", testLoadAfterARescuedFieldGetsItsColumn)
	s.run("nested events", testLoadOfNestedEvents)
	s.run("a load keeps every value", testLoadKeepsEveryValue)
	s.run("a file that was saved anew", testLoadOfAFileThatWasSavedAnew)
	s.run("a file that has lost a column", testLoadOfAFileThatHasLostAColumn)
	s.run("a path with other contents", testLoadOfAPathWithOtherContents)
	s.run("a copy of a file", testLoadOfACopy)
	s.run("a file that was moved", testLoadOfAFileThatWasMoved)
	s.run("numbers in rejects", testResendChangesNoNumber)
	s.run("a file whose first row has changed", testLoadOfAFileWithAnotherFirstRow)
	s.run("types that were inferred", testAnInferredTypeChangesNoValue)
	s.run("a pipe that is cut off", testLoadOfAPipeThatIsCutOff)
	s.run("rejects are sent again", testRejectsAreSentAgain)
}

func testFirstSession(t *testing.T, s site) {
	sh := s.shell()
	sh.prints("tables", "no tables yet")
	sh.prints("create scans parcel:string:required grams:int", "parcel  string  yes\ngrams   int     no\n")
	sh.expect(true, "load --table scans", "grams,parcel\n1200,P1\n7,\x1b[2J\n,P3\n", "standard input: loaded 3 rows into scans")
	sh.prints("read scans --format table", "parcel     grams\nP1          1200\n\"\\x1b[2J\"      7\nP3          NULL\n")
	sh.prints("read scans --where grams>=8 --columns parcel", `{"parcel":"P1"}`+"\n")
	sh.prints("read scans --where parcel.eq.P3 --format csv", "parcel,grams\nP3,\n")
	sh.prints("add-column scans note:string", "note    string  no")
	sh.prints("read scans --version 1 --limit 1", `{"parcel":"P1","grams":1200}`)
	sh.prints("read scans --follow --limit 1", `{"parcel":"P1","grams":1200,"note":null}`)
	sh.prints("history scans", "add_column note")
	sh.prints("history scans --after 0 --limit 1 --json", `{"version":1,"parent":0,"kind":"append"`)
	sh.prints("describe scans", "scans: 3 rows at version ")
	sh.prints("tables --json", `{"tables":[{"name":"scans","columns":[{"name":"parcel"`)
	sh.prints("status", s.Part("node-2").URL+"  ready")
	sh.prints("verify scans", "scans: ok")
	sh.write("secret", s.Info().Secret)
	sh.prints("token first --secret-file secret", s.Info().Token+"\n")
	sh.fails("node", "needs --catalog and --store")
	sh.prints("version --json", `"version":`)
	sh.prints("__complete read s", "scans\n")

	sh.write("Depot-List.ndjson", `{"depot":"a","opened":"2026-01-31","bays":4}`)
	sh.prints("load Depot-List.ndjson", "Created table depot_list with depot:string opened:date bays:long")
	sh.prints("load Depot-List.ndjson", "loaded nothing")
	sh.prints("load Depot-List.ndjson --as again --json", `"rows":1,"repeated":0`)

	sh.fails("read", "turntable read scans --where")
	sh.fails("read nothing", "`turntable tables` lists them")
	sh.fails("create scans a:int", "turntable describe")
	sh.fails("create other a", "a:string")
	sh.fails("tables --token wrong", "TURNTABLE_TOKEN")
	sh.fails("tables --dir nowhere", "turntable up")
}

// wideRows is CSV of the numbers below end, in batches of about 2,000 rows.
func wideRows(end int) string {
	var b strings.Builder
	b.WriteString("n,note\n")
	for n := range end {
		fmt.Fprintf(&b, "%d,%s\n", n, strings.Repeat("x", 1000))
	}
	return b.String()
}

func testKilledLoad(t *testing.T, s site) {
	const total = 7000
	sh, c, data := s.shell(), s.client(), wideRows(total)
	cmd := sh.command("load --table killed")
	stdin, err := cmd.StdinPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	// This returns once the first batch is acknowledged and the second is on its way.
	if _, err := io.WriteString(stdin, data[:4<<20+32<<10]); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Process.Kill(); err != nil || cmd.Wait() == nil {
		t.Fatalf("the load was not killed: %v", err)
	}
	if table, err := c.Table(t.Context(), "killed"); err != nil || table.Rows == 0 || table.Rows == total {
		t.Fatalf("the kill did not come part-way: %+v, %v", table, err)
	}
	sh.expect(true, "load --table killed", data, "already")
	s.expectEachOnce("killed", total)
}

func testLoadWithABadRow(_ *testing.T, s site) {
	const total = 5000
	sh, data := s.shell(), wideRows(total)
	s.numbered("corrected")
	sh.write("corrected.csv", strings.Replace(data, "\n3000,", "\nthree thousand,", 1))
	sh.fails("load corrected.csv", `corrected.csv: line 3002: column "n"`)
	sh.write("corrected.csv", data)
	sh.prints("load corrected.csv", "already")
	sh.write("corrected.csv", wideRows(total+1))
	sh.fails("load corrected.csv", "--as NAME")
	s.expectEachOnce("corrected", total)
}

func TestUpWithDemo(t *testing.T) {
	t.Parallel()
	sh := shell{t, t.TempDir()}
	cmd := sh.command("up --demo --nodes 1 --base-port 0")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait()); err != nil {
			t.Errorf("up did not stop cleanly: %v", err)
		}
	}()
	cluster.Eventually(t, time.Minute, func() error {
		var list struct{ Tables []client.Table }
		out, err := sh.command("tables --json").Output()
		if err == nil {
			err = json.Unmarshal(out, &list)
		}
		if err == nil && (len(list.Tables) < 3 || slices.ContainsFunc(list.Tables, func(t client.Table) bool { return t.Rows == 0 })) {
			err = fmt.Errorf("the tables are %s", out)
		}
		return err
	})
	sh.prints("read scans --where depot=harrowgate --follow --limit 30", `"depot":"harrowgate"`)
}
