package sim

import (
	"math/bits"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// The other checks of promise 4 take a refusal for an answer, and start their clock again at every
// fault. This one wants an acknowledgment while the faults last. Each node gets a client of its own,
// which sends it one write after another, and repeats each until it is acknowledged.
//
// A node is owed that within 15 s while it is in a healthy majority: one whose nodes have no fault
// and reach each other. Exactly half will do if the other half lacks the store. But every two members
// must reach each other, so where a broken link leaves a choice of largest sides, a node is owed
// nothing unless it is in all of them. Some majority must then be served.

// maxDemanded bounds the hosts, since every set of them is tried.
const maxDemanded = 12

type demand struct {
	*world
	on      bool
	clients []*demander // by host
	// since is from when on there has been a healthy majority, of at least quorum nodes. It is 0 while there is none.
	since  time.Duration
	quorum int
}

// demander is one node's client.
type demander struct {
	write        *write
	began, sent  time.Duration
	owed         time.Duration // since when, or 0
	acknowledged time.Duration // when its last write was
}

func (d *demand) start() {
	d.on = true
	d.review()
	d.poll()
}

func (d *demand) poll() {
	if d.stage.over {
		return
	}
	d.after(300*time.Millisecond, d.poll)
	if d.watch.foul() || d.damaged() {
		d.since = 0
		for _, c := range d.clients {
			c.owed = 0
		}
		d.review() // which starts the clocks again
	}
	served := 0
	for i, c := range d.clients {
		if d.now-c.acknowledged <= recoversWithin+time.Second { // It waits a moment between writes.
			served++
		}
		if c.owed != 0 && c.write != nil && d.now-max(c.owed, c.began) > recoversWithin {
			d.violate(MajorityWrites, "%s has been in a healthy majority since %v, and has not acknowledged a write of %v", d.hosts[i].name, c.owed, c.began)
		}
		d.send(c, d.hosts[i].process)
	}
	if d.since != 0 && d.now-d.since > recoversWithin && served < d.quorum {
		d.violate(MajorityWrites, "there has been a healthy majority since %v, and only %d nodes acknowledge writes", d.since, served)
	}
}

func (d *demand) send(c *demander, p *process) {
	if c.write == nil || !d.world.clients.remembered(c.write) {
		c.write, c.began = d.world.clients.newWrite(d.catalog.tables[d.rand.IntN(len(d.catalog.tables))], table.ByKey), d.now
	}
	w := c.write
	if p == nil || p.paused || w.pending > 0 && d.now-c.sent < patience {
		return
	}
	c.sent = d.now
	t := d.world.clients.prepare(w, p, false)
	t.done = func(r commit.Result) {
		// A mixed load repeats any write with another body, and that may land first.
		if c.write == w && (r.Outcome == commit.Landed || r.Outcome == commit.Duplicate || r.Outcome == commit.NameReused) {
			c.write, c.acknowledged = nil, d.now
		}
	}
	d.world.clients.start(t)
}

// damaged reports whether a table refuses writes for a reason of its own.
func (d *demand) damaged() bool {
	for _, t := range d.catalog.tables {
		if t.damage != (damage{}) || d.watch.tailReaches(t, 4) {
			return true
		}
	}
	return false
}

// review works out who is owed what. It follows every fault's start and end.
func (d *demand) review() {
	if !d.on {
		return
	}
	if len(d.hosts) > maxDemanded {
		d.reject("too many hosts for demand")
	}
	var running, able, healthy, storeless uint
	for i, h := range d.hosts {
		if i == len(d.clients) {
			d.clients = append(d.clients, new(demander))
		}
		switch p, bit := h.process, uint(1)<<i; {
		case p == nil || p.paused || p.draining:
		case h.noStore || h.noReads:
			running, storeless = running|bit, storeless|bit
		case h.noCatalog:
			running |= bit
		case h.faults != faults{}:
			running, able = running|bit, able|bit
		default:
			running, able, healthy = running|bit, able|bit, healthy|bit
		}
	}
	var sides []uint
	var inMajority uint
	n := bits.OnesCount(running)
	for side := able; side != 0; side = (side - 1) & able {
		if !d.connected(side) {
			continue
		}
		sides = append(sides, side)
		if size := bits.OnesCount(side); side&^healthy == 0 && (2*size > n || 2*size == n && running&^side == storeless) {
			inMajority |= side
		}
	}
	// A node that is slow or hangs may count for its side or not.
	owed, faulty := inMajority&inEveryLargest(sides, healthy), able&^healthy
	for counted := faulty; counted != 0; counted = (counted - 1) & faulty {
		owed &= inEveryLargest(sides, healthy|counted)
	}
	keep := func(since *time.Duration, holds bool) {
		if !holds {
			*since = 0
		} else if *since == 0 {
			*since = d.now
		}
	}
	for i, c := range d.clients {
		keep(&c.owed, owed>>i&1 == 1)
	}
	// A side with a faulty node in it may win, and that node is owed nothing.
	quorum := max((n+1)/2-bits.OnesCount(faulty), 0)
	keep(&d.since, inMajority != 0)
	if d.quorum = min(d.quorum, quorum); d.since == d.now {
		d.quorum = quorum
	}
}

func (d *demand) connected(side uint) bool {
	for i, from := range d.hosts {
		for j, to := range d.hosts {
			if (side>>i)&(side>>j)&1 == 0 {
				continue
			}
			if _, poor := d.network.poor[link{from, to}]; poor || !d.network.passes(from, to) {
				return false
			}
		}
	}
	return true
}

// inEveryLargest returns the nodes that are in all the largest of the sides that are made of some nodes.
func inEveryLargest(sides []uint, of uint) (nodes uint) {
	largest := 0
	for _, side := range sides {
		switch size := bits.OnesCount(side); {
		case side&^of != 0:
		case size > largest:
			nodes, largest = side, size
		case size == largest:
			nodes &= side
		}
	}
	return nodes
}
