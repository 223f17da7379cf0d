//go:build !race

package sim

import "testing"

// The tests in this file show open bugs, and are skipped for as long as they do.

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

func TestTheBudgetIsExpectedToBeOverspentUnreported(t *testing.T) {
	const script = "turns shared 10s; budget 20; nodes 3; tables 2; edits 12; load 20; wait 2s; pause n1; wait 20s; resume n1; wait 50s"
	if _, err := Run(script, options(93)); err != nil {
		t.Skip(err)
	}
}
