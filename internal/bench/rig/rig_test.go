package rig

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/local/up"
)

func hour(events ...string) *Run {
	hosts := func(prefix string, n int) (all []string) {
		for i := range n {
			all = append(all, fmt.Sprint(prefix, i))
		}
		return all
	}
	return &Run{
		Plan:    &Plan{Nodes: hosts("n", 12), Catalog: hosts("c", 3), Stores: hosts("s", 24), Generators: hosts("g", 8), Copies: 2, Events: events},
		Load:    bench.Config{Door: bench.HTTP, Warmup: 30 * time.Second, Duration: time.Hour, Shape: load.Shape{Rate: load.PeakRate, PeakDay: true}},
		Cluster: up.Config{Zones: 3},
	}
}

func TestEachMachineKnowsItsShareOfTheEvents(t *testing.T) {
	r := hour("burst@50m", "rolling-restart@10m", "kill@20m", "pause-zone@30m", "pause@36m+5s:node-7", "reconnect@40m", "lose-store@45m")
	machines, err := r.Settle()
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, e := range r.events {
		line := fmt.Sprint(e.name, " ", e.from-r.Load.Warmup, "+", e.to-e.from)
		for _, m := range machines {
			if e.strikes(m, machines[1]) {
				line += " " + m.Name
			}
		}
		got = append(got, line)
	}
	want := "rolling-restart 13m40s+20s node-12; kill 20m0s+20s node-2; pause-zone 30m0s+5m0s node-2 node-5 node-8 node-11 catalog-2; " +
		"pause 36m0s+5s node-7; reconnect 40m0s+1m0s; lose-store 45m0s+10s store-1; burst 50m0s+1m0s"
	if got[0] != "rolling-restart 10m0s+20s node-1" || strings.Join(got[11:], "; ") != want {
		t.Errorf("got %q", got)
	}
	if f, span := r.Load.Flood, r.Load.Shape.Reconnect; f.Rate != 2*load.PeakRate || f.After != 50*time.Minute || span.From != 40*time.Minute+r.Load.Warmup {
		t.Errorf("the generators get %+v and %+v", f, span)
	}
}

func TestBadPlansAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Run){
		"no such kind":             func(r *Run) { r.Events = []string{"flood@1m"} },
		"must be like":             func(r *Run) { r.Events = []string{"kill"} },
		"whole seconds":            func(r *Run) { r.Events = []string{"burst@1500ms"} },
		"cannot strike":            func(r *Run) { r.Events = []string{"kill@1m:zone-1"} },
		"--duration must be":       func(r *Run) { r.Events = []string{"rolling-restart@57m"} },
		"too soon":                 func(r *Run) { r.Events = []string{"rolling-restart@1m", "kill@4m"} },
		"one burst":                func(r *Run) { r.Events = []string{"burst@1m", "burst@5m"} },
		"two copies":               func(r *Run) { r.Events, r.Copies = []string{"lose-store@1m"}, 1 },
		"three nodes, zones":       func(r *Run) { r.Events, r.Cluster.Zones = []string{"pause-zone@1m"}, 2 },
		"would share ports":        func(r *Run) { r.Stores[0] = "n3:7403" },
		"not a machine's address":  func(r *Run) { r.Stores[0] = "http://s0" },
		"1, 3 or 5":                func(r *Run) { r.Catalog = r.Catalog[:2] },
		"1 or 2 copies of each ob": func(r *Run) { r.Stores = r.Stores[:1] },
	} {
		r := hour()
		spoil(r)
		if _, err := r.Settle(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

// The other machine's clock is an hour ahead and runs 100 ppm fast, and its answers are slow, each in one direction.
func TestAFaultIsNotedAroundItsTrueTimesWhateverTheClocks(t *testing.T) {
	remote := func(local time.Duration) time.Duration { return time.Hour + local + local/10_000 }
	const began, ended = 50*time.Minute + 300*time.Millisecond, 55*time.Minute + 700*time.Millisecond
	s := &sighting{faults: map[int]played{}}
	for now := time.Second; now < time.Hour; now += time.Second {
		answer := status{Now: remote(now)}
		if now > began {
			answer.Played = []played{{Event: 3, Start: remote(began)}}
		}
		if now > ended {
			answer.Played[0].End = remote(ended)
		}
		there, back := time.Millisecond, 400*time.Millisecond
		if now/time.Second%2 == 0 {
			there, back = back, there
		}
		s.take(answer, now-there, now+back)
	}
	const within = 5 * time.Millisecond
	if f := s.faults[3]; f.Start > began || f.Start < began-within || f.End < ended || f.End > ended+within {
		t.Errorf("a fault from %v to %v was noted as %+v", began, ended, f)
	}
}

func TestAMachineWithoutRoomFailsBeforeTheRun(t *testing.T) {
	r := hour()
	r.Load.Duration *= 100_000
	machines, err := r.Settle()
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range machines {
		err := (&machine{Run: r, Machine: m, Local: Local{Work: t.TempDir()}}).checkRoom()
		if keepsMuch := m.Role == up.RoleStore || m.Role == RoleGenerator; keepsMuch != (err != nil) {
			t.Errorf("%s: %v", m.Name, err)
		}
	}
}
