package iceberg

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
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

func TestAScanOfABracketFails(t *testing.T) {
	w, brackets := newWorld(), 0
	w.write()
	w.write()
	for _, s := range loadAs(t, w.node(), "Apache Iceberg").Metadata.Snapshots {
		if s.Summary["operation"] != "append" || s.Summary[gapKey] == "" {
			continue
		}
		stops := func(m spec.ManifestFile) bool {
			return m.HasAddedFiles() && path.Base(m.FilePath()) == path.Base(gapList)
		}
		if brackets++; !slices.ContainsFunc(w.listOf(t, s), stops) {
			t.Errorf("a scan finds snapshot %d empty", s.ID)
		}
	}
	if brackets != 2 {
		t.Errorf("one gap has %d brackets", brackets)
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
