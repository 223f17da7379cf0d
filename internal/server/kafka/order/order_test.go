package order

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// The holder lands a stream's batch only at the stream's end, or at the start of the next generation.
func TestANumberedBatchCanAlwaysLandAndIsNeverARepeat(t *testing.T) {
	var s Stream
	var end table.Place
	used := map[table.Place]bool{}
	for n := range 70_000 {
		var b Batch
		if s.Number(&b, 1) {
			end, used = 0, map[table.Place]bool{}
		}
		if !b.First.Follows(end) || used[b.First] {
			t.Fatalf("batch %d is at %v, in a stream that ends at %v", n, b.First, end)
		}
		b.Begin()
		if n == 3 || n == 4 {
			b.End(table.Receipt{}, table.ErrUnavailable)
		} else {
			b.End(table.Receipt{Version: 1}, nil)
			end, used[b.First] = b.First.Plus(1), true
		}
		_, _ = b.Tell()
	}
}
