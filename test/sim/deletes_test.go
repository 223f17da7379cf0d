//go:build !race

package sim

import (
	"strings"
	"testing"
)

// drawWithDeletes is Draw with deletes from the start, so that every fault falls among them.
func drawWithDeletes(seed uint64) string {
	return strings.Replace(Draw(seed), "\nload ", "\ndeletes 15; load ", 1)
}

func TestSeedsWithDeletes(t *testing.T) { playWithDeletes(t, drawWithDeletes) }

func TestSeedsWithDeletesAndAlterations(t *testing.T) {
	playWithDeletes(t, func(seed uint64) string { return strings.ReplaceAll(drawWithDeletes(seed), " mixed", " altered") })
}

func playWithDeletes(t *testing.T, draw func(seed uint64) string) {
	t.Parallel()
	total, _ := sweep(t, draw)
	t.Logf("%d deletes landed, %d of them after another had taken some of their rows; %d attempts were outdated",
		total[Removals], total[Overlaps], total[Outdated])
	if *seeds >= 200 && min(total[Removals], total[Overlaps], total[Outdated]) == 0 {
		t.Error("the runs no longer reach all of those")
	}
}
