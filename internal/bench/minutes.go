package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// ownMachine is the generator's in Minute.Machines.
const ownMachine = "generator"

// Minute is what the nodes and their machines counted in one minute after the warm-up. The last may be shorter.
type Minute struct {
	Stages   Stages             `json:"stages"`
	Counters map[string]float64 `json:"counters"`
	// Machines has the seconds of CPU of the generator's machine, and of each node's by its name.
	Machines map[string]MachineCPU `json:"machines"`
}

// MachineCPU is tuning.MachineCPU in a report.
type MachineCPU struct {
	Busy     float64 `json:"busy"`
	Idle     float64 `json:"idle"`
	Withheld float64 `json:"withheld"`
}

func newMinute() Minute { return Minute{Stages{}, map[string]float64{}, map[string]MachineCPU{}} }

// minuteAt returns the minute that gets a sample, which is of the time just before it.
func (m *monitor) minuteAt(now time.Duration) Minute {
	i := int(max(now-m.run.Warmup-sampleGap/2, 0) / time.Minute)
	for len(m.minutes) <= i {
		m.minutes = append(m.minutes, newMinute())
	}
	return m.minutes[i]
}

func (m *monitor) sampleMachine(minute Minute) {
	now := tuning.ReadMachineCPU()
	minute.addMachine(ownMachine, now, m.machine)
	m.machine = now
}

func (m metrics) machine() tuning.MachineCPU {
	of := func(kind string) float64 { return m["turntable_machine_"+kind+"_cpu_seconds_total"] }
	return tuning.MachineCPU{Busy: of("busy"), Idle: of("idle"), Withheld: of("withheld")}
}

// addMachine takes two readings of a machine, unless there was no first one or the machine has restarted since.
func (m Minute) addMachine(name string, now, last tuning.MachineCPU) {
	if last != (tuning.MachineCPU{}) && now.Busy >= last.Busy && now.Idle >= last.Idle {
		m.addCPU(name, MachineCPU{now.Busy - last.Busy, now.Idle - last.Idle, now.Withheld - last.Withheld})
	}
}

func (m Minute) addCPU(name string, more MachineCPU) {
	had := m.Machines[name]
	m.Machines[name] = MachineCPU{had.Busy + more.Busy, had.Idle + more.Idle, had.Withheld + more.Withheld}
}

// machineShares returns the highest share of any machine's CPU that its host withheld, and that was busy, in per cent.
func (m Minute) machineShares() (withheld, busy float64) {
	const least = 30 // Nodes count in whole seconds.
	for name, c := range m.Machines {
		if all := c.Busy + c.Idle + c.Withheld; all >= least || name == ownMachine && all > 0 {
			withheld, busy = max(withheld, 100*c.Withheld/all), max(busy, 100*c.Busy/all)
		}
	}
	return math.Round(withheld*10) / 10, math.Round(busy)
}

// collectorCores leaves out the marking that Go does on cores which have nothing else to do.
func (m Minute) collectorCores(seconds float64) float64 {
	return (m.Counters["collector_cpu_seconds"] - m.Counters["collector_idle_cpu_seconds"]) / seconds
}

// whole adds up all the minutes.
func (r *Report) whole() Minute {
	whole := newMinute()
	for _, m := range r.Minutes {
		whole.Stages.merge(m.Stages)
		for name, rise := range m.Counters {
			whole.Counters[name] += rise
		}
		for name, cpu := range m.Machines {
			whole.addCPU(name, cpu)
		}
	}
	return whole
}

// MinuteFigures sums up one minute. Its waits are those of the writes that were due in it, in milliseconds.
type MinuteFigures struct {
	Minute         int            `json:"minute"` // from 1
	WritesPerS     float64        `json:"writes_per_s"`
	P50            float64        `json:"p50_ms"`
	P99            float64        `json:"p99_ms"`
	P999           float64        `json:"p99.9_ms"`
	WithheldPct    float64        `json:"withheld_pct"`
	BusyPct        float64        `json:"busy_pct"`
	NodeCores      float64        `json:"node_cores"`
	CollectorCores float64        `json:"collector_cores"`
	PutsPerS       float64        `json:"puts_per_s"`
	GetsPerS       float64        `json:"gets_per_s"`
	Stages         []StageFigures `json:"stages"`
}

func (r *Report) byMinute() (all []MinuteFigures) {
	measured := r.Seconds[min(int(r.Warmup), len(r.Seconds)):]
	for i, m := range r.Minutes {
		waits, acknowledged, length := newWaits(coarse), int64(0), min(r.Duration-60*float64(i), 60)
		if length <= 0 {
			break
		}
		for _, s := range measured[min(60*i, len(measured)):min(60*(i+1), len(measured))] {
			waits.micros.Merge(s.Waits.micros)
			acknowledged += s.Acknowledged
		}
		perSecond := func(counter string) float64 { return shorten(m.Counters[counter] / length) }
		withheld, busy := m.machineShares()
		all = append(all, MinuteFigures{
			Minute: i + 1, WritesPerS: shorten(float64(acknowledged) / length),
			P50: waits.Percentile(50), P99: waits.Percentile(99), P999: waits.Percentile(99.9),
			WithheldPct: withheld, BusyPct: busy, NodeCores: perSecond("node_cpu_seconds"), CollectorCores: shorten(m.collectorCores(length)),
			PutsPerS: perSecond("puts"), GetsPerS: perSecond("gets"), Stages: m.Stages.figures(),
		})
	}
	return all
}

func (r *Report) printMinutes(out io.Writer) {
	if len(r.Minutes) == 0 {
		return
	}
	columns := append(stage.Names[:len(stage.Names):len(stage.Names)], stageCollector)
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprint(w, "\nminute\twrites/s\tp50\tp99\twithheld\tbusy\tGETs/s\t| p99 of")
	for _, name := range columns {
		fmt.Fprintf(w, " %s\t", name)
	}
	for _, m := range r.byMinute() {
		fmt.Fprintf(w, "\n%d\t%.0f\t%.0f\t%.0f\t%.1f%%\t%.0f%%\t%.0f\t", m.Minute, m.WritesPerS, m.P50, m.P99, m.WithheldPct, m.BusyPct, m.GetsPerS)
		for _, name := range columns {
			if i := slices.IndexFunc(m.Stages, func(f StageFigures) bool { return f.Stage == name }); i >= 0 {
				fmt.Fprintf(w, "%.0f\t", m.Stages[i].P99)
			} else {
				fmt.Fprint(w, "-\t")
			}
		}
	}
	fmt.Fprintln(w)
	_ = w.Flush() // to memory
}
