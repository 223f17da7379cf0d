package alter_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/client"
)

func TestEveryNodeJudgesAWriteByTheNewState(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "a", columns)
	const first = `{"id":"x","n":1,"note":"old"}`
	s.everywhere(200, "a", first)
	named := receipt(s.expect(200, "POST", "a/rows", first, "Idempotency-Key", "k"))

	s.everywhere(400, "a", `{"id":"x","n":5000000000}`)
	s.expect(200, "PATCH", "a/columns/n", `{"type":"long"}`)
	s.everywhere(200, "a", `{"id":"x","n":5000000000}`)
	s.expect(200, "PATCH", "a/columns/n", `{"name":"m"}`)
	for range s.nodes {
		// A node that went by the old columns would refuse it too, but for having no column m.
		if problem := s.expect(400, "POST", "a/rows", `{"id":"x","n":2,"m":2}`); !strings.Contains(problem, "given twice") {
			t.Fatalf("two names of one column got %s", problem)
		}
	}
	s.expect(204, "DELETE", "a/columns/note", "")
	s.everywhere(400, "a", `{"id":"x","note":"late"}`)
	for range s.nodes {
		// Its columns are gone, but it has landed, and its sender must not be told otherwise.
		if again := receipt(s.expect(200, "POST", "a/rows", first, "Idempotency-Key", "k")); !again.Duplicate || again.Version != named.Version || again.Rows != 1 {
			t.Fatalf("a repeat of %+v got %+v", named, again)
		}
		s.expect(400, "POST", "a/rows", first, "Idempotency-Key", "new")
	}
	s.expect(201, "POST", "a/columns", `{"name":"note","type":"string"}`)
	rows := thrice(`{"id":"x","m":1,"note":null}`) + `{"id":"x","m":1,"note":null}` + "\n" + thrice(`{"id":"x","m":5000000000,"note":null}`)
	s.rowsAre("a/rows", rows)
	s.rowsAre("a/rows?version=3", thrice(`{"id":"x","n":1}`))

	s.expect(200, "PATCH", "a", `{"name":"north.b"}`)
	s.everywhere(404, "a", `{"id":"x"}`)
	s.expect(404, "POST", "a/rows", first, "Idempotency-Key", "k")
	s.expect(200, "POST", "north.b/rows", first, "Idempotency-Key", "k")
	s.rowsAre("north.b/rows", rows)
	s.everywhere(200, "north.b", `{"id":"y"}`)
	rows += thrice(`{"id":"y","m":null,"note":null}`)

	s.expect(204, "DELETE", "north.b", "")
	s.expect(201, "PUT", "north.b", columns)
	s.everywhere(200, "north.b", first)
	if fresh := receipt(s.expect(200, "POST", "north.b/rows", first, "Idempotency-Key", "k")); fresh.Duplicate || fresh.Version != 4 {
		t.Fatalf("the new table took a write as %+v", fresh)
	}
	if status := s.any.Expect(t, 200, "GET", "/v1/status", "").Body; !strings.Contains(status, `"dropped":["north.b"]`) {
		t.Errorf("the status is %s", status)
	}
	s.expect(409, "POST", "north.b/undrop", "")
	s.expect(200, "POST", "north.b/undrop", `{"name":"a"}`)
	s.expect(404, "POST", "north.b/undrop", `{"name":"c"}`)
	s.rowsAre("a/rows", rows)
	s.everywhere(200, "a", `{"id":"z"}`)
	must(s.command("", "verify"))
}

func TestWrongRequestsChangeNothing(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "a", columns)
	s.expect(201, "PUT", "b", `{"columns":[{"name":"..","type":"long"}]}`)
	before := s.any.Expect(t, 200, "GET", "/v1/tables", "").Body
	s.expect(409, "PATCH", "a", `{"name":"b"}`)
	s.expect(400, "PATCH", "a", `{"name":"B"}`)
	s.expect(400, "PATCH", "a", `{}`)
	s.expect(200, "PATCH", "a", `{"name":"default.a"}`)
	s.expect(404, "DELETE", "c", "")
	s.expect(400, "DELETE", "a?where=n.eq.1", "")
	s.expect(409, "DELETE", "a", "", "Turntable-Generation", "99.0")
	s.expect(409, "PATCH", "a/columns/n", `{"name":"NOTE"}`)
	s.expect(400, "PATCH", "a/columns/n", `{"name":"_turntable_version"}`)
	s.expect(400, "PATCH", "a/columns/n", `{"type":"double"}`)
	s.expect(400, "PATCH", "a/columns/n", `{"name":"m","type":"long"}`)
	s.expect(400, "DELETE", "a/columns/nonesuch", "")
	b := must(s.client.Table(t.Context(), "b"))
	if _, err := s.client.WidenColumn(t.Context(), b, "..", "int"); client.Code(err) != "invalid_request" {
		t.Errorf("narrowing: %v", err)
	}
	if err := s.client.DropColumn(t.Context(), b, ".."); client.Code(err) != "invalid_request" {
		t.Errorf("dropping the only column: %v", err)
	}

	var limited struct{ Token string }
	_ = json.Unmarshal([]byte(s.any.Expect(t, 201, "POST", "/v1/tokens", `{"name":"w","right":"write"}`).Body), &limited)
	writer := s.any.At(s.any.URLs[0])
	writer.Token = limited.Token
	for _, route := range []string{"DELETE a", "PATCH a", "POST a/undrop", "DELETE a/columns/n", "PATCH a/columns/n"} {
		method, path, _ := strings.Cut(route, " ")
		writer.Expect(t, 403, method, "/v1/tables/"+path, `{"name":"z"}`)
	}
	_ = json.Unmarshal([]byte(s.any.Expect(t, 201, "POST", "/v1/tokens", `{"name":"a","right":"admin","tables":["a"]}`).Body), &limited)
	writer.Token = limited.Token
	writer.Expect(t, 403, "PATCH", "/v1/tables/a", `{"name":"z"}`)

	for _, answer := range []string{"", "n\n"} {
		if out, err := s.command(answer, "drop", "a"); err == nil {
			t.Errorf("drop went ahead after %q: %s", answer, out)
		}
		if out, err := s.command(answer, "drop-column", "a", "n"); err == nil {
			t.Errorf("drop-column went ahead after %q: %s", answer, out)
		}
	}
	if after := s.any.Expect(t, 200, "GET", "/v1/tables", "").Body; after != before {
		t.Errorf("the tables were %s and are %s", before, after)
	}
}

