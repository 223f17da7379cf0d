package signin

import (
	"bufio"
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/test/cluster"
	"github.com/turntable-db/turntable/test/issuer"
)

// This file is the independent test of docs/security.md: a depot can't get, count, change or remove another's rows.
//
// Each kind of table comes as twins. York has the same rows in both, but only one has Leeds's, under the same parcels and
// the same names of writes. Whatever York asks, both must give the same answer, so that answer can't depend on Leeds's rows.

const (
	alone, mixed = "alone", "mixed"
	twinColumns  = `"columns": [{"name": "depot", "type": "string", "required": true}, {"name": "parcel", "type": "string", "required": true},
		{"name": "n", "type": "int", "required": true}, {"name": "note", "type": "string"}, {"name": "to", "type": "struct<zip:string>"},
		{"name": "_turntable_writer", "type": "string"}, {"name": "extra", "type": "json"}]`
)

var twinKinds = map[string]string{"plain": "", "keyed": `, "key": ["depot", "parcel"]`, "newest": `, "key": ["parcel", "depot"], "newest_by": "n"`}

type twins struct {
	site
	yorks []holder // with a stored token, one of an array, and a JWT
	leeds holder
	round int
	// retried says that the last request has been sent again after an attempt that may have landed, so that a write may have become a duplicate.
	// An attempt that is refused as a whole never lands.
	retried bool
	// marks has, for each table, its versions at the end of each round.
	marks map[string][]uint64
}

func (w *twins) eachTable(f func(path string)) {
	for kind := range twinKinds {
		f("/v1/tables/" + kind + "_" + alone)
		f("/v1/tables/" + kind + "_" + mixed)
	}
}

// varying is what differs between any two tables, and the versions, which the manual gives away.
var varying = regexp.MustCompile(`_(alone|mixed)|"version":\d+|version \d+`)

// alike sends a request about both twins of each kind. In it, @ stands for the table, and #1 for its version after the first round.
func (w *twins) alike(york holder, request, body string, headers ...string) (status int) {
	w.Helper()
	for kind := range twinKinds {
		var told [2]string
		var retried [2]bool
		for i, table := range []string{kind + "_" + alone, kind + "_" + mixed} {
			fill := []string{"@", table}
			for round, version := range w.marks["/v1/tables/"+table] {
				fill = append(fill, fmt.Sprint("#", round+1), fmt.Sprint(version))
			}
			method, path, _ := strings.Cut(strings.NewReplacer(fill...).Replace(request), " ")
			a := w.untilServed(york, method, path, strings.ReplaceAll(body, `"@"`, `"`+table+`"`), headers...)
			for _, name := range []string{"Date", "Content-Length", "Turntable-Process", "Turntable-Epoch", "Turntable-Version", "Turntable-Generation"} {
				a.Header.Del(name)
			}
			told[i], status = varying.ReplaceAllString(fmt.Sprint(a.Status, a.Header, a.Body), ""), max(status, a.Status)
			retried[i] = w.retried
		}
		// A twin that was asked only once has no excuse: its duplicate would be of a write by Leeds.
		for i := range told {
			if retried[i] && strings.Contains(told[1-i], `"duplicate":false`) {
				told[i] = strings.Replace(told[i], `"duplicate":true`, `"duplicate":false`, 1)
			}
		}
		if told[0] != told[1] || strings.Contains(told[1], "secret") {
			w.Errorf("%s %q in round %d, of a %s table: alone York gets\n%.700q\nand beside Leeds\n%.700q", request, headers, w.round, kind, told[0], told[1])
		}
	}
	return status
}

// later finds a passing refusal in the answer to a bundle.
var later = regexp.MustCompile(`"status":(429|503)`)

