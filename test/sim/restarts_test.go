//go:build !race

package sim

import (
	"strings"
	"sync/atomic"
	"testing"
)

func TestSeedsWithRestartsOfTheStore(t *testing.T) {
	t.Parallel()
	draws := []func(uint64) string{Draw, drawWithDeletes, drawWithEdits, drawWithProducers}
	var failedLooks atomic.Int64
	onEveryCore(max(*seeds/16, 1), func(n uint64) {
		o := options(*firstSeed + n)
		o.Restarts = true
		// A write that is given up has an unknown outcome, whatever other faults the script has.
		result, err := Run(strings.ReplaceAll(draws[o.Seed%uint64(len(draws))](o.Seed), "unknown = 0", "unknown >= 0"), o)
		if failedLooks.Add(int64(result.Counts[FailedLooks])); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
	if t.Logf("%d looks failed", failedLooks.Load()); *seeds >= 200 && failedLooks.Load() == 0 {
		t.Error("the runs no longer reach that")
	}
}
