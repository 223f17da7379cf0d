package member

import "time"

const (
	firstProbation = 500 * time.Millisecond
	maxProbation   = 8 * time.Second // with the time to join, within the promised 15 s
	forgiveAfter   = time.Minute
	// A node that finds itself evicted so soon after it woke takes its pause for the reason.
	justWoken = 2 * time.Second
)

// admission is the state of getting into the view. Every claim waits for every member, so a
// node that joins while it cannot reach them all stalls the cluster. It joins only once
// it can; and each time it is evicted soon after the last, it must show that for longer.
type admission struct {
	reachable time.Duration // since when no member is unheard, or never
	probation time.Duration
	fenced    time.Duration // when we last were, or never
	viewSeen  time.Duration // when the view last changed
	// tookFrom is the size of the view that we last took over, until ours has outgrown it.
	tookFrom int
	took     time.Duration
}

// onFenced sets the probation. A node that was only paused serves none, since its links were
// never in doubt. One whose commits hung while its heartbeats did not gets the longest at once,
// since no ping can show that it is cured.
func (m *Machine) onFenced() {
	j := &m.join
	if m.now-j.fenced > forgiveAfter {
		j.probation = 0
	}
	hung := m.tick.CatalogWait >= StuckAfter || m.tick.HungFor-m.age(m.catalog.unanswered) > slowHeartbeat
	switch {
	case hung && m.age(m.catalog.flowing) >= stuckAfter:
		j.probation = maxProbation
	case m.now-m.woke < justWoken:
		j.probation = 0
	default:
		j.probation = min(max(2*j.probation, firstProbation), maxProbation)
	}
	j.fenced, j.reachable = m.now, never
}

// tryJoin proposes a view with this node in it, and without the members proven dead:
// after a whole cluster has crashed there is no one else to remove them. A node that
// outnumbers the view (see outside.go) leaves out all the members, and serves no probation.
func (m *Machine) tryJoin() {
	dead := verdicts{}
	reachable, allHeard := m.now-m.catalog.answered <= stuckAfter, true
	takeOver := reachable && m.outnumbersView()
	for _, p := range m.peers {
		if reason, ok := m.provenDead(p); ok {
			dead[p.Incarnation] = reason
			continue
		}
		if takeOver {
			dead[p.Incarnation] = Outnumbered
			continue
		}
		reachable = reachable && !m.cannotHear(p)
		allHeard = allHeard && m.hears(p)
	}
	m.mark(&m.join.reachable, reachable)
	// Probation protects the members, so with none left there is nothing to wait for.
	if !reachable || !allHeard || len(dead) < len(m.peers) && m.age(m.join.reachable) < m.join.probation {
		return
	}
	// Each join has the swaps in flight refused, so on a slow catalog a run of them stops all writes.
	// Nodes that may well still hang leave time for a swap between one and the next.
	if m.join.probation == maxProbation && m.now-m.join.viewSeen < slowestFactor*m.pace.Catalog {
		return
	}
	next := m.view.without(dead, m.me.Name)
	next.admit(m.me)
	m.propose(next, dead)
}
