//go:build !race

package sim

import (
	"math/rand/v2"
	"regexp"
	"sync/atomic"
	"testing"
)

// drawWithRollbacks ends a third of Draw's waits with a rollback. Its expectations, of who stays a member and for how long writes wait, then do not hold.
func drawWithRollbacks(seed uint64) string {
	dice, script := rand.New(rand.NewPCG(seed, 25)), regexp.MustCompile(`expect [^;\n]*`).ReplaceAllString(Draw(seed), "")
	return regexp.MustCompile(`wait [^;\n]*`).ReplaceAllStringFunc(script, func(wait string) string {
		if dice.IntN(3) == 0 {
			return wait + "; go-back; wait 1s"
		}
		return wait
	})
}

func TestSeedsWithACatalogThatGoesBack(t *testing.T) {
	t.Parallel()
	var forgotten atomic.Int64
	onEveryCore(max(*seeds/2, 1), func(n uint64) {
		o := options(*firstSeed + n)
		result, err := Run(drawWithRollbacks(o.Seed), o)
		if forgotten.Add(int64(result.Counts[Forgotten])); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
	if t.Logf("%d versions were forgotten", forgotten.Load()); *seeds >= 200 && forgotten.Load() < 50 {
		t.Error("the runs no longer reach that")
	}
}
