package signin

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/server/iceberg"
)

// confined makes a token for one depot's rows.
func (s site) confined(right, depot string) holder {
	s.Helper()
	return s.as(s.command(true, s.admin.Token, "", "token", "create", depot+"-"+right, "--right", right, "--where", "depot="+depot))
}

func TestEveryOtherRouteRefusesAConfinedToken(t *testing.T) {
	s := start(t)
	york := s.confined("admin", "york")
	var api struct{ Paths map[string]map[string]any }
	s.must(json.Unmarshal([]byte(s.admin.expect(200, "GET /openapi.json", "").Body), &api))
	requests := []string{"GET /v1/status", "GET /v1/none", "HEAD /v1/tables/scans"}
	for _, base := range iceberg.Bases {
		for _, path := range []string{"/config", "/namespaces", "/namespaces/default/tables", "/namespaces/default/tables/scans", "/namespaces/default/tables/scans/credentials"} {
			requests = append(requests, "GET "+base+"/v1"+path, "POST "+base+"/v1"+path)
		}
	}
	for path, methods := range api.Paths {
		for method := range methods {
			if method != "parameters" {
				requests = append(requests, strings.ToUpper(method)+" "+strings.NewReplacer("{table}", "scans", "{", "", "}", "").Replace(path))
			}
		}
	}
	allowed := []string{
		"GET /healthz", "GET /metrics", "GET /readyz", "GET /openapi.json", "POST " + scans, "POST /v1/writes", "OPTIONS " + scans, "GET " + scans,
		"GET /v1/tables/scans/load-notes/name", "PUT /v1/tables/scans/load-notes/name",
	}
	for _, request := range requests {
		method, path, _ := strings.Cut(request, " ")
		if a := york.Call(method, path, ""); (a.Status == 403) == slices.Contains(allowed, request) || strings.Contains(a.Body, "leeds") {
			t.Errorf("%s: %v", request, a)
		}
	}
	if len(requests) < 50 {
		t.Errorf("only %d requests were tried", len(requests))
	}
	if metrics := york.expect(200, "GET /metrics", "").Body; strings.Contains(metrics, `"scans"`) {
		t.Error("the metrics tell of the table")
	}
}

func TestAConfinedTokenWritesOnlyItsOwnRows(t *testing.T) {
	s := start(t)
	york := s.confined("write", "york")
	york.expect(200, "POST "+scans, row("york", 1))
	york.expect(200, "POST "+scans, "depot,parcel,n\nyork,P1,2\n", "Content-Type", "text/csv")
	for _, other := range []string{"leeds", "York", "york ", "yor", ""} {
		york.expect(403, "POST "+scans, row("york", 9)+row(other, 9))
		york.expect(403, "POST "+scans+"?bad_rows=divert", row("york", 9)+row(other, 9), "Idempotency-Key", "k")
	}
	york.expect(403, "POST "+scans, "["+row("leeds", 9)+"]", "Content-Type", "application/json")
	york.expect(403, "POST "+scans, "depot,parcel,n\nleeds,P1,9\n", "Content-Type", "text/csv")
	york.expect(403, "POST "+scans+"?bad_rows=divert", row("york", 9)+`{"depot":"leeds","n":"x"}`)
	york.expect(400, "POST "+scans, `{"depot":"york","depot":"leeds","parcel":"P1"}`)

	const arrow = "application/vnd.apache.arrow.stream"
	york.expect(403, "POST "+scans, s.admin.expect(200, "GET "+scans, "", "Accept", arrow).Body, "Content-Type", arrow)
	york.expect(200, "POST "+scans, york.expect(200, "GET "+scans+"?limit=1", "", "Accept", arrow).Body, "Content-Type", arrow)

	const heading = `{"_turntable_write":{"table":"scans"}}` + "\n"
	answers := strings.Split(york.expect(200, "POST /v1/writes", heading+row("leeds", 9)+heading+row("york", 3)).Body, "\n")
	if !strings.Contains(answers[0], `"status":403`) || !strings.Contains(answers[1], `"status":200`) {
		t.Errorf("the bundle got %q", answers)
	}
	s.admin.sees("0 1 2 1 3", scans)
	s.admin.sees("", "/v1/tables/scans/rejects")
}

