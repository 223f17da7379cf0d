package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"
)

// Flood is a spell of overload, which begins After the end of the warm-up. Either the load rises to
// Rate, or Squeeze takes something away from the cluster, or both.
type Flood struct {
	Length time.Duration // zero for no flood
	After  time.Duration
	Rate   float64
	// Squeeze is called with true as the flood begins, and with false as it ends.
	Squeeze func(on bool) error
	// BestRate is what the cluster can hold at best while the flood lasts, as another run has found.
	BestRate float64
}

// A second is normal if none of its writes was refused or given up, and their p99 is below
// normalP99 or within normalFactor of what it was in the last second before the flood.
const (
	normalP99    = 250 // ms
	normalFactor = 2
)

// FloodReport is how the cluster fared in a flood, and after it.
type FloodReport struct {
	Offered float64 `json:"offered_per_s"`
	// Goodput counts the writes that were acknowledged during the flood, to clients that were still waiting.
	Goodput  float64 `json:"goodput_per_s"`
	BestRate float64 `json:"best_per_s,omitempty"`
	// Recovery is the whole seconds from the flood's end until every later second was normal.
	// Recovered is false if the run ended first.
	Recovery  int  `json:"recovery_seconds"`
	Recovered bool `json:"recovered"`
}

// squeeze returns when the flood is over.
func (r *run) squeeze(ctx context.Context) error {
	if r.Flood.Squeeze == nil {
		return nil
	}
	r.await(ctx, r.Warmup+r.Flood.After)
	err := r.Flood.Squeeze(true)
	r.await(ctx, r.Warmup+r.Flood.After+r.Flood.Length)
	return cmp.Or(err, r.Flood.Squeeze(false))
}

// floodReport is nil if there was no flood. The flood must begin and end on whole seconds.
func (r *Report) floodReport() *FloodReport {
	from, to := int(r.Warmup+r.FloodAfter), int(r.Warmup+r.FloodAfter+r.FloodSeconds)
	if from < 1 || to <= from || to > len(r.Seconds) {
		return nil
	}
	f := &FloodReport{BestRate: r.BestRate}
	for _, s := range r.Seconds[from:to] {
		f.Offered += float64(s.Due) / float64(to-from)
		f.Goodput += float64(s.Acknowledged) / float64(to-from)
	}
	limit := max(normalP99, normalFactor*r.Seconds[from-1].Waits.Percentile(99))
	after := r.Seconds[to:min(int(r.Warmup+r.Duration), len(r.Seconds))]
	for i, s := range after {
		if s.Refused > 0 || s.Waits.Count() < s.Due || s.Waits.Percentile(99) > limit {
			f.Recovery = i + 1
		}
	}
	f.Recovered = f.Recovery < len(after)
	return f
}

func (f *FloodReport) figures(add func(key string, value float64)) {
	if f == nil {
		return
	}
	add("flood_offered_per_s", f.Offered)
	add("flood_goodput_per_s", f.Goodput)
	if f.BestRate > 0 {
		add("flood_goodput_ratio", f.Goodput/f.BestRate)
	}
	if f.Recovered {
		add("recovery_s", float64(f.Recovery))
	} else {
		add("recovery_s_at_least", float64(f.Recovery))
	}
}

func (f *FloodReport) print(w io.Writer) {
	if f == nil {
		return
	}
	fmt.Fprintf(w, "flood\t%.0f writes/s offered, %.0f acknowledged", f.Offered, f.Goodput)
	if f.BestRate > 0 {
		fmt.Fprintf(w, ", which is %.0f%% of the best rate", 100*f.Goodput/f.BestRate)
	}
	if f.Recovered {
		fmt.Fprintf(w, "; back to normal %d s after it\n", f.Recovery)
	} else {
		fmt.Fprintf(w, "; still not normal %d s after it\n", f.Recovery)
	}
}
