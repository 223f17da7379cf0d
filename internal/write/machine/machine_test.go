package machine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
)

func statusOf(self table.Incarnation, members ...table.Incarnation) member.Changed {
	issued := slices.Max(members)
	s := member.Status{Self: self, View: member.View{ID: uint64(issued), Issued: issued}}
	for _, p := range members {
		s.View.Members = append(s.View.Members, member.Member{Incarnation: p, Address: map[bool]string{true: "self", false: "peer"}[p == self]})
	}
	return member.Changed{Status: s}
}

// newPair is incarnation 1, with a peer that never answers.
func newPair() *lone {
	l := newLone()
	l.step(statusOf(1, 1, 2))
	l.log = nil
	return l
}

func logged[E Effect](l *lone) (found []E) {
	for _, effect := range l.log {
		if e, ok := effect.(E); ok {
			found = append(found, e)
		}
	}
	return found
}

func claim(from, to table.Incarnation) commit.Message {
	return commit.Message{From: from, To: to, Kind: commit.Claim, Ticket: table.Ticket{Counter: 1, Incarnation: from}}
}

func change() *Attempt {
	return &Attempt{Entry: commit.Entry{Table: table.DefaultGroups, Change: table.Change{Kind: table.Checkpoint}, Epoch: 1}}
}

func check(t *testing.T, holds bool, otherwise string) {
	t.Helper()
	if !holds {
		t.Fatal(otherwise)
	}
}

func TestMessagesThatOvertakeTheirViewWaitForItWithinABound(t *testing.T) {
	l := newLone()
	for range maxEarlyMessages + 1 {
		l.step(claim(2, 1))
	}
	l.step(statusOf(1, 1, 2))
	acks := slices.DeleteFunc(logged[Send](l), func(s Send) bool { return s.Kind == commit.Backlog }) // It also briefs its peer.
	check(t, len(acks) == maxEarlyMessages, "they are dropped, or have no bound")
}

func TestAnEarlierIncarnationIsForgottenAndItsMessagesToo(t *testing.T) {
	l := newPair()
	l.step(statusOf(3, 2, 3))
	l.step(claim(2, 1))
	l.wait(member.TickInterval)
	check(t, len(logged[Send](l)) == 0 && l.Session(1) == nil, "it is not")
}

func TestASessionHearsOfEpochs(t *testing.T) {
	l := newLone()
	l.step(commit.EpochSeen{Epoch: 2})
	l.step(change())
	loaded := commit.Loaded{Load: logged[Call](l)[0].Effect.(commit.Load)}
	loaded.Tables = []table.Snapshot{{ID: table.DefaultGroups, Root: table.NewRoot("scans", table.Schema{{Name: "parcel"}}), Epoch: 1}}
	l.step(Returned{1, loaded})
	check(t, logged[Call](l)[1].Effect.(commit.Swap).Versions[0].Record.Epoch == 2, "it does not")
}

func TestADrainWaitsForAllThatDependsOnTheNode(t *testing.T) {
	takeTurn := commit.Message{From: 2, To: 1, Kind: commit.Forward, HolderGone: true}
	proven := Returned{1, commit.TrialDone{TrialSwap: commit.TrialSwap{Asked: newPair().clock}}}
	isolated := statusOf(1, 1, 2)
	isolated.Status.Isolated = true
	for name, c := range map[string]struct {
		events  []Event
		drained bool
	}{
		"nothing":                  {nil, true},
		"an upload":                {[]Event{&Attempt{Rows: []byte("rows")}}, false},
		"a commit":                 {[]Event{change()}, false},
		"a fenced session":         {[]Event{change(), statusOf(3, 2, 3)}, false},
		"a turn":                   {[]Event{takeTurn, proven}, false},
		"a turn that no one takes": {[]Event{takeTurn, proven, isolated}, true},
	} {
		l := newPair()
		for _, event := range append(c.events, Drain{}) {
			l.step(event)
		}
		check(t, l.Report().Drained == c.drained, "wrong with "+name)
	}
}

func TestASlowNodeKeepsSayingSoAndUploadsLast(t *testing.T) {
	l, slow := newPair(), statusOf(1, 1, 2)
	slow.Status.Slow, l.config.Upload.Budget = true, 60 // Without a budget it would upload for itself.
	l.step(slow)
	l.wait(noticeEvery)
	check(t, len(logged[Notify](l)) == 2 && slices.Equal(l.uploaders, []table.Incarnation{2, 1}), "it does not")
	l.step(&Notice{From: 2, Fitness: uint32(Unfit)})
	l.wait(member.TickInterval)
	check(t, l.roles.Unfit == nil, "no one is left for the roles")
}

func TestASlowNodeUploadsItsOwnPacksOnlyInAQuietCluster(t *testing.T) {
	for load, first := range map[int64]table.Incarnation{busyLane - 1: 1, busyLane: 2} {
		l, slow := newPair(), statusOf(1, 1, 2)
		slow.Status.Slow = true
		l.step(upload.Received{From: "peer", Message: &upload.Message{Ids: []uint64{9}, Object: "pack", Offsets: []int64{0}, Relayed: []bool{true}, Load: load}})
		l.step(slow)
		l.wait(member.TickInterval)
		check(t, l.uploaders[0] == first, "it has the wrong uploader")
	}
}

