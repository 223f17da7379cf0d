// Package member decides who is alive, as a pure state machine.
//
// Nothing here is needed for safety. The only way to declare a death is to swap the view
// in the catalog, which fences the dead in the same step; a wrong eviction costs its
// victim a rejoin and nothing else. So the timings trade one kind of delay for another:
// a node that writes are waiting for is evicted in about 0.6 s, and any other at leisure.
//
// A node learns about its peers from pings (peer.go and probe.go) and from the catalog
// (heartbeat.go). verdict.go draws the conclusions, and join.go gets a node in.
// outside.go and sides.go give the view to a larger side that is locked out of it.
// crowding.go and sponsor.go keep a large cluster from being swamped by its own probes and joins.
// jitter.go puts the quick verdicts off on a machine that is crowded by other work.
// slow.go tells a node that it is alive, but should leave the work to others. host.go does so if its host withholds CPU.
// behind.go tells it to send clients elsewhere.
package member

import (
	"math"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// TickInterval is how often the machine needs a Tick.
const TickInterval = 100 * time.Millisecond

// StuckAfter is longer than a working catalog ever takes for a swap or a load.
const StuckAfter = 1500 * time.Millisecond

const (
	// A gap between events means that this process did not run, and that the silence it measured
	// was its own. A short one restarts the count for quick verdicts, and a long one every count.
	shortGap, longGap = 250 * time.Millisecond, 700 * time.Millisecond

	never = time.Duration(math.MinInt64 / 2)
)

// role is what a node is trying to do about its own place in the view.
type role uint8

const (
	// joining: it has no incarnation. It pings every member, and proposes no view without itself.
	joining role = iota
	// serving: it is in the newest view that it knows. Only now does it evict on peers' testimony.
	serving
	// leaving: it is in that view, and proposes nothing but its own removal.
	leaving
	// left: it has no incarnation, and proposes nothing. This is final, unless an old proposal lands.
	left
)

// roleOf returns the role of a node that is in the view or not, and has been asked to leave or not.
func roleOf(inView, toLeave bool) role {
	switch {
	case inView && toLeave:
		return leaving
	case inView:
		return serving
	case toLeave:
		return left
	}
	return joining
}

// request is the state of a kind of call to the catalog, of which a node makes one at a time.
type request uint8

const (
	// idle: none is waiting for its answer, though an earlier one that failed may yet land.
	idle request = iota
	// inFlight: exactly one answer is on its way.
	inFlight
)

// Machine is one process's membership, across all its incarnations.
type Machine struct {
	me     Member // Incarnation is 0 while no member
	role   role
	view   View
	peers  []*peer // the view's other members, in its order
	byAddr map[string]*peer
	census census
	status Status

	now     time.Duration
	woke    time.Duration // when the last gap between events ended, or never
	paused  time.Duration // likewise for the last long one
	effects []Effect

	probe    indirectProbe
	isolated time.Duration // since when it has had no quorum of its peers, or never
	shrunk   time.Duration // when the view last lost a member

	tick       Tick          // the last one
	hasStore   time.Duration // since when, or never
	catalog    heartbeats
	proposal   request
	join       admission
	candidacy  candidacy
	applicants applicants
	crowding   crowding
	pace       Pace
	jitter     jitter
	queueing   queueing
	behindFor  time.Duration // rises at each tick at which it is slower than its peers, and falls at every other
	starvedFor time.Duration // see judgeLag
	host       hostState
	usualLag   time.Duration // like pace.Lag, but over several seconds
	slowUntil  time.Duration
}

// New returns a machine that will join as me, which has no incarnation yet.
func New(me Member, now time.Duration) *Machine {
	return &Machine{
		me: me, now: now, woke: never, paused: never, isolated: never, hasStore: never, census: newCensus(),
		catalog:   heartbeats{sent: never, answered: never, unanswered: never, overran: never, unstuck: never, returned: never, slowUntil: never, crawlUntil: never, flowing: now, prompt: now, jitter: noJitter},
		join:      admission{reachable: never, mostly: never, lapsed: never, fenced: never},
		candidacy: candidacy{applied: never},
		slowUntil: never, jitter: noJitter,
	}
}

// Step advances the machine to now, a monotonic time. The effects are valid until the next call.
func (m *Machine) Step(now time.Duration, event Event) []Effect {
	m.effects = m.effects[:0]
	gap := now - m.now
	if m.now = now; gap > shortGap {
		m.woke = now
	}
	if gap > m.eased(longGap) {
		m.forgetSilence()
	}
	switch e := event.(type) {
	case Tick:
		m.onTick(e)
	case Received:
		m.onProbe(e.Address, e.Probe)
	case Refused:
		m.onRefused(e.Address)
	case ViewSeen:
		m.adopt(e.View)
	case HeartbeatDone:
		overdue := now-m.catalog.sent >= heartbeatTimeout
		vetting := m.needsVetting()
		m.onHeartbeatDone(e)
		if vetting && !m.needsVetting() {
			m.decide()
		}
		if overdue { // On a starved node the next tick may be long in coming.
			m.heartbeat()
		}
	case Proposed:
		assert(m.proposal == inFlight, "a proposal is answered once")
		m.proposal = idle
		if e.View != nil {
			m.candidacy.raced = m.role == joining
			m.adopt(*e.View)
		}
	case Leave:
		m.role = roleOf(m.me.Incarnation != 0, true)
		m.decide()
	}
	m.check()
	m.report()
	return m.effects
}

func (m *Machine) onTick(t Tick) {
	m.tick = t
	m.mark(&m.hasStore, !t.NoStore)
	m.noteHanging()
	m.lookAround()
	m.measure(t.Late)
	m.judgeCrowding()
	m.judgePace()
	for _, p := range m.peers {
		_, p.awaited = slices.BinarySearch(t.Awaited, p.Incarnation)
	}
	for _, inc := range t.Watched {
		if p := m.peer(inc); p != nil {
			p.watchUntil = max(p.watchUntil, m.now+pingEvery)
		}
	}
	m.heartbeatIfDue()
	m.considerIndirectProbe()
	m.pingDue()
	m.decide()
}

// due allows half a tick of slack, so that a period of three ticks doesn't become four.
func (m *Machine) due(last, period time.Duration) bool { return m.now-last >= period-TickInterval/2 }

// age is the time since t, which is 0 for never.
func (m *Machine) age(t time.Duration) time.Duration {
	if t == never {
		return 0
	}
	return m.now - t
}

// mark keeps *since at the time when the condition began to hold, or at never.
func (m *Machine) mark(since *time.Duration, holds bool) {
	if !holds {
		*since = never
	} else if *since == never {
		*since = m.now
	}
}

func (m *Machine) forgetSilence() {
	for _, p := range m.peers {
		p.trouble, p.record = noTrouble, noRecord
		// A gap excuses a silence only once, or a node with one gap after another would never find that it is cut off.
		if !p.excused {
			p.excused, p.unanswered = p.unanswered != never, never
		}
	}
	m.probe, m.catalog.flowing, m.catalog.prompt, m.join.reachable = indirectProbe{}, m.now, m.now, never
	m.join.mostly, m.census.lockedOut, m.census.larger = never, never, never
	m.hasStore, m.paused = never, m.now // Like one that keeps restarting, a node that keeps pausing counts for no side.
}

// adopt moves to a newer view, keeping what was observed of the members that stay.
func (m *Machine) adopt(v View) {
	if v.ID <= m.view.ID {
		return
	}
	was, at := m.me.Incarnation, -1
	m.me.Incarnation = 0
	peers := make([]*peer, 0, len(v.Members))
	byAddr := make(map[string]*peer, len(v.Members))
	for i, member := range v.Members {
		if member.Process == m.me.Process {
			m.me.Incarnation, at = member.Incarnation, i
			continue
		}
		p := m.peer(member.Incarnation)
		if p == nil {
			p = m.newPeer(member)
		}
		p.neighbour = false
		peers = append(peers, p)
		byAddr[p.Address] = p
	}
	if len(v.Members) < len(m.view.Members)+int(v.Issued-m.view.Issued) {
		m.shrunk = m.now
	}
	m.join.viewSeen, m.candidacy.applied, m.applicants = m.now, never, applicants{}
	m.view, m.peers, m.byAddr, m.role = v, peers, byAddr, roleOf(m.me.Incarnation != 0, m.role >= leaving)
	if n := len(peers); at >= 0 && n > 0 {
		for _, step := range []int{-1, 0, 1} { // the one before us in the ring, and the two after
			peers[(at+step+n)%n].neighbour = true
		}
	}
	if was != 0 && was != m.me.Incarnation {
		m.probe, m.isolated = indirectProbe{}, never
		m.onFenced()
	}
	switch tookOver := v.tookOver(); {
	case m.me.Incarnation == 0:
		if was == 0 && tookOver {
			m.join.probation = 0 // our side has taken over, and must fill the view before the other counts itself
		}
		m.candidacy.raced = m.candidacy.raced || v.followsRestart()
		m.pingDue()
	case was == 0:
		m.census, m.join.joined, m.candidacy = newCensus(), m.now, candidacy{applied: never}
		// Our proposal may have landed late, long after a cut that we have been watching.
		m.considerIndirectProbe()
		if tookOver { // We were cut off until now, and still are unless our side answers afresh.
			m.isolated = m.now
			for _, p := range m.peers {
				m.ping(p, m.doubted())
			}
		}
		m.mark(&m.isolated, (tookOver || m.probing()) && m.outnumbered())
	}
}

func (m *Machine) peer(inc table.Incarnation) *peer {
	if member, ok := m.view.Find(inc); ok {
		if p := m.byAddr[member.Address]; p != nil && p.Incarnation == inc {
			return p
		}
	}
	return nil
}

// check asserts what holds after every step.
func (m *Machine) check() {
	inView := m.me.Incarnation != 0
	assert(inView == (m.role == serving || m.role == leaving), "the role follows the view")
	assert(inView || !m.probing() && m.isolated == never, "only a member probes, or is isolated")
	assert(m.catalog.state == idle || m.catalog.unanswered != never, "a heartbeat in flight counts as unanswered")
}

func assert(holds bool, invariant string) {
	if !holds {
		panic("member: broken invariant: " + invariant)
	}
}

func (m *Machine) report() {
	s := Status{
		Self: m.me.Incarnation, View: m.view,
		Isolated: m.isolated != never, NoCatalog: m.now-m.catalog.answered > noCatalogAfter+m.ownStarvation(),
		Slow: m.isSlow(), Starved: m.starvedFor >= slowAfter, BadHost: m.host.bad, SlowCatalog: m.now < m.catalog.slowUntil,
	}
	s.Diverting, s.Contended = m.queueing.diverting, m.host.contended
	s.MayHang = m.join.mayHang && m.now-m.join.fenced < forgiveAfter
	old := m.status
	if s.View.ID != old.View.ID || s.Isolated != old.Isolated || s.NoCatalog != old.NoCatalog || s.Slow != old.Slow || s.MayHang != old.MayHang ||
		s.SlowCatalog != old.SlowCatalog || s.Starved != old.Starved || s.BadHost != old.BadHost || s.Diverting != old.Diverting || s.Contended != old.Contended {
		m.status = s
		m.effects = append(m.effects, Changed{Status: s})
	}
}
