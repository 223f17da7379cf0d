package machine

import (
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

func TestAReadOfNamesThatIsNotDeliveredCostsTheRolesForAWhile(t *testing.T) {
	l := newLone()
	l.step(Returned{Event: commit.NamesLoaded{}})
	l.wait(member.TickInterval)
	check(t, l.fitness.own == Fit, "damage, which every node would meet, makes it unfit")

	l.step(Returned{Event: commit.LookedUp{Failed: true, Undelivered: true}})
	l.wait(stalledFor / 2)
	check(t, l.fitness.own == Unfit && l.Ready() == nil, "good probes excuse it, or it refuses writes")
	l.wait(stalledFor)
	check(t, l.fitness.own == Fit, "it is never forgiven")

	l.step(Returned{Event: commit.NamesLoaded{Undelivered: true}})
	l.reads = failing
	l.wait(3 * time.Second)
	l.reads = prompt
	l.wait(2 * time.Second)
	check(t, l.fitness.own == Fit, "an outage of the store is held against it afterwards")
}

func TestUnderClassicTurnsANodeWithoutItsReadsRefusesWritesWhileAPeerIsFit(t *testing.T) {
	l := newPair()
	l.step(Returned{Event: commit.NamesLoaded{Undelivered: true}})
	l.wait(member.TickInterval)
	check(t, l.Ready() == nil, "it refuses writes that another holder can commit")

	l.config.Commit.Mode = commit.Classic
	l.wait(member.TickInterval)
	check(t, l.Ready() != nil && l.fitness.own == Refusing, "it takes writes that it cannot commit")
	l.step(&Notice{From: 2, Fitness: uint32(Unfit)})
	check(t, l.Ready() == nil, "it refuses writes although no node is better off")
	l.wait(stalledFor / 2)
	check(t, l.Ready() != nil, "it takes writes although its peer is fit again")
	l.wait(stalledFor)
	check(t, l.Ready() == nil, "it is never forgiven")
}

func TestAReadThatWasSentIntoAnOutageMayTimeOutAfterIt(t *testing.T) {
	l := newPair()
	l.config.Commit.Mode = commit.Classic
	l.Machine.reads.began(read{})
	l.reads = failing
	l.wait(3 * time.Second)
	l.reads = prompt
	l.wait(8 * time.Second)
	l.step(Returned{Event: commit.NamesLoaded{Undelivered: true}})
	l.wait(member.TickInterval)
	check(t, l.Ready() == nil && l.fitness.own == Fit, "the outage is held against it")
}

func TestTwoCopiesOfAReadThatHangsCostOneRefusal(t *testing.T) {
	l := newPair()
	l.config.Commit.Mode = commit.Classic
	l.Machine.reads.began(read{})
	l.Machine.reads.began(read{})
	l.wait(stalledFor)
	l.step(Returned{Event: commit.NamesLoaded{Undelivered: true}})
	l.step(Returned{Event: commit.NamesLoaded{Undelivered: true}})
	l.wait(2 * stalledAfter)
	check(t, l.Ready() == nil, "it still refuses writes")
}

func TestAReadThatHangsThroughAShortOutageCostsNoRefusal(t *testing.T) {
	l := newPair()
	l.config.Commit.Mode = commit.Classic
	l.reads = hanging
	l.wait(probeEvery)
	l.Machine.reads.began(read{})
	l.wait(time.Second)
	l.reads = prompt
	l.wait(2 * stalledAfter)
	check(t, l.Ready() == nil && l.fitness.own == Unfit, "it refuses writes, or keeps its roles")
}

func TestAnUnfitNodeIsPreferredToOneThatRefusesWrites(t *testing.T) {
	l, slow := newPair(), statusOf(1, 1, 2)
	slow.Status.Slow = true
	l.step(slow)
	l.step(&Notice{From: 2, Fitness: uint32(Refusing)})
	l.wait(2 * member.TickInterval)
	check(t, slices.Equal(l.roles.Unfit, []table.Incarnation{2}), "a node without the store may get the roles")
}

func TestUnderClassicTurnsANodeThatCannotLoadALongTailRefusesWrites(t *testing.T) {
	l := newPair()
	l.config.Commit.Mode = commit.Classic
	l.step(Returned{Event: commit.Loaded{Load: commit.Load{Whole: true}, Failed: true}})
	l.wait(member.TickInterval)
	check(t, l.Ready() != nil, "it takes writes that it cannot commit")
	l.wait(stalledFor)
	check(t, l.Ready() == nil, "it is never forgiven")
}

func TestARefusalEndsWhenItsReadIsDeliveredAfterAll(t *testing.T) {
	l := newPair()
	l.config.Commit.Mode = commit.Classic
	l.Machine.reads.began(read{})
	l.wait(stalledFor / 2)
	check(t, l.Ready() != nil, "it takes writes while its read hangs")
	l.step(Returned{Event: commit.NamesLoaded{}})
	l.wait(member.TickInterval)
	check(t, l.Ready() == nil && l.fitness.own == Unfit, "it refuses writes after a slow read, or keeps its roles")

	l.step(Returned{Event: commit.Loaded{Load: commit.Load{Whole: true}, Failed: true}})
	l.step(Returned{Event: commit.Loaded{Load: commit.Load{Whole: true}}})
	l.wait(member.TickInterval)
	check(t, l.Ready() == nil, "it refuses writes although it has loaded its long tail")
}

func TestARefusalEndsWhenARepeatOfItsReadIsDelivered(t *testing.T) {
	l := newPair()
	l.config.Commit.Mode = commit.Classic
	l.step(Returned{Event: commit.NamesLoaded{Undelivered: true}})
	l.step(Returned{Event: commit.LookedUp{Lookup: commit.Lookup{Table: 1}}})
	l.wait(member.TickInterval)
	check(t, l.Ready() != nil, "another read excuses it, which a cache may have answered")
	l.step(Returned{Event: commit.NamesLoaded{}})
	l.wait(member.TickInterval)
	check(t, l.Ready() == nil && l.fitness.own == Unfit, "it still refuses writes, or has its roles back")
}

func TestARefusalCountsFromWhenItsReadWasSent(t *testing.T) {
	for name, c := range map[string]struct {
		takes   time.Duration
		failure commit.Event
	}{
		"a read that fails late": {stalledAfter / 2, commit.NamesLoaded{Undelivered: true}},
		"a read that hangs":      {stalledFor / 2, commit.NamesLoaded{Undelivered: true}},
		"a load that times out":  {stalledAfter, commit.Loaded{Load: commit.Load{Whole: true}, Failed: true}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newPair()
			l.config.Commit.Mode = commit.Classic
			if _, ok := c.failure.(commit.NamesLoaded); ok {
				l.Machine.reads.began(read{})
			}
			l.wait(c.takes)
			l.step(Returned{Event: c.failure})
			l.wait(stalledFor - c.takes - 2*member.TickInterval)
			check(t, l.Ready() != nil, "it takes writes too soon")
			l.wait(4 * member.TickInterval)
			check(t, l.Ready() == nil && l.fitness.own == Unfit, "it still refuses writes, or has its roles back")
		})
	}
}
