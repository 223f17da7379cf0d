package kafka

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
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
		for at := time.Second; i == 1 && at < step.at; at += time.Second { // The producer keeps trying.
			_, _ = waits.await(step.move, nil, start.Add(at))
		}
		if _, err := waits.await(step.move, nil, start.Add(step.at)); (err != nil) != step.waits {
			t.Errorf("step %d gets %v", i, err)
		}
	}
}

func TestAMoveWaitsWhileItsProducerIsAwayOrEarlierEventsLand(t *testing.T) {
	waits, now := newMoveWaits(), time.Now()
	waitsFor := func(seconds int, landing ...table.Source) (err error) {
		for range seconds {
			for _, place := range landing {
				waits.pass("t", place, now)
			}
			now = now.Add(time.Second)
			_, err = waits.await(move{"t", 0, "5"}, nil, now)
		}
		return err
	}
	_ = waitsFor(1)
	if now = now.Add(time.Minute); waitsFor(20) == nil {
		t.Fatal("the producer's absence has counted")
	}
	if waitsFor(100, "7", "4", "8") == nil {
		t.Fatal("it gave up while earlier events landed")
	}
	if waitsFor(20, "6", "") == nil || waitsFor(15, "6", "") != nil {
		t.Fatal("later events have changed its patience")
	}
}
