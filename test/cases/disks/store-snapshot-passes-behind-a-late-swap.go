//go:build cases

// package: internal/recovery/rollback

// Nothing old takes a write. The catalog used to name only the pack of the last swap. Here that
// swap was held up, so its pack is in a snapshot of the store that lacks the pack of an earlier, acknowledged write.
package rollback_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

func TestCaseASnapshotThatHasOnlyTheLastSwapsPack(t *testing.T) {
	at, c, bucket := founded(t, table.FormatGuarded)
	must(t, guard(t, at, bucket).Admit(t.Context()))
	prefix := table.PackPrefix + table.Position{Epoch: 1}.String()
	heldUp, acknowledged := prefix+"-node-1", prefix+"-node-2"
	must(t, bucket.Put(t.Context(), heldUp, nil))
	old := snapshot(t, bucket)
	var head table.GroupHead
	for i, pack := range []string{acknowledged, heldUp} {
		record := &table.Record{Version: uint64(i + 1), Kind: table.Append, Writes: []table.Write{{File: table.File{Object: pack}}}}
		swap := &table.Swap{View: 1, Parent: head, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1, Versions: []table.Version{{Table: 1, Record: record}}}
		_, next, err := c.Swap(t.Context(), swap)
		must(t, err)
		head = next
	}
	if rollback.CheckLastObjects(t.Context(), c, old, true) == nil {
		t.Error("the snapshot lacks an acknowledged write's pack, and passes")
	}
}
