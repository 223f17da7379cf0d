package iceberg

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/table"
)

func TestALoadWaitsForARenewalThatEndsSoon(t *testing.T) {
	for name, c := range map[string]struct {
		size            int64
		renewal, waited time.Duration
		withheld        bool
	}{
		"a quick renewal": {300 << 20, 5 * time.Second, 5 * time.Second, false},
		"a slow renewal":  {300 << 20, time.Hour, renewalWait, true},
		"a huge table":    {100 << 30, time.Hour, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, began := newWorld(), time.Now()
			w.write()
			w.checkpoint(0)
			w.manifests[w.snap.Root.Manifest][0].Size = c.size
			w.addColumn()
			node := w.node()
			node.cfg.Renew = func(table.ID) {
				if time.Since(began) >= c.renewal {
					w.checkpoint(0)
				}
			}
			r, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, tablePath, nil), httptest.NewRecorder()
			r.Header.Set("X-Client-Version", "PyIceberg 0.12.0")
			node.ServeHTTP(response, r)
			var got loadResult
			if err := json.Unmarshal(response.Body.Bytes(), &got); err != nil || response.Code != http.StatusOK {
				t.Fatalf("%s: %d %s", name, response.Code, response.Body)
			}
			if waited := time.Since(began); waited < c.waited || waited > c.waited+time.Second {
				t.Errorf("%s: the load waited for %v, want %v", name, waited, c.waited)
			}
			// An append reads this list, and keeps the manifests that count a file.
			list := got.Metadata.Snapshots[len(got.Metadata.Snapshots)-1].ManifestList
			manifests, err := spec.ReadManifestList(bytes.NewReader(w.fetch(t, list)))
			if err != nil {
				t.Fatal(err)
			}
			last := manifests[len(manifests)-1]
			if withheld := path.Base(last.FilePath()) == rebase.Withheld; withheld != c.withheld || !last.HasAddedFiles() {
				t.Errorf("%s: the last manifest is %s", name, last.FilePath())
			}
			if ours := load(t, node).Metadata.Snapshots; strings.Contains(ours[len(ours)-1].ManifestList, withheldInfix) {
				t.Errorf("%s: another engine is held up too", name)
			}
		})
	}
}

// allRemoved says that a table has no row left.
type allRemoved struct{ Removals }

func (allRemoved) Removed(_ context.Context, snap *table.Snapshot, _ *archive.Manifest, _ uint64) (table.RowSets, error) {
	return table.RowSets{table.RowRange(0, snap.Head.NextRow)}, nil
}

func TestOutdatedFilesWithNoRowLeftAreNoReasonToWithhold(t *testing.T) {
	w := newWorld()
	w.write()
	w.checkpoint(0)
	w.manifests[w.snap.Root.Manifest][0].Size = 2 * maxOutdated
	w.addColumn()
	w.snap.Head.Rows = 0
	node := w.node()
	node.cfg.Removals = allRemoved{}
	if p, err := node.load(t.Context(), w.snap, false); err != nil || p.sinceBase()[0].Base.Outdated {
		t.Errorf("an emptied table is withheld, or has failed: %v", err)
	}
}
