package member

import (
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A node that doubts a peer pings every member, and so does one that is joining. In a large cluster that is short
// of CPU, those pings make more pongs late, which starts more probes and evicts more nodes, who then all join again.
//
// So when most of a node's pongs come late, it takes the whole cluster to be crowded, and gives every exchange some slack.
// It pings less often, believes a pong for longer, doubts later, and leaves time between evictions. A verdict still
// takes half the members. One late peer causes no slack, and nor does a silent one.

const (
	// crowdedAfter is the usual wait from which there is slack, and slackFactor how quickly that grows.
	crowdedAfter, slackFactor = 50 * time.Millisecond, 8
	// With maxSlack, a node that is cut off still refuses writes within 5 s, and a dead one is evicted within 15 s.
	maxSlack = 2 * time.Second
	// The pings of up to fewPeers are no load. Each further peer allows for slackPerPeer.
	fewPeers, slackPerPeer = 12, 100 * time.Millisecond
	// A node whose own ticks are later than starvedAfter has slack however few its peers are.
	starvedAfter = 200 * time.Millisecond
	// Slack shrinks by slackFades at each tick. It must outlast the relief that it brings.
	slackFades = TickInterval / 10
)

// crowding is how late the pongs of all peers have lately been.
type crowding struct {
	roundTrips [9]time.Duration // a ring
	pongs      int
	slack      time.Duration
}

func (c *crowding) note(roundTrip time.Duration) {
	c.roundTrips[c.pongs%len(c.roundTrips)] = roundTrip
	c.pongs++
}

// judgeCrowding also goes by the node's own wait for a CPU, which shows sooner than late pongs do.
func (m *Machine) judgeCrowding() {
	c, sorted := &m.crowding, m.crowding.roundTrips
	slices.Sort(sorted[:])
	usual := max(sorted[len(sorted)/2], m.pace.Lag)
	limit := min(max(time.Duration(len(m.peers)-fewPeers)*slackPerPeer, slackFactor*(m.pace.Lag-starvedAfter)), maxSlack)
	c.slack = max(min(slackFactor*(usual-crowdedAfter), limit), c.slack-slackFades, 0)
}

// eased is a time limit for an exchange with a peer, with the slack.
func (m *Machine) eased(limit time.Duration) time.Duration { return limit + m.crowding.slack }

// spaced is a period of pings. It gets half the slack, and leaves the rest for the pong.
func (m *Machine) spaced(period time.Duration) time.Duration { return period + m.crowding.slack/2 }

// mayBeCutOff reports whether half of the peers that a crowded node samples are silent. Its probe then gets no slack,
// since a node that is cut off must answer its writes within 5 s. That probe evicts no one sooner.
func (m *Machine) mayBeCutOff() bool {
	silent := 0
	for p := range m.sample {
		if m.age(p.unanswered) >= probeAfter {
			silent++
		}
	}
	return m.crowding.slack > 0 && silent > 0 && 2*silent >= min(sampledPeers, len(m.peers))
}

// keptOutByCrowding reports whether half the members answer this node, however late. Their records may then be
// too late to count, but to take the view from them would only make them all join again.
func (m *Machine) keptOutByCrowding() bool {
	answering := 0
	for _, p := range m.peers {
		if m.answeredWithin(p, m.reprieve()) {
			answering++
		}
	}
	return m.crowding.slack > 0 && 2*answering >= len(m.peers) && len(m.census.contacts) < 2*len(m.peers)
}

// reprieve is how long a peer's trouble must have lasted, if crowding may be its cause.
func (m *Machine) reprieve() time.Duration { return 4 * m.crowding.slack }

// spare takes back the verdicts that crowding may explain. Those that stay true are given again. Once one stands, others need
// only half the reprieve: peers that fail together are not all missed at once, and should go in one view.
func (m *Machine) spare(gone verdicts) {
	if m.crowding.slack == 0 {
		return
	}
	tooSoon, reprieve := m.now-m.shrunk < m.crowding.slack, m.reprieve()
	for inc, reason := range gone {
		if m.troubledFor(m.peer(inc), reason) >= m.reprieve() {
			reprieve = m.reprieve() / 2
		}
	}
	maps.DeleteFunc(gone, func(inc table.Incarnation, reason Reason) bool {
		p := m.peer(inc)
		hasEnded := p != nil && (p.refused != never || p.replaced)
		// Each node that resigns restarts the pause between evictions. So it lets the other side go first, which removes all at once.
		yields := p == nil && m.now-m.shrunk < m.spaced(m.crowding.slack)
		return !hasEnded && (tooSoon || yields || m.troubledFor(p, reason) < reprieve)
	})
}

// troubledFor is how much of its reprieve a peer has used. p is nil for this node's own resignation.
func (m *Machine) troubledFor(p *peer, reason Reason) time.Duration {
	switch {
	case p == nil:
		return m.eased(m.probeAge())
	case reason == NoHeartbeat: // The catalog is a second witness.
		return max(m.age(p.unanswered), 2*p.record.stillFor)
	case reason == CannotCommit && !p.awaited: // It holds no one up, and its return would cost everyone.
		return 0
	case reason == CannotCommit: // It has waited before it said so.
		return m.age(p.trouble.stuck) + StuckAfter
	}
	return max(m.age(p.unanswered), m.age(p.trouble.stuck))
}
