package storefaults

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

// slowSpell makes each request 2.5 s slower for a while. That is no outage, so the check of the history allows no write over 15 s.
type slowSpell struct {
	*rig
	fault history.Fault
}

func (s *slowSpell) Longest() time.Duration { return 3 * history.StallLimit }

func (s *slowSpell) Log() ([]history.Fault, error) { return []history.Fault{s.fault}, nil }

func (s *slowSpell) Inject(context.Context, bench.Target) error {
	s.fault = history.Fault{Name: s.t.Name(), Start: time.Now()}
	s.proxy.set(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		time.Sleep(2500 * time.Millisecond)
		next.ServeHTTP(w, r)
	})
	time.Sleep(2 * history.StallLimit)
	s.proxy.set(honest)
	s.fault.End = time.Now()
	return nil
}

func TestWritesAndReadsKeepUpWithTheirLoadOnASlowStore(t *testing.T) {
	r := start(t)
	before := r.members()
	report := r.run(bench.Config{
		Shape:       load.Shape{Rate: 500, Tables: 20, Names: load.Mixed, Traffic: []load.Traffic{load.Repeats}, Seed: 13, Shard: 1, Shards: 1},
		TablePrefix: "load", Warmup: 2 * time.Second, Duration: time.Second, GiveUp: time.Minute, Impatience: history.StallLimit,
		Probes: []string{bench.ReadBack}, ProbeRate: 20, Faults: &slowSpell{rig: r},
	})
	t.Logf("writes waited up to %.0f ms: %+v", report.Stalls[0].LongestMS, report.Counts)
	if after := r.members(); after != before {
		t.Errorf("the slow store changed the members from %s to %s", before, after)
	}
}
