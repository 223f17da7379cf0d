//go:build !race

package sim

import "testing"

func TestAnOverspendIsReportedAcrossAPause(t *testing.T) {
	for seed, fault := range map[uint64]string{
		93: "edits 12; load 20; wait 2s; pause n1; wait 20s; resume n1", // It is the one that reports.
		4:  "edits 40; load 20; wait 2s; pause n2; wait 20s; resume n2", // It wakes to a burst of requests.
	} {
		if _, err := Run("turns shared 10s; budget 20; nodes 3; tables 2; "+fault+"; wait 50s", options(seed)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
