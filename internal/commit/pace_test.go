package commit

import (
	"testing"
	"time"
)

func TestOnlySmallSwapsPauseAndOnlyWhileTheCatalogQueues(t *testing.T) {
	const ms = time.Millisecond
	var p pace
	for _, stretch := range []struct {
		name          string
		swaps, writes int
		took          time.Duration
		pauses        bool
	}{
		{"idle", 100, 1, 6 * ms, false},
		{"jitter", 100, 1, 9 * ms, false},
		{"a queue", 20, 1, 30 * ms, true},
		{"a busy table", 20, fullEnough, 30 * ms, false},
		{"the queue has gone", 30, 1, 6 * ms, false},
		{"a leader further away", 10_000, 1, 30 * ms, false},
	} {
		var pause time.Duration
		for range stretch.swaps {
			pause = p.after(stretch.took, stretch.writes)
		}
		if pause > 0 != stretch.pauses || pause > maxPause {
			t.Errorf("%s: a pause of %v", stretch.name, pause)
		}
	}
}
