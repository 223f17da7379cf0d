package backup

import (
	"testing"

	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

// Earlier builds let a forged pin choose the end of a key, and such objects stay for good.
func TestARestoreTakesNothingAmongThePublicationsForItsOwn(t *testing.T) {
	w, c := newWorld(t), openCatalog(t)
	must(t, w.store.Put(t.Context(), w.manifest(3), nil))
	for _, forged := range []string{"/x.manifest", "/../../manifests/x_0_9.manifest", "/changes/x.9", "/deletes/x.9"} {
		must(t, w.store.Put(t.Context(), table.IcebergPrefix(scans)+"1-pin-1~"+forged, nil))
	}
	must(t, rollback.LeaveFormat(t.Context(), w.store, table.NewestFormat()))
	must(t, rollback.Leave(t.Context(), w.store, rollback.Marker{Cluster: "c"}))
	report, err := Restore(t.Context(), c, w.store, &Backup{Cluster: "c"}, Options{})
	must(t, err)
	if got := report.Tables; len(got) != 1 || got[0].Rows != 3 || got[0].LostDeletes != 0 {
		t.Errorf("restored %+v", report)
	}
}
