package member

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	convictAfter = 900 * time.Millisecond // of silence, if half the members testify
	linkAfter    = 2200 * time.Millisecond
	resignAfter  = 2600 * time.Millisecond
	sidesAfter   = 4 * time.Second // of isolation: sides are compared by their heartbeat records
	disputesKept = 10 * time.Minute
	// starvedSilence is two thirds of the 5 s within which a cut-off node refuses writes. One third is for
	// the tick that sends a ping, one for the pong, and the last for the tick that misses it.
	starvedSilence = 3300 * time.Millisecond

	// A stuck peer that writes wait for gets stuckFor while our own heartbeats are prompt, and
	// sluggishStuckFor while they are slow. That still lets it repeat a swap whose reply was lost.
	stuckFor, sluggishStuckFor = time.Second, 2500 * time.Millisecond
	// When a stalled catalog wakes, it does not answer everyone in the same instant.
	overtakenFor = 200 * time.Millisecond
	// A catalog that crawls keeps no healthy peer waiting so many times longer than it has kept us.
	leftBehindFactor = 5

	// A peer is dead if its record stays the same for so long, and for so many heartbeats of
	// ours. The count matters when the catalog is slow. A living peer's changes within stillInDoubt.
	deadAfter, deadRepeats = 1800 * time.Millisecond, 4
	stillInDoubt           = 750 * time.Millisecond
)

type verdicts = map[table.Incarnation]Reason

// decide proposes the next view, if there is cause for one.
func (m *Machine) decide() {
	m.judgeIsolation()
	switch {
	case m.proposal == inFlight || m.role == left:
	case m.role == joining:
		m.tryJoin()
	case m.role == leaving:
		m.evict(verdicts{m.me.Incarnation: Drained})
	default:
		gone := m.convictions()
		if len(gone) == 0 && m.probing() {
			gone = m.resolveCut()
		}
		if m.spare(gone); len(gone) > 0 {
			m.evict(gone)
		} else {
			m.admitApplicants()
		}
	}
}

func (m *Machine) evict(gone verdicts) { m.propose(m.view.without(gone, m.me.Name), gone) }

func (m *Machine) propose(next View, gone verdicts) {
	assert(m.proposal == idle && next.ID == m.view.ID+1, "one proposal at a time, and only of the next view")
	p := Propose{Next: next}
	for _, member := range m.view.Members {
		if _, ok := gone[member.Incarnation]; ok {
			p.Removed = append(p.Removed, member.Incarnation)
		}
	}
	assert(len(p.Removed) == len(gone), "only members are evicted")
	m.proposal = inFlight
	m.effects = append(m.effects, p)
}

// reach is how many members this node hears, itself included. At rest there
// is no reason to doubt any.
func (m *Machine) reach() int {
	n := 1
	for _, p := range m.peers {
		if !m.probing() || m.hears(p) {
			n++
		}
	}
	return n
}

func (m *Machine) judgeIsolation() {
	// A probe that has only begun has not heard its answers yet.
	if m.isolated != never || m.probing() && m.now >= m.probe.counts || m.starvedAndUnanswered() {
		m.mark(&m.isolated, m.outnumbered())
	}
}

// starvedAndUnanswered reports whether a node has no time for a probe, each step of which would wait for one of its late ticks.
func (m *Machine) starvedAndUnanswered() bool {
	if m.role != serving || m.pace.Lag <= starvedAfter {
		return false
	}
	silent := 0
	for _, p := range m.peers {
		asked := p.neighbour || m.age(p.unanswered) >= starvedSilence/2
		if asked && m.now-max(p.heard, p.known) >= starvedSilence {
			silent++
		}
	}
	return 2*silent > len(m.view.Members)
}

// outnumbered reports whether this node hears fewer than half the members. A minority
// that evictions turn into a majority counts its pongs again: the older ones may be from
// before the very cut that caused those evictions.
func (m *Machine) outnumbered() bool {
	n := 1
	for _, p := range m.peers {
		if m.hears(p) && (m.isolated == never || p.heard >= m.shrunk) {
			n++
		}
	}
	return 2*n < len(m.view.Members)
}

