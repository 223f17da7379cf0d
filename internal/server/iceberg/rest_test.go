package iceberg

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
)

// limitedTo returns the context of a token that has every right, on some tables.
func limitedTo(ctx context.Context, allowed func(table string) bool) context.Context {
	return WithCaller(ctx, Caller{Authorize: func(_ auth.Right, name string) error {
		if !allowed(name) {
			return auth.ErrForbidden
		}
		return nil
	}})
}

func TestAnswers(t *testing.T) {
	const ns = "/iceberg/v1/namespaces"
	w := newWorld()
	node := w.node()
	limited := limitedTo(t.Context(), func(name string) bool { return name == "other" })
	for _, c := range []struct {
		request       string
		limited, down bool
		status        int
		holds         string
	}{
		{request: "GET /iceberg/v1/config", status: 200, holds: `"s3.endpoint":"http://store:7900"`},
		{request: "GET " + ns, status: 200, holds: `[["default"]]`},
		{request: "GET " + ns + "?parent=default", status: 200, holds: `"namespaces":[]`},
		{request: "HEAD " + ns + "/default", status: 204},
		{request: "GET " + ns + "/other/tables", status: 404, holds: "NoSuchNamespaceException"},
		{request: "GET " + ns + "/default/tables", status: 200, holds: `"name":"scans"`},
		{request: "GET " + ns + "/default/tables", limited: true, status: 200, holds: `"identifiers":[]`},
		{request: "HEAD " + tablePath, status: 204},
		{request: "HEAD " + tablePath + "2", status: 404},
		{request: "GET " + tablePath, status: 200, holds: `"format-version":2`},
		{request: "GET " + tablePath, down: true, status: 503, holds: "ServiceUnavailableException"},
		{request: "GET " + ns + "/default/tables/No-Such", status: 404, holds: "NoSuchTableException"},
		{request: "GET " + ns + "/default%1Fscans/tables/snapshots", status: 404, holds: "NoSuchTableException"},
		{request: "GET " + ns + "/default/views/scans", status: 404, holds: "NoSuchViewException"},
		{request: "POST " + tablePath + "/metrics", status: 204},
		{request: "POST " + tablePath, status: 403, holds: "read-only"},
		{request: "DELETE " + tablePath, status: 403, holds: "read-only"},
		{request: "POST /iceberg/v1/transactions/commit", status: 403, holds: "read-only"},
		{request: "GET " + tablePath + "/credentials", status: http.StatusNotFound},
	} {
		ctx := t.Context()
		if c.limited {
			ctx = limited
		}
		w.down = c.down
		method, path, _ := strings.Cut(c.request, " ")
		if got := request(ctx, node, method, path); got.Code != c.status || !strings.Contains(got.Body.String(), c.holds) {
			t.Errorf("%s: %d %s, want %d and %s", c.request, got.Code, got.Body, c.status, c.holds)
		}
	}
}

func TestDuckDBIsToldThatTheHeadPrecedesItsQuery(t *testing.T) {
	w := newWorld()
	node := w.node()
	now := time.Now()
	for _, at := range []time.Time{now.Add(-time.Hour), now, now.Add(time.Millisecond)} {
		w.snap.Head.Time = at.UnixMicro()
		w.write()
		load(t, node)
	}
	r, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, historyPath, nil), httptest.NewRecorder()
	r.Header.Set("User-Agent", "duckdb/v1.5.5(linux_amd64)")
	node.ServeHTTP(response, r)
	var told loadResult
	if err := json.Unmarshal(response.Body.Bytes(), &told); err != nil {
		t.Fatal(err)
	}
	truth, log := load(t, node).Metadata.SnapshotLog, told.Metadata.SnapshotLog
	standIn, head := told.Metadata.Snapshots[0], told.Metadata.Snapshots[len(told.Metadata.Snapshots)-1]
	want := []snapshotLogEntry{{standIn.ID, 1}, truth[0], {standIn.ID, log[len(log)-2].Time}, truth[2]}
	if !slices.Equal(log, want) || standIn.ManifestList != head.ManifestList || max(want[2].Time, told.Metadata.LastUpdated) >= now.UnixMilli() {
		t.Errorf("DuckDB is told %v; the truth is %v", log, truth)
	}
	if truth[2].Time < now.UnixMilli() {
		t.Errorf("other engines are told %v", truth)
	}
}
