package etcd

import (
	"math/bits"
	"slices"
	"strconv"
	"testing"
)

// everyColdStart yields each way that n members can come back: with one of three logs or
// none, and with a disk that is vouched for or in doubt.
func everyColdStart(n int, yield func(all []*standing)) {
	const kinds = 7
	total := 1
	for range n {
		total *= kinds
	}
	logs := []position{{}, {2, 9}, {2, 12}, {3, 10}}
	for code := range total {
		all := make([]*standing, n)
		for i := range all {
			kind := code % kinds
			all[i] = &standing{Process: strconv.Itoa(i), Position: logs[(kind+1)/2], Running: kind > 0 && kind%2 == 0}
			code /= kinds
		}
		yield(all)
	}
}

func TestNoQuorumAfterAColdStartCanForgetAWrite(t *testing.T) {
	for _, n := range []int{3, 5} {
		everyColdStart(n, func(all []*standing) {
			best := slices.MaxFunc(all, func(a, b *standing) int { return a.Position.compare(b.Position) }).Position
			var vouched, haveBest, haveLog uint
			for i, s := range all {
				if s.Running {
					vouched |= 1 << i
				}
				if s.Position == best {
					haveBest |= 1 << i
				}
				if s.Position != (position{}) {
					haveLog |= 1 << i
				}
			}
			// All who may resume do so at once, which is the worst that a race can do.
			running := vouched
			for range n {
				var resuming []int
				for i, s := range all {
					switch d, _ := decide(i, all); {
					case s.Running:
					case d == found && haveLog != 0:
						t.Fatalf("member %d founds a new catalog over logs %b", i, haveLog)
					case d == resume:
						resuming = append(resuming, i)
					}
				}
				for _, i := range resuming {
					all[i].Running, running = true, running|1<<i
				}
			}
			quorum := n/2 + 1
			for voters := range uint(1 << n) {
				if voters&^running == 0 && bits.OnesCount(voters) >= quorum && voters&haveBest == 0 && voters&^vouched != 0 {
					t.Fatalf("members %b can elect a leader without the best log (%b); vouched for: %b", voters, haveBest, vouched)
				}
			}
			if bits.OnesCount(haveLog) >= quorum && bits.OnesCount(running) < quorum {
				t.Fatalf("members %b have logs, but only %b run", haveLog, running)
			}
		})
	}
}

func TestMemberInDoubtWaitsForASilentOne(t *testing.T) {
	for _, mine := range []position{{}, {2, 5}, {9, 99}} {
		all := []*standing{{Process: "me", Position: mine}, {Process: "other", Position: position{2, 5}, Running: true}, nil}
		if d, _ := decide(0, all); d != wait {
			t.Errorf("with log %v: decision %d", mine, d)
		}
		all[1].Led = true
		if d, _ := decide(0, all); d != replace {
			t.Errorf("with log %v and a working catalog: decision %d", mine, d)
		}
	}
}

func TestALearnerCountsForAQuorumOnlyIfItMayHaveAVote(t *testing.T) {
	for _, c := range []struct {
		voters []uint64
		want   decision
	}{{[]uint64{1, 2}, resume}, {[]uint64{1, 2, 3}, resume}, {[]uint64{1, 2, 4}, wait}, {nil, wait}} {
		all := []*standing{
			{Process: "me", Position: position{2, 5}},
			{Position: position{2, 9}, Running: true, Voters: c.voters},
			{Running: true, Copying: true, ID: 4},
		}
		if d, _ := decide(0, all); d != c.want {
			t.Errorf("with the voters %v: decision %d, want %d", c.voters, d, c.want)
		}
	}
	if d, _ := decide(0, []*standing{{Process: "me"}, {}, {Running: true, Copying: true}}); d != wait {
		t.Errorf("beside an unfinished copy: decision %d", d)
	}
}

func TestABareQuorumIsOfThoseWhoVote(t *testing.T) {
	voters := []uint64{1, 2, 3}
	all := []*standing{
		{Process: "me", ID: 1, Position: position{2, 5}},
		{ID: 2, Position: position{2, 9}, Running: true, Voters: voters},
		{ID: 3, Position: position{2, 5}, Running: true, Voters: voters},
		{ID: 4, Running: true, Copying: true},
		{},
	}
	if d, _ := decide(0, all); d != wait {
		t.Errorf("it could elect a leader without the best log: decision %d", d)
	}
}

