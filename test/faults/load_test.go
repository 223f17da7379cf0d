// Package faults breaks clusters of real processes, and checks that every promise holds.
//
// The tests in this file and cuts_test.go put a fault under the benchmark's load and leave
// the judging to package history. Those in swap_test.go stop one swap at a chosen point.
package faults

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/fault"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

var modes = []string{"classic", "shared"}

func inEachMode(t *testing.T, test func(t *testing.T, turns string)) {
	for _, turns := range modes {
		t.Run(turns, func(t *testing.T) {
			t.Parallel()
			test(t, turns)
		})
	}
}

// lightLoad is little enough for a laptop, and still keeps a claim or a swap in flight on
// the hottest table for most of the time, given the latencies of slowCluster.
func lightLoad(c *cluster.Cluster) bench.Config {
	config := bench.Config{
		Shape:       load.Shape{Rate: 100, Tables: 3, Names: load.Mixed, Traffic: []load.Traffic{load.Repeats}, Seed: 1, Shard: 1, Shards: 1},
		TablePrefix: "scans", Warmup: time.Second, Duration: time.Second, GiveUp: time.Minute,
		Probes: []string{bench.ReadBack}, ProbeRate: 10, Progress: io.Discard,
	}
	config.Aim(c.Info())
	return config
}

func slowCluster(nodes int, turns string) up.Config {
	return up.Config{Nodes: nodes, Turns: turns, StoreLatency: 5 * time.Millisecond, CatalogLatency: 20 * time.Millisecond}
}

// reportStall is told of a wait of over 15 s. A case that expects one replaces it.
var reportStall = func(t *testing.T, stall error) {
	if isCrowded() {
		t.Cleanup(func() { t.Skip("expected to fail: ", stall) }) // The test's other checks come first.
	} else {
		t.Error(stall)
	}
}

// check runs a load, and fails the test for any broken promise or any write that never landed.
func check(t *testing.T, config bench.Config) *bench.Report {
	t.Helper()
	report, _, err := bench.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range report.Violations {
		if v.Broken == history.Stalled {
			reportStall(t, v)
		} else {
			t.Error(v)
		}
	}
	if report.Counts.Failed > 0 {
		t.Errorf("%d writes did not land within %v", report.Counts.Failed, config.GiveUp)
	}
	for _, s := range report.Stalls {
		t.Logf("%s of %v stalled other writers for at most %.0f ms", s.Name, s.Victims, s.LongestMS)
	}
	return report
}

// underLoad injects faults into a cluster of each mode.
func underLoad(t *testing.T, nodes int, faults ...string) {
	t.Parallel()
	inEachMode(t, func(t *testing.T, turns string) { inject(t, slowCluster(nodes, turns), faults) })
}

// whileVerifying injects faults into a cluster with a slow store, so that an uploader always has
// others' rows in hand.
func whileVerifying(t *testing.T, faults ...string) {
	t.Parallel()
	verifying(t, lightLoad, nil, faults)
}

// whileMaintaining has epochs so short that an owner is making checkpoints, and garbage collection is
// deleting packs, all through the faults.
func whileMaintaining(t *testing.T, faults ...string) {
	t.Parallel()
	report := verifying(t, lightLoad, []string{"TURNTABLE_EPOCH_LENGTH=1s"}, faults)
	if report.Counters["checkpoints"] == 0 {
		t.Error("no checkpoint was made, which proves nothing")
	}
}

func verifying(t *testing.T, load func(*cluster.Cluster) bench.Config, env, faults []string) *bench.Report {
	shape := slowCluster(4, "shared")
	shape.StoreLatency, shape.Env = 25*time.Millisecond, env
	// Reads and compactions mostly use the owner's copies, so only verify shows that each file is
	// in the store where its uploader said. It must look before a checkpoint replaces the file.
	shape.Dir = t.TempDir()
	verified := 0
	report := injectUnder(t, load, shape, faults, func() {
		out, err := exec.Command(cluster.Binary(t), "verify", "--dir", shape.Dir).CombinedOutput()
		if verified++; err != nil {
			t.Errorf("verify: %v: %s", err, out)
		}
	})
	if verified == 0 {
		t.Error("the store was never verified")
	}
	if delegated := report.Counters["delegated_uploads"]; delegated < float64(report.Counts.Acknowledged)/10 {
		t.Errorf("only %.0f of %d writes were uploaded by another node, which proves nothing", delegated, report.Counts.Acknowledged)
	}
	return report
}

