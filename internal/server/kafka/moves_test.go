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
		{move{"t", 0, "1"}, 0, true},
		{move{"t", 0, "1"}, movePatience - 1, true},
		{move{"t", 0, "1"}, movePatience, false},
		{move{"t", 0, "2"}, movePatience, false},
		{move{"other", 0, "2"}, movePatience, true},
		{move{"t", 0, "3"}, movePatience + moveRest, true},
	} {
		if _, err := waits.await(step.move, nil, start.Add(step.at)); (err != nil) != step.waits {
			t.Errorf("step %d gets %v", i, err)
		}
	}
}
