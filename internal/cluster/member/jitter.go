package member

import "time"

// On a machine that other work crowds, most waits for a CPU are short, and now and then one lasts for a second. A node's
// Lag is an average over a few ticks, so it is often low again when the long wait comes. But shorter waits nearly always
// precede that one. So a node remembers them, for itself and for each peer, and gives no quick verdict while they recur.

const (
	// Waits recur once they have been seen over recursAfter, which one pause cannot cause, and until there has been none for jitterKept.
	recursAfter, jitterKept = 2 * time.Second, 30 * time.Second
	// jitteryAllowance is for how long a peer may then be silent. It is below linkAfter, so that a verdict still comes before a resignation.
	jitteryAllowance = 3 * answerWithin
	// jitteryRecovery takes the place of recoveryTakes. It leaves time to evict a peer that stays stuck, within the promised 15 s.
	jitteryRecovery = 2 * recoveryTakes
)

// jitter is the latest spell in which a node has kept waiting for a CPU.
type jitter struct{ began, latest time.Duration }

var noJitter = jitter{never, never}

func (j *jitter) note(now, lag time.Duration) {
	if starvation(lag) == 0 {
		return
	}
	if now-j.latest >= jitterKept {
		j.began = now
	}
	j.latest = now
}

func (j *jitter) recurs(now time.Duration) bool {
	return j.latest-j.began >= recursAfter && now-j.latest < jitterKept
}

// jittery reports whether either end of the exchanges with a peer may be held up at any moment.
func (m *Machine) jittery(p *peer) bool { return m.jitter.recurs(m.now) || p.jitter.recurs(m.now) }

// mayBeHeldUp reports whether jitter can explain a peer's silence so far.
func (m *Machine) mayBeHeldUp(p *peer) bool {
	return m.jittery(p) && m.age(p.unanswered) < jitteryAllowance
}

// mayBeRecovering reports whether jitter can explain that a peer is still stuck after an outage of the catalog. It must
// first compare that with the store, in many calls one after another, while the nodes that were quicker are already busy.
func (m *Machine) mayBeRecovering(p *peer) bool {
	return m.jittery(p) && m.now-m.catalog.returned < jitteryRecovery
}
