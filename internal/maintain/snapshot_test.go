package maintain

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// The store has restarted on a snapshot from before the compaction, which lacks nothing that had landed.
func TestACheckpointBringsInNoFileThatTheStoreNoLongerHas(t *testing.T) {
	a := &aging{t: t, random: rand.New(rand.NewPCG(1, 6)), removed: map[int64]table.Record{}, reached: map[string]int{}}
	a.snap = table.Snapshot{ID: 1, Epoch: 1, Root: table.NewRoot("t", table.Schema{{Name: "id", Type: table.Type{Primitive: table.Long}}})}
	limits, files := DefaultLimits, archive.New(&a.store)
	limits.MinInputs, limits.Growth, limits.FileBytes, limits.LargeBytes, limits.ChunkEntries, limits.SegmentBytes = 3, 2, 16<<10, 8<<10, 3, 1<<10
	a.Scanner = scan.New(scan.Config{Catalog: a, Store: &a.store, Archive: files, GroupBytes: 8 << 10})
	a.m = New(Config{Node: a, Catalog: a, Store: &a.store, Archive: files, Compactor: a, Rows: a, Limits: limits, EraseWithin: time.Hour})
	refused := 0
	for i := range 60 {
		if a.append(); i%3 == 0 {
			a.remove(table.Delete)
		}
		a.snap.Epoch++
		a.maintain()
		at := slices.IndexFunc(a.results, func(c *compaction) bool { return c.file.Object != "" })
		if at < 0 {
			continue
		}
		a.check(a.store.Delete(t.Context(), []string{a.results[at].file.Object}))
		if _, err := a.m.checkpoint(t.Context(), a.snap.ID, a.results, 0); err != nil {
			refused++
		}
		for object := range a.manifest().Objects() {
			_, err := a.store.Get(t.Context(), object, 0, 0)
			a.check(err)
		}
		a.results = nil
	}
	if a.read(); refused == 0 {
		t.Error("no checkpoint was offered a missing file")
	}
}
