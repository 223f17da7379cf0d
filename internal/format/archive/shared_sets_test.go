package archive_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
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
