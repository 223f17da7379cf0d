package commit

import (
	"fmt"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// newOrigin returns a rig whose writes go to incarnation 3.
func newOrigin(t *testing.T) *rig {
	r := newRig(t, Shared)
	r.claimBy(3, 0, 1)
	return r
}

func (r *rig) hear(from table.Incarnation, e Entry, o Outcome) {
	r.do(Message{From: from, Kind: Results, Results: []Result{{Attempt: e.Write.Attempt, Outcome: o}}})
}

// claimsAfter fails unless the node's first claim comes after just so long.
func (r *rig) claimsAfter(d time.Duration) {
	r.t.Helper()
	r.wait(d - member.TickInterval)
	r.check(len(r.sent(Claim)) == 0, "it claims too early")
	r.wait(member.TickInterval)
	r.check(len(r.sent(Claim)) > 0, "it does not claim")
}

func TestAHolderThatIgnoresAWriteLosesTheTurn(t *testing.T) {
	r := newOrigin(t)
	e := r.write(scans)
	r.submit(e)
	r.hear(1, e, Landed) // from an earlier holder
	r.wait(time.Second)
	r.submit(r.write(scans))
	r.claimsAfter(patience)
}

func TestANewHolderGetsAsLongAsTheWriteHasWaited(t *testing.T) {
	r := newOrigin(t)
	r.submit(r.write(scans))
	r.wait(2 * time.Second)
	r.claimBy(1, 0, 2)
	r.wait(2 * time.Second)
	r.claimBy(3, 0, 3)
	r.claimsAfter(4 * time.Second)
}

func TestATurnThatNoSuccessorClaimsIsTaken(t *testing.T) {
	r := newRig(t, Shared)
	r.submit(r.write(scans + 1))
	r.claimsAfter(vacantPatience)
}

func TestForwardsAreBoundedAndThinOut(t *testing.T) {
	r := newOrigin(t)
	r.submit(r.writes(maxMessageWrites + 1)...)
	r.check(len(r.sent(Forward)) == 2, "a forward has no bound")
	for range 9 {
		r.wait(time.Second)
		r.do(Message{From: 3, Kind: Results})
	}
	r.check(len(r.sent(Forward)) == 2*6, "they are not repeated after 0.5, 1, 2, 4, 6.5 and 9 s")
}

func TestOnlyAWriteThatItsHolderCallsBlockedOrAChangeIsGivenUpEarly(t *testing.T) {
	r := newOrigin(t)
	moved, blocked, change := r.write(scans), r.write(scans), r.write(scans, changing(table.Change{Kind: table.Checkpoint}))
	r.submit(moved, blocked, change)
	r.hear(3, moved, Blocked)
	r.claimBy(1, 0, 2)
	for range blockedDeadline / time.Second {
		r.hear(1, blocked, Blocked)
		r.wait(time.Second)
	}
	r.check(len(r.results) == 2 && r.outcome(blocked) == Unknown && r.outcome(change) == Unknown, fmt.Sprint(r.results))
	r.check(len(r.groups[0].outbox.attempts) == 1, "those are kept behind the slow one")
}

func TestAFencedNodeSettlesItsWritesAndDoesNothingElse(t *testing.T) {
	r := newHolder(t)
	swapped, queued := r.write(scans), r.write(scans)
	r.submit(swapped)
	r.submit(queued)
	r.hear(3, queued, Landed)
	r.check(r.outcome(queued) == 0, "a peer has answered what it was never sent")
	r.log, r.holds = nil, is[Load]
	r.do(ViewChanged{ID: 2, Members: []table.Incarnation{1, 3}})
	r.claimBy(3, 0, 9)
	r.check(len(r.sent(Ack)) == 0, "it still takes messages")
	r.wait(member.TickInterval)
	r.check(r.outcome(queued) == NotWritten && r.outcome(swapped) == 0, "only the one that never left can be refused without the catalog")
	r.do(r.reply(effectOf[Load](t, r.log)))
	r.check(r.outcome(swapped) == NotWritten && r.Turn(0).Held.IsZero(), "it is not settled")
}

func TestMessagesThatNoPeerShouldSendAreIgnored(t *testing.T) {
	r := newHolder(t)
	r.claimBy(r.Self, 0, 9)
	r.do(Message{From: 3, Kind: Claim, Ticket: table.Ticket{Counter: 9, Incarnation: 1}})
	r.forward(r.write(scans), r.write(scans+1, ofPeer))
	r.do(ViewChanged{Members: []table.Incarnation{1}})
	r.check(len(r.log) == 0 && r.membership == active, fmt.Sprint(r.log))
}
