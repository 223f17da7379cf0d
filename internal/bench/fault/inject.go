// Package fault breaks a cluster on this machine while the benchmark loads it: one fault
// after another, each undone, and recovered from, before the next.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/local/up"
)

const (
	// DefaultLength is longer than history.StallLimit, so that undoing a fault cannot be
	// what ends a stall in time.
	DefaultLength = 20 * time.Second
	// calm is the quiet time after a recovery, in which a late stall still counts.
	calm = 2 * time.Second
)

// Spec is one fault to inject.
type Spec struct {
	kind      *kind
	name, aim string
	node      string // to strike, whatever the aim
}

// Parse reads faults such as "kill", which is aimed at the hottest table's holder, and
// "kill:uploader", "kill:owner" and "kill:random".
func Parse(names []string) (specs []Spec, err error) {
	for _, name := range names {
		base, aim, _ := strings.Cut(name, ":")
		i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == base })
		if i < 0 || !slices.Contains([]string{"", "holder", "uploader", "owner", "random"}, aim) {
			return nil, fmt.Errorf("unknown fault %q; add :uploader, :owner or :random to any of these, or it strikes the holder:\n%s", name, Help())
		}
		specs = append(specs, Spec{kind: &kinds[i], name: name, aim: aim})
	}
	return specs, nil
}

// NeedFirewall reports whether any of the faults needs nftables and a cluster with own addresses.
func NeedFirewall(specs []Spec) bool {
	return slices.ContainsFunc(specs, func(s Spec) bool { return s.kind.firewall })
}

// Help lists the kinds of fault, one a line.
func Help() string {
	var lines []string
	for _, k := range kinds {
		lines = append(lines, fmt.Sprintf("  %-19s %s", k.name, k.help))
	}
	return strings.Join(lines, "\n")
}

// Injector is a bench.Faults.
type Injector struct {
	cluster *up.Cluster
	nodes   []string
	specs   []Spec
	length  time.Duration
	random  *rand.Rand
	log     []history.Fault
}

// New returns an injector whose faults each last for length.
func New(cluster *up.Cluster, specs []Spec, length time.Duration, seed uint64) (*Injector, error) {
	in := &Injector{cluster: cluster, length: length, random: rand.New(rand.NewPCG(seed, 0))}
	for _, p := range cluster.Info().Role(up.RoleNode) {
		in.nodes = append(in.nodes, p.Name)
	}
	for _, s := range specs {
		if least := max(s.kind.leastNodes, 3); len(in.nodes) < least {
			return nil, fmt.Errorf("the fault %s needs at least %d nodes", s.name, least)
		}
		if s.kind.needs != nil {
			if err := s.kind.needs(cluster.Config()); err != nil {
				return nil, fmt.Errorf("the fault %s %w", s.name, err)
			}
		}
		if !s.kind.everyNode {
			in.specs = append(in.specs, s)
			continue
		}
		for _, s.node = range in.nodes {
			in.specs = append(in.specs, s)
		}
	}
	if !NeedFirewall(specs) {
		return in, nil
	}
	if !cluster.Config().OwnAddresses {
		return nil, errors.New("cuts need a cluster with own addresses")
	}
	return in, newFirewall(cluster.Info()).lift() // a trial, to fail before the load and not in it
}

// Longest implements bench.Faults. Each fault may wait for up to three holders, and for recovery.
func (in *Injector) Longest() time.Duration {
	return time.Duration(len(in.specs)) * (in.length + 4*history.StallLimit + calm)
}

// Log implements bench.Faults.
func (in *Injector) Log() ([]history.Fault, error) { return in.log, nil }

// Inject implements bench.Faults.
func (in *Injector) Inject(ctx context.Context, target bench.Target) error {
	for _, spec := range in.specs {
		s := &strike{Injector: in, target: target, spec: spec, Fault: history.Fault{Name: spec.name}}
		if err := s.run(ctx); err != nil {
			return err
		}
	}
	return nil
}

// strike is one fault as it happens.
type strike struct {
	*Injector
	history.Fault
	target bench.Target
	spec   Spec
	undo   []func() error
}

func (s *strike) run(ctx context.Context) error {
	first, err := s.aim(ctx)
	if err != nil {
		return err
	}
	// The node that is aimed at, and then the others in any order.
	order := slices.DeleteFunc(slices.Clone(s.nodes), func(n string) bool { return n == first })
	s.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	s.target.Logf("%s begins", s.Name)

	s.Start = time.Now()
	if err = s.spec.kind.do(ctx, s, append([]string{first}, order...)); err == nil && len(s.undo) > 0 {
		err = sleep(ctx, cmp.Or(s.spec.kind.length, s.length))
	}
	s.End = time.Now()
	for _, undo := range s.undo {
		err = errors.Join(err, undo())
	}
	s.log = append(s.log, s.Fault)
	if err != nil {
		return err
	}
	return s.awaitRecovery(ctx)
}

// aim returns the next node to strike.
func (s *strike) aim(ctx context.Context) (string, error) {
	if s.spec.node != "" {
		return s.spec.node, nil
	}
	switch s.spec.aim {
	case "uploader":
		return s.target.Uploader(ctx, s.Victims)
	case "owner":
		return s.target.Owner(ctx, s.Victims)
	case "random":
		spared := slices.DeleteFunc(slices.Clone(s.nodes), func(n string) bool { return slices.Contains(s.Victims, n) })
		return spared[s.random.IntN(len(spared))], nil
	}
	return s.target.Holder(ctx, s.Victims)
}

// awaitRecovery demands that every node takes writes again, all at once. A node that has
// just woken may say so before it learns that it was fenced, so they must stay so for a while.
func (s *strike) awaitRecovery(ctx context.Context) error {
	for since := time.Now(); time.Since(since) < calm; {
		if i := slices.IndexFunc(s.nodes, func(n string) bool { return !s.target.Ready(ctx, n) }); i >= 0 {
			if since = time.Now(); since.Sub(s.End) > history.StallLimit {
				return history.Violationf(history.NotRecovered, "%s is not ready %v after the end of %s", s.nodes[i], history.StallLimit, s.Name)
			}
		}
		if err := sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
	s.target.Logf("every node has recovered from %s", s.Name)
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
