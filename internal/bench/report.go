package bench

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/bench/age"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

// The classes of waits, besides the probes.
const (
	classHottest   = "hottest" // table, at the moment of the write
	classAll       = "all"
	classCold      = "cold"        // half of the tables
	classLarge     = "large"       // batches of a backlog, which are in no other class
	classSlow      = "slow"        // writes of the depots that send slowly, which are in no other class
	classBack      = "reconnected" // from a depot's connection breaking until it has written again
	classBystander = "bystander"   // the other depots' writes just after that
	classFirst     = "first_5m"
	classLast      = "last_5m"
	classPlain     = "plain"
	classLateness  = "lateness" // of the generator; part of every write's wait

	edge = 5 * time.Minute // the length of classFirst and classLast
)

// Report is the outcome of a run, or of several shards of one. But for Seconds and the
// checks, it covers what was due after the warm-up.
type Report struct {
	Shape      load.Shape `json:"shape"`
	Shards     []int      `json:"shards"` // those that it covers
	Nodes      int        `json:"nodes"`
	Conditions string     `json:"conditions,omitempty"`
	Start      time.Time  `json:"start"`
	Warmup     float64    `json:"warmup_seconds"`
	Duration   float64    `json:"duration_seconds"`
	Age        float64    `json:"age_seconds,omitempty"`
	// FloodSeconds, FloodAfter and BestRate are those of Config.Flood.
	FloodSeconds float64 `json:"flood_seconds,omitempty"`
	FloodAfter   float64 `json:"flood_after_seconds,omitempty"`
	BestRate     float64 `json:"best_rate,omitempty"`
	// SharedReadBack is Config.ShareReadBack.
	SharedReadBack bool `json:"shared_read_back,omitempty"`
	// Digests, by table, are kept with a shared read-back until all shards are merged.
	Digests []Digest `json:"digests,omitempty"`
	// ReadBackSeconds is how long it took to read back and check the tables.
	ReadBackSeconds float64 `json:"read_back_seconds"`

	Violations []history.Violation `json:"violations"`
	Stalls     []history.Stall     `json:"stalls,omitempty"`
	Counts     Counts              `json:"counts"`
	// Counters is how far the whole cluster's counters rose, whichever shard caused it.
	Counters map[string]float64 `json:"counters"`
	// UncountedNodes gave no metrics at the start or the end, so some of their work is not in Counters.
	UncountedNodes int `json:"uncounted_nodes,omitempty"`
	// NodePeakMiB is the most memory that any node on this machine had, between the Samples too.
	NodePeakMiB float64 `json:"node_peak_mib,omitempty"`
	// CatchUpSeconds is how long late consumers took for Counts.Backlog, once they had their partitions.
	CatchUpSeconds float64 `json:"catch_up_seconds,omitempty"`
	Waits          Classes `json:"waits"`
	ByTable        Classes `json:"by_table"`
	ByNode         Classes `json:"by_node"` // of the first attempt
	// Versions has the first and last version acknowledged in each table.
	Versions map[string][2]uint64 `json:"versions"`
	Seconds  []Second             `json:"seconds"`
	Samples  []Sample             `json:"samples"`
	// Minutes, like Counters, is of the whole cluster.
	Minutes []Minute `json:"minutes"`
	// State, unless it is nil, is the cluster's when the load ended.
	State *age.State `json:"state,omitempty"`
	Young *Young     `json:"young,omitempty"` // see CompareWith
}

// Counts is what the clients counted.
type Counts struct {
	Due int64 `json:"due"`
	// Acknowledged counts by the time of the answer, so a backlog that drains later is no throughput.
	Acknowledged int64 `json:"acknowledged"`
	Rows         int64 `json:"rows"` // in those
	// Failed writes were given up on. Their waits count as the whole time allowed.
	Failed int64 `json:"failed"`
	// Dropped writes were refused and, by design, not retried. They have no wait.
	Dropped     int64 `json:"dropped"`
	Attempts    int64 `json:"tries"`
	Overloaded  int64 `json:"status_429"`
	Unavailable int64 `json:"status_503"`
	Unknown     int64 `json:"unknown"`
	// HeldBack attempts found all of the generator's connections to their node in use.
	HeldBack     int64 `json:"held_back"`
	FailedProbes int64 `json:"failed_probes"` // plain commits included
	// RefusedLookups got 429 or 503 from their first node, and were sent to another. They have failed only if that did too.
	RefusedLookups int64 `json:"refused_lookups"`
	RowsChecked    int64 `json:"rows_checked"`
	// RowsCompared is how many of those were compared by the Digests.
	RowsCompared int64 `json:"rows_compared,omitempty"`
	Followers    int64 `json:"followers,omitempty"`
	Backlog      int64 `json:"backlog,omitempty"`
	// BrokenFollows is how often a follower was refused or broken off, and resumed on another node.
	BrokenFollows int64 `json:"broken_follows,omitempty"`
}

