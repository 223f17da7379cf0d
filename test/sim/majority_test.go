//go:build !race

package sim

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// sweepSome is for scripts that are several times as long as those of Draw. It plays one seed for every share of -seeds.
func sweepSome(t *testing.T, share uint64, draw func(seed uint64) string) {
	t.Parallel()
	onEveryCore(max(*seeds/share, 1), func(n uint64) {
		o := options(*firstSeed + n)
		if _, err := Run(draw(o.Seed), o); err != nil {
			t.Errorf("seed %d, %s: %v\n%s", o.Seed, o.Mode, err, draw(o.Seed))
		}
	})
}

func TestAMajorityWritesWhileFaultsLast(t *testing.T) { sweepSome(t, 4, DrawLasting) }

func TestAMajorityWritesWhileNodesFlap(t *testing.T) { sweepSome(t, 20, DrawFlapping) }

func TestAMajorityIsNeverLockedOut(t *testing.T) { sweepSome(t, 4, DrawLockout) }

func TestTheViewComesToRestAmongBrokenLinks(t *testing.T) { sweepSome(t, 50, DrawTangle) }

func TestAMajorityWritesBesidePoorLinks(t *testing.T) { sweepSome(t, 50, DrawPoorLinks) }

func TestAFlappingNodeLocksNoMajorityOut(t *testing.T) { sweepSome(t, 50, DrawFlappingLockout) }

// The scripts in testdata/open show stalls that have not been fixed. Move one up a folder once it passes.
func TestKnownStallsAreExpectedToFail(t *testing.T) {
	stalls := map[string]Rule{
		"many-nodes-lose-only-their-full-swaps":                     BoundedStall,
		"six-nodes-take-over-and-join-one-by-one-on-a-slow-catalog": MajorityWrites,
	}
	paths, _ := filepath.Glob("testdata/open/*.script")
	for _, path := range paths {
		script, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		rule, ok := stalls[strings.TrimSuffix(filepath.Base(path), ".script")]
		if !ok {
			t.Errorf("%s has no rule", path)
		} else if firstBreach(t, rule, 3, 22, string(script)) == nil { // Some fail only under most seeds.
			t.Errorf("%s no longer stalls", path)
		}
	}
}

// These went wrong only under some seeds, so they get more than TestScripts gives them.
func TestFlappingLinksAndStarvationUnderManySeeds(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]Rule{
		"a-member-with-a-flapping-link-keeps-a-node-out":   MajorityWrites,
		"a-very-starved-node-is-late-to-refuse":            Refuses,
		"the-only-node-with-the-store-has-a-flapping-link": MajorityWrites,
	} {
		script, err := os.ReadFile("testdata/bug-" + name + ".script")
		if err == nil {
			err = firstBreach(t, rule, 3, 22, string(script))
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
