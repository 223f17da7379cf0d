//go:build !race

package sim

import (
	"strings"
	"testing"
)

// drawWithEdits is Draw with outside engines' commits and deletes from the start. A third of the scripts also alter tables.
func drawWithEdits(seed uint64) string {
	script := strings.Replace(Draw(seed), "\nload ", "\nedits 12; deletes 4; load ", 1)
	if seed/uint64(len(modes))%3 == 0 {
		return strings.ReplaceAll(script, " mixed", " altered")
	}
	return script
}

func TestSeedsWithEdits(t *testing.T) {
	t.Parallel()
	total, _ := sweep(t, drawWithEdits)
	t.Logf("%d inserts and %d updates landed, and %d updates were told of a conflict", total[Inserts], total[Updates], total[Conflicts])
	if *seeds >= 200 && min(total[Inserts], total[Updates], total[Conflicts]) == 0 {
		t.Error("the runs no longer reach all of those")
	}
}
