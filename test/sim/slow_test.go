//go:build !race

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const cloud = "turns shared 10s; latency 1ms 5ms 25ms; tables 8 apart; "

// unlimited is for scripts whose limits leave no time to wait for a pack, as writes at a light load do by default.
const unlimited = "budget 0; " + cloud

func runSeeds(t *testing.T, script string) {
	t.Parallel()
	for n := range max(*seeds/1000, 2) {
		if _, err := Run(script, options(*firstSeed+n)); err != nil {
			t.Errorf("seed %d: %v", *firstSeed+n, err)
		}
	}
}

// withEachBudget plays a script that allows no wait of over 100 ms, both without a limit on PUTs and with the default.
// With that a write waits for its pack, so the limit is expected to fail. Such a run must then hold with 200 ms.
func withEachBudget(t *testing.T, script string) {
	const limit = "stall <= 100ms"
	t.Parallel()
	t.Run("unlimited", func(t *testing.T) { runSeeds(t, unlimited+script) })
	t.Run("default", func(t *testing.T) {
		t.Parallel()
		var late error
		for n := range max(*seeds/1000, 2) {
			_, err := Run(cloud+script, options(*firstSeed+n))
			if err != nil && strings.Contains(err.Error(), limit) {
				late = err
				_, err = Run(cloud+strings.Replace(script, limit, "stall <= 200ms", 1), options(*firstSeed+n))
			}
			if err != nil {
				t.Errorf("seed %d: %v", *firstSeed+n, err)
			}
		}
		if late != nil {
			t.Skip("expected to fail: ", late)
		}
	})
}

func TestASlowNodeLosesItsRoles(t *testing.T) {
	for _, nodes := range []int{2, 3, 12} {
		for _, role := range []string{"hot", "uploader"} {
			for _, fault := range []string{"60ms", "200ms", "60ms peers", "60ms catalog", "200ms catalog"} {
				if nodes == 2 && fault == "60ms peers" {
					continue // Both ends of the one link are equally far from each other.
				}
				t.Run(fmt.Sprint(nodes, " ", role, " ", fault), func(t *testing.T) {
					withEachBudget(t, fmt.Sprintf("nodes %d; load 200; wait 3s; let victim %s; move victim %s; ", nodes, role, fault)+
						"wait 4s; expect victim relieved; wait 1s; expect slow-nodes = 1; expect evictions = 0; reset; "+
						"wait 30s; expect victim relieved; expect all,-victim stall <= 100ms; expect slow-nodes = 0; expect evictions = 0; "+
						"heal; expect victim quick within 12s")
				})
			}
		}
	}
}

func TestASlowNodeLosesItsRolesThoughAllAreShortOfCPU(t *testing.T) {
	for _, fault := range []string{"20ms; move victim 40ms", "30ms; move victim 60ms"} {
		for _, role := range []string{"hot", "uploader"} {
			t.Run(role+" "+fault, func(t *testing.T) {
				runSeeds(t, cloud+fmt.Sprintf("nodes 5; load 200; wait 3s; let victim %s; starve all %s; ", role, fault)+
					"wait 5s; expect victim relieved; wait 20s; expect victim relieved; expect slow-nodes = 1; expect evictions = 0")
			})
		}
	}
}

// Where all wait for a CPU, round trips scatter. Few runs then go wrong, so this takes many short ones.
func TestScatteredRoundTripsDoNotHideASlowNode(t *testing.T) {
	t.Parallel()
	onEveryCore(max(*seeds/10, 200), func(n uint64) {
		script := cloud + "nodes 5; load 20; wait 3s; let victim uploader; starve all 20ms; move victim 40ms; wait 4s; expect victim slow"
		if _, err := Run(script, options(*firstSeed+n)); err != nil {
			t.Errorf("seed %d: %v", *firstSeed+n, err)
		}
	})
}

// Nodes that were started together are neighbours in the ring, and may well be in one zone.
func TestManySlowNodesLoseTheirRoles(t *testing.T) {
	for _, c := range []struct{ nodes, slow int }{{3, 2}, {7, 3}, {9, 6}, {48, 16}, {24, 12}} {
		for _, fault := range []string{"100ms", "100ms catalog"} {
			t.Run(fmt.Sprint(c.slow, " of ", c.nodes, " ", fault), func(t *testing.T) {
				withEachBudget(t, fmt.Sprintf("nodes %d; load 200; wait 3s; let victims n1..n%d; move victims %s; ", c.nodes, c.slow, fault)+
					"wait 5s; expect victims relieved; reset; wait 30s; expect victims slow; expect all,-victims quick; "+
					"expect all,-victims stall <= 100ms; expect slow-nodes = 0; expect evictions = 0")
			})
		}
	}
}

func TestNoNodeIsSlowUnlessItIsAlone(t *testing.T) {
	for name, script := range map[string]string{
		"a slow catalog":       "nodes 5; load 200; wait 3s; slow catalog 300ms",
		"slow catalog disks":   "nodes 5; load 2; wait 3s; slow catalog 300ms writes; load 20",
		"a stuttering catalog": "nodes 5; load 200; wait 3s; stutter catalog 1s in 3s",
		"a slow network":       "nodes 5; load 200; wait 3s; move all 60ms",
		"three zones":          "nodes 6; load 200; wait 3s; move n1 6ms; move n2,n3 3ms",
		"two nodes far apart":  "nodes 2; load 200; wait 3s; move n1 60ms peers",
		"all short of CPU":     "nodes 3; load 200; wait 3s; starve all 300ms",
		"the holder overloads": "nodes 3; load 200; wait 3s; starve hot 200ms",
		"all a little starved": "nodes 3; load 200; wait 3s; starve all 40ms",
		"the holder is busy":   "nodes 3; load 200; wait 3s; starve hot 50ms",
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, cloud+script+"; wait 40s; expect slow-nodes = 0; expect evictions = 0")
		})
	}
}

// This has the load and the limits that pooled uploads were held to: 16,000 writes while the uploader
// is first 40 ms away, and as many again later.
func TestAnUploaderThatIsALittleFarAwayIsLeft(t *testing.T) {
	t.Parallel()
	t.Run("unlimited", func(t *testing.T) { leaveAFarUploader(t, unlimited) })
	t.Run("default", func(t *testing.T) { leaveAFarUploader(t, cloud) })
}

func leaveAFarUploader(t *testing.T, setUp string) {
	t.Parallel()
	result, err := Run(setUp+"nodes 12; load 750; wait 2s; let victim uploader; reset; move victim 40ms peers; wait 5s; expect victim relieved; "+
		"wait 16s; reset; wait 21s; expect victim relieved; expect evictions = 0; reset; heal; expect victim quick within 12s", options(*firstSeed))
	if err != nil {
		t.Fatal(err)
	}
	first, later := result.Phases[1].Uploads, slices.Sorted(slices.Values(result.Phases[2].Uploads))
	longest, p99 := slices.Max(first), later[len(later)*99/100]
	if t.Logf("longest at first %v, p99 later %v", longest, p99); longest > 350*time.Millisecond || p99 > 70*time.Millisecond {
		t.Error("want at most 350 ms and 70 ms")
	}
}

// onProbation has n2 begin the longest probation, with n3 as the only member.
const onProbation = cloud + "nodes 3; load 20; wait 3s; kill n1; wait 2s; invite n2; hang n2 swaps; expect n2 evicted within 10s; heal; "

func TestAProbationEndsThoughTheNodesAreShortOfCPU(t *testing.T) {
	runSeeds(t, onProbation+"starve n2,n3 500ms; expect n2 ready within 15s")
}
