package rig

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/local/up"
)

const (
	// startLead is left before the load, for the machines to learn of its start and the followers to connect.
	startLead = 5 * time.Second
	// nodeDescriptors are what a node needs for itself, and for the probes' and the followers' connections.
	nodeDescriptors = 4096 + 3000
	// patience lets a cluster that has collapsed recover before its read-back is given up. One took over a minute to answer again.
	patience   = 10 * time.Minute
	recordFile = "record.json.zst"
)

// generator is one shard of the benchmark. It is that shard's bench.Crew and bench.Faults.
type generator struct {
	*machine
	saving errgroup.Group
	faults []history.Fault
}

func (m *machine) generate(ctx context.Context) (*Report, error) {
	if err := m.awaitReady(ctx, up.RoleNode); err != nil {
		return nil, err
	}
	if memory, err := memlimit.FromSystem(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(memory) / 5 * 4)
	}
	g, c := &generator{machine: m}, m.Load
	c.Shape.Shard, c.Shape.Shards = m.place+1, len(m.Generators)
	c.Crew, c.Collapse, c.Patience, c.Disposable, c.OwnProcess, c.Progress = g, m.Collapse, patience, true, true, m.Progress
	m.lookout.each(func(node *sighting) { // A node that has too many connections closes some.
		room := max(node.Descriptors-nodeDescriptors, node.Descriptors/4)
		c.Connections = min(c.Connections, min(room*len(m.Nodes), c.Shape.DepotCount())/len(m.Generators))
	}, up.RoleNode)
	c.Conditions = fmt.Sprintf("%d machines; %d connections; %d stores, each object on %d; %s",
		len(m.machines), c.Connections*len(m.Generators), len(m.Stores), m.Copies, c.Conditions)
	if m.KafkaGenerators > 0 {
		c.Conditions += fmt.Sprintf("; %d of %d generators use Kafka's door", m.KafkaGenerators, len(m.Generators))
	}
	if m.place >= len(m.Generators)-m.KafkaGenerators { // Producers share their connections, and so their token.
		c.Door, c.DepotTokens, c.Shape.Reconnect = bench.Kafka, false, load.Span{}
	}
	if len(m.events) > 0 {
		c.Faults = g
	}
	if m.place == 0 { // It ages the tables, if the plan says so, and notes the catalog's size.
		var err error
		if c.Plain, err = m.openBackends(ctx); err != nil {
			return nil, err
		}
	}
	report, _, err := bench.Run(ctx, c)
	if err := g.saving.Wait(); err != nil {
		m.note("could not save its record: %v", err)
	}
	if err != nil {
		return nil, err
	}
	g.publish(report)
	if m.board.reach(reported); m.place == 0 {
		return m.gather(ctx, report)
	}
	return nil, await(ctx, func() (left bool) {
		m.lookout.each(func(s *sighting) { left = left || s.place == 0 && (s.Phase >= over || s.isGone(m.clock())) }, RoleGenerator)
		return left
	})
}

// AwaitStart implements bench.Crew.
func (g *generator) AwaitStart(ctx context.Context) (time.Time, error) {
	if g.board.reach(ready); g.place == 0 {
		if err := g.awaitReady(ctx); err != nil {
			return time.Time{}, err
		}
		g.board.update(func(s *status) { s.Start = g.clock() + startLead + 2*g.lookout.gap })
	}
	return g.awaitStart(ctx)
}

// EndBy implements bench.Crew.
func (g *generator) EndBy(at time.Duration) time.Duration {
	g.board.update(func(s *status) { s.EndBy = cmp.Or(s.EndBy, at) })
	return g.lookout.endBy()
}

// AwaitQuiet implements bench.Crew.
func (g *generator) AwaitQuiet(ctx context.Context) error {
	g.board.reach(quiet)
	return await(ctx, func() bool { return g.lookout.haveReached(quiet, RoleGenerator) })
}

// Measured implements bench.Crew. What it saves outlasts a read-back that never ends.
func (g *generator) Measured(report *bench.Report, record *history.Record) {
	unchecked := *report
	unchecked.Violations = append(report.Violations[:len(report.Violations):len(report.Violations)],
		history.Violationf(history.Unproven, "%s has not read the tables back", g.Name))
	g.publish(&unchecked)
	g.saving.Go(func() error {
		var lines []byte
		for _, f := range g.faults {
			line, _ := json.Marshal(f) // only times and strings
			lines = append(append(lines, line...), '\n')
		}
		path := filepath.Join(g.Work, recordFile)
		err := errors.Join(os.WriteFile(filepath.Join(g.Out, g.Name+"-faults.ndjson"), lines, 0o644), bench.SaveRecord(path, record))
		if err == nil {
			g.logf("saved its record as %s", path)
		}
		return err
	})
}

// publish puts this shard's report on the board, and in a file.
func (g *generator) publish(report *bench.Report) {
	text, err := json.Marshal(report)
	if err == nil {
		g.board.mu.Lock()
		g.board.report = text
		g.board.mu.Unlock()
		err = os.WriteFile(filepath.Join(g.Out, g.Name+".json"), text, 0o644)
	}
	if err != nil {
		g.note("could not save its report: %v", err)
	}
}

// Longest implements bench.Faults. Events end within the load.
func (*generator) Longest() time.Duration { return 0 }

// Inject implements bench.Faults. Other machines do that.
func (*generator) Inject(context.Context, bench.Target) error { return nil }

// Log implements bench.Faults. Its times are on this generator's clock.
func (g *generator) Log() ([]history.Fault, error) {
	start, end := time.Duration(g.start.Load()), cmp.Or(g.lookout.endBy(), g.Load.Warmup+g.Load.Duration)
	for i, e := range g.events {
		f, span := history.Fault{Name: e.name, Outage: e.target == aStore}, bounds{start + e.from, start + min(e.to, end)}
		struck := e.target == theLoad && e.from < end
		g.lookout.each(func(s *sighting) {
			share, played := s.faults[i]
			if !played {
				return
			}
			if share.End = cmp.Or(share.End, g.clock()); !struck {
				span, struck = bounds{share.Start, share.End}, true
			}
			if span = (bounds{min(span.least, share.Start), max(span.most, share.End)}); s.Role == up.RoleNode {
				f.Victims = append(f.Victims, s.Name)
			}
		})
		if f.Start, f.End = g.began.Add(span.least), g.began.Add(span.most); struck {
			g.faults = append(g.faults, f)
		} else if g.place == 0 {
			g.trouble(history.Unproven, "no machine played %s at %v", e.name, e.from-g.Load.Warmup)
		}
	}
	return g.faults, nil
}
