package bench

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

// oneSecond is a report of one second of the Harrowgate load, in round numbers.
func oneSecond() *Report {
	return &Report{
		Shape: load.Shape{Shards: 1}, Shards: []int{1}, Duration: 1, Waits: Classes{},
		Counts: Counts{Acknowledged: 3000, Rows: 60000},
		Counters: map[string]float64{
			"puts": 100, "gets": 1000, "node_cpu_seconds": 4, "catalog_cpu_seconds": 1, "store_cpu_seconds": 2,
			"bench_cpu_seconds": 1, "peer_bytes": 2e6, "catalog_bytes": 1e6,
		},
	}
}

func TestTheBill(t *testing.T) {
	r := oneSecond()
	parts, unmeasured := r.bill()
	want := map[string]float64{"puts": 1296, "gets": 1036.8, "cpu": 130, "traffic": 103.68, "storage": 128.77}
	for _, f := range parts {
		if math.Abs(f.Value-want[f.Key]) > 0.01 {
			t.Errorf("%s costs $%.2f, want $%.2f", f.Key, f.Value, want[f.Key])
		}
	}
	if summary := r.Summary().String(); len(unmeasured) > 0 || !strings.Contains(summary, "usd_per_month=2695 ") {
		t.Errorf("%s, without %v", summary, unmeasured)
	}

	delete(r.Counters, "peer_bytes")
	if summary := r.Summary().String(); !strings.Contains(summary, "usd_per_month_at_least=2592 ") || strings.Contains(summary, "peer_bytes") {
		t.Errorf("a counter that the nodes lack was taken for 0: %s", summary)
	}
}

func TestOnlyTheBytesThatLeftTheirZonesAreBilledWhereThoseAreKnown(t *testing.T) {
	r := oneSecond()
	r.Counters["cross_zone_bytes"] = 1e6 / 3
	parts, _ := r.bill()
	if traffic := parts[3]; traffic.Key != "traffic" || math.Abs(traffic.Value-51.84) > 0.01 {
		t.Errorf("%s costs $%.2f", traffic.Key, traffic.Value)
	}
}

func TestTheFullestSummaryIsShort(t *testing.T) {
	r := oneSecond()
	for _, class := range classTitles {
		r.Waits.add(class[0], fine, 123456*time.Millisecond)
	}
	r.Waits.add(classPlain, fine, 234567*time.Millisecond)
	for _, name := range counters {
		r.Counters[name] = 1234567
	}
	r.Counts = Counts{Due: 1e6, Acknowledged: 999_999, Overloaded: 1e7, Unavailable: 1e7, HeldBack: 1e7, Failed: 1e7, RowsChecked: 1e10}
	r.Stalls, r.Samples, r.UncountedNodes = []history.Stall{{LongestMS: 12345.678}}, []Sample{{NodeRSSMaxMiB: 123.456, CatalogMiB: 123.456}}, 48
	if s := r.Summary().String(); len(s) >= 1500 || !strings.Contains(s, "cold_p99_ratio=0.526") {
		t.Errorf("%d characters: %s", len(s), s)
	}
}

// Not parallel: beside the planted bugs' many runs, under the race detector, the fake falls seconds behind.
func TestCostsAreCountedFromTheEndOfTheWarmUp(t *testing.T) {
	f := &fake{bug: "none"}
	c := config(f.start(t))
	c.Warmup, c.Nodes, c.Probes = 3*time.Second, c.Nodes[:1], nil
	report, record, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	early := 0
	for _, attempt := range record.Attempts {
		if attempt.Outcome == history.Landed && attempt.Answered < c.Warmup {
			early++
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// The fake counts a PUT and a listing for each attempt.
	first, last := f.scraped[0], f.scraped[len(report.Samples)-1]
	if puts := report.Counters["puts"]; first < early || puts != float64(2*(last-first)) {
		t.Errorf("%.0f PUT-priced requests for attempts %d to %d, and %d writes landed in the warm-up", puts, first, last, early)
	}
}

// A wrong answer that passed for the usual one would never be checked.
func TestOnlyTheRightReceiptIsUsual(t *testing.T) {
	const right = `{"table":"scans","version":812,"rows":20,"duplicate":false}` + "\n"
	if version, ok := usualReceipt([]byte(right), "scans", 20); !ok || version != 812 {
		t.Errorf("got version %d, %v", version, ok)
	}
	for _, edit := range [][2]string{{"scans", "other"}, {"812", "0"}, {"812", ""}, {"812", "-1"}, {"20", "21"}, {"false", "true"}, {"}", ""}} {
		body := strings.Replace(right, edit[0], edit[1], 1)
		if _, ok := usualReceipt([]byte(body), "scans", 20); ok {
			t.Errorf("%s was accepted", body)
		}
	}
}

func TestTheBillForPackStores(t *testing.T) {
	r := oneSecond()
	r.Counters["pack_puts"], r.Counters["pack_gets"], r.Counters["pack_bytes"] = 250, 100, 10e6
	// To the 2695 above come 732 for the PUTs, 8 for the GETs and 91 for the bytes.
	if summary := r.Summary().String(); !strings.Contains(summary, "usd_per_month=3526 ") {
		t.Error(summary)
	}
}
