package iceberg

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestATokensSuccessorStagesElsewhere(t *testing.T) {
	node := newWorld().node()
	for format, apart := range map[table.Format]bool{0: true, table.FormatShortRoots: false, table.FormatGuarded: true} {
		node.cfg.Format = func() table.Format { return format }
		prefix := func(id string) string {
			return node.stagingPrefix(WithCaller(t.Context(), Caller{Name: "etl", ID: id}), scans)
		}
		if old := prefix("old"); (old != prefix("new")) != apart || !apart && old != table.StagingPrefixOf(scans, "etl") {
			t.Errorf("at format %d they stage under %s and %s", format, old, prefix("new"))
		}
	}
}
