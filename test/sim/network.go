package sim

import (
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// network carries messages between hosts, each with a delay of its own.
type network struct {
	*world
	latency time.Duration
	cuts    map[link]bool
	blocked map[link]time.Duration // until when a connection waits for a lost packet
	// poor has the links that are slow, by so much, or that flap.
	poor map[link]time.Duration
	weather
}

type link struct{ from, to *host }

// weather is the chance of each mishap to a message.
type weather struct {
	loss, repeats, delays float64
}

// longDelay is longer than it takes to evict a node, so that messages outlive their senders.
const longDelay = 4 * time.Second

func (n *network) cut(from, to *host) {
	if n.cuts == nil {
		n.cuts = map[link]bool{}
	}
	if from != to {
		n.cuts[link{from, to}] = true
	}
}

func (n *network) passes(from, to *host) bool { return n.cuts == nil || !n.cuts[link{from, to}] }

// send hands a message to whichever process runs on the host when it arrives.
func (n *network) send(from *process, to *host, receive func(*process)) {
	if !n.passes(from.host, to) || n.chance(n.loss) {
		return
	}
	arrive := func() {
		switch p := to.process; {
		case from.history != n.catalog.histories:
		case from.dead && n.chance(0.5): // it was still in the sender's buffers
		case p != nil:
			p.do(func() { receive(p) })
		case !to.destroyed && n.passes(to, from.host):
			n.after(n.delay(), func() { from.do(func() { from.tellMember(member.Refused{Address: to.name}) }) })
		}
	}
	n.after(n.delay()+to.lag+n.cpuWait(to)+from.host.farPeers+to.farPeers+n.poor[link{from.host, to}]+n.resends(from.host, to), arrive)
	if n.chance(n.repeats) {
		n.after(n.between(0, longDelay), arrive)
	}
}

// resends returns how long TCP holds a message up, for its own lost packets and for those before it.
// A nil end is the catalog, which like a stock etcd waits 200 ms and doubles that each time. A node
// waits as long as package socket asks, and doubles nothing.
func (n *network) resends(from, to *host) time.Duration {
	var drops float64
	for _, end := range [...]*host{from, to} {
		if end != nil {
			drops = max(drops, end.drops)
		}
	}
	if drops == 0 {
		return 0
	}
	var wait time.Duration
	for n.chance(drops) {
		if from == nil {
			wait = 2*wait + 200*time.Millisecond
		} else {
			wait += socket.ResendAfter
		}
	}
	l := link{from, to}
	n.blocked[l] = max(n.blocked[l], n.now+wait)
	return n.blocked[l] - n.now
}

func (n *network) delay() time.Duration {
	if n.chance(n.delays) {
		return n.between(0, longDelay)
	}
	return n.around(n.latency)
}

func (n *network) sendProbe(from *process, s member.Send) {
	n.counts[Probes]++
	n.send(from, n.host(s.Address), func(p *process) {
		p.tellMember(member.Received{Address: from.host.name, Probe: s.Probe})
	})
}

// sendMessage goes through the real encoding, so a field that it forgets is missed here too.
func (n *network) sendMessage(from *process, s machine.Send) {
	n.counts[TurnMessages]++
	frame := table.Marshal(s.Proto())
	n.send(from, n.host(s.Address), func(p *process) {
		received, err := table.Unmarshal(frame, commit.MessageFromProto)
		if err != nil {
			n.violate(Protocol, "%s cannot decode %+v: %v", p.host.name, s.Message, err)
		}
		p.receive(received)
	})
}

func (n *network) sendUploadMessage(from *process, s upload.Send) {
	n.counts[UploadMessages]++
	frame := table.Marshal(s.Message)
	n.send(from, n.host(s.To), func(p *process) {
		received, err := table.Unmarshal(frame, func(m *upload.Message) (upload.Received, error) { return upload.Receive(from.host.name, m) })
		if err != nil {
			n.violate(Protocol, "%s cannot decode %s: %v", p.host.name, describe(s), err)
		}
		if len(received.Message.GetRows()) > 0 {
			p.host.asked = n.now
		}
		n.Bug.onUploadMessage(received.Message)
		p.stepInLine(received)
	})
}

func (n *network) sendNotice(from *process, e machine.Notify) {
	for _, peer := range e.To {
		n.counts[TurnMessages]++
		n.send(from, n.host(peer.Address), func(p *process) { p.step(e.Notice) })
	}
}

// incarnations is a set of them.
type incarnations []uint64

func (s incarnations) has(inc table.Incarnation) bool {
	return int(inc/64) < len(s) && s[inc/64]>>(inc%64)&1 == 1
}

func (s incarnations) with(inc table.Incarnation) incarnations {
	for int(inc/64) >= len(s) {
		s = append(s, 0)
	}
	s[inc/64] |= 1 << (inc % 64)
	return s
}