// Second is one second of the run, from the start of the warm-up.
type Second struct {
	Due          int64 `json:"due"`
	Acknowledged int64 `json:"acknowledged"`
	Refused      int64 `json:"refused"`
	Waits        Waits `json:"waits"` // of the writes that were due in it
}

// report sums up the record of a load that ended at end.
func (r *run) report(end time.Duration) *Report {
	report := &Report{
		Shape: r.Shape, Shards: []int{r.Shape.Shard}, Nodes: len(r.Nodes), Conditions: r.Conditions, Start: r.record.Start,
		Age: r.Age.Seconds(), Warmup: r.Warmup.Seconds(), Duration: (end - r.Warmup).Seconds(),
		FloodSeconds: r.Flood.Length.Seconds(), FloodAfter: r.Flood.After.Seconds(), BestRate: r.Flood.BestRate,
		Counts: Counts{HeldBack: r.heldBack.Load(), RefusedLookups: r.askedAgain.Load()}, SharedReadBack: r.ShareReadBack,
		Waits: Classes{}, ByTable: Classes{}, ByNode: Classes{}, Versions: map[string][2]uint64{},
		Seconds: make([]Second, (end+time.Second-1)/time.Second),
	}
	for i := range report.Seconds {
		report.Seconds[i].Waits = newWaits(coarse)
	}
	measured := func(t time.Duration) bool { return t >= r.Warmup && t < end }
	bystander := r.depots.bystanders()
	dropped := make([]bool, len(r.record.Writes))
	for _, t := range r.record.Attempts {
		dropped[t.Write] = dropped[t.Write] || r.drops(t)
		if t.Outcome == history.Refused && t.Answered < end {
			report.Seconds[t.Answered/time.Second].Refused++
		}
		if measured(r.record.Writes[t.Write].Due) {
			report.Counts.addAttempt(t)
		}
	}
	for i, fate := range r.record.Fates() {
		w := &r.plan.Writes[i]
		if fate.Version != 0 && fate.Ended < end {
			report.Seconds[fate.Ended/time.Second].Acknowledged++
			if measured(fate.Ended) {
				report.Counts.Acknowledged++
				report.Counts.Rows += int64(w.Rows)
				report.addVersions(r.record.Tables[w.Table], [2]uint64{fate.Version, fate.Version})
			}
		}
		if w.Due >= end || w.Spare {
			continue
		}
		counts := &report.Counts
		if !measured(w.Due) {
			counts = new(Counts)
		}
		counts.Due++
		report.Seconds[w.Due/time.Second].Due++
		wait := fate.Ended - w.Due
		if fate.Version == 0 && dropped[i] {
			counts.Dropped++
			continue
		} else if fate.Version == 0 {
			counts.Failed++
			wait = max(wait, r.GiveUp)
		}
		report.Seconds[w.Due/time.Second].Waits.add(wait)
		if measured(w.Due) {
			report.Waits.add(classLateness, fine, r.lateness[i])
			r.classify(report, w, wait, end)
			if !w.Slow && bystander(w) {
				report.Waits.add(classBystander, fine, wait)
			}
		}
	}
	for _, t := range r.timings {
		if measured(t.due) {
			if report.Waits.add(t.class, fine, t.wait); t.failed {
				report.Counts.FailedProbes++
			}
		}
	}
	return report
}

func (r *run) classify(report *Report, w *load.Write, wait, end time.Duration) {
	if w.Large() {
		report.Waits.add(classLarge, fine, wait)
		return
	}
	if w.Slow {
		report.Waits.add(classSlow, fine, wait)
		return
	}
	addIf := func(class string, in bool) {
		if in {
			report.Waits.add(class, fine, wait)
		}
	}
	long := end-r.Warmup >= 2*edge
	addIf(classAll, true)
	addIf(classHottest, w.Rank == 0)
	addIf(classCold, int(w.Rank) >= (r.Shape.Tables+1)/2)
	addIf(classFirst, long && w.Due < r.Warmup+edge)
	addIf(classLast, long && w.Due >= end-edge)
	report.ByTable.add(r.record.Tables[w.Table], coarse, wait)
	report.ByNode.add(r.record.Nodes[w.Node], coarse, wait)
}

