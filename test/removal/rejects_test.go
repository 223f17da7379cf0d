package removal

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

const (
	divertPath  = "/v1/tables/" + scans + "/rows?bad_rows=divert"
	rejectsPath = "/v1/tables/" + scans + "/rejects"
)

type receipt struct {
	Version                 uint64
	Rows, Rejected, Rejects int64
	Duplicate               bool
}

func (s *site) receipt(method, path, key, body string) (r receipt) {
	s.t.Helper()
	must(0, json.Unmarshal([]byte(s.expect(200, method, path, key, body)), &r))
	return r
}

func (s *site) expectRejects(query string, want ...string) {
	s.t.Helper()
	var got []string
	for line := range strings.Lines(s.expect(200, "GET", rejectsPath+query, "", "")) {
		var reject struct{ Record []byte }
		must(0, json.Unmarshal([]byte(line), &reject))
		got = append(got, string(reject.Record))
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("rejects%s are %.1000q, want %.1000q", query, got, want)
	}
}

func TestRejectsAreWrittenRepeatedAndDeletedLikeRows(t *testing.T) {
	s := start(t, up.Config{}, 200*time.Millisecond, 0)
	const body = "{\"n\":1}\n{\"n\":2,\"new\":2}\nnonsense\n"
	s.expect(400, "POST", "/v1/tables/scans/rows", "k", body)
	first := s.receipt("POST", divertPath, "k", body)
	s.expect(201, "POST", "/v1/tables/scans/columns", "", `{"name": "new", "type": "long"}`)
	if again := s.receipt("POST", divertPath, "k", body); first != (receipt{1, 1, 2, 0, false}) || again != (receipt{1, 1, 2, 0, true}) {
		t.Errorf("a write got %+v, and its repeat %+v", first, again)
	}
	s.awaitArchived(first.Version)
	second := s.receipt("POST", divertPath, "only-bad", "worse")
	s.expect(422, "POST", divertPath, "only-bad", "other")
	s.expectRejects("?where=token.eq.first&limit=2", `{"n":2,"new":2}`, "nonsense")
	s.expectRejects("?after=1", "worse")
	s.expectRejects(fmt.Sprintf("?where=version.in.[0,%d]&where=token.is_not.null", second.Version), "worse")
	s.expectRejects("?where=received_at.lt.2020-01-01T00:00:00Z")
	if described := must(s.client.Table(t.Context(), scans)); described.Rows != 1 || len(s.read(client.Query{})) != 1 {
		t.Errorf("the table is %+v", described)
	}

	// The same conditions, under the same key, are another request if they are for rows.
	const oldest = "?where=_turntable_version.eq.1"
	if got := s.receipt("DELETE", "/v1/tables/scans/rows"+oldest, "rows", ""); got.Rows != 1 || got.Rejects != 3 {
		t.Errorf("a delete of rows got %+v", got)
	}
	s.expect(422, "DELETE", rejectsPath+oldest, "rows", "")
	s.expect(400, "DELETE", rejectsPath, "", "")
	for _, duplicate := range []bool{false, true} {
		got := s.receipt("DELETE", fmt.Sprint(rejectsPath, "?where=version.lt.", second.Version), "rejects", "")
		if got.Rows != 2 || got.Rejects != 1 || got.Duplicate != duplicate {
			t.Errorf("a delete of rejects got %+v", got)
		}
	}
	s.expectRejects("", "worse")
	s.verify()

	s.expect(204, "DELETE", "/v1/tables/scans", "", "")
	s.expect(404, "GET", rejectsPath, "", "")
	must(s.client.CreateTable(t.Context(), scans, []client.Column{{Name: "n", Type: "long"}}))
	s.expectRejects("")
}

func TestRejectsSurviveCompactionCollectionAndARestore(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 100*time.Millisecond, 0)
	var want []string
	write := func() uint64 {
		want = append(want, fmt.Sprint("bad ", len(want)))
		return s.receipt("POST", divertPath, "", want[len(want)-1]).Version
	}
	for range 14 {
		s.awaitArchived(write())
	}
	cluster.Eventually(t, patience, func() error {
		stored := 0
		for range s.store.List(t.Context(), table.Prefix(1)+"data/", "") {
			stored++
		}
		if listed := len(s.manifest().Of(table.OfRejects).Files); listed > 3 || stored != listed {
			return fmt.Errorf("%d files are listed, and %d are stored", listed, stored)
		}
		return nil
	})
	write()
	backup, info := filepath.Join(t.TempDir(), "backup"), s.Info()
	must(s.command("", "backup", backup))
	s.Terminate("node-1")
	s.EmptyCatalog()
	out, err := s.command("", "restore", backup, "--failed-at", "1h", "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint,
		"--secret-file", filepath.Join(s.dir, "secret"))
	if err != nil {
		t.Fatal(out)
	}
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")
	s.awaitArchived(write())
	s.expectRejects("", want...)
	s.verify()
}

func TestErasureLeavesNoRejectAnywhere(t *testing.T) {
	t.Parallel()
	const epoch, within, secret = 400 * time.Millisecond, 120, "Qx7-Kw9-Zp3"
	for _, by := range []string{"delete", "expiry", "drop"} {
		t.Run(by, func(t *testing.T) {
			s := start(t, up.Config{}, epoch, within)
			f := &finder{s, []byte(secret), map[string]bool{}}
			// The value is in the record and in its error, and is the upper bound of both.
			const body = `{"n":1}` + "\n" + `{"n":"` + secret + `"}`
			s.awaitArchived(s.receipt("POST", divertPath, "", body).Version)
			last := s.receipt("POST", divertPath, "", body).Version
			if found := f.places(); found["data.parquet"] == "" || found["pack"] == "" {
				t.Fatalf("before the removal the value is in %v", found)
			}
			began, kept := time.Now(), []string(nil)
			switch by {
			case "delete":
				kept = []string{"kept"}
				s.receipt("POST", divertPath, "", "kept")
				s.receipt("DELETE", fmt.Sprint(rejectsPath, "?where=version.le.", last), "", "")
			case "expiry":
				must(s.client.SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "1ms"}))
			case "drop":
				s.expect(204, "DELETE", "/v1/tables/scans", "", "")
			}
			for waited, left := time.Since(began), f.places(); len(left) > 0; waited, left = time.Since(began), f.places() {
				if waited > within*epoch {
					t.Fatalf("after %v the value is still in %v", waited, left)
				}
				time.Sleep(epoch)
			}
			t.Logf("erased after %v", time.Since(began))
			if by == "drop" {
				return
			}
			if s.expectRejects("", kept...); len(s.read(client.Query{})) != 2 {
				t.Error("a row has gone with the rejects")
			}
			s.verify()
		})
	}
}
