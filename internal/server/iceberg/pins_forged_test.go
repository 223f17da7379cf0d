package iceberg

import (
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestNoTextOfAForgedPinGetsIntoAKey(t *testing.T) {
	for _, forged := range []string{"/x.manifest", "/../../../dropped-tables/2.erased", "1-1-aaaaaaaaaaaaaaaa/changes/x.9"} {
		e := newEngine(t)
		view := e.load(writersPath)
		e.token = e.token[:strings.LastIndex(e.token, "~")+1] + forged
		view.Metadata.CurrentSnapshotID = new(int64(99))
		if got := e.commit(view, aDelete); !strings.Contains(got, "earlier snapshot") {
			t.Fatal(got)
		}
		for o := range e.store.List(t.Context(), table.TablesPrefix, "") {
			if strings.Contains(o.Key, forged) {
				t.Errorf("the node has put %s", o.Key)
			}
		}
	}
}
