//go:build !race

package sim

import (
	"fmt"
	"strings"
	"testing"
)

// runCrowded plays scripts in a cluster whose nodes all wait up to so long for a CPU.
func runCrowded(t *testing.T, wait string, scripts map[string]string) {
	crowded := cloud + "nodes 36; load 50; wait 3s; starve all " + wait + "; wait 5s; "
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				if _, err := Run(crowded+script, options(*firstSeed+seed)); err != nil {
					t.Errorf("seed %d: %v", *firstSeed+seed, err)
				}
			}
		})
	}
}

func TestACrowdedClusterEvictsNoHealthyNode(t *testing.T) {
	runCrowded(t, "700ms", map[string]string{
		"at rest":          "wait 20s; expect evictions = 0",
		"while nodes join": strings.Repeat("join; ", 10) + "starve all 700ms; wait 15s; expect all ready within 1s; expect evictions = 0",
	})
}

// The bounds are promised for waits of up to half a second. Those give a node all the slack that it can get.
func TestACrowdedClusterKeepsItsBounds(t *testing.T) {
	const goesOn = "; expect victims evicted within 12s; write b all,-victims,:1; expect b landed within 15s; expect all,-victims stall <= 15s"
	// A minority must refuse writes until it has counted its peers in the new view. That comes out of the write's time.
	const goesOnAfterRefusing = "; expect victims evicted within 12s; expect all,-victims ready within 4s; write b all,-victims,:1; " +
		"expect b landed within 11s; expect all,-victims stall <= 15s"
	runCrowded(t, "500ms", map[string]string{
		"the holder is killed":  "let victims hot; kill victims" + goesOn,
		"the holder is silent":  "let victims hot; destroy victims" + goesOn,
		"a third is silent":     "let victims n1..n12; destroy victims" + goesOn,
		"two thirds are silent": "let victims n1..n24; destroy victims" + goesOnAfterRefusing,
		"the holder hangs":      "let victims hot; hang victims" + goesOn,
		"a node is cut off":     "let victims hot; cut victims others; expect victims refusing within 5s; expect victims evicted within 7s; heal; expect all ready within 15s",
		"a third is cut off":    "let victims n1..n12; cut victims others; expect victims refusing within 5s; expect victims evicted within 7s; heal; expect all ready within 15s",
		"a link is cut":         "cut hot all,-hot,:1; expect evictions = 1 within 12s",
	})
}

func TestNodesThatStartTogetherJoinTogether(t *testing.T) {
	runSeeds(t, cloud+"nodes 4; load 50; wait 3s; slow catalog 300ms; "+strings.Repeat("join; ", 20)+"expect all ready within 4s; expect evictions = 0")
}

func TestARestartedClusterFormsAgainQuickly(t *testing.T) {
	script := cloud + "nodes 48; load 50; wait 3s; kill all; wait 1s; "
	for n := range 48 {
		script += fmt.Sprintf("restart n%d; wait 10ms; ", n+1)
	}
	runSeeds(t, script+"expect all ready within 1s")
}

func TestVeryStarvedNodesEvictNoOne(t *testing.T) {
	t.Parallel()
	for _, script := range []string{"nodes 3; load 200; wait 3s; starve all 1s; wait 10s", "nodes 6; load 20; wait 3s; starve all 700ms; wait 20s"} {
		if breach := firstBreach(t, Expected, 1, 20, cloud+script+"; expect evictions = 0"); breach != nil {
			t.Errorf("%s: %v", script, breach)
		}
	}
}

func TestVeryStarvedNodesComeBack(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"on probation":            onProbation + "starve n2,n3 700ms",
		"behind a cut-off member": cloud + "nodes 3; load 20; wait 3s; cut n1 others; wait 3s; starve n2,n3 1s; pause n2; wait 2s; resume n2; wait 1s",
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				if _, err := Run(script+"; expect n2 ready within 15s", options(seed+1)); err != nil {
					t.Errorf("seed %d: %v", seed+1, err)
				}
			}
		})
	}
}

// All nodes are stuck by turns on such a catalog, which must not hide one that has lost it.
func TestACrawlingCatalogHidesNoFailedNode(t *testing.T) {
	const crawling = cloud + "nodes 3; load 20; wait 3s; slow catalog 1100ms; wait 6s; let victim hot; "
	const goesOn = "; expect victim evicted within 9s; wait 10s; expect all,-victim stall <= 15s; expect evictions = 1"
	for name, script := range map[string]string{
		"it is cut off": "cut victim catalog" + goesOn,
		"it hangs":      "hang victim" + goesOn,
		"none fails":    "wait 30s; expect evictions = 0",
	} {
		t.Run(name, func(t *testing.T) { runSeeds(t, crawling+script) })
	}
}
