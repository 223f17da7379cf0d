package scan_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

func TestOnlyTheClustersKeyTellsWhichKeysWereRemovedSinceTheUpgrade(t *testing.T) {
	key, upgraded := table.GraveKey("the cluster's"), false
	w := newKeyedWorld(t, scan.Config{GraveKey: func(context.Context) (table.GraveKey, bool, error) { return key, upgraded, nil }})
	remove := func(k int) {
		w.write(t, fmt.Sprintf(`{"k":%d,"at":5,"_turntable_deleted":true}`, k))
		found, err := w.FindUnsettled(t.Context(), scansID, "scans")
		if must(t, err); found.Graves.Secret().IsSalt() != upgraded {
			t.Fatalf("the run of the key %d stores %q", k, found.Graves.Secret())
		}
		w.settle(t, found)
	}
	late := func(k int) string { return fmt.Sprintf(`{"k":%d,"at":4,"n":0}`+"\n", k) }
	remove(1)
	upgraded = true
	remove(2)
	w.write(t, late(1), late(2))
	w.expect(t, scan.Query{Limit: -1}, "")
	remove(3)

	key = table.GraveKey("another")
	remove(4)
	w.write(t, late(1), late(2), late(4))
	w.expect(t, scan.Query{Limit: -1}, late(2))
}
