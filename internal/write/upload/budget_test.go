package upload

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestEachRequestOfAPeerIsChargedOnce(t *testing.T) {
	s := newSolo(t, 60)
	for _, step := range []struct {
		what           string
		after          time.Duration
		count, charged float64
	}{
		{"a first count, of requests that may be old", 0, 1000, 0},
		{"the next", sec, 1010, 10},
		{"a repeat", sec, 1010, 0},
		{"one that was overtaken", 0, 1005, 0},
		{"one after others that were lost", 2 * sec, 1040, 30},
		{"one after a long silence", 10 * overdraft, 1140, 10},
		{"a new process's", 2 * overdraft, 5, 0},
		{"its next", sec, 12, 7},
	} {
		s.run(step.after)
		before := s.budget.balance
		s.step(Received{From: "peer", Message: &Message{Requests: uint64(step.count)}})
		if got := before - s.budget.balance; math.Abs(got-step.charged) > 0.01 {
			t.Errorf("%s was charged %v, want %v", step.what, got, step.charged)
		}
	}
}

func TestAnIdleMinuteBuysNoBurstAndTheWholeDebtIsReported(t *testing.T) {
	s := newSolo(t, 60)
	s.step(Tick{})
	for _, want := range []struct {
		requests uint64
		over     float64
	}{{200, 200}, {210, 10}} {
		if effects := s.Step(s.clock, Tick{want.requests}); len(effects) != 1 || effects[0] != (OverBudget{want.over}) {
			t.Errorf("%d requests gave %v", want.requests, effects)
		}
	}
	if gap := s.shared.gap(); gap != s.SlowestGap() || gap > 150*ms {
		t.Errorf("the deepest debt spaces packs by %v", gap)
	}
}

func TestAPackIsPaidForAtOnceWithAllItsRequests(t *testing.T) {
	s := newSolo(t, 60)
	s.RequestsPerPack = 3
	s.step(Tick{})
	gap := s.shared.gap()
	s.write(1, 1000)
	if gap != 50*ms || s.budget.balance != -3 {
		t.Errorf("a gap of %v, and a balance of %v", gap, s.budget.balance)
	}
}

func TestAnOverspendIsReportedWhileTheFirstMemberIsDead(t *testing.T) {
	c := newCluster(t, 12, 60, cloud)
	c.kill(c.nodes[0])
	f := c.measure(load{times: 0.1, maintenance: 80}, 70*sec)
	c.expect(f, c.worstMinute() <= 60)
}

func TestAnOverspendIsReportedOnce(t *testing.T) {
	c := newCluster(t, 12, 1, cloud)
	f := c.measure(load{times: 0.01, maintenance: 15}, time.Minute)
	c.expect(f, f.confessed <= float64(f.requests))
}

func TestAnUploaderInDebtKeepsItsUsers(t *testing.T) {
	l := load{times: 0.3, maintenance: 15}
	c := warm(t, 48, 10, cloud, l)
	f := c.measure(l, 130*sec)
	c.expect(f, f.packRate() <= 6)
}

func TestUploadersSplitLaterWhenRequestsAreShort(t *testing.T) {
	c := warm(t, 4, 60, cloud, load{times: 10})
	c.expect(&c.figures, c.nodes[3].origin.splits == 0)
}

func TestWhatAStormReportedAheadExcusesNoLaterOverspend(t *testing.T) {
	s := newSolo(t, 60)
	s.step(Tick{})
	var requests uint64
	spend := func(seconds int, each uint64) (reported float64) {
		for range seconds {
			s.clock, requests = s.clock+sec, requests+each
			for _, effect := range s.Step(s.clock, Tick{requests}) {
				if over, ok := effect.(OverBudget); ok {
					reported += over.Requests
				}
			}
		}
		return reported
	}
	spend(2, 1000)
	spend(120, 56) // which leaves a part of the debt
	if reported := spend(60, 100); reported < 60*(100-60) {
		t.Errorf("of 2,400 requests above the budget, %v were reported", reported)
	}
}

func TestAnUploaderThatIsNoLongerFirstGoesOnReportingForAWhile(t *testing.T) {
	s := newSolo(t, 60)
	s.step(MembersChanged{Addresses: []string{s.Self, "peer"}})
	s.step(Tick{})
	s.step(MembersChanged{Addresses: []string{"peer", s.Self}})
	var requests uint64
	reportsAfter := func(d time.Duration) bool {
		s.clock, requests = s.clock+d, requests+1000
		s.step(Received{From: "peer", Message: &Message{Requests: 1}})
		return slices.ContainsFunc(s.Step(s.clock, Tick{requests}), func(e Effect) bool { _, is := e.(OverBudget); return is })
	}
	if !reportsAfter(sec) {
		t.Error("it stops before the peer can be sure to know that it is first")
	}
	if reportsAfter(overdraft - sec) {
		t.Error("both go on reporting")
	}
}
