package repeats

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestWhatCanRemoveRowsOrValuesNeedsTheGeneration(t *testing.T) {
	s := start(t)
	s.create("t")
	s.post("t", row, nil)
	caller := s.Caller("node-1", time.Minute)
	bare := []string{"Turntable-Generation", ""}
	for _, request := range []string{
		`PATCH  {"retention":{"column":"at","keep":"1h"}}`, `PATCH  {"retention":{"column":"at","keep":"2h"}}`,
		"DELETE /rows?where=id.eq.1 ", "DELETE /rejects?where=version.gt.0 ", "unruled", "DELETE /columns/at ", "DELETE  ",
	} {
		if request == "unruled" { // What removes nothing needs none.
			caller.Expect(t, http.StatusOK, http.MethodPatch, "/v1/tables/t", `{"retention":null}`, bare...)
			caller.Expect(t, http.StatusOK, http.MethodPatch, "/v1/tables/t/columns/id", `{"name":"n"}`, bare...)
			continue
		}
		words := strings.Split(request, " ")
		method, path, body := words[0], "/v1/tables/t"+words[1], words[2]
		before := must(s.admin.Table(t.Context(), "t"))
		refusal := caller.Expect(t, http.StatusPreconditionRequired, method, path, body, bare...)
		shown := refusal.Header.Get("Turntable-Generation")
		if shown != before.Generation || !strings.Contains(refusal.Body, "Turntable-Generation: "+shown) || !strings.Contains(refusal.Body, "not_written") {
			t.Errorf("%s: the generation is %s, and the refusal has %s and %s", request, before.Generation, shown, refusal.Body)
		}
		if after := must(s.admin.Table(t.Context(), "t")); after.Generation != before.Generation || after.Rows != before.Rows {
			t.Errorf("%s was refused, and turned %+v into %+v", request, before, after)
		}
		if got := caller.Call(method, path, body, "Turntable-Generation", shown); got.Status/100 != 2 {
			t.Errorf("%s with the header that was shown got %v", request, got)
		}
	}
}

// The test stands in for a node that has paused with a drop, after leaving its intent.
func TestAnUndropThatFindsNothingStopsADropThatWaits(t *testing.T) {
	s := start(t)
	s.create("t")
	paused := must(catalog.Open(catalog.Config{Endpoints: s.Info().Catalog.Endpoints, TLS: s.Trust().ClientTLS()}))
	defer paused.Close()
	found := must(paused.Read(t.Context(), "t", catalog.NoTail))
	began := table.WithStart(t.Context(), table.Start{Revision: paused.StartRevision()})
	if !must(paused.Intend(began, &found, catalog.Precedence{})).Latest {
		t.Fatal("the drop has left no intent")
	}

	revision := s.Caller("node-1", time.Minute).Expect(t, http.StatusOK, http.MethodGet, "/v1/cluster", "").Header.Get("Turntable-Revision")
	if got := s.bare(http.MethodPost, "/v1/tables/t/undrop", "", "Turntable-Revision", revision); got.Code != "table_not_found" {
		t.Errorf("the undrop got %+v", got)
	}
	if now := must(paused.Read(t.Context(), "t", catalog.NoTail)); now.Root.Generation == found.Root.Generation {
		t.Error("the table is still in the generation in which the drop can land")
	}
}