func (c *Counts) addAttempt(t history.Attempt) {
	c.Attempts++
	switch {
	case t.Status == http.StatusTooManyRequests:
		c.Overloaded++
	case t.Status == http.StatusServiceUnavailable:
		c.Unavailable++
	case t.Outcome == history.Unknown:
		c.Unknown++
	}
}

func (r *Report) addVersions(table string, span [2]uint64) {
	if old, ok := r.Versions[table]; ok {
		span = [2]uint64{min(old[0], span[0]), max(old[1], span[1])}
	}
	r.Versions[table] = span
}

// Merge adds the report of other shards of the same run.
func (r *Report) Merge(o *Report) error {
	if o.Shape.Shards != r.Shape.Shards || o.Shape.Rate != r.Shape.Rate || o.SharedReadBack != r.SharedReadBack {
		return fmt.Errorf("shards %v and %v are not of one run", r.Shards, o.Shards)
	}
	for _, shard := range o.Shards {
		if slices.Contains(r.Shards, shard) {
			return fmt.Errorf("shard %d is there twice", shard)
		}
	}
	r.Shards = append(r.Shards, o.Shards...)
	r.Violations = append(r.Violations, o.Violations...)
	r.MergeStalls(o.Stalls)
	r.State = cmp.Or(r.State, o.State)
	r.mergeDigests(o.Digests)
	r.ReadBackSeconds = max(r.ReadBackSeconds, o.ReadBackSeconds)
	c := &r.Counts
	c.Due += o.Counts.Due
	c.Acknowledged += o.Counts.Acknowledged
	c.Rows += o.Counts.Rows
	c.Failed += o.Counts.Failed
	c.Dropped += o.Counts.Dropped
	c.Attempts += o.Counts.Attempts
	c.Overloaded += o.Counts.Overloaded
	c.Unavailable += o.Counts.Unavailable
	c.Unknown += o.Counts.Unknown
	c.HeldBack += o.Counts.HeldBack
	c.RefusedLookups += o.Counts.RefusedLookups
	c.FailedProbes += o.Counts.FailedProbes
	c.Followers += o.Counts.Followers
	c.BrokenFollows += o.Counts.BrokenFollows
	if r.SharedReadBack {
		c.RowsChecked += o.Counts.RowsChecked
	} else {
		c.RowsChecked = max(c.RowsChecked, o.Counts.RowsChecked) // each shard reads every row
	}
	r.Counters["bench_cpu_seconds"] += o.Counters["bench_cpu_seconds"]
	r.Waits.merge(o.Waits)
	r.ByTable.merge(o.ByTable)
	r.ByNode.merge(o.ByNode)
	for table, span := range o.Versions {
		r.addVersions(table, span)
	}
	for len(r.Seconds) < len(o.Seconds) { // a busy machine can end one shard a second later
		r.Seconds = append(r.Seconds, Second{Waits: newWaits(coarse)})
	}
	for i, s := range o.Seconds {
		r.Seconds[i].Due += s.Due
		r.Seconds[i].Acknowledged += s.Acknowledged
		r.Seconds[i].Refused += s.Refused
		r.Seconds[i].Waits.micros.Merge(s.Waits.micros)
	}
	return nil
}

// MergeStalls adds what the same faults did to another shard's writers.
func (r *Report) MergeStalls(stalls []history.Stall) {
	first := func(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) } // 0 means never
	for _, s := range stalls {
		i := slices.IndexFunc(r.Stalls, func(own history.Stall) bool { return own.Name == s.Name && own.Start.Equal(s.Start) })
		if i < 0 {
			r.Stalls = append(r.Stalls, s)
			continue
		}
		r.Stalls[i].Writes += s.Writes
		r.Stalls[i].SlowWrites += s.SlowWrites
		r.Stalls[i].RefusedMS, r.Stalls[i].BackMS = first(r.Stalls[i].RefusedMS, s.RefusedMS), first(r.Stalls[i].BackMS, s.BackMS)
		r.Stalls[i].LongestMS = max(r.Stalls[i].LongestMS, s.LongestMS)
	}
}
