package member

import (
	"slices"
	"time"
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
	limit := min(time.Duration(len(m.peers)-fewPeers)*slackPerPeer, maxSlack)
	c.slack = max(min(slackFactor*(usual-crowdedAfter), limit), c.slack-slackFades, 0)
}

// eased is a time limit for an exchange with a peer, with the slack.
func (m *Machine) eased(limit time.Duration) time.Duration { return limit + m.crowding.slack }

// spaced is a period of pings. It gets half the slack, and leaves the rest for the pong.
func (m *Machine) spaced(period time.Duration) time.Duration { return period + m.crowding.slack/2 }

// reprieve is how long a peer's trouble must have lasted, if crowding may be its cause.
func (m *Machine) reprieve() time.Duration { return 4 * m.crowding.slack }

// spare takes back the verdicts that crowding may explain. Those that stay true are given again, and then all go in one view.
func (m *Machine) spare(gone verdicts) {
	if m.crowding.slack == 0 {
		return
	}
	tooSoon := m.now-m.shrunk < m.crowding.slack
	for inc, reason := range gone {
		lasted := m.probeAge() + m.crowding.slack // for this node's own resignation
		if p := m.peer(inc); p != nil {
			if p.refused != never || reason == Replaced {
				continue
			}
			lasted = max(m.age(p.unanswered), m.age(p.trouble.stuck))
		}
		if tooSoon || lasted < m.reprieve() {
			delete(gone, inc)
		}
	}
}
