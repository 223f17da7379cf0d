package removal

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
)

func TestTheNewestRowGivesWayToTheOneBeforeIt(t *testing.T) {
	s := start(t, up.Config{Nodes: 2}, 200*time.Millisecond, 120)
	at := func(hours int) *time.Time { return new(time.Now().Add(time.Duration(hours) * time.Hour)) }
	s.awaitArchived(s.append(scan{"P1", 0, 1, at(-2)}, scan{"P2", 0, 2, nil}, scan{"P1", 0, 3, at(-1)}).Version)
	version := s.append(scan{"P1", 0, 4, at(-3)}, scan{"P1", 0, 5, nil}, scan{"P2", 0, 6, nil}, scan{"P3", 0, 7, at(0)}).Version
	q := client.Query{Where: []string{`parcel.in.["P1","P2"]`}, Columns: []string{"n"}, Newest: "parcel", By: "at"}
	expect := func(q client.Query, want string) {
		t.Helper()
		var got []string
		for row, err := range s.client.Rows(t.Context(), scans, q) {
			got = append(got, string(must(row, err)))
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%+v gave %s, not %s", q, got, want)
		}
	}
	expect(q, `[{"n":3} {"n":6}]`)
	if out, err := s.command("", "read", scans, "--where", "parcel=P1", "--newest", "parcel", "--columns", "n"); err != nil || strings.TrimSpace(out) != `{"n":5}` {
		t.Errorf("%v: %s", err, out)
	}
	earlier := q
	earlier.Version = new(version - 1)
	expect(earlier, `[{"n":2} {"n":3}]`)

	s.delete("n.eq.3")
	expect(q, `[{"n":1} {"n":6}]`)
	s.awaitErased()
	expect(q, `[{"n":1} {"n":6}]`)
	// Without the erased winner, this would take a loser for the next row.
	s.expect(410, "GET", fmt.Sprint(rowsPathOfScans, "?where=parcel.eq.P1&newest=parcel&by=at&from_row=3&version=", version), "", "")

	if out, err := s.command("", "rename-column", scans, "at", "seen"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	q.By = "seen"
	expect(q, `[{"n":1} {"n":6}]`)

	if out, err := s.command("", "create", "states", "parcel:string:required", "--key", "parcel"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s.expect(400, "GET", "/v1/tables/states/rows?where=parcel.eq.P1&newest=parcel", "", "")
	s.expect(400, "GET", rowsPathOfScans+"?where=parcel.ge.P1&newest=parcel", "", "")
	for _, query := range []string{"newest=n", "newest=", "newest=none", "by=n", "newest=parcel&by=", "newest=parcel&by=at", "newest=parcel&follow=true"} {
		s.expect(400, "GET", rowsPathOfScans+"?where=parcel.eq.P1&"+query, "", "")
	}
	for _, err := range s.client.Follow(t.Context(), scans, q) {
		if err == nil {
			t.Fatal("a follower has got a newest row")
		}
	}
}

func TestABrokenReadOfNewestRowsGoesOnAfterANodeIsKilled(t *testing.T) {
	s := start(t, up.Config{Nodes: 3}, 200*time.Millisecond, 0)
	var parcels []string
	var rows, got []scan
	for n := range int32(30) {
		rows, parcels = append(rows, scan{Parcel: fmt.Sprint("P", n%10), N: n}), append(parcels, fmt.Sprint("P", n%10))
	}
	s.awaitArchived(s.append(rows[:24]...).Version)
	s.append(rows[24:]...)
	// Each newer row is of a later version than the read's, and so must not count.
	transport := breaking{func() {
		if len(got) > 0 {
			s.append(scan{Parcel: "P9", N: 99})
		}
	}}
	c := must(client.New(client.Config{URLs: s.Info().NodeURLs(), Token: s.Info().Token, RetryFor: patience, HTTPClient: &http.Client{Transport: transport}}))
	for row, err := range c.Rows(t.Context(), scans, client.Query{Where: []string{must(client.In("parcel", parcels...))}, Newest: "parcel"}) {
		if got = append(got, decode(must(row, err))...); len(got) == 2 {
			s.Kill("node-1")
		}
	}
	if !slices.Equal(got, rows[20:]) {
		t.Errorf("got %v", got)
	}
}
