package limit

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// workDone returns the part of its time that a job spends working, if each round of the poller takes so long.
func workDone(t *testing.T, like *Share, round time.Duration) (part float64, pauses int) {
	s := newShare(like.weight, like.ration)
	s.sleep = func() time.Duration {
		pauses++
		time.Sleep(round)
		return round
	}
	ctx, began, worked := s.With(t.Context()), time.Now(), time.Duration(0)
	for ; time.Since(began) < 10*time.Second; Yield(ctx) {
		time.Sleep(turnLength)
		worked += turnLength
	}
	return float64(worked) / float64(time.Since(began)), pauses
}

func TestWorkKeepsItsShareHoweverBusyTheNodeIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for share, least := range map[*Share]float64{Upkeep: 0.65, Writes: 0.3, Reads: 0.19, Greetings: 0.19, Partings: 0.1, Background: 0.1} {
			for _, round := range []time.Duration{10 * time.Millisecond, longestPause} {
				if part, _ := workDone(t, share, round); part < least || part > least+0.1 {
					t.Errorf("with a weight of %v and rounds of %v, it works for %.2f of the time", share.weight, round, part)
				}
			}
		}
	})
}

func TestWhileWritesQueueOnlyWorkThatCanWaitIsRationed(t *testing.T) {
	defer func(cores int) { tuning.Cores = cores; Ration(false) }(tuning.Cores)
	tuning.Cores = 2
	Ration(true)
	synctest.Test(t, func(t *testing.T) {
		for share, want := range map[*Share]float64{Upkeep: 1, Partings: 1, Reads: 2 * Reads.ration, Background: 2 * Background.ration} {
			if part, _ := workDone(t, share, time.Microsecond); math.Abs(part-want) > 0.01 {
				t.Errorf("it works for %.2f of the time, and not %.2f", part, want)
			}
		}
	})
}

func TestOnAQuietNodeEvenUpkeepPausesAfterEachTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, pauses := workDone(t, Upkeep, 250*time.Microsecond); pauses < 7990 {
			t.Errorf("it paused %d times in 8,000 turns", pauses)
		}
	})
}

func TestNoOtherKindOfWorkQueuesBehindReads(t *testing.T) {
	blockYielding(t)
	for _, share := range []*Share{Upkeep, Writes, Greetings, Partings, Background} {
		ctx := share.With(WithRequest(t.Context(), Client{Token: "writer"}, nil))
		if queuesAfter(ctx, func() { time.Sleep(turnLength) }) || ClientOf(ctx).Token != "writer" || ShareOf(ctx) != share {
			t.Error("it has queued, or is charged to another client or share")
		}
	}
}
