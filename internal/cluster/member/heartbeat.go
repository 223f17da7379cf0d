package member

import (
	"cmp"
	"time"
)

// A heartbeat shows a node that it still reaches the catalog, and brings the view and the epoch.
// At rest it is a read, which costs the catalog no fsync. It also writes the node's record when
// someone needs that:
//
//   - A node that cannot hear a peer reads all the records, to tell the dead from the cut off.
//     With that it leaves a request in the catalog, which the others find at their next heartbeat.
//     A node that is locked out of the view does the same, and those outside answer too.
//   - While commits are slow, only a write shows whether the catalog can take one.

const (
	heartbeatEvery = 500 * time.Millisecond
	keepWritingFor = 2 * time.Second
	// heartbeatTimeout is short, so that a lost heartbeat is soon sent again. But once one has taken that long, the catalog
	// may only be slow. Then for slowestKept each gets noCatalogAfter. The catalog's client adds to that if answers are slower still.
	heartbeatTimeout = time.Second
	// A catalog is called slow once so many answers in a row have each taken so long, or one heartbeatTimeout, and for slowCatalogFor after that.
	slowCatalogBeats, slowCatalogTakes, slowCatalogFor = 3, 100 * time.Millisecond, 30 * time.Second
	// It crawls once two in a row have taken heartbeatTimeout, until none has for slowestKept. Healthy peers then say for several
	// round trips on end that they are stuck. So each of ours counts against them for only this long. See also leftBehind.
	crawlingRoundTrip = 100 * time.Millisecond

	slowHeartbeat  = 400 * time.Millisecond
	stuckAfter     = 1200 * time.Millisecond // without an answer: we tell peers
	noCatalogAfter = 2500 * time.Millisecond // without an answer: we refuse writes

	// After trouble with the catalog, nodes find their way back to it at different times.
	// The first must not evict the rest.
	recoveryTakes = 4 * time.Second
)

// heartbeats is what a node knows of its own link to the catalog.
type heartbeats struct {
	state      request
	sent       time.Duration // the last one, or never if the next is due at once
	answered   time.Duration // when the last success came back
	took       time.Duration // its round trip
	usual      time.Duration // the quicker of the last two, since one may span a pause
	unanswered time.Duration // when the first one after that was sent, or never
	flowing    time.Duration // since when none has failed
	unstuck    time.Duration // when one last ended that had taken StuckAfter, or never
	returned   time.Duration // when it last answered after noCatalogAfter or more, or never
	prompt     time.Duration // since when each has also taken at most slowHeartbeat
	overran    time.Duration // when one last took heartbeatTimeout or more, or never
	slowBeats  int           // how many answers in a row have taken slowCatalogTakes
	slowUntil  time.Duration // the catalog is called slow until then
	crawlUntil time.Duration // and it crawls until then
	jitter     jitter        // of their round trips
	count      uint64
	view       uint64 // that the last one named
	vets       bool   // the last one does
	writes     bool   // the last one does

	request    int64 // the last request for records that it saw
	writeUntil time.Duration
}

func (m *Machine) stuck() bool {
	return max(m.tick.CatalogWait, m.tick.Late) >= StuckAfter || m.now-m.catalog.answered > stuckAfter+m.ownStarvation()
}

// ownStarvation is how much longer this node waits for the catalog, because it is short of CPU. It is
// generous, since giving up on a heartbeat too soon gains nothing. With the most that it can be, a node
// that has lost the catalog still answers every write within 5 s.
func (m *Machine) ownStarvation() time.Duration { return min(2*starvation(m.pace.Lag), freshFor) }

// catalogSilence is for how long a request has gone unanswered that a working catalog answers at once.
// A load would not do, since it may be slow only because it is large.
func (m *Machine) catalogSilence() time.Duration {
	return max(m.age(m.catalog.unanswered), m.tick.HungFor)
}

func (m *Machine) catalogIsWell() bool {
	return m.age(m.catalog.prompt) >= recoveryTakes && m.catalogSilence() <= slowHeartbeat
}

// storeIsWell matters for verdicts about the catalog. A peer that has been out of touch with that sends it no
// heartbeat until it has compared it with the store, so an outage of the store keeps that peer stuck.
func (m *Machine) storeIsWell() bool { return m.age(m.hasStore) >= recoveryTakes }

// heartbeatIfDue sends one early if its fate would tell whether a node has lost the catalog:
// this node, or one that it waits for.
func (m *Machine) heartbeatIfDue() {
	c, period := &m.catalog, heartbeatEvery
	if m.tick.CatalogWait >= TickInterval || m.anyPeer(func(p *peer) bool { return p.awaited || p.trouble.stuck != never }) {
		c.writeUntil = m.now + keepWritingFor
	}
	if m.tick.CatalogWait >= TickInterval || m.anyPeer(func(p *peer) bool { return m.mayHaveLostCatalog(p) && p.trouble.overtaken == never }) {
		period = min(m.spaced(TickInterval), period)
	}
	if m.due(c.sent, period) {
		m.heartbeat()
	}
}

