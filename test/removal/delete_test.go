package removal

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
)

const rowsPath = "/v1/tables/" + scans + "/rows"

func TestAWrongRequestChangesNothing(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, table.EpochLength, 0)
	s.append(scan{N: 1}, scan{N: 2}, scan{N: 3})
	for _, query := range []string{"", "?where=", "?where=nothing.eq.1", "?where=n.eq.x", "?where=n.eq.1&limit=1", "?where=n.like.1"} {
		if answer := s.expect(400, "DELETE", rowsPath+query, "", ""); !strings.Contains(answer, "not_written") {
			t.Errorf("%s: %s", query, answer)
		}
	}
	s.expect(400, "DELETE", rowsPath+"?where=n.eq.1", "", `{"where": "n.eq.2"}`)
	s.expect(404, "DELETE", "/v1/tables/other/rows?where=n.eq.1", "", "")
	for _, rule := range []string{`{"column": "n", "keep": "1h"}`, `{"column": "x", "keep": "1h"}`, `{"column": "at", "keep": "-1h"}`, `{"column": "at"}`, `7`} {
		s.expect(400, "PATCH", "/v1/tables/"+scans, "", `{"retention": `+rule+`}`)
	}
	s.expect(400, "PATCH", "/v1/tables/"+scans, "", `{}`)
	for _, input := range []string{"", "n\n"} {
		if out, err := s.command(input, "delete", scans, "--where", "n>1"); err == nil || !strings.Contains(out, "Delete 2 of the 3 rows") {
			t.Errorf("after the answer %q: %v: %s", input, err, out)
		}
	}
	if head := s.snapshot().Head; head.Version != 1 || head.Rows != 3 {
		t.Fatalf("the table is at %+v", head)
	}

	first := s.expect(200, "DELETE", rowsPath+"?where=n.ge.1&where=n.lt.2", "k", "")
	s.append(scan{N: 1})
	if again := s.expect(200, "DELETE", rowsPath+"?where=n.lt.2&where=n.ge.1", "k", ""); again != strings.Replace(first, "false", "true", 1) {
		t.Errorf("the first answer was %s, and the second %s", first, again)
	}
	s.expect(422, "DELETE", rowsPath+"?where=n.eq.2", "k", "")
	s.expect(422, "POST", rowsPath, "k", `{"n": 9}`)
	must(s.command("y\n", "delete", scans, "--where", "n=2"))
	must(s.command("", "delete", scans, "--where", "n=3", "--yes"))
	if rows := s.read(client.Query{}); !slices.Equal(rows, []scan{{N: 1}}) {
		t.Errorf("left: %v", rows)
	}
}

// Each of these deletes names too many rows for a record, and all overlap.
func TestLargeDeletesThatOverlapCountEachRowOnce(t *testing.T) {
	t.Parallel()
	for _, turns := range []string{"shared", "classic"} {
		t.Run(turns, func(t *testing.T) {
			s := start(t, up.Config{Turns: turns}, time.Second, 120)
			random := rand.New(rand.NewPCG(1, 1))
			var kept []scan
			for batch := range int32(8) {
				rows := make([]scan, 40_000)
				for i := range rows {
					rows[i] = scan{Batch: batch, N: random.Int32N(100)}
				}
				s.append(rows...)
				kept = append(kept, slices.DeleteFunc(rows, func(r scan) bool { return r.N < 65 })...)
			}
			var deleted atomic.Int64
			var deleting sync.WaitGroup
			for i := range 12 {
				deleting.Go(func() { deleted.Add(s.delete("n.ge."+strconv.Itoa(5*i), "n.lt."+strconv.Itoa(5*i+10)).Rows) })
				deleting.Go(func() { deleted.Add(s.delete("batch.eq.3", "n.eq."+strconv.Itoa(5*i)).Rows) })
			}
			deleting.Wait()
			check := func() {
				if rows := s.read(client.Query{}); !slices.Equal(rows, kept) || deleted.Load() != int64(8*40_000-len(kept)) {
					t.Fatalf("%d rows are left and %d were counted, want %d left", len(rows), deleted.Load(), len(kept))
				}
				s.verify()
			}
			check()
			s.awaitAllArchived()
			check()
			s.awaitErased()
			check()

			// Ids must still lead to the right rows, in files that have holes.
			deleted.Add(s.delete("n.eq.77").Rows)
			kept = slices.DeleteFunc(kept, func(r scan) bool { return r.N == 77 })
			check()
			s.awaitErased()
			check()
		})
	}
}

func TestAFollowerGetsEveryAppend(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 300*time.Millisecond, 0)
	follow := func(after uint64) *bufio.Scanner {
		url := s.Part("node-1").URL + rowsPath + "?follow=true&after=" + strconv.FormatUint(after, 10)
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
		request.Header.Set("Authorization", "Bearer "+s.Info().Token)
		return bufio.NewScanner(must(http.DefaultClient.Do(request)).Body)
	}
	next := func(from *bufio.Scanner, want int32) {
		if !from.Scan() || decode(from.Bytes())[0].N != want {
			t.Fatalf("got %s, %v; want row %d", from.Bytes(), from.Err(), want)
		}
	}
	began := s.append(scan{N: -1}).Version
	early := follow(0)
	for n := range int32(20) {
		s.append(scan{N: n})
		s.delete("n.eq." + strconv.Itoa(int(n)))
	}
	s.append(scan{N: 20})
	for n := range int32(22) {
		next(early, n-1)
	}
	next(follow(began), 20) // One that comes later begins with a read like any other.
}

func TestARestoreSaysWhenItBringsDeletedRowsBack(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, table.EpochLength, 0)
	s.append(scan{N: 1}, scan{N: 2}, scan{N: 3})
	for range 2 {
		s.expect(200, "DELETE", rowsPath+"?where=n.eq.1", "k", "")
	}
	must(s.client.SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "1h"}))
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	must(s.command("", "backup", before))
	s.delete("n.eq.2")
	must(s.command("", "backup", after))
	s.Terminate("node-1")
	s.LoseVersionLog()
	for _, c := range []struct {
		file string
		rows int64
	}{{after, 1}, {before, 2}} {
		info := s.Info()
		s.EmptyCatalog()
		out, err := s.command("", "restore", c.file, "--failed-at", "1h", fmt.Sprint("--accept-loss=", c.file == before), "--keep-retention", "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint,
			"--secret-file", filepath.Join(s.dir, "secret"))
		snap := s.snapshot()
		if err != nil || snap.Head.Rows != c.rows || snap.Root.Retention.IsZero() || strings.Contains(out, "deleted rows back") != (c.file == before) {
			t.Errorf("%s gave %+v and %+v: %v: %s", c.file, snap.Head, snap.Root, err, out)
		}
	}
}

func TestTheCommandDeletesWhatSQLWould(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, table.EpochLength, 0)
	s.append(scan{Parcel: "0421"}, scan{Parcel: "0422"}, scan{Parcel: "leeds"})
	if out, err := s.command("", "delete", scans, "--where", "parcel=>0", "--yes"); err == nil {
		t.Errorf("=> was taken: %s", out)
	}
	out := must(s.command("y\n", "delete", scans, "--where", "parcel<>0421", "--where", "parcel != 'leeds'"))
	if !strings.Contains(out, "Delete 1 of the 3 rows in scans, where parcel != '0421' and parcel != 'leeds'?") {
		t.Error(out)
	}
	if rows := s.read(client.Query{}); !slices.Equal(rows, []scan{{Parcel: "0421"}, {Parcel: "leeds"}}) {
		t.Errorf("left: %v", rows)
	}
}
