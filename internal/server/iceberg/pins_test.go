package iceberg

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

const writersPath = writersBase + "/v1/namespaces/default/tables/scans"

// engine sends each request to a new node. Its commits get as far as reading their files.
type engine struct {
	*world
	t        *testing.T
	right    auth.Right
	token    string
	landed   uint64      // what the holder says of any commit
	restored table.Epoch // when the catalog was
	failure  error       // of those commits
}

// GetAtMost fails every commit that has been let through.
func (e *engine) GetAtMost(context.Context, string, int64) ([]byte, error) {
	return nil, e.failure
}

func newEngine(t *testing.T) *engine {
	e := &engine{world: newWorld(), t: t, right: auth.Admin, token: "secret", failure: table.Invalidf("let through")}
	e.write()
	return e
}

func (e *engine) server() (*Server, context.Context) {
	node := e.node()
	node.cfg.Statements = Statements{
		Store: e, Recall: func(write.Write) (uint64, error) { return e.landed, nil },
		FormerTables: func(context.Context, string) (map[table.ID]table.Epoch, error) {
			return map[table.ID]table.Epoch{0: e.restored}, nil
		},
	}
	ctx := WithCaller(e.t.Context(), Caller{Sender: rows.Sender{Name: "ann"}, Authorize: func(needed auth.Right, _ string) error {
		if needed > e.right {
			return auth.ErrForbidden
		}
		return nil
	}})
	return node, ctx
}

func (e *engine) send(method, path, body string) *httptest.ResponseRecorder {
	node, ctx := e.server()
	r, response := httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+e.token)
	node.ServeHTTP(response, r)
	return response
}

// load keeps the first token that it is given, as Java's client does.
func (e *engine) load(path string) (result loadResult) {
	e.t.Helper()
	response := e.send(http.MethodGet, path, "")
	if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil || response.Code != http.StatusOK {
		e.t.Fatalf("load: %d %s", response.Code, response.Body)
	}
	if token := result.Config["token"]; token != "" {
		e.token = token
	}
	return result
}

const engineSnapshot = 4242

func (e *engine) commit(onto loadResult, summary string) string {
	response := e.send(http.MethodPost, writersPath, fmt.Sprintf(`{"updates": [
		{"action": "add-snapshot", "snapshot": {"snapshot-id": %d, "parent-snapshot-id": %d, "manifest-list": %q, "summary": {%s}}},
		{"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %[1]d}]}`,
		engineSnapshot, *onto.Metadata.CurrentSnapshotID, onto.Metadata.Location+"/list.avro", summary))
	return fmt.Sprint(response.Code, " ", response.Body)
}

const anAppend, aDelete = `"operation": "append"`, `"operation": "delete"`

func TestOnlyWritersArePinned(t *testing.T) {
	e := newEngine(t)
	if e.load(tablePath); e.token != "secret" {
		t.Errorf("the read-only base URI gave the token %s", e.token)
	}
	e.right = auth.Read
	if e.load(writersPath); e.token != "secret" {
		t.Errorf("a reader was given the token %s", e.token)
	}
	e.right = auth.Write
	e.load(writersPath)
	newest := e.write()
	if e.token == "secret" || WithoutPin(e.token) != "secret" || e.load(writersPath).version() != newest || e.load(tablePath).version() != newest {
		t.Errorf("the token %s must have a pin, and show version %d", e.token, newest)
	}
}