func (m *Machine) heartbeatPatience() time.Duration {
	if m.now-m.catalog.overran < slowestKept {
		return noCatalogAfter + m.ownStarvation()
	}
	return heartbeatTimeout + m.ownStarvation()
}

// noteCatalogPace takes the round trip of a heartbeat, less what the node's own lack of CPU explains.
func (m *Machine) noteCatalogPace(took time.Duration, answered bool) {
	c := &m.catalog
	if took >= heartbeatTimeout {
		c.overran = m.now
	}
	if paused := c.sent < m.paused; paused || !answered {
		return
	}
	c.jitter.noteWait(m.now, took)
	if again := c.took >= heartbeatTimeout || m.now < c.crawlUntil; again && took >= heartbeatTimeout {
		c.crawlUntil = m.now + slowestKept
	}
	if took < slowCatalogTakes {
		c.slowBeats = 0
	} else if c.slowBeats++; c.slowBeats >= slowCatalogBeats || took >= heartbeatTimeout {
		c.slowUntil = m.now + slowCatalogFor
	}
}

func (m *Machine) heartbeat() {
	c := &m.catalog
	if c.state == inFlight {
		return
	}
	c.state, c.sent, c.count = inFlight, m.now, c.count+1
	c.view = m.view.ID
	m.mark(&c.unanswered, true)
	h := Heartbeat{Self: m.me.Incarnation, View: m.view.ID, ReadRecords: m.anyPeer(m.cannotHear), Timeout: m.heartbeatPatience()}
	// A node that joins at once has nothing to tell.
	outside := m.role == joining && m.view.ID != 0 && m.age(m.census.began) >= unheardAfter
	if outside {
		h.Self, h.ReadRecords = outsiderKey(m.me.Address), h.ReadRecords || m.isLockedOut()
	}
	if h.Self != 0 && (h.ReadRecords || m.now < c.writeUntil) {
		h.Record = m.record()
	}
	h.Vet = m.needsVetting() && !h.ReadRecords // which it must get even if it fails, to propose by itself and be told why
	c.vets = h.Vet
	c.writes = h.Record != nil || h.ReadRecords
	m.effects = append(m.effects, h)
}

func (m *Machine) onHeartbeatDone(e HeartbeatDone) {
	c := &m.catalog
	assert(c.state == inFlight, "a heartbeat is answered once")
	c.state = idle
	m.noteCatalogPace(m.now-c.sent-m.ownStarvation(), !e.Failed)
	if m.now-c.sent >= StuckAfter {
		c.unstuck = m.now
	}
	if e.Failed || m.now-c.sent > slowHeartbeat {
		c.prompt = m.now
	}
	for _, p := range m.peers {
		switch r, seen := e.Records[p.Incarnation], &p.record; {
		case e.Failed && c.unanswered == c.sent && seen.stillFor >= stillInDoubt:
			// One failure only stops the clock. On a catalog that stutters, no death could be proven otherwise.
			seen.since += m.now - c.sent
		case e.Records == nil:
			*seen = noRecord
		case seen.since == never || r.Count != seen.Count:
			*seen = seenRecord{HeartbeatRecord: r, since: m.now}
		default:
			seen.repeats, seen.stillFor = seen.repeats+1, c.sent-seen.since
		}
	}
	if e.Failed {
		c.sent, c.flowing, c.writeUntil = never, m.now, m.now+keepWritingFor
		return
	}
	// The cap keeps an outage of the catalog from counting against a peer.
	counts := 2 * heartbeatEvery
	if m.now < c.crawlUntil {
		counts = crawlingRoundTrip
	}
	for _, p := range m.peers {
		t := &p.trouble
		if t.stuck != never && !m.tick.NoStore {
			t.stuckAlone += min(m.now-max(c.answered, t.stuck), counts)
		}
		if t.reported != never {
			t.ownSilence = max(t.ownSilence, m.now-c.answered)
		}
		m.mark(&t.overtaken, t.reported != never && c.sent >= t.reported)
	}
	if m.age(c.answered) >= noCatalogAfter {
		c.returned = m.now
	}
	c.answered, c.unanswered = m.now, never
	c.usual = min(m.now-c.sent, cmp.Or(c.took, m.now-c.sent))
	m.pace.Catalog, m.pace.Wrote, c.took = min(m.now-c.sent, c.took), c.writes, m.now-c.sent
	if e.Records != nil && m.role == joining && c.view == m.view.ID {
		m.onRecords(e.Records)
	}
	if c.vets && e.View == nil {
		m.candidacy.vetted = c.view
	}
	if e.View != nil {
		m.adopt(*e.View)
		c.sent = never // no record was written
	} else if e.Request != c.request {
		if m.now >= c.writeUntil {
			c.sent = never
		}
		c.request, c.writeUntil = e.Request, m.now+keepWritingFor
	}
}
