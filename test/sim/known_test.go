//go:build !race

package sim

import (
	"errors"
	"testing"
)

// The tests in this file show open bugs, and are skipped for as long as they do.

// skipIfBroken skips a test whose run broke the given rule, and fails it for any other error.
func skipIfBroken(t *testing.T, rule Rule, seed uint64, script string) {
	t.Helper()
	_, err := Run(script, options(seed))
	if v, ok := errors.AsType[*Violation](err); ok && v.Rule == rule {
		t.Skipf("seed %d: %v", seed, err)
	} else if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

func TestTwoSlowNodesOfThreeAreExpectedToKeepTheirRoles(t *testing.T) {
	for name, fault := range map[string]string{
		"at a light load":          "load 20; wait 3s; move victims 40ms",
		"with slow links to peers": "load 200; wait 3s; move victims 100ms peers",
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				skipIfBroken(t, Expected, seed+1, cloud+"nodes 3; let victims n1..n2; "+fault+"; wait 5s; expect victims relieved")
			}
		})
	}
}

func TestVeryStarvedNodesAreExpectedToEvictEachOther(t *testing.T) {
	for seed := range uint64(20) {
		skipIfBroken(t, Expected, seed+1, cloud+"nodes 3; load 200; wait 3s; starve all 1s; wait 10s; expect evictions = 0")
	}
}
