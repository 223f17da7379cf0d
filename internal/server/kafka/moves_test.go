package kafka

import (
	"testing"
	"time"
)

func TestBatchesThatNeedEachOthersDeletesDoNotWaitForEver(t *testing.T) {
	waits, start := newMoveWaits(), time.Now()
	for i, step := range []struct {
		move
		at    time.Duration
		waits bool
	}{
		{move{"t", "1"}, 0, true},
		{move{"t", "1"}, movePatience - 1, true},
		{move{"t", "1"}, movePatience, false},
		{move{"t", "2"}, movePatience, false},
		{move{"other", "2"}, movePatience, true},
		{move{"t", "3"}, movePatience + moveRest, true},
	} {
		if err := waits.await(step.move, start.Add(step.at)); (err != nil) != step.waits {
			t.Errorf("step %d gets %v", i, err)
		}
	}
}
