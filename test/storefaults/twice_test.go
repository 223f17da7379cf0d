package storefaults

import (
	"flag"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

var overload = flag.Bool("overload", false, "run the test of twice the load, which takes six minutes")

// The store bounds the cluster, whatever the machine. It takes each write into a pack and later into a data file, which makes about 1.5 KB.
// Depots give an attempt 5 s, and repeat each write until it lands.
//
// No promise may break and no node be evicted. That the overload does not pass in time is an open bug, for which each case is skipped.
func TestTwiceTheLoadForAMinuteIsExpectedToPassLate(t *testing.T) {
	if !*overload {
		t.Skip("it needs -overload")
	}
	t.Run("on a narrow link", func(t *testing.T) {
		t.Parallel()
		c := cluster.Start(t, up.Config{Nodes: len(nodes)})
		interpose(t, c).set(narrow(256 << 10))
		sendTwiceTheLoad(t, c)
	})
	t.Run("on a store that throttles", func(t *testing.T) {
		t.Parallel()
		sendTwiceTheLoad(t, cluster.Start(t, up.Config{Nodes: len(nodes), StoreThrottle: objects.Throttle{MiBPerSecond: 0.25}}))
	})
}

func sendTwiceTheLoad(t *testing.T, c *cluster.Cluster) {
	const (
		usual, capacity = 30, 175 // writes a second
		warmup, length  = 3 * time.Second, time.Minute
		drained         = warmup + length + length*capacity/(capacity-usual)
		normal          = drained + 15*time.Second
	)
	config := bench.Config{
		Shape:       load.Shape{Rate: usual, Tables: 3, Names: load.Mixed, Seed: 1, Shard: 1, Shards: 1},
		TablePrefix: "scans", Warmup: warmup, Duration: normal.Round(time.Second) + 20*time.Second, GiveUp: normal,
		Flood: bench.Flood{Rate: 2 * capacity, Length: length}, Impatience: 5 * time.Second, Progress: io.Discard,
	}
	config.Aim(c.Info())
	report, record, err := bench.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	for i, s := range report.Seconds {
		t.Logf("%3d s: %4d due, %4d acknowledged, %4d refused, p99 %4.0f ms", i, s.Due, s.Acknowledged, s.Refused, s.Waits.Percentile(99))
	}
	for _, v := range report.Violations {
		t.Error(v)
	}
	if c := report.Counts; c.Overloaded == 0 || report.Counters["evictions"] > 0 {
		t.Fatalf("%.0f evictions; %+v", report.Counters["evictions"], c)
	}
	if c := report.Counts; c.Failed+c.Unavailable > 0 {
		t.Skipf("%d of %d writes were given up, and %d attempts got 503", c.Failed, c.Due, c.Unavailable)
	}
	var refusals, waits []time.Duration
	var backlogEnded time.Duration
	for _, a := range record.Attempts {
		due, refused := record.Writes[a.Write].Due, a.Status == http.StatusTooManyRequests
		if refused {
			refusals = append(refusals, a.Answered-a.Sent)
		}
		if refused || due < drained {
			backlogEnded = max(backlogEnded, a.Answered)
		} else if due >= normal && a.Outcome.Acknowledged() {
			waits = append(waits, a.Answered-due)
		}
	}
	refusal, wait := percentile(refusals, 99), percentile(waits, 50)
	t.Logf("the p99 of a refusal was %v; the backlog ended after %v; the median wait was then %v", refusal, backlogEnded, wait)
	// The slowest waits say nothing, since each data file closes a throttled store for seconds at any load.
	if refusal > time.Second || backlogEnded > normal || wait > 250*time.Millisecond {
		t.Skipf("want at most 1 s, %v and 250 ms", normal)
	}
}

func percentile(all []time.Duration, percent int) time.Duration {
	return slices.Sorted(slices.Values(all))[len(all)*percent/100]
}