func TestNoMemberInDoubtElectsWithoutTheBestLog(t *testing.T) {
	for name, all := range map[string][]*standing{
		"a learner has it, and may have been given its vote": {
			{Process: "me", ID: 1, Position: position{2, 5}},
			{ID: 2, Position: position{2, 5}, Running: true, Voters: []uint64{1, 2}},
			{ID: 3, Position: position{2, 9}, Running: true, Copying: true, Asked: true},
		},
		"my old disk knows only three voters": {
			{Process: "me", ID: 1, Position: position{2, 5}, applied: 5, heldVoters: []uint64{1, 2, 3}},
			{ID: 2, Position: position{2, 9}, Running: true, Voters: []uint64{1, 2, 3, 4, 5}},
			{ID: 3, Position: position{2, 5}, Running: true, Voters: []uint64{1, 2, 3, 6}},
			{}, {},
		},
	} {
		if d, _ := decide(0, all); d != wait {
			t.Errorf("%s: decision %d", name, d)
		}
	}
}

func TestOnlyTheProcessThatWasSeenEmptyJoinsAFounding(t *testing.T) {
	founder := &standing{Process: "a", Running: true, Founders: []string{"a", "b", "c"}}
	if d, _ := decide(1, []*standing{founder, {Process: "b"}, nil}); d != found {
		t.Errorf("the same process: decision %d", d)
	}
	if d, _ := decide(1, []*standing{founder, {Process: "b again"}, {Process: "c"}}); d != wait {
		t.Errorf("a later process, which may have voted and lost its disk: decision %d", d)
	}
}

func TestOnlyMembersOfTheSameCatalogCount(t *testing.T) {
	log := position{2, 5}
	mine, kin := &standing{Process: "me", Position: log, Catalog: 1, Members: 3}, &standing{Position: log, Catalog: 1, Members: 3}
	blank, remains := &standing{Process: "me", Members: 3}, &standing{Members: 3, Remains: true}
	stranger := &standing{Position: position{9, 99}, Catalog: 2, Members: 3, Running: true, Led: true}
	alone := &standing{Position: log, Catalog: 2, Members: 1, Running: true, Led: true}
	for name, c := range map[string]struct {
		all  []*standing
		want decision
	}{
		"one stranger is a lost disk":          {[]*standing{mine, kin, stranger}, resume},
		"but no reason to go on without kin":   {[]*standing{mine, nil, stranger}, wait},
		"among strangers":                      {[]*standing{mine, stranger, stranger}, wait},
		"an empty disk and a catalog of one":   {[]*standing{blank, {Members: 3}, alone}, wait},
		"no founding over what is left of one": {[]*standing{blank, {Members: 3}, remains}, wait},
	} {
		if d, _ := decide(0, withoutStrangers(0, c.all)); d != c.want {
			t.Errorf("%s: decision %d", name, d)
		}
	}
}

func TestALearnerThatIsAheadHoldsTheOthersUpOnlyIfItMayHaveCounted(t *testing.T) {
	for name, c := range map[string]struct {
		promoted []uint64 // by the other voter's disk
		applied  uint64   // by the learner
		want     decision
	}{
		"no voter has its promotion":        {[]uint64{1, 2}, 5, resume},
		"one has":                           {[]uint64{1, 2, 3}, 5, wait},
		"one does not say":                  {nil, 5, wait},
		"both lack what it knows committed": {[]uint64{1, 2}, 6, wait},
	} {
		if d, _ := decide(0, []*standing{
			{Process: "me", ID: 1, Position: position{2, 5}, Promoted: []uint64{1, 2}},
			{ID: 2, Position: position{2, 5}, Promoted: c.promoted},
			{ID: 3, Position: position{2, 7}, Running: true, Copying: true, Asked: true, Applied: c.applied},
		}); d != c.want {
			t.Errorf("%s: decision %d", name, d)
		}
	}
}
