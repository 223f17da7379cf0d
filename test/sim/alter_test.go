//go:build !race

package sim

import (
	"strings"
	"testing"
)

// drawAltered is a seed's script with alterations in its load. Every other one ends with a node that
// sleeps until the dropped tables have been erased.
func drawAltered(seed uint64) string {
	script := strings.ReplaceAll(Draw(seed), " mixed", " altered")
	if seed%2 == 0 {
		script += "heal; load 50 altered; wait 1s; pause all,:1; wait 3s; epochs 40; wait 2s; resume all; wait 2s"
	}
	return script
}

func TestSeedsWithAlterations(t *testing.T) {
	t.Parallel()
	total, _ := sweep(t, drawAltered)
	t.Log(total)
	for counter := Alterations; counter < Removals && *seeds >= 200; counter++ {
		if total[counter] == 0 {
			t.Errorf("no run had any %s", counter)
		}
	}
}
