package member

import (
	"slices"
	"time"
)

const (
	firstProbation = 500 * time.Millisecond
	maxProbation   = 8 * time.Second // with the time to join, within the promised 15 s
	forgiveAfter   = time.Minute
	// A node that finds itself evicted so soon after it woke takes its pause for the reason.
	justWoken = 2 * time.Second
	// Members that are only silent now and then keep a node out for no longer than this.
	unsteadyFor = 4 * time.Second
	// A node flaps if it is evicted again before the cluster has had time to work with it: within
	// flapsWithin of its return, and so many round trips to the catalog.
	flapsWithin, flapRoundTrips = time.Second, 8
	flappingProbation           = 2 * time.Second
)

// admission is the state of getting into the view. Every claim waits for every member, so a
// node that joins while it cannot reach them all stalls the cluster. It joins only once
// it can; and each time it is evicted soon after the last, it must show that for longer.
type admission struct {
	reachable time.Duration // since when no member is unheard, or never
	mostly    time.Duration // since when it has heard at least half of them, or never
	lapsed    time.Duration // since when it has not, or never
	probation time.Duration
	fenced    time.Duration // when we last were, or never
	joined    time.Duration // when we last did, after that
	viewSeen  time.Duration // when the view last changed
	hungAlone bool          // a swap or load is still unanswered that was stuck while our heartbeats got through
	mayHang   bool          // the probation is for commits that hung
}

// noteHanging keeps the evidence for onFenced, which a stutter of the catalog just before the eviction would hide.
func (m *Machine) noteHanging() {
	alone := m.heartbeatsPassedFor() >= m.tick.CatalogWait && m.age(m.catalog.unanswered) <= slowHeartbeat
	m.join.hungAlone = m.tick.CatalogWait >= StuckAfter && (m.join.hungAlone || alone)
}

// heartbeatsPassedFor is for how long none has failed or been stuck. One that is patient can outlast a short cut, as the swap beside it does.
func (m *Machine) heartbeatsPassedFor() time.Duration {
	c := &m.catalog
	switch {
	case m.now < c.crawlUntil:
		return m.age(c.flowing)
	case m.age(c.unanswered) >= StuckAfter:
		return 0
	}
	return m.age(max(c.flowing, c.unstuck))
}

// onFenced sets the probation. A node that was only paused serves none, since its links were
// never in doubt. One whose commits hung while its heartbeats did not gets the longest at once,
// since no ping can show that it is cured. One that flaps must stay well for longer each time, whatever
// its trouble: each of its evictions and joins has the swaps in flight refused.
func (m *Machine) onFenced() {
	j := &m.join
	if m.now-j.fenced > forgiveAfter {
		j.probation = 0
	}
	hung := m.tick.CatalogWait >= StuckAfter || m.tick.HungFor-m.age(m.catalog.unanswered) > slowHeartbeat
	j.mayHang = j.hungAlone || hung && m.heartbeatsPassedFor() >= stuckAfter
	switch {
	case j.mayHang:
		j.probation = maxProbation
	case j.fenced != never && m.now-j.joined < flapsWithin+flapRoundTrips*m.catalog.usual:
		j.probation = min(max(2*j.probation, flappingProbation), maxProbation)
	case m.now-m.woke < justWoken:
		j.probation = 0
	default:
		j.probation = min(max(2*j.probation, firstProbation), maxProbation)
	}
	j.fenced, j.reachable, j.mostly = m.now, never, never
}

// tryJoin proposes a view with this node in it, and without the members proven dead:
// after a whole cluster has crashed there is no one else to remove them. A node whose side
// is the larger (see outside.go) also leaves out the members that cannot work with that side.
func (m *Machine) tryJoin() {
	dead := verdicts{}
	// A stutter of the catalog puts a join off, but restarts no probation: that may be longer than the time to the next.
	reachable, allHeard := m.now-m.catalog.answered <= m.eased(noCatalogAfter), true
	prompt := m.now-m.catalog.answered <= m.eased(stuckAfter)
	takeOver := prompt && m.mayTakeOver()
	for _, p := range m.peers {
		if reason, ok := m.provenDead(p); ok {
			dead[p.Incarnation] = reason
			continue
		}
		if takeOver && slices.Contains(m.census.displaced, p) {
			dead[p.Incarnation] = Outnumbered
			continue
		}
		reachable = reachable && !m.cannotHear(p)
		allHeard = allHeard && m.hears(p)
	}
	// The side is as of the last records. A member of it that has since fallen silent puts the takeover off.
	if takeOver && reachable {
		m.proposeToJoin(dead)
		return
	}
	m.mark(&m.join.reachable, reachable)
	// Probation protects the members' writes, so with none left who can write there is nothing to wait for.
	proven := reachable && allHeard && (len(dead) == len(m.peers) || m.aloneHasStore() || m.age(m.join.reachable) >= m.join.probation)
	if patient := m.waitedOutUnsteadyMembers(); !proven && !patient || !prompt {
		return
	}
	// The side that has taken over fills the view first. A node without the store would keep part of it out,
	// and count for nothing itself, so that another side would take over in turn.
	if m.tick.NoStore && m.view.tookOver() && m.now-m.join.viewSeen < largerFor+2*m.catalog.usual {
		return
	}
	// Each join has the swaps in flight refused, so on a slow catalog a run of them stops all writes.
	// Nodes that may well fail again leave time for a swap between one and the next. The view tells
	// of a node that keeps crashing, which remembers nothing itself.
	suspect := m.join.probation == maxProbation || m.view.evictionsOf(m.me.Name) > 1
	if suspect && m.now-m.join.viewSeen < slowestFactor*m.catalog.usual {
		return
	}
	if len(dead) > 0 || !m.apply() {
		m.proposeToJoin(dead)
	}
}

// aloneHasStore reports whether this node has the store, and every member has lately said that it has not.
func (m *Machine) aloneHasStore() bool {
	return m.age(m.hasStore) >= storeProvenAfter && !m.anyPeer(func(p *peer) bool {
		c := m.census.byAddr[p.Address]
		return c == nil || !m.recordOf(c).NoStore
	})
}

func (m *Machine) proposeToJoin(dead verdicts) {
	next := m.view.without(dead, m.me.Name)
	next.admit(m.me)
	m.propose(next, dead)
}

// waitedOutUnsteadyMembers reports whether this node has served its probation with half the members,
// and has lately had an answer from each of the rest. Members that flap or are slow, but not enough to
// be evicted, may never all be heard at one moment.
func (m *Machine) waitedOutUnsteadyMembers() bool {
	heard, allAnswer := 0, true
	for _, p := range m.peers {
		// A silence that a lack of CPU explains says nothing of the link, and must not start the count again.
		starved := m.eased(m.starvation(p))
		if p.refused == never && m.now-p.heard <= freshFor+starved && m.age(p.unanswered) < unheardAfter+starved {
			heard++
		}
		allAnswer = allAnswer && m.answeredWithin(p, unsteadyFor)
	}
	j, enough := &m.join, 2*heard >= len(m.peers) && m.now-m.catalog.answered <= m.eased(noCatalogAfter)
	// A silence that ended with an eviction was the members' fault, and the count goes on.
	if enough && (j.mostly == never || j.lapsed != never && m.shrunk < j.lapsed) {
		j.mostly = m.now
	}
	m.mark(&j.lapsed, !enough)
	return enough && allAnswer && m.age(j.mostly) >= max(j.probation, unsteadyFor)
}
