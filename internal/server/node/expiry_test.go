package node

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

func TestNoSingleClockExpiresRows(t *testing.T) {
	right := time.Unix(1e9, 0)
	ahead, behind := right.Add(24*time.Hour), right.Add(-24*time.Hour)
	for name, got := range map[string]time.Time{
		"its own clock is ahead":               expiryTime(ahead, right, right, 3),
		"it is alone, and ahead":               expiryTime(ahead, ahead, right, 1),
		"the store tells no time":              expiryTime(right, right, time.Time{}, 1),
		"the store is behind three nodes":      expiryTime(right, right, behind, 3),
		"a reject on a node that is behind":    later(behind, right),
		"a reject, and no time from the store": later(right, time.Time{}),
	} {
		if !got.Equal(right) {
			t.Errorf("%s: it goes by %v", name, got)
		}
	}
}

func viewOf(id uint64, members int, left string) *member.View {
	return &member.View{ID: id, Members: make([]member.Member, members), Departures: []member.Departure{{Name: left}}}
}

func TestALoneClockCountsOnlyAfterAWaitInOneView(t *testing.T) {
	var s solitude
	began := time.Now()
	for i, step := range []struct {
		view  *member.View
		at    time.Duration
		waits bool
	}{
		{viewOf(1, 1, "self"), 0, false},
		{viewOf(2, 1, "peer"), 0, true},
		{viewOf(2, 1, "peer"), time.Hour - 1, true},
		{viewOf(2, 1, "peer"), time.Hour, false},
		{viewOf(3, 2, "self"), time.Hour, true}, // A peer has joined since the clocks were read.
		{viewOf(4, 1, "peer"), 3 * time.Hour, true},
	} {
		if s.awaitsPeers(step.view, "self", began.Add(step.at), time.Hour) != step.waits {
			t.Errorf("at step %d, waiting should be %v", i, step.waits)
		}
	}
}

func TestATieThatHoldsExpiryBackIsNamed(t *testing.T) {
	right := time.Unix(1e9, 0)
	ahead, behind := right.Add(24*time.Hour), right.Add(-24*time.Hour)
	if checkNoTie(right, behind, right, 2) == nil {
		t.Error("one slow clock of two passes in silence")
	}
	for name, err := range map[string]error{
		"all agree":               checkNoTie(right, right.Add(-time.Minute), right, 2),
		"its own clock is ahead":  checkNoTie(ahead, right, right, 2),
		"the store's is ahead":    checkNoTie(right, right, ahead, 2),
		"the store tells no time": checkNoTie(ahead, right, time.Time{}, 2),
		"a majority outvotes it":  checkNoTie(ahead, right, ahead, 3),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
