//go:build !race

package sim

import (
	"strings"
	"testing"
)

// withRepeats makes a script's load plain but for its repeats, so that long runs of versions are foreseen and many convoys are empty.
func withRepeats(script string) string {
	return strings.ReplaceAll(strings.Replace(script, "\nload ", "\nrepeats 40%; load ", 1), " mixed", "")
}

func drawWithRepeats(seed uint64) string { return withRepeats(Draw(seed)) }

// A third of the seeds have a catalog that goes back, and a third have deletes.
func TestSeedsWithRepeats(t *testing.T) {
	t.Parallel()
	onEveryCore(max(*seeds/4, 1), func(n uint64) {
		o := options(*firstSeed + n)
		script := []func(uint64) string{Draw, drawWithRollbacks, drawWithDeletes}[o.Seed/3%3](o.Seed)
		if _, err := Run(withRepeats(script), o); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
}
