package commit

import (
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/turn"
)

const varyResendsAfter = 4 * time.Second

// turns is this node's claims in one group's line.
type turns struct {
	*env
	*turn.Line
	trial *trial

	claimed, resent time.Duration
	// overtaking, unless it is nil, says that this node will go to the end of the line once its trial
	// swap is answered. That is off if another has gone there first, so that this is no longer the last ticket.
	overtaking *table.Ticket

	// unsent is the line's messages of this step.
	unsent []turn.Send
}

func (t *turns) tell(sends []turn.Send) { t.unsent = append(t.unsent, sends...) }

func (t *turns) holding() bool { return !t.Held().IsZero() }

// last reports whether this node is at the end of the line.
func (t *turns) last() bool { return t.Last().Incarnation == t.Self }

func (t *turns) claim() {
	t.claimed, t.resent = t.now, t.now
	t.tell(t.Claim(t.peers))
}

// enter joins the line, unless this node is in it or may not.
func (t *turns) enter() {
	if t.Claims() == 0 && t.membership == active && t.trial.proven() {
		t.claim()
	}
}

// takeOver goes to the end of a shared turn's line, now or once a trial swap has been answered.
func (t *turns) takeOver() {
	switch {
	case t.Mode == Classic || t.Claims() > 1 || t.membership != active || t.last():
	case t.trial.proven():
		t.overtaking = nil
		t.claim()
	default:
		t.overtaking = new(t.Last())
	}
}

// resume goes on with a takeover that has waited for its trial.
func (t *turns) resume() {
	ticket := t.overtaking
	t.overtaking = nil
	if ticket != nil && *ticket == t.Last() {
		t.takeOver()
	}
}

// release gives the turn up, if this node has it.
func (t *turns) release() {
	if t.holding() {
		t.tell(t.Release())
	}
}

// outbid claims again if the group has seen a higher ticket than the one held, as after a restart.
func (t *turns) outbid(used table.Ticket) {
	for t.holding() && t.Held().Less(used) {
		t.Observe(used)
		t.release()
		if t.Claims() == 0 {
			t.claim()
		}
	}
}

// onLanded ends the turn, or takes a fresh ticket once its time is up. Swaps go on under the old one
// until the new is acknowledged, so no writer waits for a renewal, even on a dead peer.
func (t *turns) onLanded(moreInFlight bool) {
	switch {
	case t.Mode == Classic || len(t.Deferred()) > 0:
		if !moreInFlight {
			t.release()
		}
	case t.holding() && t.Claims() == 1 && t.since(t.claimed) >= t.TurnLength:
		t.claim()
	}
}

func (t *turns) tick() {
	period := resendAfter
	// A fixed period may keep step with a link that flaps, so that every copy of a claim is lost.
	if waited := t.since(t.claimed); waited >= varyResendsAfter {
		period -= time.Duration(int(waited.Seconds())%3) * member.TickInterval
	}
	if t.since(t.resent) >= period {
		t.resent = t.now
		t.tell(t.Resend())
	}
	if t.Claims() > 0 && !t.holding() {
		t.trial.proven()
	}
}
