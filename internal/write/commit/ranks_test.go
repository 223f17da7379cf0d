package commit

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestRanksMissNoLaterRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		first func(row int) uint64 // 0 for a new write
		exact bool
	}{
		"mixed":   {func(int) uint64 { return random.Uint64N(20) }, true},
		"rising":  {func(row int) uint64 { return uint64(row) }, true},
		"falling": {func(row int) uint64 { return uint64(300 - row) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			var x ranks
			rows, head := []rank{afterAll, afterAll}, table.Head{NextRow: 2} // Those two are archived.
			for len(rows) < 200 {
				r := table.Record{Kind: table.Append, Writes: []table.Write{{Rows: 1, First: table.FirstLanding{Version: c.first(len(rows))}}}}
				r.Follow(head)
				x.remember(&r)
				rows, head = append(rows, rankOf(&r.Writes[0])), r.Head()
				for first := range len(rows) + 1 {
					own := rank{Version: c.first(random.IntN(200))}
					want := slices.ContainsFunc(rows[first:], func(r rank) bool { return r.after(own) })
					if got := x.mayHaveLater(table.RowID(first), head.NextRow, own); got != want && (want || c.exact) || len(x) > maxRanks {
						t.Fatalf("rows from %d on rank after %v: %v, by %v", first, own, got, x)
					}
				}
			}
		})
	}
}