func (w *twins) untilServed(h holder, method, path, body string, headers ...string) (a cluster.Answer) {
	w.Helper()
	w.retried = false
	cluster.Eventually(w.T, patience, func() error {
		a = h.Call(method, path, body, headers...)
		refused, mayHaveLanded := a.Status == 429 || a.Status == 503, a.Status == 0 || later.MatchString(a.Body)
		if refused || mayHaveLanded {
			w.retried = w.retried || !refused
			return fmt.Errorf("%s %s: %v", method, path, a)
		}
		return nil
	})
	return a
}

func (w *twins) done(h holder, method, path, body string, headers ...string) cluster.Answer {
	w.Helper()
	a := w.untilServed(h, method, path, body, headers...)
	if a.Status/100 != 2 {
		w.Fatalf("%s %s: %v", method, path, a)
	}
	return a
}

func (w *twins) leedsRows() (all string) {
	for _, kind := range []string{"plain", "keyed", "newest"} {
		all += w.done(w.admin, "GET", "/v1/tables/"+kind+"_mixed/rows?where=depot.ne.york", "").Body
	}
	return all
}

// write has Leeds use each name first, and then York try to change Leeds's rows among its own writes.
func (w *twins) write() {
	w.round++
	round := fmt.Sprint(w.round)
	names := [][]string{
		{"Idempotency-Key", "k" + round}, {"Turntable-Producer", "p", "Turntable-Sequence", round}, {"Turntable-Series", "s", "Turntable-Sequence", round},
	}
	for kind := range twinKinds {
		path, rows := "/v1/tables/"+kind+"_mixed", ""
		for i := range 300 {
			rows += fmt.Sprintf(`{"depot":"leeds","parcel":"P%d","n":%d,"note":"secret","to":{"zip":"secret"},"odd":"secret"}`+"\n", i, 1000+w.round)
		}
		for _, name := range append(names, []string{"Turntable-Producer", "p", "Turntable-Sequence", round + "00"}) {
			w.done(w.leeds, "POST", path+"/rows", rows, name...)
		}
		w.done(w.leeds, "PUT", path+"/load-notes/file", `{"note": "secret"}`)
	}
	before := w.leedsRows()
	for i, york := range w.yorks {
		own := fmt.Sprintf(`{"depot":"york","parcel":"P%d","n":%d,"to":{"zip":"Z%d"},"Depot":"leeds","_turntable_writer":"leeds"}`+"\n", i, w.round, 9-w.round)
		for _, other := range []string{
			`{"depot":"leeds","parcel":"P1","n":9999}`, `{"depot":"leeds","parcel":"P1","n":9999,"_turntable_deleted":true}`, `{"parcel":"P1","n":9999}`,
			`{"depot":null,"parcel":null,"n":9999,"_turntable_deleted":true}`, `{"depot":"leeds","depot":"york","parcel":"P1","n":9999}`,
			`{"Depot":"york","parcel":"P1","n":9999}`, `{"extra":{"depot":"york"},"parcel":"P1","n":9999}`,
		} {
			if w.alike(york, "POST /v1/tables/@/rows?bad_rows=divert", own+other, names[0]...) == 200 {
				w.Errorf("York has written %s", other)
			}
			w.alike(york, "POST /v1/writes", `{"_turntable_write":{"table":"@","key":"refused"}}`+"\n"+other+"\n")
		}
		w.alike(york, "OPTIONS /v1/tables/@/rows", "", names[i]...)
		for range 2 {
			if w.alike(york, "POST /v1/tables/@/rows", own, names[i]...) != 200 {
				w.Errorf("York can't write %s", own)
			}
		}
		w.alike(york, "POST /v1/tables/@/rows", own+own, names[i]...)
		w.alike(york, "POST /v1/tables/@/rows", `{"depot":"york","parcel":"P7","n":9999,"_turntable_deleted":true}`, "Idempotency-Key", fmt.Sprint(round, "/", i))
		w.alike(york, "GET /v1/tables/@/load-notes/file", "")
		w.alike(york, "PUT /v1/tables/@/load-notes/file", `{"note": null}`)
		for _, request := range []string{"DELETE /v1/tables/@/rows?where=parcel.eq.P1", "DELETE /v1/tables/@", "GET /v1/tables/@", "GET /v1/tables/@/versions",
			"GET /v1/tables/@/rejects", "GET /iceberg/v1/namespaces/default/tables/@", "GET /iceberg/rw/v1/namespaces/default/tables/@",
			"GET /iceberg/rw/v1/namespaces/default/tables/@/credentials", "POST /iceberg/rw/v1/namespaces/default/tables/@"} {
			if status := w.alike(york, request, ""); status != 403 {
				w.Errorf("%s gets %d", request, status)
			}
		}
	}
	if after := w.leedsRows(); after != before || after == "" {
		w.Errorf("York has changed Leeds's rows in round %d", w.round)
	}
	if note := w.done(w.leeds, "GET", "/v1/tables/plain_mixed/load-notes/file", ""); !strings.Contains(note.Body, "secret") {
		w.Errorf("Leeds's note is now %v", note)
	}
	w.eachTable(func(path string) {
		var described struct{ Version uint64 }
		w.must(json.Unmarshal([]byte(w.done(w.admin, "GET", path, "").Body), &described))
		w.marks[path] = append(w.marks[path], described.Version)
	})
}

