package tail

import (
	"sync"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/table"
)

// A group's next swap leaves only after this one. So a swap gets one more goroutine for each writesPerHelper, up to maxHelpers.
const writesPerHelper, maxHelpers = 1500, 3

// forEachVersion calls do with each index of a swap's versions, perhaps several at once. It does not wait for a helper that has found no core.
func forEachVersion(s *table.Swap, do func(int)) {
	writes := 0
	for _, v := range s.Versions {
		writes += len(v.Record.Writes)
	}
	var taken atomic.Int64
	var undone sync.WaitGroup
	undone.Add(len(s.Versions))
	work := func(versions int64) {
		for n := taken.Add(1); n <= versions; n = taken.Add(1) {
			do(int(n - 1))
			undone.Done()
		}
	}
	for range min(writes/writesPerHelper, maxHelpers, len(s.Versions)-1) {
		go work(int64(len(s.Versions)))
	}
	work(int64(len(s.Versions)))
	undone.Wait()
}