func TestAStallOfTheStoreGivesASlowPeerNoRole(t *testing.T) {
	l := newLone()
	l.step(statusOf(2, 1, 2))
	hearFor := func(d time.Duration) {
		for range d / member.TickInterval {
			l.step(&Notice{From: 1, Fitness: uint32(Unfit)})
			l.wait(member.TickInterval)
		}
	}
	hearFor(2 * sidelinedAfter)
	l.writes = hanging
	l.store.writes.began()
	hearFor(lostAfter - lateAfter)
	check(t, l.fitness.own == Unfit, "the stall is too short to matter")
	check(t, slices.Equal(l.roles.Unfit, []table.Incarnation{1}), "the peer may take turns")
	check(t, slices.Equal(l.uploaders, []table.Incarnation{2, 1}) && l.sidelined == 1, "the peer is the first uploader")
	hearFor(lateAfter)
	check(t, slices.Equal(l.roles.Unfit, []table.Incarnation{2}), "a node without the store keeps its roles")
}

func TestNodesThatHaveAllLongBeenUnfitShareTheRoles(t *testing.T) {
	l, slow := newPair(), statusOf(1, 1, 2)
	slow.Status.Slow = true
	l.step(slow)
	l.wait(sidelinedAfter)
	for elapsed := member.TickInterval; elapsed < 2*sidelinedAfter; elapsed += member.TickInterval {
		l.step(&Notice{From: 2, Fitness: uint32(Unfit)})
		l.wait(member.TickInterval)
		check(t, (l.roles.Unfit == nil) == (elapsed >= sidelinedAfter), "they don't, or they do too soon")
	}
}

func TestANoticeCountsOnlyAfterAGoodProbeAndForAWhile(t *testing.T) {
	l := newPair()
	l.step(&Notice{From: 2, Fitness: uint32(Refusing)})
	l.step(Probed{Probe: Probe{Sent: l.Machine.now.Monotonic}, Err: errors.New("503")})
	check(t, l.roles.Unfit == nil && len(l.Report().Refusing) == 1, "the store may have failed for everyone")
	l.wait(member.TickInterval)
	check(t, len(l.roles.Unfit) == 1, "it is not believed")
	l.wait(noticeLasts)
	check(t, l.roles.Unfit == nil, "it never lapses")
}

func TestAThrottlingStoreIsNeitherLostNorProbed(t *testing.T) {
	l := newLone()
	l.writes, l.log = failing, nil
	l.step(&Attempt{Rows: []byte("rows")})
	for range 100 {
		l.step(Throttled{})
		l.store.writes.failures = 1 // of a probe that was already on its way
		l.wait(member.TickInterval)
	}
	check(t, l.Ready() == nil && !slices.ContainsFunc(logged[Probe](l), func(p Probe) bool { return p.Write }), "it is")
	check(t, len(l.answered) == 1 && errors.Is(l.answered[0].Err, table.ErrBusy), "the client is not told to slow down")
}

func TestNothingIsStoredBeforeAnEpochIsKnown(t *testing.T) {
	for _, effect := range New(Config{Upload: upload.Config{Self: "self"}}).Step(commit.Now{}, upload.Tick{}) {
		check(t, !effect.(Probe).Write, "it would be garbage at once")
	}
}

func TestAFailedProbeIsRepeatedSoon(t *testing.T) {
	l := newLone()
	l.store.usual, l.reads = time.Second, failing
	l.step(Probed{Probe: Probe{Sent: l.Machine.now.Monotonic}, Err: failing.err})
	l.wait(2 * lateAfter)
	check(t, l.Ready() != nil, "it is not")
}

func TestAStoreThatIsAlwaysSlowMakesNoNodeUnfit(t *testing.T) {
	l := newLone()
	l.reads = answer{after: 800 * time.Millisecond}
	l.wait(10 * time.Second)
	l.log = nil
	l.wait(10 * time.Second)
	check(t, len(logged[Notify](l)) == 0, "it does")
}

// The archive answers from its cache whenever it can, which says nothing of the store.
func TestAReadSparesAProbeButDoesNotAnswerOne(t *testing.T) {
	for _, read := range []commit.Event{commit.LookedUp{}, commit.NamesLoaded{Names: cached{}}} {
		l := newLone()
		l.reads, l.log = hanging, nil
		for i := range 40 {
			check(t, i > 5 || len(logged[Probe](l)) == 0, "a read that was answered is doubted")
			l.store.reads.began()
			l.step(Returned{Event: read})
			l.wait(member.TickInterval)
		}
		check(t, l.Ready() != nil, "4 s after it lost its reads, the node still takes writes")
	}
}

type cached struct{}

func (cached) MayHold(table.Name) bool { return false }

func TestAThrottledUploadIsTriedForLonger(t *testing.T) {
	l := newLone()
	l.writes = failing
	l.step(Throttled{})
	l.step(&Attempt{Rows: []byte("rows")})
	for range 25 {
		l.wait(member.TickInterval)
		l.step(commit.Wake{})
	}
	check(t, len(l.answered) == 0, "the uploader has not been told")
}
