package member

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// At rest a node pings three neighbours, and whoever its commits are waiting on. Silence, or a
// closed port, starts an indirect probe: the node pings everyone and asks whom they can hear.

const (
	pingEvery        = 300 * time.Millisecond
	pingAwaitedEvery = 200 * time.Millisecond

	probeAfter = 1100 * time.Millisecond // of silence from a peer that no write waits for
	probeTakes = 600 * time.Millisecond  // before the lack of an answer to a probe means anything
	// An urgent probe begins so long before the peer's allowance ends, which gives witnesses
	// the time to form a doubt of their own.
	urgentLead = doubtAfter + TickInterval
)

type probeState uint8

const (
	// atRest: there is no reason to doubt that this node hears a quorum.
	atRest probeState = iota
	// routine: a peer is silent or its port closed, and every member is being asked about it.
	routine
	// urgent: likewise, and writes have waited for a silent peer since the probe began. Whoever
	// takes over will wait for every member, so each now gets no more than its allowance.
	urgent
)

type indirectProbe struct {
	state probeState
	began time.Duration
	// counts is when the answers are first counted for a quorum. An urgent probe begins early, and
	// that must not make an overloaded node refuse writes any sooner.
	counts time.Duration
}

func (m *Machine) probing() bool { return m.probe.state != atRest }

// probeAge is 0 at rest.
func (m *Machine) probeAge() time.Duration {
	if !m.probing() {
		return 0
	}
	return m.now - m.probe.began
}

func (m *Machine) considerIndirectProbe() {
	cutOff := m.mayBeCutOff()
	needed, awaited := cutOff, false
	for _, p := range m.peers {
		// Every node sees a killed peer's port close. Its neighbours act first, which
		// nearly always spares the others their probes.
		closed := p.refused != never && (p.neighbour || m.age(p.refused) >= m.eased(pingEvery))
		// Likewise for a silent holder, which every writer waits on: one probe is enough.
		inHand, patience := m.now-p.accused < m.eased(pingEvery), probeAfter
		if inHand && !p.neighbour {
			patience *= 2
		}
		patience = max(patience, m.spaced(unheardAfter))
		needed = needed || closed || m.age(p.unanswered) >= patience || m.probing() && m.cannotHear(p)
		awaited = awaited || p.awaited && m.overdue(p) >= -urgentLead-TickInterval/2 && (m.probing() || !inHand)
	}
	switch {
	case m.me.Incarnation == 0 || !needed && !awaited:
		m.probe = indirectProbe{}
		return
	case !m.probing():
		m.probe = indirectProbe{state: routine, began: m.now, counts: m.now + probeTakes + m.crowding.slack/4}
		if !needed {
			m.probe.counts += probeAfter - doubtAfter
		}
		doubted := m.doubted()
		for _, p := range m.peers {
			m.ping(p, doubted)
		}
	}
	if cutOff {
		m.probe.counts = min(m.probe.counts, m.probe.began+probeTakes)
	}
	if awaited {
		m.probe.state = urgent
	}
}

func (m *Machine) pingDue() {
	everyone := m.role == joining || m.isolated != never || m.probing()
	doubted := m.doubted()
	for _, p := range m.peers {
		period := pingEvery
		switch {
		case m.probing() && m.probeAge() < probeAfter || m.mayHaveLostCatalog(p):
			period = TickInterval
		case p.awaited:
			period = pingAwaitedEvery
		}
		if everyone || p.awaited && !p.neighbour {
			period = m.spaced(period)
		}
		watched := p.neighbour || p.awaited || m.now < p.watchUntil || p.unanswered != never || p.trouble.stuck != never
		if (everyone || watched) && m.due(p.pinged, period) {
			m.ping(p, doubted)
		}
	}
}

func (m *Machine) ping(p *peer, doubted []table.Incarnation) {
	p.pinged = m.now
	m.mark(&p.unanswered, true)
	m.send(p.Address, Probe{Sent: m.now, Unheard: doubted})
}

func (m *Machine) send(address string, probe Probe) {
	probe.Process, probe.View, probe.Pace = m.me.Process, m.view.ID, m.pace
	probe.Stuck, probe.CatalogSilence = m.stuck(), min(m.catalogSilence(), m.now-m.woke)
	m.effects = append(m.effects, Send{Address: address, Probe: probe})
}

// doubted returns the peers that a probe asks about. Every ping must carry them, since each pong
// replaces the last one's testimony. Half a tick of slack keeps the first from asking about no one.
func (m *Machine) doubted() (list []table.Incarnation) {
	if m.role == joining {
		return m.lockedOutBy()
	}
	if !m.probing() {
		return nil
	}
	for _, p := range m.peers {
		if p.refused != never || p.unanswered != never && m.due(p.unanswered, m.eased(doubtAfter)) {
			list = append(list, p.Incarnation)
		}
	}
	return list
}

func (m *Machine) onProbe(address string, probe Probe) {
	if probe.View > m.view.ID && m.due(m.catalog.sent, TickInterval) {
		m.heartbeat()
	}
	p := m.byAddr[address]
	if p != nil {
		p.pace = probe.Pace.bounded()
		p.jitter.note(m.now, p.pace.Lag)
		p.catalogJitter.noteWait(m.now, p.pace.Catalog)
	}
	if probe.Application != nil {
		m.onApplication(address, probe)
		return
	}
	if !probe.Pong {
		m.answer(address, probe)
		return
	}
	m.onContactsPong(address, probe)
	if p == nil {
		return
	}
	// A pong to a ping from before we knew the member may come from its predecessor.
	if probe.Sent < p.known || probe.Sent <= p.heard || probe.Sent > p.pinged {
		return
	}
	if probe.Process != p.Process {
		p.replaced = true
		m.decide()
		return
	}
	m.onPong(p, probe)
	if m.mayHaveLostCatalog(p) {
		m.heartbeatIfDue()
	}
	if m.probing() && len(probe.Unheard) > 0 || m.mayHaveLostCatalog(p) {
		m.decide()
	}
}

// answer sends a pong, and starts watching the members that the ping asks about.
func (m *Machine) answer(address string, ping Probe) {
	pong := Probe{Pong: true, Sent: ping.Sent}
	for _, inc := range ping.Unheard {
		p := m.peer(inc)
		if p == nil {
			continue
		}
		p.watchUntil = m.now + probeAfter
		if m.due(p.pinged, TickInterval) && p.unanswered == never {
			m.ping(p, m.doubted())
		}
		if m.doubts(p) {
			pong.Unheard = append(pong.Unheard, inc)
		}
		// A node that misses many members may well be the one that is cut off, so we don't rely on it.
		// Nor on one outside, which evicts no one.
		if len(ping.Unheard) <= table.DefaultGroups && m.byAddr[address] != nil {
			p.accused = m.now
		}
	}
	m.send(address, pong)
}

func (m *Machine) onRefused(address string) {
	if p := m.byAddr[address]; p != nil && p.refused == never {
		p.refused = m.now
		m.considerIndirectProbe()
		m.decide()
	}
}

func (m *Machine) anyPeer(is func(*peer) bool) bool { return slices.ContainsFunc(m.peers, is) }
