package rig

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/local/up"
)

const gatherTimeout = time.Minute

// Report is the benchmark's report of all generators, and what each machine did meanwhile.
type Report struct {
	Bench    *bench.Report
	Machines []MachineReport
}

// MachineReport is one machine's part of a Report.
type MachineReport struct {
	Name  string   `json:"name"`
	Host  string   `json:"host"`
	Zone  string   `json:"zone,omitempty"`
	Notes []string `json:"notes,omitempty"`
	// Samples' times count from the start of the warm-up.
	Samples []sample `json:"samples"`
	role    string
}

// gather adds the other generators' reports to this one's, and every machine's samples and troubles.
func (m *machine) gather(ctx context.Context, own *bench.Report) (*Report, error) {
	if err := await(ctx, func() bool { return m.lookout.haveReached(reported, RoleGenerator) }); err != nil {
		return nil, err
	}
	report := &Report{Bench: own}
	spoil := func(format string, args ...any) {
		own.Violations = append(own.Violations, history.Violationf(history.Unproven, format, args...))
	}
	if end := m.lookout.endBy(); end != 0 && end < m.Load.Warmup+m.Load.Duration {
		spoil("the cluster collapsed, so the load ended after %.0f of its %.0f s", own.Duration, m.Load.Duration.Seconds())
	}
	for _, other := range m.machines {
		var last status
		if err := m.lookout.read(ctx, other, statusPath, gatherTimeout, &last); err != nil {
			m.lookout.each(func(s *sighting) {
				if s.Name == other.Name {
					last = s.status
				}
			})
			// A lost store shows in the nodes' answers, if it matters.
			if last.Notes = append(slices.Clone(last.Notes), "did not answer at the end"); other.Role != up.RoleStore {
				spoil("%s did not answer at the end: %s %v", other.Name, last.Failure, err)
			}
		}
		own.Violations = append(own.Violations, last.Troubles...)
		report.Machines = append(report.Machines, MachineReport{other.Name, other.Host, other.Zone, last.Notes, m.samplesOf(ctx, other), other.Role})
		if other.Role == RoleGenerator && other.place > 0 {
			if err := m.mergeShard(ctx, own, other); err != nil {
				spoil("the report of %s is missing: %v", other.Name, err)
			}
		}
	}
	for _, machine := range report.Machines {
		if machine.role == up.RoleCatalog || machine.role == up.RoleStore {
			own.Counters[machine.role+"_cpu_seconds"] += report.usage(machine).Part
		}
	}
	return report, nil
}

func (m *machine) mergeShard(ctx context.Context, into *bench.Report, generator Machine) error {
	shard := new(bench.Report)
	if err := m.lookout.read(ctx, generator, reportPath, gatherTimeout, shard); err != nil {
		return err
	} else if shard.Counters == nil {
		return fmt.Errorf("%s made none", generator.Name)
	}
	// Each generator has noted a fault by its own clock, but Merge knows a fault by its start.
	next := into.Stalls
	for i, stall := range shard.Stalls {
		if j := slices.IndexFunc(next, func(s history.Stall) bool { return s.Name == stall.Name && slices.Equal(s.Victims, stall.Victims) }); j >= 0 {
			shard.Stalls[i].Start, next = next[j].Start, next[j+1:]
		}
	}
	return into.Merge(shard)
}

// samplesOf returns none for a machine that does not answer.
func (m *machine) samplesOf(ctx context.Context, other Machine) (samples []sample) {
	if m.lookout.read(ctx, other, samplesPath, askTimeout, &samples) != nil {
		return nil
	}
	m.lookout.each(func(s *sighting) {
		for i := 0; s.Name == other.Name && i < len(samples); i++ {
			at := s.local(time.Duration(samples[i].Second * float64(time.Second))).middle()
			samples[i].Second = (at - time.Duration(m.start.Load())).Round(time.Millisecond).Seconds()
		}
	})
	return samples
}

// usage returns what a machine used between the end of the warm-up and the end of the load.
func (r *Report) usage(m MachineReport) (used sample) {
	for i := 1; i < len(m.Samples); i++ {
		if s := m.Samples[i]; s.Second > r.Bench.Warmup && s.Second <= r.Bench.Warmup+r.Bench.Duration {
			used.add(s, s.Second-m.Samples[i-1].Second)
		}
	}
	return used
}

// WriteMachines writes a table of the machines for a person.
func (r *Report) WriteMachines(out io.Writer) error {
	const million, gib = 1e6, 1 << 30
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(w, "\nin cores, MB/s and GiB\tzone\tuser\tkernel\ton disk\tidle\twithheld\tat worst\tits part\tthe rig\tsent\treceived\twritten\tmemory\tdisk\t\n")
	for _, m := range r.Machines {
		u, worst := r.usage(m), 0.0
		for i := 1; i < len(m.Samples); i++ {
			if s := m.Samples[i]; s.Second > r.Bench.Warmup && s.Second <= r.Bench.Warmup+r.Bench.Duration {
				worst = max(worst, s.Withheld/(s.Second-m.Samples[i-1].Second))
			}
		}
		fmt.Fprintf(w, "%s\t%s\t", m.Name, m.Zone)
		seconds := max(u.Second, 1)
		for _, cores := range []float64{u.User, u.Kernel, u.OnDisk, u.Idle, u.Withheld, worst * seconds, u.Part, u.Rig} {
			fmt.Fprintf(w, "%.2f\t", cores/seconds)
		}
		fmt.Fprintf(w, "%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t\n", u.Sent/million/seconds, u.Received/million/seconds, u.Written/million/seconds, u.Memory/gib, u.Disk/gib)
	}
	if err := w.Flush(); err != nil {
		return err
	}
	var throttled float64
	for _, m := range r.Machines {
		throttled += r.usage(m).Throttled
		for _, note := range m.Notes {
			fmt.Fprintln(out, m.Name, note)
		}
	}
	_, err := fmt.Fprintf(out, "The store refused %.0f reads for its limit. The read-back and its checks took %.0f s.\n", throttled, r.Bench.ReadBackSeconds)
	return err
}
