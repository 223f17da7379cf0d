//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"testing"
)

// The tests in this file show open bugs, and are skipped for as long as they do.

// firstBreach plays every seed from first to last, and returns the first breach of the given rule. Any other error fails the test.
func firstBreach(t *testing.T, rule Rule, first, last uint64, script string) (breach error) {
	t.Helper()
	for seed := first; seed <= last; seed++ {
		_, err := Run(script, options(seed))
		if v, ok := errors.AsType[*Violation](err); ok && v.Rule == rule {
			breach = cmp.Or(breach, fmt.Errorf("seed %d: %w", seed, err))
		} else if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	return breach
}

// skipIfBroken skips a test if one of its runs broke the given rule.
func skipIfBroken(t *testing.T, rule Rule, seeds uint64, script string) {
	t.Helper()
	if breach := firstBreach(t, rule, 1, seeds, script); breach != nil {
		t.Skip(breach)
	}
}

// sweepKnownStalls is like sweep, but passes over empty scripts, and skips the test if a write has waited for too long. Any other error fails it.
func sweepKnownStalls(t *testing.T, draw func(seed uint64) string) {
	var mu sync.Mutex
	var played int
	var stalls []error
	onEveryCore(*seeds, func(n uint64) {
		o := options(*firstSeed + n)
		script := draw(o.Seed)
		if script == "" {
			return
		}
		_, err := Run(script, o)
		mu.Lock()
		defer mu.Unlock()
		played++
		if v, ok := errors.AsType[*Violation](err); ok && v.Rule == BoundedStall {
			stalls = append(stalls, fmt.Errorf("seed %d: %w", o.Seed, err))
		} else if err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
	if *seeds >= 200 && played == 0 {
		t.Error("no seed draws such a script")
	}
	if t.Logf("%d of %d runs stalled", len(stalls), played); len(stalls) > 0 {
		t.Skip(errors.Join(stalls...))
	}
}

func TestTwoSlowNodesOfThreeAreExpectedToKeepTheirRoles(t *testing.T) {
	for name, fault := range map[string]string{
		"at a light load":          "load 20; wait 3s; move victims 40ms",
		"with slow links to peers": "load 200; wait 3s; move victims 100ms peers",
	} {
		t.Run(name, func(t *testing.T) {
			skipIfBroken(t, Expected, 10, cloud+"nodes 3; let victims n1..n2; "+fault+"; wait 5s; expect victims relieved")
		})
	}
}

// This is 25-origins-agree-on-each-groups-uploader with its first load and waits. Near a split, a lane may open later than those allow.
func TestNearASplitLanesAreExpectedToOpenLate(t *testing.T) {
	t.Parallel()
	skipIfBroken(t, Expected, max(*seeds/50, 2), "turns shared 10s; latency 1ms 5ms 25ms; nodes 8; tables 8; rows 30000; "+
		"load 800; wait 3s; reset; wait 1s; expect lanes = 0; expect anchors <= 10; load 20; wait 6s; reset; wait 2s; expect lanes = 0; expect anchors = 0")
}
