package kafka

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestASnapshotsBatchWaitsOnlyForThoseOfAnotherOrigin(t *testing.T) {
	var started startedBatches
	for i, next := range []struct {
		origins  []uint64
		waitsFor []int
	}{
		{nil, nil},
		{[]uint64{1}, nil},
		{[]uint64{1}, nil},
		{[]uint64{2}, []int{1, 2}},
		{[]uint64{2}, []int{1, 2}},
		{[]uint64{1, 2}, []int{1, 2, 3, 4}},
		{[]uint64{1, 2}, []int{1, 2, 3, 4, 5}},
		{[]uint64{2}, []int{1, 2, 5, 6}},
	} {
		var parts []table.SourceSnapshot
		for _, origin := range next.origins {
			parts = append(parts, table.SourceSnapshot{Position: 10, Origin: origin})
		}
		started.show(parts)
		var got []int
		for _, b := range started.mayHaveTwins() {
			got = append(got, slices.Index(started.batches, b))
		}
		if !slices.Equal(got, next.waitsFor) {
			t.Errorf("batch %d waits for %v", i, got)
		}
		started.batches = append(started.batches, &batch{})
	}
}