func (w *twins) read() {
	last := fmt.Sprint("#", w.round)
	for i, query := range []string{
		"", "limit=2", "limit=0", "columns=note,to.zip,extra", "columns=_turntable_key,_turntable_partition,_turntable_writer", "columns=_turntable_row",
		"where=depot.eq.leeds", "where=depot.ne.york", `where=depot.in.["leeds","york"]`, "where=depot.is_not.null", "where=n.gt.999", "where=n.eq.x",
		"where=parcel.eq.P1", "where=parcel.eq.P200", "where=_turntable_writer.eq.leeds", "where=extra.is_not.null", "where=to.zip.is_not.null",
		"where=parcel.eq.P1&newest=parcel", "where=parcel.eq.P1&newest=parcel&by=n", "where=parcel.eq.P1&newest=parcel&by=to.zip", "newest=depot&by=n",
		`where=depot.in.["leeds","york"]&newest=depot`, "version=#1", "version=#1&partial=true", "version=" + last + "&after=#1", "version=#1&from_row=2",
		"version=99999", "after=0", "after=#1", "after=#1&where=parcel.eq.P1", "as_of=2999-01-01T00:00:00Z", "as_of=2001-01-01T00:00:00Z", "follow=true&limit=2",
	} {
		york := w.yorks[i%len(w.yorks)]
		for _, accept := range []client.Format{client.NDJSON, client.CSV, client.Arrow} {
			// Arrow names the version, and its batches go by the files. So only its lack of secrets counts.
			if accept == client.Arrow && !strings.Contains(query, "#") {
				for kind := range twinKinds {
					if a := w.untilServed(york, "GET", "/v1/tables/"+kind+"_mixed/rows?"+query, "", "Accept", string(accept)); strings.Contains(a.Body, "secret") {
						w.Errorf("%s gives %.500q", query, a.Body)
					}
				}
			} else if accept != client.Arrow {
				w.alike(york, "GET /v1/tables/@/rows?"+query, "", "Accept", string(accept), "Turntable-Row-Ids", fmt.Sprint(!strings.Contains(query, "follow")))
			}
		}
	}
	for _, york := range w.yorks {
		w.alike(york, "HEAD /v1/tables/@/rows", "")
		w.alike(york, "GET /v1/tables/@/producers/p", "")
		york.sees(fmt.Sprint(w.round), "/v1/tables/plain_mixed/rows?where=parcel.eq.P1&newest=parcel&by=n")
		york.sees("1", "/v1/tables/plain_mixed/rows?where=parcel.eq.P1&newest=parcel&by=to.zip")
	}
}

