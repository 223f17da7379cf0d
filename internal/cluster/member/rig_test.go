package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const ms = time.Millisecond

// rig runs one machine, n1, among peers and a catalog that do just what a test tells them.
// The simulator shows that the rules add up to the promises. This shows each rule alone.
type rig struct {
	*testing.T
	m      *Machine
	now    time.Duration
	events map[time.Duration][]func()
	view   View

	tick    Tick
	nodes   []fake        // by number; 0 and 1 are not used
	catalog time.Duration // its round trip, or 0 if it does not answer
	request int64

	status     Status
	proposals  []Propose // none of which lands
	heartbeats []Heartbeat
	sent       []Send
}

// fake is a peer.
type fake struct {
	roundTrip time.Duration // 0 if it is silent
	pong      Probe         // what it says
	lost      time.Duration // when it lost the catalog, if it has
	record    HeartbeatRecord
	dead      bool // its record does not change
}

// newRig returns a cluster that has been well for a while.
func newRig(t *testing.T, nodes int) *rig {
	r := &rig{T: t, m: New(Member{Process: 1, Name: "n1", Address: "n1"}, 0), events: map[time.Duration][]func(){}, catalog: 5 * ms}
	r.view.ID, r.nodes = 1, make([]fake, nodes+1)
	for i := 1; i <= nodes; i++ {
		name := fmt.Sprint("n", i)
		r.view.admit(Member{Process: uint64(i), Name: name, Address: name})
		r.nodes[i] = fake{roundTrip: ms, pong: Probe{Pong: true, Process: uint64(i)}}
	}
	r.step(ViewSeen{r.view})
	r.run(6 * time.Second)
	return r
}

func (r *rig) after(d time.Duration, f func()) { r.events[r.now+d] = append(r.events[r.now+d], f) }

func (r *rig) step(event Event) {
	for _, effect := range r.m.Step(r.now, event) {
		switch e := effect.(type) {
		case Changed:
			r.status = e.Status
		case Propose:
			r.proposals = append(r.proposals, e)
		case Heartbeat:
			r.heartbeat(e)
		case Send:
			r.send(e)
		}
	}
}

func (r *rig) send(e Send) {
	r.sent = append(r.sent, e)
	peer := &r.nodes[e.Address[1]-'0']
	if e.Probe.Pong || peer.roundTrip == 0 {
		return
	}
	pong := peer.pong
	pong.Sent = e.Probe.Sent
	if peer.lost != 0 {
		pong.CatalogSilence = r.now - peer.lost
	}
	r.after(peer.roundTrip, func() { r.step(Received{e.Address, pong}) })
}

func (r *rig) heartbeat(h Heartbeat) {
	r.heartbeats = append(r.heartbeats, h)
	if r.catalog == 0 || r.catalog > h.Timeout {
		r.after(h.Timeout, func() { r.step(HeartbeatDone{Failed: true}) })
		return
	}
	done := HeartbeatDone{Request: r.request}
	if view := r.view; view.ID != h.View {
		done.View = &view
	} else if h.ReadRecords {
		done.Records = map[table.Incarnation]HeartbeatRecord{}
		for i := range r.nodes {
			if !r.nodes[i].dead {
				r.nodes[i].record.Count++
			}
			done.Records[table.Incarnation(i)] = r.nodes[i].record
		}
	}
	r.after(r.catalog, func() { r.step(done) })
}

// run forgets what the machine has sent so far, and lets time pass.
func (r *rig) run(d time.Duration) {
	r.heartbeats, r.sent = nil, nil
	for end := r.now + d; r.now < end; {
		r.now += ms
		if r.now%TickInterval == 0 {
			r.step(r.tick)
		}
		for _, f := range r.events[r.now] {
			f()
		}
	}
}

// pause lets time pass without the machine, which then gets a tick before all that it has missed.
func (r *rig) pause(d time.Duration) {
	from := r.now
	r.now += d
	r.step(r.tick)
	for at := from + ms; at <= r.now; at += ms {
		for _, f := range r.events[at] {
			f()
		}
	}
}

func (r *rig) await(node table.Incarnation) { r.tick.Awaited = []table.Incarnation{node} }

func (r *rig) silence(nodes ...int) {
	for _, n := range nodes {
		r.nodes[n].roundTrip = 0
	}
}

// testify has some peers say that they cannot hear a node.
func (r *rig) testify(about table.Incarnation, witnesses ...int) {
	for _, n := range witnesses {
		r.nodes[n].pong.Unheard = []table.Incarnation{about}
	}
}

// evict changes the view as another node would.
func (r *rig) evict(gone verdicts, by string) {
	r.view = r.view.without(gone, by)
	r.step(ViewSeen{r.view})
}

// accept lands the machine's proposal.
func (r *rig) accept() {
	r.view, r.proposals = r.proposals[0].Next, nil
	r.step(Proposed{View: new(r.view)})
}

func (r *rig) expect(holds bool, what string) {
	if r.Helper(); !holds {
		r.Fatalf("at %v: want that %s", r.now, what)
	}
}

// proposesNothing lets time pass.
func (r *rig) proposesNothing(d time.Duration) {
	r.Helper()
	r.run(d)
	r.expect(len(r.proposals) == 0, fmt.Sprintf("it proposes nothing, not %+v", r.proposals))
}

func (r *rig) proposes(within time.Duration) {
	r.Helper()
	for end := r.now + within; len(r.proposals) == 0; r.run(ms) {
		r.expect(r.now < end, "it proposes a view")
	}
}

func (r *rig) evicts(node table.Incarnation, why Reason, within time.Duration) {
	r.Helper()
	r.proposes(within)
	p := r.proposals[0]
	r.expect(slices.Contains(p.Removed, node) && p.Next.Departures[len(p.Next.Departures)-1].Reason == why, fmt.Sprintf("%d goes because %s, not %+v", node, why, p))
}

func (r *rig) pinged(address string) bool {
	return slices.ContainsFunc(r.sent, func(s Send) bool { return s.Address == address && !s.Probe.Pong })
}

// ping has a peer ask about some nodes, and returns the pong.
func (r *rig) ping(from string, about ...table.Incarnation) Probe {
	r.step(Received{from, Probe{Unheard: about}})
	return r.sent[len(r.sent)-1].Probe
}
