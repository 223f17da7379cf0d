package limit

import (
	"testing"
	"testing/synctest"
	"time"
)

// workDone returns the part of a second that a job spends working, if each round of the poller takes so long.
func workDone(t *testing.T, like *Share, round time.Duration) (part float64, pauses int) {
	s := newShare(like.weight)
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