func TestAConfinedTokenReadsOnlyItsOwnRows(t *testing.T) {
	s := start(t)
	york := s.confined("read", "york")
	s.admin.expect(200, "POST "+scans, row("york", 1)+row("york", 2)+row("leeds", 3))
	for query, want := range map[string]string{
		"": "1 2", "columns=n": "1 2", "limit=1": "1", "after=1": "1 2", "version=1": "", "where=depot.eq.leeds": "", "where=depot.ne.york": "",
		"where=parcel.eq.P1": "1 2", "where=parcel.eq.P1&newest=parcel&by=n": "2", "follow=true&limit=2": "1 2",
	} {
		york.sees(want, scans+"?"+query)
	}
	york.expect(403, "GET "+scans+"?version=2&from_row=1", "")
	york.expect(400, "GET "+scans+"?columns=_row_id", "")
	if rows := york.expect(200, "GET "+scans, "", "Turntable-Row-Ids", "true").Body; strings.Contains(rows, "_turntable_row") {
		t.Errorf("row ids count the others' rows: %s", rows)
	}

	// Followers with the same query share their rows, so the admin's comes first.
	var streams []*bufio.Reader
	for _, h := range []holder{s.admin, york} {
		response, err := h.At(h.URLs[0]).Open(t.Context(), "GET", scans+"?follow=true&where=n.gt.3", "")
		s.must(err)
		defer response.Body.Close()
		streams = append(streams, bufio.NewReader(response.Body))
	}
	s.admin.expect(200, "POST "+scans, row("leeds", 4)+row("york", 5))
	for i, want := range []string{row("leeds", 4), row("york", 5)} {
		if got, err := streams[i].ReadString('\n'); got != want {
			t.Errorf("follower %d got %q, %v", i, got, err)
		}
	}
}

func TestAConfinedTokenNeitherUsesUpNorFindsOutOthersNames(t *testing.T) {
	s := start(t)
	york, leeds, yorkAgain := s.confined("write", "york"), s.confined("write", "leeds"), s.confined("append", "york")
	for _, name := range [][]string{
		{"Idempotency-Key", "k"}, {"Turntable-Producer", "p", "Turntable-Sequence", "7"}, {"Turntable-Series", "s", "Turntable-Sequence", "7"},
		{"Turntable-Producer", "p", "Turntable-Series", "s", "Turntable-Sequence", "7"},
	} {
		leeds.expect(200, "POST "+scans, row("leeds", 1), name...)
		if a := york.expect(200, "OPTIONS "+scans, "", name...); !strings.Contains(a.Body, `"landed":false`) {
			t.Errorf("York is told of Leeds's write %q: %v", name, a)
		}
		york.expect(403, "POST "+scans, row("leeds", 1), name...)
		york.expect(200, "POST "+scans, row("york", 2), name...)
		yorkAgain.expect(200, "POST "+scans, row("york", 2), name...)
	}
	s.admin.sees("0 1 2 1 2 1 2 1 2", scans)
	leeds.expect(204, "PUT /v1/tables/scans/load-notes/file", `{"note": "leeds"}`)
	if a := york.expect(200, "GET /v1/tables/scans/load-notes/file", ""); strings.Contains(a.Body, "leeds") {
		t.Errorf("York is shown %v", a)
	}
	bound := s.as(s.command(true, s.admin.Token, "", "token", "create", "bound", "--right", "write", "--where", "depot=york", "--producer", "y"))
	bound.expect(200, "GET /v1/tables/scans/producers/y", "")
	bound.expect(403, "GET /v1/tables/scans/producers/p", "")
}

func TestAConfinedTokenReplacesOnlyItsOwnKeys(t *testing.T) {
	s := start(t)
	york := s.confined("write", "york")
	const byParcel, byBoth, removal = "/v1/tables/by_parcel", "/v1/tables/by_both", `{"depot":%q,"parcel":"P1","_turntable_deleted":true}`
	s.admin.expect(201, "PUT "+byParcel, "{"+columns+`, "key": ["parcel"]}`)
	s.admin.expect(201, "PUT "+byBoth, "{"+columns+`, "key": ["depot", "parcel"]}`)

	s.admin.expect(200, "POST "+byParcel+"/rows", row("york", 1))
	york.sees("1", byParcel+"/rows")
	s.admin.expect(200, "POST "+byParcel+"/rows", row("leeds", 2))
	york.expect(403, "POST "+byParcel+"/rows", row("york", 9))
	york.expect(403, "POST "+byParcel+"/rows", fmt.Sprintf(removal, "york"))
	york.sees("", byParcel+"/rows?where=parcel.eq.P1")
	s.admin.sees("2", byParcel+"/rows")

	s.admin.expect(200, "POST "+byBoth+"/rows", row("leeds", 1))
	york.expect(200, "POST "+byBoth+"/rows", row("york", 2))
	york.expect(403, "POST "+byBoth+"/rows", fmt.Sprintf(removal, "leeds"))
	york.sees("2", byBoth+"/rows?after=0")
	york.expect(200, "POST "+byBoth+"/rows", fmt.Sprintf(removal, "york"))
	s.admin.sees("1", byBoth+"/rows")
}

