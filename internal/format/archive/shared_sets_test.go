package archive_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

// Each delete takes one row in 16, all over the table, so its set is as large as the union of them all.
func TestScatteredDeletesTakeAboutABitARowToCheckpointAndToRead(t *testing.T) {
	const deletes, rows = 7, 8 * archive.FullListBytes / 2
	objects, m, names := new(store.Memory), new(archive.Manifest), 0
	a, newKey := archive.New(objects), func() string { names++; return fmt.Sprint("ids-", names) }
	for v := range table.RowID(deletes) {
		var b table.RowSetBuilder
		for id := v; id < rows; id += 16 {
			b.Add(id)
		}
		removals := []archive.Removal{{Kind: table.Delete, Version: uint64(v + 1), Rows: b.Finish()}}
		if err := a.AddRemovals(t.Context(), m, new(archive.Hidden), removals, archive.Periods{Length: 10}, newKey); err != nil {
			t.Fatal(err)
		}
	}
	for _, l := range m.Removed.Deleted {
		if l.Size > 3*rows/8 {
			t.Errorf("a list has grown to %d bytes", l.Size)
		}
	}
	for _, version := range []int64{deletes, 2, 5, deletes} {
		sets, err := a.RemovedAt(t.Context(), m, uint64(version))
		size := 0
		for _, set := range sets {
			size += set.Size()
		}
		if n := sets.CountWithin(0, rows); err != nil || n != version*rows/16 || sets.CountWithin(0, table.RowID(version)) != version || size > 2*rows/8 {
			t.Errorf("version %d has %d removed rows in %d bytes: %v", version, n, size, err)
		}
	}
}

func TestAUnionGoesOnFromTheOneBefore(t *testing.T) {
	sets, fetched := archive.NewSharedSets(), 0
	for _, c := range []struct {
		keys          string
		rows, fetched int
	}{{"0 1 2", 3, 3}, {"0 1 2 3", 4, 4}, {"0 1", 2, 4}, {"1 2", 2, 6}} {
		keys := strings.Fields(c.keys)
		union, err := sets.Union(t.Context(), keys, func(_ context.Context, i int) (table.RowSet, error) {
			fetched++
			id := table.RowID(keys[i][0])
			return table.RowRange(id, id+1), nil
		})
		if err != nil || union.Len() != int64(c.rows) || fetched != c.fetched {
			t.Errorf("the union of %s has %d rows after %d fetches: %v", c.keys, union.Len(), fetched, err)
		}
	}
}

func TestOnlySetsThatOverlapAreMerged(t *testing.T) {
	spans := [][2]table.RowID{{0, 10}, {10, 20}, {30, 40}, {35, 50}, {60, 70}}
	shared, fetched := archive.NewSharedSets(), 0
	for _, c := range []struct {
		keys          string
		sets, fetched int
		rows          int64
	}{{"a b c", 3, 3, 30}, {"a b", 2, 3, 20}, {"a b c d e", 3, 6, 50}, {"a b c d e", 3, 6, 50}} {
		sets, err := shared.Gather(t.Context(), strings.Fields(c.keys), func(_ context.Context, i int) (table.RowSet, error) {
			fetched++
			return table.RowRange(spans[i][0], spans[i][1]), nil
		})
		if err != nil || len(sets) != c.sets || sets.CountWithin(0, 100) != c.rows || fetched != c.fetched {
			t.Errorf("%s gave %d sets with %d rows after %d fetches: %v", c.keys, len(sets), sets.CountWithin(0, 100), fetched, err)
		}
	}
}

func TestAbandonedLoadsOfSetsDoNotPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int64
		sets := archive.NewSharedSets()
		for version := range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := sets.Load(ctx, fmt.Sprint(version), func(ctx context.Context) (table.RowSet, error) {
				running.Add(1)
				defer running.Add(-1)
				select {
				case <-ctx.Done():
				case <-t.Context().Done():
				}
				return table.RowSet{}, context.Canceled
			})
			if cancel(); err == nil || running.Load() > 1 {
				t.Fatalf("%d loads run without a reader (%v)", running.Load(), err)
			}
		}
	})
}
