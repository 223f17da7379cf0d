package iceberg

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestLastingSnapshotsOutliveTheTakingOfAUsedName(t *testing.T) {
	for _, format := range []table.Format{table.OldestFormat, table.NewestFormat()} {
		w := newPublishing(t, time.Hour)
		first := w.write()
		load(t, w.node())
		w.write()
		w.checkpoint(0)
		node := w.node()
		node.cfg.Format = func() table.Format { return format }
		node.cfg.Statements.FormerTables = func(context.Context, string) (map[table.ID]table.Epoch, error) {
			return map[table.ID]table.Epoch{scans + 1: 1}, nil
		}
		load(t, node)
		w.collect(2 * grace)
		w.write()
		loaded := load(t, node)

		listed := loaded.chain()
		if slices.ContainsFunc(listed, func(s snapshotMetadata) bool { return s.ID < firstDrawnID }) {
			t.Errorf("format %d: a version is still an id", format)
		}
		if rows, _ := w.rows(t, listed[0]); !slices.Equal(rows, []uint64{first}) {
			t.Errorf("format %d: the oldest snapshot has the rows of %v", format, rows)
		}
		var streamed []uint64
		for _, s := range listed[slices.IndexFunc(listed, func(s snapshotMetadata) bool { return s.Parent == nil }):] {
			_, added := w.rows(t, s)
			streamed = append(streamed, added...)
		}
		if !slices.Equal(streamed, w.appends) {
			t.Errorf("format %d: a new stream gets %v, want %v", format, streamed, w.appends)
		}
	}
}
