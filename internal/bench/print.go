package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// classTitles lists the classes of waits in the order that they are printed.
var classTitles = [][2]string{
	{classHottest, "hottest table"}, {classAll, "all tables"}, {classCold, "cold half"}, {classLarge, "large batches"},
	{classSlow, "slow depots"}, {classBack, "cut-off depots, to write again"}, {classBystander, "the others, for the next 5 s"},
	{classFirst, "first 5 minutes"}, {classLast, "last 5 minutes"}, {classDelete, "deleting a parcel"}, {classPlain, "a plain commit (PUT, then swap)"},
	{ReadBack, "read back on another node"}, {Parcel, "look up one parcel"}, {Lookup, "look up a recent parcel"},
	{Fresh, "read a fresh row"}, {Iceberg, "load through Iceberg"},
	{classFollow, "acknowledgment to follower"}, {classConsume, "write's start to consumer"}, {classLateness, "generator's own lateness"},
}

// WriteJSON writes the summary, and then all of the report.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", " ")
	return encoder.Encode(struct {
		Summary  Summary         `json:"summary"`
		Stages   []StageFigures  `json:"stages"`
		ByMinute []MinuteFigures `json:"by_minute"`
		*Report
	}{r.Summary(), r.whole().Stages.figures(), r.byMinute(), r})
}

var roles = []string{"node", "catalog", "store", "bench"}

func (r *Report) versions() (n float64) {
	for _, span := range r.Versions {
		n += float64(span[1] - span[0] + 1)
	}
	return n
}

// perWrite divides one of the whole cluster's counters by the writes of all shards. Those
// that the report does not cover are taken to have done as well as the rest.
func (r *Report) perWrite(counter string) float64 {
	return r.Counters[counter] * float64(len(r.Shards)) / float64(r.Shape.Shards) / float64(max(r.Counts.Acknowledged, 1))
}

func (r *Report) cpuPerWrite(role string) (ms float64, measured bool) {
	seconds, measured := r.Counters[role+"_cpu_seconds"]
	if role == "bench" { // the only counter that is each shard's own
		return 1000 * seconds / float64(max(r.Counts.Acknowledged, 1)), measured
	}
	return 1000 * r.perWrite(role+"_cpu_seconds"), measured
}

func (r *Report) peak() (peak Sample) {
	peak.NodeRSSMaxMiB = r.NodePeakMiB
	for _, s := range r.Samples {
		peak.NodeRSSMeanMiB = max(peak.NodeRSSMeanMiB, s.NodeRSSMeanMiB)
		peak.NodeRSSMaxMiB = max(peak.NodeRSSMaxMiB, s.NodeRSSMaxMiB)
		peak.CatalogMiB = max(peak.CatalogMiB, s.CatalogMiB)
	}
	return peak
}

// Title says in one line what was run.
func (r *Report) Title() string {
	title := fmt.Sprintf("%.0f writes/s to %d tables through %d nodes for %.0f s", r.Shape.Rate, r.Shape.Tables, r.Nodes, r.Duration)
	if r.Age > 0 {
		title += fmt.Sprintf(", aged by %.0f s", r.Age)
	}
	if len(r.Shape.Traffic) > 0 {
		title += fmt.Sprintf(", traffic %v", r.Shape.Traffic)
	}
	if r.Shape.OwnConnections > 0 {
		title += ", each depot with its own token and connection"
	}
	if r.Shape.Shards > 1 {
		title += fmt.Sprintf(", shards %v of %d", r.Shards, r.Shape.Shards)
	}
	if r.Conditions != "" {
		title += "; " + r.Conditions
	}
	return title
}

// WriteText writes the report for a person, and last the summary as one line.
func (r *Report) WriteText(out io.Writer) error {
	var b bytes.Buffer
	fmt.Fprintf(&b, "\n%s\n\n", r.Title())
	r.printWaits(&b)
	r.printStages(&b)
	r.printMinutes(&b)
	r.printDrift(&b)
	w := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	r.printCosts(w)
	if len(r.Stalls) > 0 {
		fmt.Fprint(w, "\nfault\tat\tlongest stall of other writers\tover 250 ms\tvictims\trefusing after\tback after\n")
	}
	for _, s := range r.Stalls {
		victims := strings.Join(s.Victims, " ")
		if len(s.Victims) > 4 {
			victims = fmt.Sprintf("%d nodes", len(s.Victims))
		}
		fmt.Fprintf(w, "%s\t%.0f s\t%.0f ms, of %d writes\t%d\t%s\t%s\t%s\n", s.Name, s.Start.Sub(r.Start).Seconds(),
			s.LongestMS, s.Writes, s.SlowWrites, victims, timeOrDash(s.RefusedMS), timeOrDash(s.BackMS))
	}
	_ = w.Flush() // to memory
	if len(r.Violations) == 0 {
		fmt.Fprintf(&b, "\nEvery promise held: %d rows were read back and checked.\n", r.Counts.RowsChecked)
		if r.SharedReadBack && r.Shape.Shards > 1 && r.Counts.RowsCompared < r.Counts.RowsChecked {
			fmt.Fprintf(&b, "All were counted, and the values of %d compared, and of about one in %d of the rest.\n", r.Counts.RowsCompared, r.Shape.Shards)
		}
	}
	for _, v := range r.Violations {
		fmt.Fprintf(&b, "\nBROKEN %v\n", v)
	}
	fmt.Fprintf(&b, "\n%s\n", r.Summary())
	_, err := b.WriteTo(out)
	return err
}

