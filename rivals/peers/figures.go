//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// usage is the running totals at one moment.
type usage struct {
	at           time.Time
	acknowledged int64
	cpuSeconds   float64
}

// figures describe one window. The waits are of the writes that were due in it, and the rate
// and the CPU of those that were acknowledged in it.
type figures struct {
	offered, unsent      int
	achieved, cores      float64
	waits, visible, late []time.Duration
}

// Times are in ms. "seen" is the time until another client had the row, and "late" is the generator's own share of a wait.
const heading = "offered achieved    p50    p99 seen50 seen99 late99 cpu_µs cores"

func summarize(offered int, writes []write, opened, closed usage) figures {
	seconds := closed.at.Sub(opened.at).Seconds()
	f := figures{
		offered:  offered,
		achieved: float64(closed.acknowledged-opened.acknowledged) / seconds,
		cores:    (closed.cpuSeconds - opened.cpuSeconds) / seconds,
	}
	for i := range writes {
		switch w := &writes[i]; {
		case w.planned().Due < settle:
		case !w.acknowledged:
			f.unsent++
		default:
			f.waits, f.late = append(f.waits, w.wait), append(f.late, w.late)
			if w.visible > 0 {
				f.visible = append(f.visible, w.visible)
			}
		}
	}
	return f
}

// String gives no waits for a system that fell behind, since those of the writes that were sent would flatter it.
func (f figures) String() string {
	waits := "fell behind"
	if f.unsent == 0 {
		waits = fmt.Sprintf("%6s %6s %6s %6s %6s", percentile(f.waits, 50), percentile(f.waits, 99),
			percentile(f.visible, 50), percentile(f.visible, 99), percentile(f.late, 99))
	}
	return fmt.Sprintf("%7d %8.0f %34s %6.0f %5.1f", f.offered, f.achieved, waits, 1e6*f.cores/f.achieved, f.cores)
}

func percentile(waits []time.Duration, p int) string {
	if len(waits) == 0 {
		return "-"
	}
	slices.Sort(waits)
	return fmt.Sprintf("%.1f", waits[len(waits)*p/100].Seconds()*1000)
}
