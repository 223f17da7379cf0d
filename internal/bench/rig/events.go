package rig

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/bench/spread"
	"github.com/turntable-db/turntable/internal/local/up"
)

// target is what a kind of event happens to.
type target int

const (
	theLoad target = iota
	eachNode
	aNode
	aZone
	aStore
)

// kind is one sort of event.
type kind struct {
	name, help string
	target     target
	length     time.Duration // unless the plan says
	// A part is stopped with stop, and brought back with resume. With atOnce it does not stay away for the event's length.
	stop, resume func(*up.Cluster, string) error
	atOnce       bool
}

const (
	burst, reconnect = "burst", "reconnect"
	// aimLead is how long before a fault the machines ask who holds the hottest table's turn. Any
	// later, and one that is slow might learn of the victim's successor.
	aimLead = 2 * time.Second
)

func startAgain(c *up.Cluster, name string) error { return c.Restart(name) }

var kinds = []kind{
	{"rolling-restart", "stop each node in turn with SIGTERM, and start it again at once; LENGTH is for each", eachNode, 20 * time.Second, (*up.Cluster).Terminate, startAgain, true},
	{"kill", "kill -9 a node, and start it again afterwards", aNode, 20 * time.Second, (*up.Cluster).Kill, startAgain, false},
	{"pause", "freeze a node with SIGSTOP, so that it is silent", aNode, 20 * time.Second, (*up.Cluster).Pause, (*up.Cluster).Resume, false},
	{"kill-zone", "kill -9 a zone's nodes and catalog members", aZone, 5 * time.Minute, (*up.Cluster).Kill, startAgain, false},
	{"pause-zone", "freeze those, so that the zone is silent", aZone, 5 * time.Minute, (*up.Cluster).Pause, (*up.Cluster).Resume, false},
	{"lose-store", "kill -9 one of the stores for good, to try the rig's second copy; stalls count from when it is given up", aStore, spread.DefaultSilence, (*up.Cluster).Kill, nil, false},
	{name: reconnect, help: "a third of the depots each make a new connection", length: time.Minute},
	{name: burst, help: "send twice the load", length: time.Minute},
}

// EventsHelp says how events are spelled.
func EventsHelp() string {
	lines := []string{
		"An event is KIND@TIME[+LENGTH][:VICTIM], such as kill@10m or pause-zone@30m+2m:zone-2. TIME counts from the end of the warm-up.",
		"Without a VICTIM, a fault strikes the node that holds the hottest table's turn, or that node's zone. These are the kinds, with their usual lengths:",
	}
	for _, k := range kinds {
		lines = append(lines, fmt.Sprintf("  %-16s %3.0fs  %s", k.name, k.length.Seconds(), k.help))
	}
	return strings.Join(lines, "\n")
}

// event is one thing that happens in a run. A rolling restart is one for each node.
type event struct {
	*kind
	from, to time.Duration // since the start of the warm-up
	victim   string        // a machine's or a zone's name; empty for the holder or its zone
}

// strikes reports whether the event stops a machine's part, given the machine that holds the hottest table's turn.
func (e event) strikes(m, holder Machine) bool {
	if e.target == aZone {
		return m.Zone != "" && m.Zone == cmp.Or(e.victim, holder.Zone)
	}
	return e.target != theLoad && m.Name == cmp.Or(e.victim, holder.Name)
}

func (e event) needsHolder() bool { return e.victim == "" && e.target != theLoad }

// schedule returns the plan's events in the order of their times, and puts those that the generators play into c.
func (p *Plan) schedule(machines []Machine, c *bench.Config) (events []event, _ error) {
	for _, text := range p.Events {
		e, err := parseEvent(text, c.Warmup)
		if err == nil {
			err = p.checkVictim(e, machines)
		}
		if err != nil {
			return nil, fmt.Errorf("the event %q: %w", text, err)
		}
		if e.target != eachNode {
			events = append(events, e)
			continue
		}
		for _, node := range machines[:len(p.Nodes)] {
			e.victim = node.Name
			events = append(events, e)
			e.from, e.to = e.to, 2*e.to-e.from
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.from, b.from) })
	var free time.Duration // when the last fault is over
	for _, e := range events {
		switch {
		case e.to >= c.Warmup+c.Duration:
			return nil, fmt.Errorf("%s lasts until %v, so --duration must be longer than that", e.name, e.to-c.Warmup)
		case e.name == burst && c.Flood.Length == 0:
			c.Flood = bench.Flood{Rate: 2 * c.Shape.Rate, After: e.from - c.Warmup, Length: e.to - e.from}
		case e.name == reconnect && c.Shape.Reconnect == load.Span{} && c.Door == bench.HTTP && c.Shape.OwnConnections == 0:
			c.Shape.Reconnect = load.Span{From: e.from, To: e.to}
		case e.target == theLoad:
			return nil, errors.New("a run can have one burst or flood, and one reconnect, which is for --door http without --real-depots")
		case e.from < free || e.needsHolder() && e.from-aimLead < free:
			return nil, fmt.Errorf("%s at %v comes too soon after the fault before it", e.name, e.from-c.Warmup)
		default:
			free = e.to
		}
	}
	return events, nil
}

func parseEvent(text string, warmup time.Duration) (e event, err error) {
	text, e.victim, _ = strings.Cut(text, ":")
	name, times, _ := strings.Cut(text, "@")
	i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })
	if i < 0 {
		return e, fmt.Errorf("there is no such kind. %s", EventsHelp())
	}
	e.kind = &kinds[i]
	at, length, _ := strings.Cut(times, "+")
	from, badTime := time.ParseDuration(at)
	lasts, badLength := time.ParseDuration(cmp.Or(length, e.length.String()))
	inSeconds := from%time.Second == 0 && lasts%time.Second == 0 && warmup%time.Second == 0
	if badTime != nil || badLength != nil || from < 0 || lasts <= 0 || !inSeconds {
		return e, errors.New("it must be like kill@90s+20s, and its times and the warm-up whole seconds")
	}
	if e.from, e.to = warmup+from, warmup+from+lasts; e.target == aStore {
		e.victim = cmp.Or(e.victim, up.RoleStore+"-1")
	}
	return e, nil
}

func (p *Plan) checkVictim(e event, machines []Machine) error {
	fits := func(m Machine) bool {
		switch e.target {
		case aNode:
			return m.Role == up.RoleNode && m.Name == e.victim
		case aStore:
			return m.Role == up.RoleStore && m.Name == e.victim
		default:
			return e.target == aZone && m.Zone == e.victim
		}
	}
	switch {
	case e.victim != "" && !slices.ContainsFunc(machines, fits):
		return fmt.Errorf("it cannot strike %q", e.victim)
	case e.target == aZone && (len(p.Catalog) < 3 || len(p.Nodes) < 3 || machines[2].Zone != "zone-3"):
		return errors.New("it needs at least three nodes, zones and catalog members")
	case e.target == aStore && p.Copies < 2:
		return errors.New("it needs two copies of each object")
	case e.target != theLoad && len(p.Nodes) < 3:
		return errors.New("it needs at least three nodes")
	}
	return nil
}