func (r *Report) printWaits(out io.Writer) {
	fmt.Fprintf(out, "%-32s %9s %9s %9s %9s %9s\n", "wait in ms, from when due", "count", "p50", "p99", "p99.9", "max")
	line := func(title string, w Waits) {
		if w.Count() > 0 {
			fmt.Fprintf(out, "%-32s %9d %9.1f %9.1f %9.1f %9.1f\n", title, w.Count(),
				w.Percentile(50), w.Percentile(99), w.Percentile(99.9), w.Percentile(100))
		}
	}
	for _, c := range classTitles {
		if line(c[1], r.Waits[c[0]]); c[0] == classCold {
			table, node := r.ByTable.worst(), r.ByNode.worst()
			line("worst table, "+table, r.ByTable[table])
			line("worst node, "+node, r.ByNode[node])
		}
	}
}

func (r *Report) printBill(w io.Writer) {
	parts, unmeasured := r.bill()
	var items []string
	for _, f := range parts {
		items = append(items, fmt.Sprintf("%s $%.0f", f.Key, f.Value))
	}
	for _, name := range unmeasured {
		items = append(items, name+" not measured")
	}
	fmt.Fprintf(w, "a month\t$%.0f: %s\n", parts.sum(), strings.Join(items, ", "))
}

func (r *Report) printCosts(w io.Writer) {
	c, peak := r.Counts, r.peak()
	fmt.Fprintf(w, "\neach second\t%.0f writes offered, %.0f acknowledged, in %.0f versions\n",
		float64(c.Due)/r.Duration, float64(c.Acknowledged)/r.Duration, r.versions()/r.Duration)
	r.floodReport().print(w)
	var ratios, each, cpu []string
	for _, f := range r.ratios() {
		ratios = append(ratios, fmt.Sprintf("%s %.2f", f.Key, f.Value))
	}
	if len(ratios) > 0 {
		fmt.Fprintf(w, "p99 / a plain commit's\t%s\n", strings.Join(ratios, ", "))
	}
	for _, counter := range perWriteCounters {
		if _, ok := r.Counters[counter[0]]; ok {
			each = append(each, fmt.Sprintf("%v %s", shorten(r.perWrite(counter[0])), counter[1]))
		}
	}
	fmt.Fprintf(w, "each write\t%s\n", strings.Join(each, ", "))
	for _, role := range roles {
		if ms, ok := r.cpuPerWrite(role); ok {
			cpu = append(cpu, fmt.Sprintf("%s %.3f ms", role, ms))
		}
	}
	fmt.Fprintf(w, "CPU a write\t%s\n", strings.Join(cpu, ", "))
	if whole := r.whole(); whole.Stages[stageCollector] != nil {
		c := whole.Stages[stageCollector].figures(stageCollector)
		fmt.Fprintf(w, "nodes' collector\t%d collections of %.0f ms at p50 and %.0f at p99; %.2f cores, %.2f of them taken from other goroutines\n",
			c.Count, c.P50, c.P99, whole.collectorCores(r.Duration), whole.Counters["collector_assist_cpu_seconds"]/r.Duration)
	}
	r.printBill(w)
	if r.UncountedNodes > 0 {
		fmt.Fprintf(w, "undercounted\t%d nodes gave no metrics at the start or the end, so the costs above are too low\n", r.UncountedNodes)
	}
	fmt.Fprintf(w, "peak size\tnodes %.0f MiB on average, %.0f at most", peak.NodeRSSMeanMiB, peak.NodeRSSMaxMiB)
	if peak.CatalogMiB > 0 {
		fmt.Fprintf(w, "; catalog %.0f MiB", peak.CatalogMiB)
	}
	if s := r.State; s != nil {
		fmt.Fprintf(w, "\nhottest table's archive\t%s\nall tables\t%d have an archive, and their tails have %d versions", s.Hottest(), s.Archived, s.TailVersions)
	}
	fmt.Fprintf(w, "\nattempts\t%d: %d got 429, %d got 503, %d had an unknown outcome\n", c.Attempts, c.Overloaded, c.Unavailable, c.Unknown)
	if c.Backlog > 0 {
		fmt.Fprintf(w, "consumers caught up\t%d rows in %.1f s: %.0f rows/s\n", c.Backlog, r.CatchUpSeconds, float64(c.Backlog)/r.CatchUpSeconds)
	}
	if c.Followers > 0 {
		fmt.Fprintf(w, "followers\t%d: %.0f times one read by itself, and %d streams were refused or broken off\n", c.Followers, r.Counters["follow_catch_ups"], c.BrokenFollows)
		if misses, ok := r.Counters["peer_cache_misses"]; ok {
			fmt.Fprintf(w, "peer cache\t%.0f bytes a write between zones, and %.0f writes were read from packs\n", r.perWrite("cross_zone_row_bytes"), misses)
		}
	}
	if c.HeldBack > 0 {
		fmt.Fprintf(w, "held back\t%d attempts found all of this generator's connections in use: add shards to send them\n", c.HeldBack)
	}
	if c.RefusedLookups > 0 {
		fmt.Fprintf(w, "asked again\t%d lookups were refused by their first node, those of the warm-up included\n", c.RefusedLookups)
	}
	fmt.Fprintf(w, "not done\t%d writes given up, %d refused and not retried, %d probes failed\n", c.Failed, c.Dropped, c.FailedProbes)
	fmt.Fprintf(w, "cluster\t%.0f evictions, %.0f swaps refused\n", r.Counters["evictions"], r.Counters["swap_refusals"])
}

func timeOrDash(ms float64) string {
	if ms == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f ms", ms)
}
