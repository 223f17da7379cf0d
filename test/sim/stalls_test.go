//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/write/commit"
)

// TestStalls holds each fault of one node against its target, at the Harrowgate load with cloud
// latency. The times are virtual, so they are the protocol's own and the same on any machine.
func TestStalls(t *testing.T) {
	for _, c := range []struct{ name, fault, limit string }{
		{"holder killed", "kill victim", "250ms"},
		{"holder drained", "drain victim", "250ms"},
		{"uploader killed", "let victim uploader; kill victim", "250ms"},
		{"uploader drained", "let victim uploader; drain victim", "250ms"},
		{"holder paused", "pause victim", "1s"},
		{"uploader paused", "let victim uploader; pause victim", "1s"},
		{"holder cut from its peers", "cut victim others", "1s"},
		{"holder cannot send", "cut victim -> others", "1s"},
		{"holder cannot receive", "cut all,-victim -> victim", "1s"},
		{"holder cut from one peer", "cut victim n30", "1s"},
		{"holder cut from the catalog", "cut victim catalog", "1s"},
		{"holder's swaps hang", "hang victim swaps", "1s"},
		{"holder's swaps hang, but not its trials", "hang victim full swaps", "1s"},
		{"one swap is lost", "until swap; hold swap", "1s"},
		{"holder's swaps and loads hang", "hang victim", "1s"},
		{"holder loses a tenth of its packets", "drop victim 10%", "1s"},
		{"uploader loses a tenth of its packets", "let victim uploader; drop victim 10%", "1s"},
		{"holder cut from the store", "cut victim store", "1s"},
		{"uploader cut from the store", "let victim uploader; cut victim store", "1s"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			script := fmt.Sprintf("latency 1ms 5ms 25ms; tables 40 apart; nodes 48; load 100; wait 4s; load 3000; wait 500ms; "+
				"reset; let victim hot; %s; wait 2500ms; expect all,-victim stall <= %s; expect all,-victim kept; reset", c.fault, c.limit)
			result, err := Run(script, Options{Seed: *firstSeed, Mode: commit.Shared})
			if err != nil {
				t.Fatal(err)
			}
			phase := result.Phases[1]
			t.Logf("longest wait %v, %d writes over 250 ms, %d probes", slices.Max(phase.Waits).Round(time.Millisecond), phase.Counts[SlowWrites], phase.Counts[Probes])
		})
	}
}
