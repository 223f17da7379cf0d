package httpapi

import (
	"net/http"
	"strings"
	"testing"
)

// The client of these tests follows redirects.
func TestAPathIsNeverRedirectedToAShorterOne(t *testing.T) {
	f := serve(t)
	for _, request := range []string{
		"DELETE /v1/tables/scans/columns/..", "DELETE /v1/tables/scans/.", "DELETE /v1/tables//scans", "DELETE //v1/tables/scans",
		"DELETE /v1/tables/other/../scans", "DELETE /iceberg/v1/namespaces/n/tables/..", "POST /v1/tables/scans/./rows", "GET /ui/../v1/tables",
	} {
		// Not f.send: the description has no such paths.
		if got := f.open(t, request, strings.NewReader("")); got.StatusCode != http.StatusBadRequest || got.Request.Response != nil {
			t.Errorf("%s: got %d from %s", request, got.StatusCode, got.Request.URL.Path)
		}
	}
	f.with(func() {
		if scans := f.tables["scans"]; scans == nil || scans.Head.Version != 0 {
			t.Fatal("the table has been changed")
		}
	})
	f.send(t, "DELETE /v1/tables/scans/columns/%2E%2E", "").expect(t, 400, "column_not_found")
}
