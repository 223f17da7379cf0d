//go:build !race

// A run is one goroutine, so the race detector would only make it ten times slower.
// CI runs these tests through `make sim`.

package sim

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/write/commit"
)

var (
	seeds     = flag.Uint64("seeds", 200, "how many seeds TestSeeds runs")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
	trace     = flag.Bool("trace", false, "print every step")
)

// Shared turns are the default, and have more to go wrong.
var modes = []commit.Mode{commit.Shared, commit.Classic, commit.Shared}

func TestMain(m *testing.M) {
	// Most runs are small, and collecting after each would be most of their cost. The ballast is never touched, and only spaces the
	// collections out. A higher percentage would do that too, but let the few large runs take 14 GB.
	ballast := make([]byte, runtime.GOMAXPROCS(0)<<26)
	debug.SetGCPercent(200)
	m.Run()
	runtime.KeepAlive(ballast)
}

func options(seed uint64) Options {
	o := Options{Seed: seed, Mode: modes[seed%uint64(len(modes))]}
	if *trace {
		o.Trace = os.Stdout
	}
	return o
}

// The runs of all tests together are bounded by the cores. Parallel tests that each had a run on every core took over 50 GB.
var (
	runsUnderWay int
	runEnded     = sync.NewCond(new(sync.Mutex))
)

// takeCore asks for the number of cores each time, since the test queue adds some once its other jobs have ended.
func takeCore() (release func()) {
	runEnded.L.Lock()
	defer runEnded.L.Unlock()
	for runsUnderWay >= runtime.GOMAXPROCS(0) {
		runEnded.Wait()
	}
	runsUnderWay++
	return func() {
		runEnded.L.Lock()
		defer runEnded.L.Unlock()
		runsUnderWay--
		runEnded.Broadcast()
	}
}

// onEveryCore calls f with each number below count.
func onEveryCore(count uint64, f func(n uint64)) {
	runtime.SetDefaultGOMAXPROCS() // The package testing has fixed the number, which then does not follow the cores.
	var runs sync.WaitGroup
	for n := range count {
		release := takeCore()
		runs.Go(func() {
			defer release()
			f(n)
		})
	}
	runs.Wait()
}

// sweep runs the script that draw gives for each seed.
func sweep(t *testing.T, draw func(seed uint64) string) (total Counts, failures int) {
	var mu sync.Mutex
	onEveryCore(*seeds, func(n uint64) {
		o := options(*firstSeed + n)
		result, err := Run(draw(o.Seed), o)
		mu.Lock()
		defer mu.Unlock()
		if total.Add(result.Counts); err != nil {
			if failures++; failures <= 200 {
				t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
			}
		}
	})
	return total, failures
}

func TestSeeds(t *testing.T) {
	total, failures := sweep(t, Draw)
	t.Logf("%d seeds from %d, %d failed: %v", *seeds, *firstSeed, failures, total)
	if failures > 0 {
		t.Log("to replay one: go test ./test/sim -run TestSeeds -seeds 1 -first-seed SEED -args -trace")
	}
	for counter, n := range total[:Alterations] {
		// A swap with too low a ticket is one that the machines never send.
		if n == 0 && *seeds >= 200 && Counter(counter) != TicketTooLow && Counter(counter) < Removals {
			t.Errorf("no run had any %s: the faults no longer reach that", Counter(counter))
		}
	}
}

// TestSeeds hurries the model once a script is over, and tails then seldom fill. Here they go on
// filling, and rival checkpoints go on racing, while the cluster recovers.
func TestRecoveryWithSlackCheckpoints(t *testing.T) {
	t.Parallel()
	var ran atomic.Bool
	play := func(script string, seed uint64) {
		if o := options(seed); strings.Contains(script, "tail ") {
			o.Slack = true
			ran.Store(true)
			if _, err := Run(script, o); err != nil {
				t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
			}
		}
	}
	onEveryCore(*seeds, func(n uint64) {
		play(Draw(*firstSeed+n), *firstSeed+n)
		play(drawWithDeletes(*firstSeed+n), *firstSeed+n)
	})
	if !ran.Load() {
		t.Error("no script had a bound on tails")
	}
	// These once outlasted the limit. Their scripts are kept, since a seed draws another whenever Draw changes.
	for _, seed := range []uint64{2176, 9469} {
		script, err := os.ReadFile(fmt.Sprintf("testdata/seeds/%d.script", seed))
		if err != nil {
			t.Fatal(err)
		}
		play(string(script), seed)
	}
}

func TestScripts(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.script")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".script"), func(t *testing.T) {
			t.Parallel()
			script, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			onEveryCore(max(*seeds/200, uint64(len(modes))), func(n uint64) {
				o := options(*firstSeed + n)
				if _, err := Run(string(script), o); err != nil {
					t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
				}
			})
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	seen := map[uint64]bool{}
	for seed := range uint64(20) {
		var first, second strings.Builder
		o := options(seed)
		plain, _ := Run(Draw(seed), o)
		o.Trace = &first
		traced, _ := Run(Draw(seed), o)
		o.Trace = &second
		_, _ = Run(Draw(seed), o)
		if plain.Fingerprint != traced.Fingerprint || plain.Counts != traced.Counts || first.String() != second.String() {
			t.Errorf("seed %d ran differently the second time", seed)
		}
		if seen[plain.Fingerprint] {
			t.Errorf("seed %d has the fingerprint of another", seed)
		}
		seen[plain.Fingerprint] = true
	}
}

func TestRunsThatProveNothingFail(t *testing.T) {
	for script, rule := range map[string]Rule{
		"nodes 3; kill n1; wait 5s":                       Enough,
		"nodes 3; load 10; wait 1s; expect evictions = 1": Expected,
		"nodes 3; load 10; wait 1s; expect n2 refusing":   Expected,
		"nodes 3; until swap":                             BoundedStall,
	} {
		_, err := Run(script, options(1))
		if v, ok := errors.AsType[*Violation](err); !ok || v.Rule != rule {
			t.Errorf("%q: got %v, want %q", script, err, rule)
		}
	}
	if _, err := Run("nodes 3; kil n1", options(1)); err == nil {
		t.Error("a misspelt command passed")
	}
}