func TestAConfinedTokenGoesByTheColumnsPresentName(t *testing.T) {
	s := start(t)
	york := s.confined("write", "york")
	s.admin.expect(200, "POST "+scans, `{"depot":"leeds","parcel":"york","n":1}`)
	york.expect(200, "POST "+scans, row("york", 2))
	alter := func(args ...string) { t.Helper(); s.command(true, s.admin.Token, "", args...) }

	alter("rename-column", "scans", "depot", "site")
	for range s.admin.URLs {
		york.expect(403, "POST "+scans, row("york", 9)) // which the earlier name would take
	}
	york.expect(403, "GET "+scans, "")
	york.expect(403, "GET "+scans+"?version=3", "")

	alter("rename-column", "scans", "parcel", "depot")
	york.sees("1", scans)
	york.expect(403, "GET "+scans+"?version=3", "")
	york.expect(403, "POST "+scans, `{"site":"york","depot":"P1"}`)

	alter("drop-column", "scans", "depot", "--yes")
	york.expect(403, "GET "+scans, "")
	alter("add-column", "scans", "depot:long")
	york.expect(403, "GET "+scans, "")
	york.expect(403, "POST "+scans, `{"site":"york","depot":0}`)

	// A longer name must not take over the token's filter.
	s.admin.expect(201, "PUT /v1/tables/odd", `{"columns": [{"name": "depot", "type": "string"}, {"name": "depot.eq.a", "type": "string"}]}`)
	odd := s.as(s.command(true, s.admin.Token, "", "token", "create", "odd", "--where", "depot=a.ne.b"))
	odd.expect(403, "GET /v1/tables/odd/rows", "")
}

func TestAConfinedTokenInTheClientAndTheCommand(t *testing.T) {
	s := start(t)
	admin, err := client.New(client.Config{URLs: s.admin.URLs, Token: s.admin.Token})
	s.must(err)
	asked := []client.Token{
		{Name: "york", Right: "write", Where: client.Where{Column: "depot", Value: "york"}},
		{Name: "all", Right: "write"},
		{Name: "seventh", Right: "read", Tables: []string{"scans"}, Producer: "p", Where: client.Where{Column: "n", Value: "7"}},
	}
	made, err := admin.CreateTokens(t.Context(), asked)
	s.must(err)
	listed, err := admin.Tokens(t.Context())
	s.must(err)
	for _, want := range asked {
		if !slices.ContainsFunc(listed, func(got client.Token) bool { return got.Name == want.Name && got.Where == want.Where }) {
			t.Errorf("%+v lacks %+v", listed, want)
		}
	}
	for _, where := range []string{`null`, `{}`, `{"column":"depot"}`, `{"value":"york"}`, `{"column":"depot","value":"a\tb"}`, `{"column":"depot","value":"york","op":"ne"}`} {
		s.admin.expect(400, "POST /v1/tokens", `{"name": "bad", "right": "read", "where": `+where+`}`)
	}
	for _, where := range []string{"", "depot=", "depot!=york"} {
		s.command(false, s.admin.Token, "", "token", "create", "bad", "--where", where)
	}

	file := filepath.Join(t.TempDir(), "scans.csv")
	s.must(os.WriteFile(file, []byte("depot,parcel,n\nyork,P1,7\nyork,P1,8\n"), 0o600))
	s.command(true, made[0].Secret, "", "load", file)
	s.command(true, made[0].Secret, "", "load", file)
	other := filepath.Join(t.TempDir(), "scans.ndjson")
	s.must(os.WriteFile(other, []byte(row("leeds", 9)), 0o600))
	s.command(false, made[0].Secret, "", "load", other)
	if rows := s.command(true, made[2].Secret, "", "read", "scans"); !strings.Contains(rows, "york") || strings.Contains(rows, "leeds") {
		t.Errorf("the command prints %s", rows)
	}
	york, err := client.New(client.Config{URLs: s.admin.URLs, Token: made[0].Secret})
	s.must(err)
	var followed string
	for line, err := range york.Follow(t.Context(), "scans", client.Query{Limit: 2}) {
		s.must(err)
		followed += string(line) + "\n"
	}
	if followed != row("york", 7)+row("york", 8) {
		t.Errorf("the client follows %s", followed)
	}
	s.as(made[1].Secret).sees("0 7 8", scans)
	s.as(made[2].Secret).sees("7", scans)
}

func TestAConfinedTokenStaysSoAfterARestore(t *testing.T) {
	s := start(t)
	york := s.confined("write", "york")
	york.expect(200, "POST "+scans, row("york", 1))
	s.Kill("node-1", "node-2")
	s.EmptyCatalog()
	s.command(true, "", "", "restore", "--failed-at", "1h", "--catalog", s.Info().Catalog.Endpoints[0], "--store", s.Info().Store.Endpoint,
		"--secret-file", filepath.Join(s.Config().Dir, "secret"))
	s.Restart("node-1", "node-2")
	s.AwaitReady(patience, "node-1", "node-2")
	york.expect(403, "POST "+scans, row("leeds", 9))
	york.sees("1", scans)
}
