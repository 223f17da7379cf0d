//go:build !race

package sim

import (
	"fmt"
	"testing"
)

// The nodes have started zone by zone, so the oldest would otherwise have nearly all roles.
const zoned = "zones 3 of 4; " + cloud + "nodes 12; load 200; wait 3s; "

const spread = "expect all zone-turns <= 2"

func TestTurnsAreSpreadOverZones(t *testing.T) {
	rollingRestart := ""
	for n := range 12 {
		rollingRestart += fmt.Sprintf("drain n%d; expect n%[1]d gone within 5s; restart n%[1]d; expect all ready within 5s; ", n+1)
	}
	for name, script := range map[string]string{
		"at first":                spread + "; expect all zone-turns >= 1",
		"without a zone":          "destroy n1..n4; wait 3s; " + spread + "; expect n5..n12 stall <= 3s; expect evictions = 4",
		"once two zones are back": "kill n1..n8; wait 10s; restart n1..n8; wait 45s; " + spread,
		"after a rolling restart": rollingRestart + "wait 30s; " + spread,
	} {
		t.Run(name, func(t *testing.T) { runSeeds(t, zoned+script) })
	}
}

func TestSeedsWithZones(t *testing.T) {
	t.Parallel()
	onEveryCore(max(*seeds/4, 1), func(n uint64) {
		o := options(*firstSeed + n)
		if _, err := Run(fmt.Sprintf("zones %d of %d; %s", 2+o.Seed%2, 1+o.Seed%3, Draw(o.Seed)), o); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
}
