package alter_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/client"
)

func TestTheRescueColumnOnEveryNode(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "a", `{"columns":[{"name":"n","type":"int"},{"name":"note","type":"string"},{"name":"extra","type":"json"}]}`)
	s.expect(201, "PUT", "b", `{"columns":[{"name":"extra","type":"json","required":true}]}`)
	s.expect(400, "PATCH", "b", `{"rescue":"extra"}`)
	for _, wrong := range []string{`"n"`, `"nonesuch"`, `""`, `1`, `"extra","name":"c"`} {
		s.expect(400, "PATCH", "a", `{"rescue":`+wrong+`}`)
	}
	s.expect(204, "DELETE", "a/columns/note", "")
	s.everywhere(400, "a", `{"n":1,"x":1}`)
	must(s.command("", "rescue", "a", "extra"))
	s.everywhere(200, "a", `{"n":2,"x":[2],"note":"dropped"}`)
	s.expect(200, "PATCH", "a/columns/extra", `{"name":"rest"}`)
	s.everywhere(200, "a", `{"n":3,"x":3}`)
	s.everywhere(400, "a", `{"n":3,"x":3,"extra":{}}`)
	s.expect(200, "POST", "a/rows?unknown=ignore", `{"n":4,"x":4}`)
	if out := must(s.command("", "describe", "a")); !strings.Contains(out, "rescued into rest") || !strings.Contains(out, "say extra for rest") {
		t.Error(out)
	}
	s.rowsAre("a/rows", thrice(`{"n":2,"rest":{"x":[2],"note":"dropped"}}`)+thrice(`{"n":3,"rest":{"x":3}}`)+`{"n":4,"rest":null}`+"\n")

	must(s.command("", "rescue", "a", "--off"))
	s.everywhere(400, "a", `{"x":5}`)
	s.expect(200, "PATCH", "a", `{"rescue":"rest"}`)
	s.expect(204, "DELETE", "a/columns/rest", "")
	s.expect(201, "POST", "a/columns", `{"name":"rest","type":"json"}`)
	s.everywhere(400, "a", `{"x":6}`)
	must(s.command("", "verify"))
}

// Writers send fields that become columns while their writes are on the way, and an earlier name
// that a new column takes. Each value must be where the table had a place for it at its row's version.
func TestFieldsBecomeColumnsUnderLoad(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "a", `{"columns":[{"name":"f0","type":"int"},{"name":"extra","type":"json"}]}`)
	s.expect(200, "PATCH", "a/columns/f0", `{"name":"renamed"}`)
	s.expect(200, "PATCH", "a", `{"rescue":"extra"}`)
	const fields = 8
	row := map[string]int{}
	for i := range fields {
		row[fmt.Sprint("f", i)] = 1
	}
	var writers sync.WaitGroup
	var stop atomic.Bool
	landed, acknowledged := make(chan struct{}), atomic.Int64{}
	for range 6 {
		writers.Go(func() {
			for !stop.Load() {
				if _, err := client.Append(t.Context(), s.client, "a", []map[string]int{row}); err != nil {
					t.Error(err)
				}
				acknowledged.Add(1)
				select {
				case landed <- struct{}{}:
				default:
				}
			}
		})
	}
	for name := range row {
		<-landed
		s.insist(s.any, "POST", "a/columns", `{"name":"`+name+`","type":"int"}`)
	}
	stop.Store(true)
	writers.Wait()

	added := map[string]float64{}
	for v, err := range s.client.History(t.Context(), "a", 0) {
		if must(0, err); v.Kind == "add_column" {
			added[v.Column.Name] = float64(v.Version)
		}
	}
	names := "_turntable_version,renamed,extra,f0,f1,f2,f3,f4,f5,f6,f7"
	for line := range strings.Lines(s.expect(200, "GET", "a/rows?columns="+names, "")) {
		var got map[string]any
		must(0, json.Unmarshal([]byte(line), &got))
		before, _ := got["extra"].(map[string]any)
		for name := range row {
			elsewhere := before[name] != nil || name == "f0" && got["renamed"] != nil
			if isColumn := got["_turntable_version"].(float64) > added[name]; isColumn != (got[name] != nil) || isColumn == elsewhere {
				t.Fatalf("%s became a column in version %v, and a row is %s", name, added[name], line)
			}
		}
		acknowledged.Add(-1)
	}
	if missing := acknowledged.Load(); missing != 0 {
		t.Errorf("%d rows are missing", missing)
	}
}

func TestARestoreKeepsTheRescueColumnAndEarlierNames(t *testing.T) {
	s := start(t, shortEpochs...)
	c, _ := s.backends()
	s.insist(s.any, "PUT", "a", columns)
	s.insist(s.any, "POST", "a/columns", `{"name":"extra","type":"json"}`)
	s.insist(s.any, "PATCH", "a", `{"rescue":"extra"}`)
	s.insist(s.any, "PATCH", "a/columns/n", `{"name":"m"}`)
	s.insist(s.any, "DELETE", "a/columns/note", "")
	s.awaitCheckpoint(c, "a")
	s.Stop()

	// With long epochs, no checkpoint follows these. The backup has the first, and the second is lost.
	s = startIn(t, s.dir)
	saved := filepath.Join(t.TempDir(), "backup")
	s.insist(s.any, "PATCH", "a/columns/extra", `{"name":"rest"}`)
	must(s.command("", "backup", saved))
	s.insist(s.any, "PATCH", "a", `{"rescue":null}`)
	s.loseCatalog()

	out := must(s.command("", "restore", saved, "--accept-loss"))
	if !strings.Contains(out, "The rescue column of a is rest.") || !strings.Contains(out, "its rescue column had been turned off") {
		t.Error(out)
	}
	s = startIn(t, s.dir)
	s.insist(s.any, "POST", "a/rows", `{"id":"x","n":1,"note":"dropped","new":2}`+"\n"+`{"id":"y","extra":3}`)
	s.rowsAre("a/rows", `{"id":"x","m":1,"rest":{"note":"dropped","new":2}}`+"\n"+`{"id":"y","m":null,"rest":3}`+"\n")
	c, _ = s.backends()
	if dropped := must(c.Read(t.Context(), "a", 0)).Root.Intake.Dropped; !slices.Equal(dropped, []string{"note"}) {
		t.Errorf("the names that a topic must not add again are %q", dropped)
	}
}

func TestALoadCanDivert(t *testing.T) {
	s := start(t)
	file := filepath.Join(t.TempDir(), "a.ndjson")
	must(0, os.WriteFile(file, []byte("{\"n\":1}\n{\"n\":\n{\"n\":2}\n"), 0o600))
	if out, err := s.command("", "load", file); err == nil {
		t.Errorf("a bad row was passed over: %s", out)
	}
	for range 2 {
		if out := must(s.command("", "load", "--bad-rows", "divert", file)); !strings.Contains(out, "kept 1 bad row") {
			t.Error(out)
		}
	}
	s.rowsAre("a/rows", "{\"n\":1}\n{\"n\":2}\n")
	if out := must(s.command("", "rejects", "a", "--records")); out != "{\"n\":\n" {
		t.Errorf("the rejects' records are %q", out)
	}
	if out := must(s.command("", "rejects", "a")); !strings.Contains(out, `column "n"`) {
		t.Error(out)
	}
	if r := must(s.client.Delete(t.Context(), "a", client.Delete{Where: []string{"token.eq.first"}, Rejects: true})); r.Rows != 1 || r.Rejects != 0 {
		t.Errorf("deleting the rejects got %+v", r)
	}
}
