package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/bench/age"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// leastDrift is the least growth of a stage's p99, in milliseconds and as a share, that is named. Runs differ by less by chance.
const leastDrift, leastDriftShare = 5, 0.25

// Young is what is kept of a run of the same load on a new cluster.
type Young struct {
	Waits       Classes        `json:"waits"`
	Stages      []StageFigures `json:"stages"`
	State       *age.State     `json:"state,omitempty"`
	WithheldPct float64        `json:"withheld_pct"`
}

// CompareWith has r show how it differs from such a run, and fail if that did.
func (r *Report) CompareWith(young *Report) {
	whole := young.whole()
	withheld, _ := whole.machineShares()
	r.Young = &Young{young.Waits, whole.Stages.figures(), young.State, withheld}
	r.Violations = append(r.Violations, young.Violations...)
}

func (r *Report) printDrift(out io.Writer) {
	if r.Young == nil {
		return
	}
	const line = "%-32s %9.1f %9.1f %9.1f %9.1f\n"
	fmt.Fprintf(out, "\n%-32s %9s %9s %9s %9s\n", "drift with age, in ms", "p50 new", "aged", "p99 new", "aged")
	for _, c := range classTitles {
		if was, is := r.Young.Waits[c[0]], r.Waits[c[0]]; was.Count() > 0 && is.Count() > 0 {
			fmt.Fprintf(out, line, c[1], was.Percentile(50), is.Percentile(50), was.Percentile(99), is.Percentile(99))
		}
	}
	fmt.Fprintf(out, "%-32s %9s %9s %9s %9s\n", "", "mean new", "aged", "p99 new", "aged")
	var grown Summary
	for _, is := range r.whole().Stages.figures() {
		i := slices.IndexFunc(r.Young.Stages, func(f StageFigures) bool { return f.Stage == is.Stage })
		if finer := slices.Contains(stage.Names[:], is.Stage); i < 0 || !finer && is.Stage != stageCollector {
			continue
		}
		was := r.Young.Stages[i]
		fmt.Fprintf(out, line, titleOf(is.Stage), was.Mean, is.Mean, was.P99, is.P99)
		if by := is.P99 - was.P99; by >= max(leastDrift, leastDriftShare*was.P99) {
			grown = append(grown, Figure{is.Stage, by})
		}
	}
	slices.SortFunc(grown, func(a, b Figure) int { return cmp.Compare(b.Value, a.Value) })
	var named []string
	for _, f := range grown {
		named = append(named, fmt.Sprintf("%s by %.0f ms", f.Key, f.Value))
	}
	withheld, _ := r.whole().machineShares()
	fmt.Fprintf(out, "Grown at p99: %s. The host withheld %.1f%% and %.1f%% of the CPU.\n",
		cmp.Or(strings.Join(named, ", "), "no stage"), r.Young.WithheldPct, withheld)
}
