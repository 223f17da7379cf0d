package bench

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Figure is one of a report's headline numbers.
type Figure struct {
	Key   string
	Value float64
}

// Summary is a report's headline numbers. Those that were not measured are left out.
type Summary []Figure

// perWriteCounters are the counters that are reported for each acknowledged write, with their titles.
var perWriteCounters = [][2]string{
	{"puts", "PUT-priced requests"}, {"gets", "GETs"}, {"uploaded_bytes", "bytes uploaded"},
	{"peer_messages", "peer messages"}, {"peer_bytes", "bytes between nodes"},
	{"catalog_calls", "catalog calls"}, {"catalog_bytes", "bytes to and from the catalog"},
}

// comparedClasses are the waits whose p99 is compared with a plain commit's.
var comparedClasses = []string{classHottest, classAll, classCold}

// Summary works out the headline numbers. As one line they stay under 1,500 characters, so
// that the end of a log is enough.
func (r *Report) Summary() (s Summary) {
	add := func(key string, value float64) { s = append(s, Figure{key, shorten(value)}) }
	for _, c := range classTitles {
		if w := r.Waits[c[0]]; w.Count() > 0 && c[0] != classConsume { // The line has no room for that.
			if !slices.Contains([]string{classLarge, classSlow, classBack, classBystander, classFirst, classLast, classLateness, Lookup, Fresh}, c[0]) {
				add(c[0]+"_p50_ms", w.Percentile(50))
			}
			add(c[0]+"_p99_ms", w.Percentile(99))
		}
	}
	for _, f := range r.ratios() {
		add(f.Key+"_p99_ratio", f.Value)
	}
	if back := r.Waits[classBack]; back.Count() > 0 {
		add(classBack+"_max_ms", back.Percentile(100))
	}
	add("all_p999_ms", r.Waits[classAll].Percentile(99.9))
	add("all_max_ms", r.Waits[classAll].Percentile(100))
	add("worst_table_p99_ms", r.ByTable[r.ByTable.worst()].Percentile(99))
	add("worst_node_p99_ms", r.ByNode[r.ByNode.worst()].Percentile(99))
	add("offered_per_s", float64(r.Counts.Due)/r.Duration)
	add("writes_per_s", float64(r.Counts.Acknowledged)/r.Duration)
	add("versions_per_s", r.versions()/r.Duration)
	if puts, ok := r.Counters["puts"]; ok {
		add("puts_per_s", puts/r.Duration)
	}
	if puts, ok := r.Counters["pack_puts"]; ok {
		add("pack_puts_per_s", puts/r.Duration)
	}
	if calls, ok := r.Counters["catalog_calls"]; ok {
		add("catalog_calls_per_s", calls/r.Duration)
	}
	for _, c := range slices.Concat(perWriteCounters, [][2]string{{"packs"}, {"delegated_uploads"}}) {
		if _, ok := r.Counters[c[0]]; ok {
			add(c[0]+"_per_write", r.perWrite(c[0]))
		}
	}
	for _, role := range roles {
		if cpu, ok := r.cpuPerWrite(role); ok {
			add(role+"_cpu_ms_per_write", cpu)
		}
	}
	peak := r.peak()
	add("node_rss_max_mib", peak.NodeRSSMaxMiB)
	if peak.CatalogMiB > 0 {
		add("catalog_mib", peak.CatalogMiB)
	}
	if parts, unmeasured := r.bill(); len(unmeasured) == 0 {
		add("usd_per_month", math.Round(parts.sum()))
	} else {
		add("usd_per_month_at_least", math.Round(parts.sum()))
	}
	if r.UncountedNodes > 0 {
		add("uncounted_nodes", float64(r.UncountedNodes))
	}
	if len(r.Stalls) > 0 {
		longest := 0.0
		for _, stall := range r.Stalls {
			longest = max(longest, stall.LongestMS)
		}
		add("stall_ms", longest)
	}
	r.floodReport().figures(add)
	add("status_429", float64(r.Counts.Overloaded))
	add("status_503", float64(r.Counts.Unavailable))
	add("held_back", float64(r.Counts.HeldBack))
	add("failed", float64(r.Counts.Failed))
	add("evictions", r.Counters["evictions"])
	add("swap_refusals", r.Counters["swap_refusals"])
	add("rows_checked", float64(r.Counts.RowsChecked))
	add("violations", float64(len(r.Violations)))
	return s
}

// ratios returns each of comparedClasses' p99 as a multiple of a plain commit's.
func (r *Report) ratios() (s Summary) {
	plain := r.Waits[classPlain].Percentile(99)
	for _, class := range comparedClasses {
		if w := r.Waits[class]; plain > 0 && w.Count() > 0 {
			s = append(s, Figure{class, w.Percentile(99) / plain})
		}
	}
	return s
}

// shorten keeps all whole digits, and as many decimals as make four digits, but no more than four.
func shorten(value float64) float64 {
	scale := 1.0
	for scale < 1e4 && value*scale < 1000 {
		scale *= 10
	}
	return math.Round(value*scale) / scale
}

func (s Summary) join(format, separator string) string {
	pairs := make([]string, len(s))
	for i, f := range s {
		pairs[i] = fmt.Sprintf(format, f.Key, strconv.FormatFloat(f.Value, 'f', -1, 64))
	}
	return strings.Join(pairs, separator)
}

// String returns one line of key=value pairs.
func (s Summary) String() string { return s.join("%s=%s", " ") }

// MarshalJSON returns an object whose keys are in the summary's order.
func (s Summary) MarshalJSON() ([]byte, error) { return []byte("{" + s.join("%q:%s", ",") + "}"), nil }
