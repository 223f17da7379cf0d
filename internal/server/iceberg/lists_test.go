package iceberg

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

func loadAs(t *testing.T, node *Server, client string) (result loadResult) {
	t.Helper()
	r, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, tablePath, nil), httptest.NewRecorder()
	r.Header.Set("X-Client-Version", client)
	node.ServeHTTP(response, r)
	if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil || response.Code != http.StatusOK {
		t.Fatalf("%d %s", response.Code, response.Body)
	}
	return result
}

func (w *world) listOf(t *testing.T, s snapshotMetadata) []spec.ManifestFile {
	t.Helper()
	manifests, err := spec.ReadManifestList(bytes.NewReader(w.fetch(t, s.ManifestList)))
	if err != nil {
		t.Fatal(err)
	}
	return manifests
}

func TestAChangelogIsRefusedAndOtherMetadataTablesAreLeftToSpark(t *testing.T) {
	w := newWorld()
	w.write()
	for _, base := range Bases {
		for name, want := range map[string]int{
			"default%1Fscans/tables/changes": http.StatusBadRequest, "default%1Fscans/tables/CHANGES": http.StatusBadRequest,
			"default%1Fscans/tables/snapshots": http.StatusNotFound,
		} {
			response := httptest.NewRecorder()
			if w.node().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, base+"/v1/namespaces/"+name, nil)); response.Code != want {
				t.Errorf("%s of %s: got %d %s", name, base, response.Code, response.Body)
			}
		}
	}
}

func TestAnIncrementalReadAcrossAnAlterationHasEachRowOnce(t *testing.T) {
	for _, passesName := range []bool{false, true} {
		w := newWorld()
		node := w.node()
		w.write()
		w.checkpoint(0)
		w.manifests[w.snap.Root.Manifest][0].Columns[0].Nulls = 1 // So writers get manifests of their own.
		load(t, node)
		w.addColumn()
		if columns := w.snap.Root.Schema; passesName {
			w.land(table.RenameColumn, table.Write{})
			first, added := &columns[0], &columns[len(columns)-1]
			first.Name, added.Name = added.Name, first.Name
			w.snap.Root.Generation++
		}
		w.write()
		appends := slices.DeleteFunc(loadAs(t, node, "PyIceberg 0.12.0").chain(), func(s snapshotMetadata) bool { return s.Summary["operation"] != "append" })
		rows, seen := int64(0), map[string]bool{} // PyIceberg tells manifests apart by their paths.
		for _, s := range appends {
			for _, m := range w.listOf(t, s) {
				appended := slices.ContainsFunc(appends, func(v snapshotMetadata) bool { return v.ID == m.SnapshotID() })
				if appended && m.ManifestContent() == spec.ManifestContentData && !seen[m.FilePath()] {
					rows, seen[m.FilePath()] = rows+m.AddedRows(), true
				}
			}
		}
		if rows != 2 {
			t.Errorf("a name has passed on: %v. The read has %d rows, want 2", passesName, rows)
		}
	}
}
