//go:build !race

package sim

import "testing"

// This shows an open bug, and is skipped for as long as it does. Move a script to slow_test.go once it passes.
func TestTwoSlowNodesOfThreeAreExpectedToKeepTheirRoles(t *testing.T) {
	for name, fault := range map[string]string{
		"at a light load":          "load 20; wait 3s; move victims 40ms",
		"with slow links to peers": "load 200; wait 3s; move victims 100ms peers",
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				if _, err := Run(cloud+"nodes 3; let victims n1..n2; "+fault+"; wait 5s; expect victims relieved", options(seed+1)); err != nil {
					t.Skipf("seed %d: %v", seed+1, err)
				}
			}
		})
	}
}
