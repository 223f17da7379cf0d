package tail

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestEachVersionOfASwapIsEncodedOnce(t *testing.T) {
	for _, versions := range []int{0, 1, 2, 50} {
		s := &table.Swap{Versions: slices.Repeat([]table.Version{{Record: &table.Record{Writes: make([]table.Write, writesPerHelper)}}}, versions)}
		calls := make([]int, versions)
		forEachVersion(s, func(i int) { calls[i]++ })
		if !slices.Equal(calls, slices.Repeat([]int{1}, versions)) {
			t.Errorf("the calls are %v", calls)
		}
	}
}
