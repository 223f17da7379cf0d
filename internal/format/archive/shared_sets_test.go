package archive_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func TestASetInUseIsNeverLoadedAgainAndOthersAreLetGo(t *testing.T) {
	sets, loads := archive.NewSharedSets(), 0
	load := func(i int) table.RowSet {
		set, err := sets.Load(t.Context(), fmt.Sprint(i), func(context.Context) (table.RowSet, error) {
			loads++
			var b table.RowSetBuilder
			for id := table.RowID(0); id < 1<<24; id += 16 { // 2 MB
				b.Add(id)
			}
			return b.Finish(), nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	const count = 24
	held := load(0)
	for i := 1; i < count; i++ {
		load(i)
	}
	runtime.GC()
	if load(0) != held || loads != count {
		t.Error("a set that is in use was loaded again")
	}
	if load(1).IsEmpty() || loads != count+1 {
		t.Error("a set that nothing uses was kept beyond the cache's bound")
	}
}

func TestEachVersionOfALargeListHasItsOwnRows(t *testing.T) {
	const versions, span = 7, 1 << 22 // each removal takes 512 KB
	var removals []archive.Removal
	for v := range table.RowID(versions) {
		var b table.RowSetBuilder
		for id := v * span; id < (v+1)*span; id += 16 {
			b.Add(id)
		}
		removals = append(removals, archive.Removal{Kind: table.Delete, Version: uint64(v + 1), Rows: b.Finish()})
	}
	a, m := archive.New(new(store.Memory)), new(archive.Manifest)
	if err := a.AddRemovals(t.Context(), m, new(archive.Hidden), removals, archive.Periods{Length: 10}, func() string { return "ids" }); err != nil {
		t.Fatal(err)
	}
	var want table.RowSet
	for _, r := range removals {
		want = want.Or(r.Rows)
		sets, err := a.RemovedAt(t.Context(), m, r.Version)
		if got := sets.Within(0, versions*span); err != nil || got.Len() != want.Len() || !sets.Cover(want) {
			t.Errorf("version %d has %d removed rows, want %d: %v", r.Version, got.Len(), want.Len(), err)
		}
	}
}
