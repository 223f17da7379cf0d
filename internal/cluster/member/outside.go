package member

import (
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A node joins only if it hears every member, and members count only each other. So evictions that
// are each right can add up to a view that is wrong, and that locks most of the healthy nodes out.
// One rule ends every such state:
//
//	A side is a set of nodes that have the store and the catalog, and all hear each other in time.
//	A node that is locked out replaces the view if its side is larger than any that the view allows.
//
// It learns the sides from the heartbeat records, which it asks everyone to write. A member's says
// whom it misses, and that of a node outside says where it is and whom it hears. Every takeover
// makes the view's best side larger, so while the faults stay the same they come to an end.
//
// A takeover is a change of the view like any other, and fences those that it removes. One that
// rests on wrong or old records costs time, and nothing else.

const (
	// A link counts once its pongs have come in time for so long.
	steadyAfter = pingEvery
	// recordLasts is how long a record that does not change is believed.
	recordLasts = 3 * time.Second
	// A side must stay the larger for so long, and for two round trips to the catalog, in which old records are replaced.
	largerFor = time.Second
	// After an outage, nodes get the store back at different times. The first must not displace the rest.
	storeProvenAfter = 3 * time.Second

	maxContacts = 1024
	// maxAskedAbout bounds the pings that one node outside can cause.
	maxAskedAbout = 8
)

// NodeID stands for a peer address in heartbeat records. It stays the same as a node joins and leaves.
type NodeID uint32

func idOf(address string) NodeID { return NodeID(table.Checksum([]byte(address))) }

// outsiderKey is what a node without an incarnation stores its record under. It is above every
// incarnation, and a restart at the same address reuses it.
func outsiderKey(address string) table.Incarnation { return 1<<62 | table.Incarnation(idOf(address)) }

// census is what a joining node knows of all the others. A member keeps none.
type census struct {
	contacts []*contact
	byAddr   map[string]*contact

	began     time.Duration // when the node was first outside, or never
	lockedOut time.Duration // since when some member has not answered in time, or never
	larger    time.Duration // since when its side has been the larger, or never
	// displaced is the members that cannot work with that side, as of the view with the ID view.
	displaced []*peer
	view      uint64
}

func newCensus() census {
	return census{byAddr: map[string]*contact{}, began: never, lockedOut: never, larger: never}
}

// contact is another node, in the view or not.
type contact struct {
	address       string
	id            NodeID
	pinged, heard time.Duration
	steady        time.Duration   // since when its pongs have come in time, or never
	record        HeartbeatRecord // the last that it had. A change of the view may clear the stored one.
	changed       time.Duration   // when that was new, or never
}

// contact returns nil if there is no room for another.
func (m *Machine) contact(address string) *contact {
	c := m.census.byAddr[address]
	if c == nil && address != m.me.Address && (len(m.census.contacts) < maxContacts || m.byAddr[address] != nil) {
		c = &contact{address: address, id: idOf(address), pinged: never, heard: never, steady: never, changed: never}
		m.census.contacts, m.census.byAddr[address] = append(m.census.contacts, c), c
	}
	return c
}

// inTime allows for the longer time between the pings of a crowded node, besides that for the pong.
func (m *Machine) inTime(c *contact) bool {
	return c != nil && m.now-c.heard <= m.eased(m.spaced(freshFor)) && c.steady != never
}

func (m *Machine) linked(c *contact) bool { return m.inTime(c) && m.age(c.steady) >= steadyAfter }

// isMember is false at the address of a dead member, where its successor may be waiting outside.
func (m *Machine) isMember(address string) bool {
	p := m.byAddr[address]
	if p == nil {
		return false
	}
	_, dead := m.provenDead(p)
	return !dead
}

// runsOutside reports whether c has lately said that it is trying to join.
func (m *Machine) runsOutside(c *contact) bool {
	return !m.isMember(c.address) && c.record.Address != "" && m.now-c.changed <= m.eased(recordLasts)
}

func (m *Machine) isLockedOut() bool { return m.age(m.census.lockedOut) >= m.eased(unheardAfter) }

// lockedOutBy returns the members that keep this node out, if they are few. Its pings ask about them, so that the others
// try their own links to them. A broken link that nothing uses would otherwise count for the view for ever.
func (m *Machine) lockedOutBy() (list []table.Incarnation) {
	if m.age(m.census.lockedOut) < m.eased(probeAfter) {
		return nil
	}
	for _, p := range m.peers {
		if !m.inTime(m.census.byAddr[p.Address]) {
			list = append(list, p.Incarnation)
		}
	}
	if len(list) > maxAskedAbout {
		return nil
	}
	return list
}

// onContactsPong does not count a node outside that is stuck, since it could not follow us into the view.
// But one that is starved of CPU says so by turns, and would never count for long enough.
func (m *Machine) onContactsPong(address string, pong Probe) {
	c, member := m.census.byAddr[address], m.isMember(address)
	if member && m.role == joining {
		c = m.contact(address)
	}
	if c == nil || pong.Sent <= c.heard || pong.Sent > m.now {
		return
	}
	if !m.inTime(c) {
		c.steady = never
	}
	c.heard = pong.Sent
	mayFollow := member || !pong.Stuck || pong.Pace.Lag > starvedAfter
	m.mark(&c.steady, m.now-pong.Sent < m.eased(unheardAfter) && mayFollow)
}

// lookAround notes whether this node is locked out, and if so pings the others outside. pingDue pings the members.
func (m *Machine) lookAround() {
	if m.role != joining {
		return
	}
	m.mark(&m.census.began, true)
	m.mark(&m.census.lockedOut, m.anyPeer(func(p *peer) bool { return !m.inTime(m.census.byAddr[p.Address]) }))
	if !m.isLockedOut() {
		m.census.larger = never
		return
	}
	for _, c := range m.census.contacts {
		if m.runsOutside(c) && m.due(c.pinged, m.spaced(pingEvery)) {
			c.pinged = m.now
			m.send(c.address, Probe{Sent: m.now})
		}
	}
}

// record returns what this node says of itself in the catalog.
func (m *Machine) record() *HeartbeatRecord {
	r := &HeartbeatRecord{Count: m.catalog.count}
	if m.me.Incarnation == 0 {
		// One whose heartbeats land but are never answered in time cannot join, and must count for no side either.
		r.Address, r.NoStore = m.me.Address, m.age(m.hasStore) < storeProvenAfter || m.now-m.catalog.answered > m.eased(noCatalogAfter)
		for _, c := range m.census.contacts {
			if m.linked(c) {
				r.Hears = append(r.Hears, c.id)
			}
		}
		return r
	}
	// A member that keeps pausing would count for the view by this record, and for another side only while it answers.
	r.Reach, r.NoStore = uint64(m.reach()), m.tick.NoStore || m.now-m.paused < storeProvenAfter
	for _, p := range m.peers {
		late := min(p.took, p.tookBefore) >= m.eased(unheardAfter) && m.answeredWithin(p, freshFor)
		// A link that is down for moments starts no probe. A lack of CPU may look the same.
		flaps := m.now-p.flapped < slowestKept && !m.jittery(p) && m.crowding.slack == 0
		if late || flaps || m.probing() && m.cannotHear(p) {
			r.Misses = append(r.Misses, idOf(p.Address))
		}
	}
	return r
}

// onRecords takes all the records, as of the view that this node has.
func (m *Machine) onRecords(records map[table.Incarnation]HeartbeatRecord) {
	var outside []HeartbeatRecord
	for _, r := range records {
		if r.Address != "" && !m.isMember(r.Address) {
			outside = append(outside, r)
		}
	}
	slices.SortFunc(outside, func(a, b HeartbeatRecord) int { return strings.Compare(a.Address, b.Address) })
	listed := map[*contact]bool{}
	note := func(address string, r HeartbeatRecord) {
		c := m.contact(address)
		if listed[c] = true; c != nil && r.Count != 0 && r.Count != c.record.Count {
			c.record, c.changed = r, m.now
		}
	}
	for _, p := range m.peers {
		if m.isMember(p.Address) {
			note(p.Address, records[p.Incarnation])
		}
	}
	for _, r := range outside {
		note(r.Address, r)
	}
	m.census.contacts = slices.DeleteFunc(m.census.contacts, func(c *contact) bool {
		gone := !listed[c] && !m.runsOutside(c)
		if gone {
			delete(m.census.byAddr, c.address)
		}
		return gone
	})
	m.census.displaced, m.census.view = m.compareSides(), m.view.ID
	m.mark(&m.census.larger, len(m.census.displaced) > 0)
}

// mayTakeOver reports whether this node should now replace the members in census.displaced. One whose
// commits may still hang leaves that to the others of its side, until its probation would be over.
func (m *Machine) mayTakeOver() bool {
	c, j := &m.census, &m.join
	return c.view == m.view.ID && m.age(c.lockedOut) >= max(linkAfter, m.reprieve()) && m.age(c.larger) >= largerFor+2*m.catalog.usual &&
		(!j.mayHang || m.now-j.fenced >= j.probation) && !m.keptOutByCrowding()
}