func TestAPinnedLoadShowsTheNewestVersionWithItsViewAsAnAncestor(t *testing.T) {
	e := newEngine(t)
	read := *e.load(writersPath).Metadata.CurrentSnapshotID
	for age := range viewEpochs {
		newest := e.write()
		e.checkpoint(0)
		now := e.load(writersPath)
		e.rows(t, now.Metadata.Snapshots[len(now.Metadata.Snapshots)-1])
		if now.version() < newest {
			t.Fatalf("a pin hides version %d", newest)
		}
		var child snapshotMetadata
		for id := now.Metadata.CurrentSnapshotID; *id != read; id = child.Parent {
			child = now.Metadata.Snapshots[slices.IndexFunc(now.Metadata.Snapshots, func(s snapshotMetadata) bool { return s.ID == *id })]
			if child.Parent == nil {
				t.Fatalf("after %d epochs, the snapshot that was read is no ancestor", age)
			}
		}
		listed := slices.ContainsFunc(e.load(tablePath).chain(), func(s snapshotMetadata) bool { return s.ID == read })
		if strings.HasSuffix(child.ManifestList, gapList) == listed {
			t.Fatalf("after %d epochs, a stream would go on to %s", age, child.ManifestList)
		}
		e.pass(t, 1)
	}
}

func TestACommitIsShownOnlyToItsOwnPin(t *testing.T) {
	for _, lands := range []bool{false, true} {
		e := newEngine(t)
		other := *e
		first, _ := e.load(writersPath), other.load(writersPath)
		e.commit(first, anAppend)
		version := e.write()
		if lands {
			e.landed = version
		}
		for range 2 {
			shows := func(r loadResult) bool {
				return slices.ContainsFunc(r.Metadata.Snapshots, func(s snapshotMetadata) bool { return s.ID == engineSnapshot })
			}
			if after := e.load(writersPath); after.version() != version || shows(after) != lands || shows(other.load(writersPath)) {
				t.Errorf("after a commit (landed: %t), version %d is shown (with its id: %t)", lands, after.version(), shows(after))
			}
			version = e.write()
			e.pass(t, pinEpochs)
		}
	}
}

func TestAViewLapsesBeforeItsFilesGo(t *testing.T) {
	e := newEngine(t)
	e.load(tablePath)
	e.pass(t, grace/4-1)
	e.write()
	view := e.load(writersPath) // whose base is as old as it can be
	e.checkpoint(0)
	for range viewEpochs {
		e.rows(t, view.Metadata.Snapshots[len(view.Metadata.Snapshots)-1])
		if got := e.commit(view, aDelete); !strings.Contains(got, "let through") {
			t.Fatalf("in epoch %d: %s", e.snap.Epoch, got)
		}
		e.pass(t, 1)
	}
	if got := e.commit(view, aDelete); !strings.HasPrefix(got, "409") || !strings.Contains(got, "lapsed") {
		t.Errorf("a commit onto a lapsed view got %s", got)
	}
	if got := e.commit(view, anAppend); !strings.Contains(got, "let through") {
		t.Errorf("an append needs no view, but got %s", got)
	}
	e.landed = 1
	if got := e.commit(view, aDelete); !strings.HasPrefix(got, "200") {
		t.Errorf("the repeat of one that had landed got %s", got)
	}
}

func TestCommitsThatCannotBeRebased(t *testing.T) {
	e := newEngine(t)
	view := e.load(writersPath)
	other, replacing, outside := view, view, view
	other.Metadata.CurrentSnapshotID, replacing.Metadata.CurrentSnapshotID = new(int64(99)), new(int64(-1))
	outside.Metadata.Location = e.load(tablePath).Metadata.Location
	for want, got := range map[string]string{
		"earlier snapshot":   e.commit(other, aDelete),
		"let through":        e.commit(other, anAppend),
		"snapshot property":  e.commit(view, anAppend+`, "total-offset": "17"`),
		"replacing a table":  e.commit(replacing, anAppend),
		"not under the":      e.commit(outside, anAppend),
		"streaming sinks":    e.commit(view, anAppend+`, "spark.sql.streaming.epochId": "0"`),
		"compacts tables":    e.commit(view, `"operation": "replace"`),
		"support the operat": e.commit(view, ""),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("want %q in %s", want, got)
		}
	}
}

// Java takes a 503 for an unknown outcome.
func TestACommitThatAnAlterationOvertakesIsKnownToHaveFailed(t *testing.T) {
	e := newEngine(t)
	e.failure = table.ErrStale
	if got := e.commit(e.load(writersPath), anAppend); !strings.HasPrefix(got, "409") {
		t.Error(got)
	}
}