func TestCommands(t *testing.T) {
	s := start(t)
	s.expect(201, "PUT", "a", columns)
	s.expect(200, "POST", "a/rows", `{"id":"x","n":1}`)
	for _, line := range []string{
		"widen-column a n long", "rename-column a n m", "drop-column a note --yes", "rename a b", "drop b", "undrop", "undrop b --as c",
	} {
		must(s.command("y\n", strings.Fields(line)...))
	}
	s.rowsAre("c/rows", `{"id":"x","m":1}`+"\n")
	if out := must(s.command("", "history", "c")); !strings.Contains(out, "drop_column note") || !strings.Contains(out, "undrop_table c") {
		t.Error(out)
	}
}

// Tables of all groups, and creations, race for one name.
func TestOnlyOneTableGetsAName(t *testing.T) {
	s := start(t)
	const tables = 12
	for round := range 10 {
		wanted := fmt.Sprint("wanted", round)
		statuses := make([]int, tables+1)
		for i := range tables {
			s.expect(201, "PUT", fmt.Sprintf("t%d_%d", round, i), columns)
		}
		var racing sync.WaitGroup
		for i := range tables {
			racing.Go(func() {
				statuses[i] = s.any.Call("PATCH", fmt.Sprintf("/v1/tables/t%d_%d", round, i), `{"name":"`+wanted+`"}`).Status
			})
		}
		if statuses[tables] = 409; round%2 == 0 {
			statuses[tables] = s.any.Call("PUT", "/v1/tables/"+wanted, `{"columns":[{"name":"other","type":"int"}]}`).Status
		}
		racing.Wait()
		winners := 0
		for i, status := range statuses {
			if status != 409 {
				winners++
			} else if i < tables {
				s.expect(200, "POST", fmt.Sprintf("t%d_%d/rows", round, i), `{"id":"x"}`)
			}
		}
		if winners != 1 {
			t.Fatalf("the answers were %v", statuses)
		}
	}
}

func TestFollowersEndWithAnError(t *testing.T) {
	s := start(t)
	for i, change := range []string{"DELETE ", `PATCH  {"name":"moved"}`, "DELETE /columns/note", `PATCH /columns/n {"type":"long"}`} {
		name := fmt.Sprint("t", i)
		s.expect(201, "PUT", name, columns)
		s.expect(200, "POST", name+"/rows", `{"id":"before"}`)
		var last error
		for row, err := range s.client.Follow(t.Context(), name, client.Query{}) {
			if last = err; err != nil {
				break
			}
			if !strings.Contains(string(row), "before") {
				t.Fatalf("after %s a follower got %s", change, row)
			}
			parts := append(strings.Split(change, " "), "")
			if a := s.any.Call(parts[0], "/v1/tables/"+name+parts[1], parts[2]); a.Status/100 != 2 {
				t.Fatal(a)
			}
			s.any.Call("PUT", "/v1/tables/"+name, columns)
			for range 3 {
				s.expect(200, "POST", name+"/rows", `{"id":"after"}`)
			}
		}
		if client.Code(last) != "table_altered" {
			t.Errorf("after %s the follower ended with %v", change, last)
		}
	}
}

// The rows fit both tables, so only the notice of the drop can tell a node that its cache is out of date.
func TestTheFirstWriteToAReusedNameLandsOnEveryNode(t *testing.T) {
	s := start(t)
	for _, leave := range []string{"DELETE ", `PATCH {"name":"b"}`, "DELETE "} {
		s.expect(201, "PUT", "a", columns)
		s.everywhere(200, "a", `{"id":"x"}`)
		s.rowsAre("a/rows", thrice(`{"id":"x","n":null,"note":null}`))
		method, body, _ := strings.Cut(leave, " ")
		if a := s.any.Call(method, "/v1/tables/a", body); a.Status/100 != 2 {
			t.Fatal(a)
		}
	}
}
