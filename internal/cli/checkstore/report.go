package checkstore

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// commitTime is what a write waits for besides the store, with a catalog that is 5 ms away: see docs/performance.md.
const commitTime = 15 * time.Millisecond

// Report is what a run has found. It has no more than Checks unless the latencies could be measured.
type Report struct {
	OK        bool       `json:"ok"`
	Checks    []Check    `json:"checks"`
	Latencies []Latency  `json:"latencies,omitempty"`
	Estimates []Estimate `json:"estimates,omitempty"`
}

// Latency is that of one kind of request, sent one at a time.
type Latency struct {
	Method  string  `json:"method"`
	Median  float64 `json:"p50_ms"`
	P90     float64 `json:"p90_ms"`
	Slowest float64 `json:"max_ms"`
}

// Estimate is what to expect at one load, with default settings.
type Estimate struct {
	WritesPerSecond float64 `json:"writes_per_second"`
	MedianWait      float64 `json:"wait_p50_ms"`
	// Dollars is a month of the packs' PUTs at Amazon's list price. It is 0 for a store so quick that nodes take it to be free.
	Dollars float64 `json:"put_dollars_a_month"`
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (r *Report) estimate(t *trial) {
	if len(t.latencies[http.MethodHead]) < samples {
		return
	}
	median := map[string]time.Duration{}
	for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodHead} {
		sorted := slices.Sorted(slices.Values(t.latencies[method]))
		median[method] = sorted[samples/2]
		r.Latencies = append(r.Latencies, Latency{method, milliseconds(median[method]), milliseconds(sorted[samples*9/10]), milliseconds(sorted[samples-1])})
	}
	wait := median[http.MethodPut] + commitTime
	if !t.s.IsAmazon() && !t.s.IsBundled() { // Nodes check after each upload that it is still the same store: see store/vouch.go.
		wait += median[http.MethodHead] + commitTime/3
	}
	for _, writes := range []float64{200, 3000} {
		e := Estimate{WritesPerSecond: writes, MedianWait: milliseconds(wait)}
		if packs, sparing := upload.PacksAt(writes, median[http.MethodPut]); sparing {
			e.MedianWait, e.Dollars = e.MedianWait+1000/packs/2, bench.MonthOfPuts(packs)
		}
		r.Estimates = append(r.Estimates, e)
	}
}

func (c Check) String() string {
	verdict := "ok"
	if !c.OK {
		verdict = "FAILED"
	} else if c.Warning {
		verdict = "warning"
	}
	detail := strings.Map(func(r rune) rune { return max(r, ' ') }, c.Detail) // It may quote the store.
	return fmt.Sprintf("%-8s %-27s %s", verdict, c.Name, detail)
}

// Figures spells the latencies and the estimates.
func (r *Report) Figures() (text string) {
	for _, l := range r.Latencies {
		text += fmt.Sprintf("\n%-4s of %d KiB: %.1f ms at the median, %.1f at p90, and %.1f at most", l.Method, packBytes>>10, l.Median, l.P90, l.Slowest)
	}
	for _, e := range r.Estimates {
		bill := "so quick a store is taken to be free, so set --put-budget if it sends a bill"
		if e.Dollars > 0 {
			bill = fmt.Sprintf("a bill of $%.0f a month for their PUTs, at Amazon's prices", e.Dollars)
		}
		text += fmt.Sprintf("\nAt %.0f writes a second, expect a median wait of about %.0f ms; %s", e.WritesPerSecond, e.MedianWait, bill)
	}
	return text + "\n"
}

// Err names the properties that have failed, or is nil.
func (r *Report) Err() error {
	var failed []string
	for _, c := range r.Checks {
		if !c.OK {
			failed = append(failed, c.Name)
		}
	}
	if len(failed) == 0 {
		return nil
	}
	return fmt.Errorf("the store has failed: %s", strings.Join(failed, ", "))
}
