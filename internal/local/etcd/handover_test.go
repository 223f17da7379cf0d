package etcd

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// after returns the times of a quick disk whose latest syncs then took so many milliseconds.
func after(latest ...int) (times syncTimes) {
	for range times {
		times = times.with(time.Millisecond)
	}
	for _, took := range latest {
		times = times.with(time.Duration(took) * time.Millisecond)
	}
	return times
}

func TestALeaderHandsOverOnlyToAClearlyQuickerDisk(t *testing.T) {
	for name, c := range map[string]struct {
		leader, other syncTimes
		moves         bool
	}{
		"slow":                     {after(100, 100, 100), after(), true},
		"slow every other time":    {after(500, 1, 500, 1, 500, 1), after(), true},
		"slower than a slow one":   {after(500, 500, 500), after(100, 100, 100), true},
		"beside one with a hiccup": {after(100, 100, 100), after(900), true},
		"a hiccup":                 {after(900, 300), after(), false},
		"a little slower":          {after(20, 20, 20, 20), after(), false},
		"all slow, the leader 1st": {after(500, 500, 500), after(500, 300), false},
		"beside a new one":         {after(500, 500, 500), syncTimes{}.with(1).with(1), false},
	} {
		other := &standing{Serving: true, Led: true, Sync: c.other.atMost()}
		if moves := chooseHeir(pace{sync: c.leader.atLeast()}, 0, []*standing{other}) != nil; moves != c.moves {
			t.Errorf("%s: it hands over: %v", name, moves)
		}
	}
}

func TestALeaderLeavesAHostThatWithholdsClearlyMore(t *testing.T) {
	for name, c := range map[string]struct {
		own, other float64
		disk       time.Duration // the other's
		syncs      int
		moves      bool
	}{
		"half for 5 s":         {50, 5, time.Millisecond, 50, true},
		"most for a second":    {80, 5, time.Millisecond, 10, false},
		"as all hosts do":      {50, 35, time.Millisecond, 100, false},
		"beside a slower disk": {50, 5, 40 * time.Millisecond, 100, false},
	} {
		leader := diskTimer{done: after()}
		for range c.syncs {
			leader.noteWithheld(uint32(c.own))
		}
		others := []*standing{
			{ID: 1, Serving: true, Led: true, Sync: c.disk, Withheld: c.other + 5},
			{ID: 2, Serving: true, Led: true, Sync: c.disk + 1, Withheld: c.other},
		}
		if heir := chooseHeir(leader.own(), 0, others); (heir != nil) != c.moves || c.moves && heir.ID != 2 {
			t.Errorf("%s: the heir is %+v", name, heir)
		}
	}
}

func TestTheHeirIsTheQuickestMemberThatCanLead(t *testing.T) {
	failing := diskTimer{done: after()}
	failing.measure(func() error { return io.ErrShortWrite })
	others := []*standing{
		{ID: 1, Serving: true, Led: true, Applied: 9, Sync: 5},
		{ID: 2, Serving: true, Led: true, Applied: 9, Sync: 4},
		{ID: 3, Serving: true, Led: true, Applied: 8, Sync: 1},
		{ID: 4, Serving: true, Applied: 9, Sync: 1},
		{ID: 5, Led: true, Applied: 9, Sync: 1},
		{ID: 6, Serving: true, Led: true, Applied: 9, Sync: failing.times().atMost()},
	}
	if heir := chooseHeir(pace{sync: time.Second}, 9, others); heir.ID != 2 {
		t.Errorf("the heir is %d", heir.ID)
	}
	if heir := chooseHeir(pace{sync: time.Second}, 9, others[2:]); heir != nil {
		t.Errorf("the heir is %d", heir.ID)
	}
}

func TestLeadershipDoesNotGoRoundWithItsOwnLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		former := diskTimer{done: after()}
		former.noteHandOver(pace{sync: 100 * time.Millisecond})
		inherits := func(own time.Duration) bool {
			sync, _ := former.asHeir()
			return chooseHeir(pace{sync: own}, 0, []*standing{{Serving: true, Led: true, Sync: sync}}) != nil
		}
		if inherits(150*time.Millisecond) || !inherits(500*time.Millisecond) {
			t.Error("a former leader is not judged by its time as leader")
		}
		if time.Sleep(time.Minute); !inherits(150 * time.Millisecond) {
			t.Error("it is judged so for good")
		}
	})
}
