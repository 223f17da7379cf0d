//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestSeedsWithOtherNumbersOfGroups(t *testing.T) {
	t.Parallel()
	sweep(t, func(seed uint64) string { return fmt.Sprintf("groups %d\n%s", []int{1, 3, 16}[seed%3], Draw(seed)) })
}

// drawWithMoreGroups raises the number of groups just before or after some of a script's faults. Every second script has rollbacks too.
func drawWithMoreGroups(seed uint64) string {
	dice, script := rand.New(rand.NewPCG(seed, 46)), Draw(seed)
	if seed%2 == 0 {
		script = drawWithRollbacks(seed)
	}
	groups := 1 + dice.IntN(4)
	script = fmt.Sprintf("groups %d\n", groups) + regexp.MustCompile(`wait [^;\n]*`).ReplaceAllStringFunc(script, func(wait string) string {
		raise := fmt.Sprintf("more-groups %d", 1+dice.IntN(3))
		switch dice.IntN(4) {
		case 0:
			return raise + "; " + wait
		case 1:
			return fmt.Sprintf("%s; %s; wait %dms", wait, raise, 1+dice.IntN(1<<dice.IntN(9)))
		}
		return wait
	})
	// A raise is a new view, for which each group's swap in flight is refused.
	inFlight := 0
	for _, raise := range regexp.MustCompile(`more-groups (\d)`).FindAllStringSubmatch(script, -1) {
		inFlight, groups = inFlight+groups, groups+int(raise[1][0]-'0')
	}
	return strings.ReplaceAll(script, "expect refusals = 0",
		fmt.Sprintf("expect refusals <= %d; expect head-moved = 0; expect ticket-too-low = 0; expect epoch-closed = 0", inFlight))
}

func TestSeedsWithMoreGroups(t *testing.T) {
	t.Parallel()
	onEveryCore(max(*seeds/8, 1), func(n uint64) {
		o := options(*firstSeed + n)
		if _, err := Run(drawWithMoreGroups(o.Seed), o); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
}
