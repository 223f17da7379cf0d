package table

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnIndexFindsTheFirstSetWithAnID(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2, 16, 17, 300} {
		sets := make([]RowSet, count)
		for i := range sets {
			first := RowID(random.IntN(1000))
			sets[i] = RowRange(first, first+RowID(random.IntN(8)))
		}
		index := IndexRowSets(sets)
		for id := range RowID(1010) {
			if got, want := index.Find(id), slices.IndexFunc(sets, func(s RowSet) bool { return s.Has(id) }); got != want {
				t.Fatalf("among %d sets, %d is found in %d and not %d", count, id, got, want)
			}
		}
	}
}
