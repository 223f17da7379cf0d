package node

import (
	"context"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
)

// reportPatience is how long a tick waits for the write service's report.
const reportPatience = member.TickInterval / 2

// liveness drives the membership machine, and tells the write service what that concludes. Clients
// decide how busy that service is, so no ping, pong or heartbeat waits for it.
type liveness struct {
	node *Node

	mu           sync.Mutex
	machine      *member.Machine
	catalogError string // the last one logged
}

func newLiveness(n *Node) *liveness {
	l := &liveness{node: n, machine: member.New(n.me, time.Since(n.started))}
	mesh.Handle(n.mesh, mesh.Probes, func(from string, p *pb.Probe) error {
		probe, err := member.ProbeFromProto(p)
		if err == nil {
			l.step(member.Received{Address: from, Probe: probe})
		}
		return err
	})
	return l
}

func (l *liveness) run() {
	n := l.node
	report := func() member.Tick {
		tick := n.writes.Tick()
		r := n.writes.Report()
		n.account.Observe(r.Early, r.Throttled)
		return tick
	}
	tickWithoutWaiting(n.ctx, report, func(t member.Tick) { l.step(t) })
}

// tickWithoutWaiting gives step each report, or the last one again while the next is late.
func tickWithoutWaiting(ctx context.Context, report func() member.Tick, step func(member.Tick)) {
	ticker := time.NewTicker(member.TickInterval)
	defer ticker.Stop()
	var last member.Tick
	var asked time.Time // when the report that has yet to come was due, or zero
	reports := make(chan member.Tick, 1)
	for due := time.Now(); ; {
		if asked.IsZero() {
			asked = due
			go func() { reports <- report() }()
		}
		select {
		case last = <-reports:
			last.Late, asked = time.Since(asked), time.Time{}
		case <-time.After(reportPatience):
			last.Late = time.Since(asked)
		}
		step(last)
		select {
		case <-ctx.Done():
			return
		case due = <-ticker.C:
		}
	}
}

func (l *liveness) onView(v member.View) { l.step(member.ViewSeen{View: v}) }

func (l *liveness) step(event member.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stepLocked(event)
}

func (l *liveness) stepLocked(event member.Event) {
	for _, effect := range l.machine.Step(time.Since(l.node.started), event) {
		switch e := effect.(type) {
		case member.Send:
			l.node.mesh.Send(e.Address, mesh.Probes, e.Probe.Proto())
		case member.Heartbeat:
			go l.heartbeat(e)
		case member.Propose:
			go l.propose(e)
		case member.Changed:
			l.onChanged(e.Status)
		}
	}
}

func (l *liveness) heartbeat(h member.Heartbeat) {
	n := l.node
	done, epoch, err := n.catalog.Heartbeat(n.ctx, h)
	defer n.writes.SetEpoch(epoch)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil && n.ctx.Err() == nil && err.Error() != l.catalogError {
		n.log.Warn("a heartbeat to the catalog failed", "error", err)
		l.catalogError = err.Error()
	}
	l.stepLocked(done)
}

func (l *liveness) propose(p member.Propose) {
	n := l.node
	view, taken, err := n.catalog.Propose(n.ctx, p)
	if err != nil {
		l.step(member.Proposed{})
		return
	}
	for _, d := range view.Departures {
		if taken && d.View == view.ID && d.Reason != member.Drained {
			n.log.Warn("evicted a member", "name", d.Name, "incarnation", d.Incarnation, "reason", d.Reason)
		}
	}
	if left := len(p.Removed); taken && left > 0 && view.Departures[len(view.Departures)-1].Reason != member.Drained {
		n.metrics.evictions.Add(float64(left))
	}
	l.step(member.Proposed{View: &view})
}

func (l *liveness) onChanged(status member.Status) {
	n := l.node
	switch was := n.writes.Status().Self; {
	case status.Self == was:
	case status.Self == 0:
		n.log.Warn("no longer a member", "incarnation", was, "view", status.View.ID)
	default:
		n.log.Info("joined", "incarnation", status.Self, "members", len(status.View.Members))
	}
	if status.Slow != n.writes.Status().Slow {
		n.log.Warn("compared its round trips with its peers'; a slow node leaves its turns and uploads to them", "slow", status.Slow)
	}
	n.writes.SetStatus(status)
}