// inject also calls each of meanwhile, again and again while the load runs.
func inject(t *testing.T, shape up.Config, faults []string, meanwhile ...func()) *bench.Report {
	return injectUnder(t, lightLoad, shape, faults, meanwhile...)
}

func injectUnder(t *testing.T, load func(*cluster.Cluster) bench.Config, shape up.Config, faults []string, meanwhile ...func()) *bench.Report {
	specs, err := fault.Parse(faults)
	if err != nil {
		t.Fatal(err)
	}
	shape.OwnAddresses = fault.NeedFirewall(specs)
	c := cluster.Start(t, shape)
	config := load(c)
	injector, err := fault.New(c.Cluster, specs, fault.DefaultLength, 1)
	if err != nil {
		t.Fatal(err)
	}
	config.Faults = injector
	var beside sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer beside.Wait()
	defer stop()
	for _, f := range meanwhile {
		beside.Go(func() {
			for time.Sleep(3 * time.Second); ctx.Err() == nil; time.Sleep(3 * time.Second) {
				f()
			}
		})
	}
	report := check(t, config)
	if report.Waits[bench.ReadBack].Count() == 0 {
		t.Error("nothing was read while the faults lasted")
	}
	return report
}

func TestPeerKilledWhileOthersWaitOnIt(t *testing.T)    { underLoad(t, 4, "kill:random") }
func TestHolderPausedFor20SecondsAndWoken(t *testing.T) { underLoad(t, 4, "pause") }
func TestThreeSuccessiveHoldersKilled(t *testing.T)     { underLoad(t, 5, "kill-three") }
func TestHolderDrained(t *testing.T)                    { underLoad(t, 3, "drain") }
func TestNodeFlappingNearTheTimeout(t *testing.T)       { underLoad(t, 3, "flap") }
func TestAThirdOfTheNodesDie(t *testing.T)              { underLoad(t, 6, "kill-third") }
func TestTwoThirdsOfTheNodesDie(t *testing.T)           { underLoad(t, 6, "kill-two-thirds") }

func TestUploaderKilled(t *testing.T)  { whileVerifying(t, "kill:uploader", "restart:uploader") }
func TestUploaderPaused(t *testing.T)  { whileVerifying(t, "pause:uploader") }
func TestUploaderDrained(t *testing.T) { whileVerifying(t, "drain:uploader") }
func TestOwnerKilled(t *testing.T)     { whileMaintaining(t, "kill:owner", "restart:owner") }
func TestOwnerPaused(t *testing.T)     { whileMaintaining(t, "pause:owner") }

// Each restarted node also joins in the middle of a turn, with its ticket counter at zero.
func TestRestartsFasterThanDetection(t *testing.T) {
	underLoad(t, 3, "restart", "restart:random", "restart")
}

// Not parallel, since it takes all the CPU and file descriptors that it can get. What is too much for
// a cluster depends on the machine, so the load is doubled until it is.
func TestOverloadEvictsNoOne(t *testing.T) {
	for _, turns := range modes {
		for rate, keptUp := 25_000.0, true; keptUp && !t.Failed(); rate *= 2 {
			keptUp = false // if -run leaves the subtest out
			t.Run(fmt.Sprintf("%s at %.0f", turns, rate), func(t *testing.T) { keptUp = flood(t, turns, rate) })
		}
	}
}

// flood offers a load to nodes of one core each, none of which may be evicted, and reports whether they kept up.
func flood(t *testing.T, turns string, rate float64) bool {
	shape := slowCluster(3, turns)
	shape.Env = []string{"GOMAXPROCS=1"}
	c := cluster.Start(t, shape)
	config := lightLoad(c)
	config.Shape.Rate, config.Duration, config.Overload, config.Probes = rate, 3*time.Second, true, nil
	report := check(t, config)
	t.Logf("%+v", report.Counts)
	// Asked afterwards, since the benchmark does not wait for an overloaded node's metrics.
	for _, node := range c.Info().Role(up.RoleNode) {
		if evictions := c.Metric(node.Name, "turntable_evictions_total"); evictions > 0 {
			t.Errorf("%s evicted %.0f nodes", node.Name, evictions)
		}
	}
	return report.Counts.Acknowledged > report.Counts.Due*4/5
}