// provenDead needs no witnesses, so even a node that hears no one may act on it. It is
// how the rest carry on when most nodes have died.
func (m *Machine) provenDead(p *peer) (Reason, bool) {
	if p.replaced {
		return Replaced, true
	}
	return NoHeartbeat, p.record.standsStill() && m.age(p.unanswered) >= convictAfter
}

// convictions lists the members that are dead, stuck, or unheard by half the cluster.
// In an even split both halves convict, and the catalog takes the first.
func (m *Machine) convictions() verdicts {
	var gone verdicts
	var anyStuck bool
	for _, p := range m.peers {
		reason, guilty := m.provenDead(p)
		switch {
		case guilty:
		case m.lostCatalog(p), m.leftBehind(p):
			reason, guilty = LostCatalog, true
		case m.cannotCommit(p):
			reason, guilty = CannotCommit, true
		case !m.probing():
		case p.refused != never:
			reason, guilty = PortClosed, m.halfCannotHear(p)
		case m.mayBeHeldUp(p):
		case m.probe.state == urgent && m.overdue(p) > 0, m.age(p.unanswered) >= convictAfter && m.probeAge() >= probeTakes:
			reason, guilty = Silent, m.halfCannotHear(p)
		}
		if guilty {
			if gone == nil {
				gone = verdicts{}
			}
			gone[p.Incarnation] = reason
			anyStuck = anyStuck || reason == CannotCommit
		}
	}
	// Each change of the view has the swaps in flight refused, so peers that hang together go together.
	for _, p := range m.peers {
		if anyStuck && gone[p.Incarnation] == "" && m.hears(p) && p.trouble.stuckAlone > stuckFor+m.catalogScatter(p) {
			gone[p.Incarnation] = CannotCommit
		}
	}
	return gone
}

// lostCatalog is the quick verdict on a peer that writes wait for. Its heartbeat or swap must still
// have been unanswered well after a later heartbeat of ours came back, which a blip of the catalog cannot cause.
// A lack of CPU can, so a starved peer is left to cannotCommit.
func (m *Machine) lostCatalog(p *peer) bool {
	t := &p.trouble
	return m.mayHaveLostCatalog(p) && m.starvation(p) == 0 && !m.jittery(p) && t.silence > m.catalogAllowance(p) &&
		t.overtaken != never && p.heard-t.overtaken >= overtakenFor
}

// leftBehind is lostCatalog for a catalog that crawls, where cannotCommit would take half a minute.
// All nodes are then stuck by turns, but only one that has lost the catalog gets no answer at all.
func (m *Machine) leftBehind(p *peer) bool {
	t := &p.trouble
	limit := leftBehindFactor * max(t.ownSilence, m.now-m.catalog.answered, heartbeatTimeout)
	return m.now < m.catalog.crawlUntil && !m.tick.NoStore && p.awaited && m.hears(p) && min(t.silence, m.age(t.reported)) >= limit
}

// cannotCommit asks only that our own heartbeats get through, however slowly and with whatever
// gaps, so a sluggish catalog protects no one, and nor do slow pongs.
// The better they do, the sooner writes stop waiting.
func (m *Machine) cannotCommit(p *peer) bool {
	switch t := &p.trouble; {
	case !m.answeredWithin(p, freshFor) || m.stuck() || m.mayBeRecovering(p) || m.starvesAsWeDo(p):
		return false
	case !p.awaited || !m.storeIsWell():
		return t.stuckAlone >= recoveryTakes
	case m.catalogIsWell():
		return m.age(t.stuck) >= stuckFor+m.starvation(p)+m.catalogScatter(p)
	case m.age(m.catalog.flowing) >= recoveryTakes:
		return t.stuckAlone >= sluggishStuckFor
	default:
		return t.stuckAlone >= recoveryTakes
	}
}

func (m *Machine) halfCannotHear(accused *peer) bool {
	witnesses := 1
	for _, p := range m.peers {
		if m.hears(p) && slices.Contains(p.unheard, accused.Incarnation) {
			witnesses++
		}
	}
	return 2*witnesses > len(m.view.Members) || 2*witnesses == len(m.view.Members) && !m.givesWay()
}

// givesWay reports whether this node should lose a tie. Without the store it could not write if it won.
func (m *Machine) givesWay() bool { return m.tick.NoStore || m.wonADispute() }

