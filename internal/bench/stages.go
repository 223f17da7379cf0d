package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/write/stage"
)

const (
	stageMetric = "turntable_write_stage_seconds"

	stageTotal, stageCollector = "total", "collector"
	// stageMessages is what the finer stages leave of the total. Only its mean is known.
	stageMessages = "messages"
)

// stageTitles lists the stages in the order that they are printed. The indented ones add up to the total.
var stageTitles = [][2]string{
	{"unread", "wait to be read"}, {"paced", "wait of a paced client"}, {"parse", "parsing the body"}, {stageTotal, "from then until the answer"},
	{"queue", "  origin's queue"}, {"pack", "  wait for a pack"}, {"put", "  PUT, until a copy is durable"},
	{"relay", "  relay to the holder"}, {"earlier_convoys", "  earlier convoys"}, {"lookups", "  dedup lookups"},
	{"next_swap", "  wait for the next swap"}, {"own_swap", "  swap"}, {"stamp", "  wait for a stamp"},
	{stageMessages, "  messages, and all else"},
	{"upload", "upload, as the origin sees it"}, {"commit", "commit, likewise"},
	{"swap", "one catalog transaction"}, {stageCollector, "one garbage collection"},
}

func titleOf(name string) string {
	return stageTitles[slices.IndexFunc(stageTitles, func(t [2]string) bool { return t[0] == name })][1]
}

// Stages has how far all the nodes' histograms of each stage have risen. An older node has only the coarse stages.
type Stages map[string]*Histogram

// Histogram is one of Prometheus's.
type Histogram struct {
	Seconds float64 `json:"seconds"` // the sum
	// UpTo counts the durations up to each bound, which is in seconds. The last is "+Inf".
	UpTo map[string]float64 `json:"up_to"`
}

func (s Stages) of(name string) *Histogram {
	if s[name] == nil {
		s[name] = &Histogram{UpTo: map[string]float64{}}
	}
	return s[name]
}

func (s Stages) addMetrics(risen metrics) {
	for series, rise := range risen {
		// The series are turntable_write_stage_seconds_bucket{stage="put",le="0.25"} and the like.
		switch parts := strings.Split(series, `"`); parts[0] {
		case stageMetric + "_bucket{stage=":
			s.of(parts[1]).UpTo[parts[len(parts)-2]] += rise
		case stageMetric + "_sum{stage=":
			s.of(parts[1]).Seconds += rise
		}
	}
}

func (s Stages) merge(other Stages) {
	for name, h := range other {
		own := s.of(name)
		own.Seconds += h.Seconds
		for bound, n := range h.UpTo {
			own.UpTo[bound] += n
		}
	}
}

// StageFigures sums up one stage, in milliseconds.
type StageFigures struct {
	Stage string  `json:"stage"`
	Count int64   `json:"count"`
	Mean  float64 `json:"mean_ms"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p99.9_ms"`
}

func (h *Histogram) figures(name string) StageFigures {
	count := h.UpTo["+Inf"]
	return StageFigures{name, int64(count), shorten(1000 * h.Seconds / max(count, 1)), h.percentile(50), h.percentile(99), h.percentile(99.9)}
}

// percentile is in milliseconds. It takes the durations in a bucket to be spread evenly, and those in the first to be 0.
func (h *Histogram) percentile(p float64) float64 {
	upTo := map[float64]float64{}
	for text, n := range h.UpTo {
		bound, _ := strconv.ParseFloat(text, 64) // It knows "+Inf".
		upTo[bound] = n
	}
	rank, lower := upTo[math.Inf(1)]*p/100, 0.0
	for _, upper := range slices.Sorted(maps.Keys(upTo)) {
		if upTo[upper] < rank {
			lower = upper
			continue
		}
		if lower > 0 && !math.IsInf(upper, 1) {
			lower += (upper - lower) * (rank - upTo[lower]) / (upTo[upper] - upTo[lower])
		}
		break
	}
	return shorten(1000 * lower)
}

// figures returns those of the stages that occurred, in the order of stageTitles.
func (s Stages) figures() (all []StageFigures) {
	var left float64
	for _, title := range stageTitles {
		name := title[0]
		if name == stageMessages && s[stage.Names[stage.Queue]] != nil && len(all) > 0 {
			all = append(all, StageFigures{Stage: name, Mean: math.Round(left*100) / 100})
		}
		if s[name] == nil || s[name].UpTo["+Inf"] == 0 {
			continue
		}
		f := s[name].figures(name)
		if all = append(all, f); name == stageTotal {
			left += f.Mean
		} else if slices.Contains(stage.Names[:], name) {
			left -= f.Mean
		}
	}
	return all
}

func (r *Report) printStages(out io.Writer) {
	all := r.whole().Stages.figures()
	if len(all) == 0 {
		return
	}
	fmt.Fprintf(out, "\n%-32s %9s %9s %9s %9s %9s\n", "stages in ms, by the nodes", "count", "mean", "p50", "p99", "p99.9")
	for _, f := range all {
		title := titleOf(f.Stage)
		if f.Stage == stageMessages {
			fmt.Fprintf(out, "%-32s %9s %9.1f\n", title, "", f.Mean)
		} else {
			fmt.Fprintf(out, "%-32s %9d %9.1f %9.1f %9.1f %9.1f\n", title, f.Count, f.Mean, f.P50, f.P99, f.P999)
		}
	}
}
