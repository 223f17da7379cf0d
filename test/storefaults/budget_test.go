package storefaults

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/load"
)

const exceeded = "turntable_put_budget_exceeded_total"

// complaints returns what the metric and the logs say of going over the budget.
func (r *rig) complaints() (requests float64, lines int) {
	for _, node := range nodes {
		log, err := os.ReadFile(filepath.Join(r.Config().Dir, "logs", node+".log"))
		if err != nil {
			r.t.Fatal(err)
		}
		requests, lines = requests+r.Metric(node, exceeded), lines+bytes.Count(log, []byte("going over --put-budget"))
	}
	return requests, lines
}

func steadyLoad(rate float64, tables int, length time.Duration) bench.Config {
	return bench.Config{
		Shape:       load.Shape{Rate: rate, Tables: tables, Names: load.Mixed, Seed: 13, Shard: 1, Shards: 1},
		TablePrefix: "load", Warmup: 2 * time.Second, Duration: length, GiveUp: time.Minute,
	}
}

// The budget is an average over a minute. Epochs are short, so that maintenance takes a share of it.
func TestThePutBudgetHolds(t *testing.T) {
	const budget = 20
	r := start(t, "TURNTABLE_PUT_BUDGET="+strconv.Itoa(budget), "TURNTABLE_EPOCH_LENGTH=5s")
	var seen atomic.Int64
	r.proxy.set(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		if req.Method == http.MethodPut || req.Method == http.MethodPost || req.URL.Query().Has("list-type") {
			seen.Add(1)
		}
		honest(w, req, next)
	})
	began := time.Now()
	report := r.run(steadyLoad(300, 8, time.Minute))
	counted, whole := report.Counters["puts"], time.Since(began).Seconds()
	t.Logf("%.0f requests in %.0f s by the counters, and %d in %.0f s at the store, for %d writes and %.0f checkpoints",
		counted, report.Duration, seen.Load(), whole, report.Counts.Acknowledged, report.Counters["checkpoints"])
	if counted > budget*report.Duration || float64(seen.Load()) > budget*whole {
		t.Errorf("that is over the budget of %d a second", budget)
	}
	if counted < budget*report.Duration/2 || report.Counters["checkpoints"] == 0 {
		t.Error("the load and its maintenance did not press on the budget, which proves nothing")
	}
	if requests, lines := r.complaints(); requests > 0 || lines > 0 {
		t.Errorf("%s is %.0f, and the logs complain %d times", exceeded, requests, lines)
	}
}

func TestALightLoadGetsFewPacksUnlessTheBudgetIsLifted(t *testing.T) {
	for name, env := range map[string][]string{"default": nil, "lifted": {"TURNTABLE_PUT_BUDGET=0"}} {
		t.Run(name, func(t *testing.T) {
			r := start(t, env...)
			r.proxy.set(only("PUT", func(w http.ResponseWriter, req *http.Request, next http.Handler) {
				time.Sleep(50 * time.Millisecond)
				honest(w, req, next)
			}))
			report := r.run(steadyLoad(100, 8, 10*time.Second))
			// Each node may step in as an uploader, with what it has saved. Without a limit there is a pack for every write or more.
			if packs, most := report.Counters["packs"], 50*report.Duration; (packs <= most) != (env == nil) {
				t.Errorf("%.0f packs for %d writes", packs, report.Counts.Acknowledged)
			}
		})
	}
}

// The checkpoints of so many tables cannot fit, and the deadline for erasure does not let them wait. It is then the budget that gives way, and not in silence.
func TestAPutBudgetThatCannotHoldIsReported(t *testing.T) {
	const budget = 2
	r := start(t, "TURNTABLE_PUT_BUDGET="+strconv.Itoa(budget), "TURNTABLE_EPOCH_LENGTH=1s", "TURNTABLE_ERASE_WITHIN=5m")
	report := r.run(steadyLoad(50, 40, 15*time.Second))
	over := report.Counters["puts"] - budget*report.Duration
	requests, lines := r.complaints()
	t.Logf("%.0f requests were over the budget; %s is %.0f, and the logs complain %d times", over, exceeded, requests, lines)
	if over < budget*report.Duration {
		t.Fatal("the budget nearly held, which proves nothing")
	}
	if requests < over/2 || lines == 0 {
		t.Error("the metric or the log hides it")
	}
}
