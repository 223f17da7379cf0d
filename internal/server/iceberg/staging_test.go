package iceberg

import (
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
)

func TestATokensSuccessorStagesElsewhere(t *testing.T) {
	node := newWorld().node()
	prefix := func(id string) string {
		return node.stagingPrefix(WithCaller(t.Context(), Caller{Sender: rows.Sender{Name: "etl"}, ID: id}), scans)
	}
	if prefix("old") == prefix("new") {
		t.Errorf("both stage under %s", prefix("new"))
	}
}
