package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/spread"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

// Run describes one run, for any of its machines.
type Run struct {
	*Plan
	// Load and Cluster are what the plan's Flags say.
	Load    bench.Config
	Cluster up.Config

	machines []Machine
	events   []event
	trust    *trust.Trust
}

// Settle checks the run, and works out what follows from its plan. It returns the machines.
func (r *Run) Settle() (_ []Machine, err error) {
	if r.machines, err = r.Machines(r.Cluster.Zones); err != nil {
		return nil, err
	}
	if c := r.Load; r.KafkaGenerators > 0 && (c.Door != bench.HTTP || c.Age > 0 || c.Shape.OwnConnections > 0) {
		return nil, errors.New("--kafka-generators can't be used with --door, --age or --real-depots")
	}
	r.events, err = r.schedule(r.machines, &r.Load)
	return r.machines, err
}

// Local is what one machine is told besides the plan.
type Local struct {
	Number int
	// Work is for the part's data, which is removed at the end, and for a generator's record, which stays.
	// Out is for what is small: logs, metrics and reports.
	Work, Out string
	Progress  io.Writer
}

// machine is the state of this one.
type machine struct {
	*Run
	Local
	Machine
	began   time.Time // when its clock was 0
	board   *board
	lookout *lookout
	// start is when the warm-up begins, on its clock, or 0 while that is not known.
	start atomic.Int64
	part  atomic.Pointer[up.Cluster]   // nil on a generator
	front atomic.Pointer[spread.Front] // its node's, if it has one
}

var errElsewhere = errors.New("another machine has failed")

// Play does one machine's share of a run that has been settled, and returns when the whole run is over.
// The first generator returns the report of all, and the others nil.
func (r *Run) Play(ctx context.Context, local Local) (_ *Report, err error) {
	if local.Number < 0 || local.Number >= len(r.machines) {
		return nil, fmt.Errorf("the plan has the machines 0 to %d, and no number %d", len(r.machines)-1, local.Number)
	}
	m := &machine{Run: r, Local: local, Machine: r.machines[local.Number], began: time.Now()}
	m.Work = filepath.Join(local.Work, r.ID+"-"+m.Name)
	m.board = &board{clock: m.clock, status: status{Descriptors: socket.DescriptorLimit()}}
	listener, err := net.Listen("tcp", m.listen(statusPort))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.Name, err)
	}
	server := &http.Server{Handler: m.board.handler(r.ID), ReadHeaderTimeout: askTimeout}
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // It ends with Close.

	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	m.lookout = newLookout(running, r.ID, r.machines, m.clock)
	go m.learnStart(running, stop)
	go m.takeSamples(running)
	report, err := m.play(running)
	if err != nil && running.Err() != nil {
		err = context.Cause(running)
	}
	m.board.update(func(s *status) {
		if s.Phase = over; err != nil {
			s.Phase = failed
		}
		if err != nil && !errors.Is(err, errElsewhere) {
			s.Failure = err.Error()
		}
	})
	time.Sleep(5 * m.lookout.gap) // so that the others learn of it
	return report, err
}

func (m *machine) play(ctx context.Context) (_ *Report, err error) {
	if m.trust, err = trust.New(m.Secret); err != nil {
		return nil, err
	}
	if err := errors.Join(os.RemoveAll(m.Work), os.MkdirAll(m.Work, 0o700), os.MkdirAll(m.Out, 0o755)); err != nil {
		return nil, err
	}
	if err := m.checkRoom(); err != nil {
		return nil, err
	}
	m.aim()
	if m.Role == RoleGenerator {
		return m.generate(ctx)
	}
	defer os.RemoveAll(m.Work)
	return nil, m.runPart(ctx)
}

// aim points the load at the plan's nodes.
func (m *machine) aim() {
	scheme := "http://"
	if m.Load.Token = m.trust.AdminToken(); m.Cluster.TLS {
		scheme, m.Load.CAFile = "https://", m.serverFiles().Authority
	}
	for _, node := range m.withRole(up.RoleNode) {
		m.Load.Nodes = append(m.Load.Nodes, bench.Node{Name: node.Name, URL: scheme + node.address(servicePort), Kafka: node.address(kafkaPort)})
	}
}

func (r *Run) withRole(role string) (machines []Machine) {
	for _, m := range r.machines {
		if m.Role == role {
			machines = append(machines, m)
		}
	}
	return machines
}

func (m *machine) clock() time.Duration { return time.Since(m.began) }

// elapsed returns the time since the start of the warm-up, which must be known.
func (m *machine) elapsed() time.Duration { return m.clock() - time.Duration(m.start.Load()) }

// learnStart returns once the first generator has set the start. Until then, any machine's failure ends this one's run too.
func (m *machine) learnStart(ctx context.Context, fail context.CancelCauseFunc) {
	_ = await(ctx, func() bool { // It fails only if the run has.
		m.lookout.each(func(s *sighting) {
			if s.Start != 0 {
				m.start.Store(int64(s.local(s.Start).middle()))
			}
		})
		if err := m.lookout.failure(); err != nil && m.start.Load() == 0 {
			fail(err)
		}
		return m.start.Load() != 0
	})
}

func (m *machine) awaitStart(ctx context.Context) (time.Time, error) {
	err := await(ctx, func() bool { return m.start.Load() != 0 })
	return m.began.Add(time.Duration(m.start.Load())), err
}

// awaitReady is for the time before the start, when a machine that never will be ready ends ctx.
func (m *machine) awaitReady(ctx context.Context, roles ...string) error {
	return await(ctx, func() bool {
		all := true
		m.lookout.each(func(s *sighting) { all = all && s.Phase == ready }, roles...)
		return all
	})
}

// runIsOver reports whether the first generator has all that it needs, or no generator is left.
func (m *machine) runIsOver() (isOver bool) {
	m.lookout.each(func(s *sighting) { isOver = isOver || s.place == 0 && s.Phase == over }, RoleGenerator)
	return isOver || m.lookout.haveReached(over, RoleGenerator)
}

func (m *machine) logf(format string, args ...any) {
	fmt.Fprintf(m.Progress, "%s: %s\n", m.Name, fmt.Sprintf(format, args...))
}

// trouble notes something for which the run fails.
func (m *machine) trouble(broken history.Broken, format string, args ...any) {
	v := history.Violationf(broken, format, args...)
	m.logf("%v", v)
	m.board.update(func(s *status) { s.Troubles = append(s.Troubles, v) })
}

// note notes something that the report should say.
func (m *machine) note(format string, args ...any) {
	m.logf(format, args...)
	m.board.update(func(s *status) { s.Notes = append(s.Notes, fmt.Sprintf(format, args...)) })
}