func TestNoAnswerToADepotDependsOnAnothersRows(t *testing.T) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	const rule = `[{"claim": "groups", "has": "depots", "right": "admin", "where": {"column": "depot", "claim": "depot_id"}}]`
	w := &twins{site: start(t, append(provider.NodeEnv(t.TempDir(), rule), "TURNTABLE_EPOCH_LENGTH=1s")...), marks: map[string][]uint64{}}
	admin, err := client.New(client.Config{URLs: w.admin.URLs, Token: w.admin.Token})
	w.must(err)
	array, err := admin.CreateTokens(t.Context(), []client.Token{
		{Name: "leeds", Right: "write", Where: client.Where{Column: "depot", Value: "leeds"}},
		{Name: "york", Right: "write", Where: client.Where{Column: "depot", Value: "york"}},
	})
	w.must(err)
	w.leeds, w.yorks = w.as(array[0].Secret), []holder{w.confined("admin", "york"), w.as(array[1].Secret), w.as(provider.Sign("van", york))}
	alter := func(command string, args ...string) {
		w.eachTable(func(path string) {
			w.command(true, w.admin.Token, "", append([]string{command, filepath.Base(path)}, args...)...)
		})
	}
	for kind, key := range twinKinds {
		w.admin.expect(201, "PUT /v1/tables/"+kind+"_"+alone, "{"+twinColumns+key+"}")
		w.admin.expect(201, "PUT /v1/tables/"+kind+"_"+mixed, "{"+twinColumns+key+"}")
	}
	alter("rescue", "extra")
	nodes, backup := []string{"node-1", "node-2"}, filepath.Join(t.TempDir(), "backup")
	operate := func(args ...string) {
		w.command(true, "", "", append(args, "--catalog", w.Info().Catalog.Endpoints[0], "--store", w.Info().Store.Endpoint,
			"--secret-file", filepath.Join(w.Config().Dir, "secret"))...)
	}
	restart := func(between ...string) {
		if w.Kill(nodes...); between != nil {
			w.EmptyCatalog()
			operate(append(between, "--failed-at", "1h")...)
		}
		w.Restart(nodes...)
		w.AwaitReady(patience, nodes...)
	}
	for _, step := range []func(){
		func() {},
		func() {
			operate("backup", backup)
			alter("delete", "--where", "parcel IN (P0, P200)", "--yes")
			alter("widen-column", "n", "long")
			alter("rename-column", "note", "remark")
			alter("drop-column", "remark", "--yes", "--keep-copies")
			alter("add-column", "note:string")
			restart()
		},
		func() { restart("restore") },
		func() { restart("restore", backup) },
	} {
		step()
		w.write()
		w.read()
	}

	response, err := w.yorks[2].Open(t.Context(), "GET", "/v1/tables/plain_mixed/rows?follow=true&columns=depot&where=n.gt.4&where=n.lt.9999", "")
	w.must(err)
	defer response.Body.Close()
	w.write()
	if first, err := bufio.NewReader(response.Body).ReadString('\n'); first != `{"depot":"york"}`+"\n" {
		t.Errorf("the follower got %q, %v", first, err)
	}
}

func TestADepotCanFilterAndPrintItsRowsWithTheCommand(t *testing.T) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	s := start(t, provider.NodeEnv(t.TempDir(), rules)...)
	writer := s.confined("append", "york")
	writer.expect(200, "POST "+scans, row("york", 2))
	for _, token := range []string{s.confined("read", "york").Token, provider.Sign("van", york)} {
		got := s.command(true, token, "", "read", "scans", "--where", "parcel=P1", "--newest", "parcel", "--format", "table")
		if strings.Join(strings.Fields(got), " ") != "depot parcel n york P1 2" {
			t.Errorf("the command prints %s", got)
		}
	}
	s.command(false, writer.Token, "", "read", "scans", "--where", "parcel=P1")
	s.as(s.command(true, s.admin.Token, "", "token", "create", "analyst")).expect(403, "OPTIONS "+scans, "")
}
