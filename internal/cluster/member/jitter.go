package member

import "time"

// On a machine that other work crowds, most waits for a CPU are short, and now and then one is several times as long. A node's
// Lag is an average over a few ticks, so it is often low again when the long wait comes. But shorter waits nearly always
// precede that one. So a node remembers the worst of them, for itself and for each peer, and while they recur a verdict waits in proportion.

const (
	// Waits recur once they have been seen over recursAfter, which one pause cannot cause, and until there has been none for jitterKept.
	recursAfter, jitterKept = 2 * time.Second, 30 * time.Second
	// A peer may then be silent for jitterFactor times the worst Lag. That is five times one wait, of which a Lag shows a quarter.
	jitterFactor = 20
	// jitteryAllowance is the most that this comes to. It is below linkAfter, so that a verdict still comes before a resignation.
	jitteryAllowance = 3 * answerWithin
	// jitteryRecovery takes the place of recoveryTakes. It leaves time to evict a peer that stays stuck, within the promised 15 s.
	jitteryRecovery = 2 * recoveryTakes
	// longestScatter does so too. It bounds the like allowance for heartbeats that keep taking over 100 ms.
	longestScatter = 2500 * time.Millisecond
	// starvedStuckFor does so too. It is the longest that a peer may be stuck while both ends are starved.
	starvedStuckFor = 10 * time.Second
)

// jitter is the latest spell in which a node has kept waiting for a CPU.
type jitter struct {
	began, latest time.Duration
	// worst has the highest Lag since turned, and that of the jitterKept before. So a spell that goes on forgets its worst moments.
	worst  [2]time.Duration
	turned time.Duration
}

var noJitter = jitter{began: never, latest: never}

func (j *jitter) note(now, lag time.Duration) {
	if starvation(lag) == 0 {
		return
	}
	if now-j.latest >= jitterKept {
		*j = jitter{began: now, turned: now}
	} else if now-j.turned >= jitterKept {
		j.worst, j.turned = [2]time.Duration{0, j.worst[0]}, now
	}
	j.latest, j.worst[0] = now, max(j.worst[0], lag)
}

// noteWait takes one wait, such as a round trip, in place of an average.
func (j *jitter) noteWait(now, wait time.Duration) { j.note(now, wait/4) }

func (j *jitter) isFresh(now time.Duration) bool { return now-j.latest < recursAfter }

// lag is the worst recent Lag, or 0 unless waits recur.
func (j *jitter) lag(now time.Duration) time.Duration {
	if j.latest-j.began < recursAfter || now-j.latest >= jitterKept {
		return 0
	}
	return max(j.worst[0], j.worst[1])
}

// jitterWith is the worse jitter of the two ends of the exchanges with a peer.
// If this node has just begun to lag, the peer may have too, and there is no telling yet how long the waits will get.
func (m *Machine) jitterWith(p *peer) time.Duration {
	worst := max(m.jitter.lag(m.now), p.jitter.lag(m.now))
	if worst == 0 && m.jitter.isFresh(m.now) {
		return jitteryAllowance / jitterFactor
	}
	return worst
}

// jittery reports whether either end may be held up at any moment.
func (m *Machine) jittery(p *peer) bool { return m.jitterWith(p) > 0 }

// mayBeHeldUp reports whether jitter can explain a peer's silence so far.
func (m *Machine) mayBeHeldUp(p *peer) bool {
	return m.age(p.unanswered) < min(jitterFactor*m.jitterWith(p), jitteryAllowance)
}

// catalogScatter is how much longer a peer may wait for a busy catalog. Its answers scatter too, and one of ours that is prompt says little about the peer's.
func (m *Machine) catalogScatter(p *peer) time.Duration {
	return min(jitterFactor*max(m.catalog.jitter.lag(m.now), p.catalogJitter.lag(m.now)), longestScatter)
}

// starvesAsWeDo reports whether a stuck peer may only be as short of CPU as this node is, as when all have one CPU limit and too much load.
// Its roles would then go to a node that is no better off, and its return would cost everyone more.
func (m *Machine) starvesAsWeDo(p *peer) bool {
	both := min(m.jitter.lag(m.now), p.jitter.lag(m.now))
	return both > starvedAfter && m.age(p.trouble.stuck) < min(jitterFactor*both, starvedStuckFor)
}

// mayBeRecovering reports whether jitter can explain that a peer is still stuck after an outage of the catalog. It must
// first compare that with the store, in many calls one after another, while the nodes that were quicker are already busy.
func (m *Machine) mayBeRecovering(p *peer) bool {
	return m.jittery(p) && m.now-m.catalog.returned < jitteryRecovery
}