// wonADispute reports whether a node is out of the view because its link to us broke.
// Which end was at fault, no one could tell. But if we lose another link too, it is likely
// ours; and were we to win again, two nodes that reach each other would be locked out by
// one that reaches neither. For the same reason, two different losers count even if they are back,
// until the view has long lost no one.
func (m *Machine) wonADispute() bool {
	losers := map[string]bool{}
	for _, d := range m.view.Departures {
		if d.Reason == BrokenLink && d.By == m.me.Name {
			losers[d.Name] = true
		}
	}
	suspect := len(losers) > 1 && m.age(m.shrunk) < disputesKept
	for _, back := range m.view.Members {
		delete(losers, back.Name)
	}
	return suspect || len(losers) > 0
}

// mayWinAgainst reports whether this node may evict a peer for their link. It does not evict the same one
// again while another of its own links is poor, since the fault is then more likely here.
func (m *Machine) mayWinAgainst(other *peer) bool {
	again := slices.ContainsFunc(m.view.Departures, func(d Departure) bool {
		return d.Reason == BrokenLink && d.By == m.me.Name && d.Name == other.Name
	})
	return !m.givesWay() && !(again && m.anyPeer(func(p *peer) bool { return p != other && m.now-p.missed < forgiveAfter }))
}

// resolveCut deals with members that are alive and that too few others miss. Every pair of
// members must be able to talk, so someone has to go, and it should be as few as possible.
func (m *Machine) resolveCut() verdicts {
	var unheard []*peer
	var longest time.Duration
	for _, p := range m.peers {
		if m.cannotHear(p) {
			unheard = append(unheard, p)
			longest = max(longest, m.age(p.unanswered))
		}
	}
	resign := verdicts{m.me.Incarnation: SmallerSide}
	if m.isolated == never {
		switch {
		case m.now-m.join.fenced < forgiveAfter && len(unheard) == 1:
			// A node that has lately been out gives way, or the ends of a link that flaps would evict each other by turns.
			if longest >= resignAfter && m.probeAge() >= probeAfter && !m.undecided(unheard[0]) {
				return resign
			}
		case len(unheard) == 1 && m.onlyOurLink(unheard[0]) && m.mayWinAgainst(unheard[0]):
			return verdicts{unheard[0].Incarnation: BrokenLink}
		case m.probeAge() < probeAfter:
		case len(unheard) == 1 && longest >= linkAfter && m.mayWinAgainst(unheard[0]):
			return verdicts{unheard[0].Incarnation: BrokenLink}
		case longest >= resignAfter && !slices.ContainsFunc(unheard, m.undecided):
			return resign
		}
		return nil
	}
	if m.age(m.isolated) < sidesAfter || slices.ContainsFunc(unheard, m.undecided) {
		return nil
	}
	// No side has half the members. The largest goes on; a node alone is no side.
	reach, gone := m.reach(), verdicts{}
	for _, p := range unheard {
		if p.record.Reach > uint64(reach) {
			return resign
		}
		gone[p.Incarnation] = SmallerSide
	}
	if reach == 1 {
		// A peer that answers, however late, has no cause to evict us. But its writes wait for the link that we have lost.
		if len(unheard) > 0 && m.anyPeer(func(p *peer) bool { return p.record.Reach > 1 }) {
			return resign
		}
		return nil
	}
	return gone
}

// onlyOurLink is the quick verdict on a link that writes wait for. It comes a tick after the
// verdict on a silent peer would have, and only once everyone else has answered the probe.
// A busy node gives none. Its links are full, so two lost packets in a row are not rare, and a handover under such a load
// costs all writers more than the wait for linkAfter costs its own.
func (m *Machine) onlyOurLink(silent *peer) bool {
	return !m.tick.Busy && silent.awaited && silent.refused == never && m.overdue(silent) > TickInterval/2 && !m.mayBeHeldUp(silent) &&
		!m.anyPeer(func(p *peer) bool { return p != silent && (!m.hears(p) || p.heard-m.probe.began < doubtAfter) })
}

// undecided reports whether an unheard peer may yet prove to be dead, not cut off.
func (m *Machine) undecided(p *peer) bool {
	return p.record.Count == 0 || p.record.stillFor >= stillInDoubt || m.age(p.unanswered) < linkAfter
}
