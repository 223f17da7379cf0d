package member

import "time"

// A node that is much further from its peers, or from the catalog, than they are would slow down
// every write that depends on it. It finds that out by itself, from the round trips that every
// probe reports, and says so in its Status. That costs it its roles, and never its membership.
//
// Only a comparison counts, so a network or a catalog that is slow for all makes no one slow.

const (
	// A round trip is clearly slower than another if it takes half as long again and slowMargin more,
	// which is well above the distance between the zones of a region.
	slowMargin = 20 * time.Millisecond
	// A node is slow once its round trips have been so for slowAfter longer than they have not, and for slowFor after that.
	slowAfter, slowFor = 2 * time.Second, 10 * time.Second
	// Its neighbours may share its trouble, so a node compares itself with so many peers from all round
	// the ring. It pings them only while its own round trips are long enough to matter.
	sampledPeers = 6
	// A Lag is clearly longer than another if it is starvedFactor times as long and slowMargin more.
	starvedFactor = 4
)

// Pace is how quickly a node gets things done. A round trip is the quicker of the last two, or 0 if there has been none lately.
type Pace struct {
	Peer    time.Duration // the round trip to its nearest peer, averaged over a few ticks
	Catalog time.Duration // that of its heartbeats
	Wrote   bool          // its latest heartbeat was a write, which waits for the catalog's disks
	// Lag is how late its ticks have lately been, which shows how short of CPU it is.
	Lag time.Duration
	// Withheld is as in Tick, and Unread and Writes are averages over a few ticks. All three are 0 before formatHosts.
	Withheld uint32
	Unread   time.Duration
	Writes   uint32
}

// bounded keeps a faulty peer's figures from overflowing a sum, or from putting off a verdict on it for ever.
func (p Pace) bounded() Pace {
	within := func(d, limit time.Duration) time.Duration { return min(max(d, 0), limit) }
	p.Peer, p.Catalog, p.Lag, p.Withheld = within(p.Peer, time.Minute), within(p.Catalog, time.Minute), within(p.Lag, longGap), min(p.Withheld, 100)
	return p
}

func (m *Machine) isSlow() bool { return m.now < m.slowUntil }

// measure brings the node's Pace up to date, given how late this tick is.
func (m *Machine) measure(late time.Duration) {
	// An average, because one pause says little about the next moment.
	m.pace.Lag += (min(late, longGap) - m.pace.Lag) / 4
	m.jitter.note(m.now, m.pace.Lag)
	m.usualLag += (min(late, TickInterval) - m.usualLag) / 64
	var nearest time.Duration
	for _, p := range m.peers {
		if took := min(p.took, p.tookBefore); m.answeredWithin(p, freshFor) && (nearest == 0 || took < nearest) {
			nearest = took
		}
	}
	// On a busy machine round trips scatter, and one node's worst must not be held against another's best.
	if m.pace.Peer == 0 || nearest == 0 {
		m.pace.Peer = nearest
	}
	m.pace.Peer += (nearest - m.pace.Peer) / 3
	if m.now-m.catalog.answered > freshFor {
		m.pace.Catalog = 0
	}
}

// sample yields the peers with which this node compares itself.
func (m *Machine) sample(yield func(*peer) bool) {
	n := min(sampledPeers, len(m.peers))
	for i := range n {
		if !yield(m.peers[i*len(m.peers)/n]) {
			return
		}
	}
}

func (m *Machine) judgePace() {
	if max(m.pace.Peer, m.pace.Catalog, m.pace.Lag) > slowMargin {
		for p := range m.sample {
			p.watchUntil = m.now + slowFor
		}
	}
	m.judgeLag()
	m.judgeHost(m.judgeQueue())
	// A heartbeat passes through more goroutines than a ping, and so waits for a CPU more often.
	// A few ticks may be on time by chance, while the heartbeats still wait.
	behind := m.slowerThanPeers(m.pace.Peer, func(theirs Pace) time.Duration { return theirs.Peer }) ||
		m.slowerThanPeers(m.pace.Catalog-slowestFactor*max(m.pace.Lag, m.usualLag), func(theirs Pace) time.Duration {
			// A write that is slower than a read makes no node slow, since the catalog's disks may be
			// slow for all. Nor does it show that a slow node has recovered.
			if m.pace.Wrote && !theirs.Wrote && !m.isSlow() {
				return 0
			}
			return theirs.Catalog
		})
	if !behind {
		m.behindFor = max(m.behindFor-TickInterval, 0)
		return
	}
	m.behindFor = min(m.behindFor+TickInterval, slowAfter)
	if m.behindFor == slowAfter {
		m.slowUntil = m.now + slowFor
	}
}

// judgeLag counts by how much longer this node's Lag has been clearly above that of a third of its sample than it has not.
func (m *Machine) judgeLag() {
	idler, others := 0, 0
	for p := range m.sample {
		switch {
		case !m.hears(p):
		case m.pace.Lag > starvedFactor*p.pace.Lag+slowMargin:
			idler++
		default:
			others++
		}
	}
	// A node that is late although it gets whole cores probably has a heavy role, which would make any other as late.
	if idler > 0 && 2*idler >= others && !m.tick.Busy {
		m.starvedFor = min(m.starvedFor+TickInterval, 2*slowAfter)
	} else {
		m.starvedFor = max(m.starvedFor-TickInterval, 0)
	}
}

// slowerThanPeers compares one of this node's round trips with the same one of each peer in its sample. It is
// enough that a third of them are clearly quicker, since they can carry the roles: they may be one zone of three.
func (m *Machine) slowerThanPeers(own time.Duration, of func(Pace) time.Duration) bool {
	// Waiting for a CPU does not count. It may come with the role, and would then follow it from node to node.
	// What a peer waits too is in both round trips, and needs no allowance.
	own -= starvation(m.pace.Lag)
	if m.isSlow() {
		own += slowMargin / 2 // A node near the limit must not cross it again and again.
	}
	quicker, others := 0, 0
	for p := range m.sample {
		switch theirs := of(p.pace); {
		case theirs == 0 || !m.hears(p):
		case own-max(m.pace.Lag-p.pace.Lag, 0)/2 > theirs*3/2+slowMargin:
			quicker++
		default:
			others++
		}
	}
	return quicker > 0 && 2*quicker >= others
}

// starvation is the extra time that a node needs for an exchange, if it has this lag. The ticks of
// any busy machine are a little late, and that must not slow down a verdict.
func starvation(lag time.Duration) time.Duration { return slowestFactor * max(0, lag-TickInterval/4) }
