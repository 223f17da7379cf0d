// Package upgrade takes a cluster under load to the next release, node by node, from this checkout and from earlier releases.
//
// The next release is this checkout, built with the tag "rehearsal". Once the cluster
// allows its format it puts a field into every record, and no other build can read such a record.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

var errTooEarly = errors.New("the new format was used before the cluster allowed it")

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	start(t, cluster.Binary(t), table.NewestFormat(), "next").upgrade()
}

func TestRollingUpgradeFromTheReleaseBeforeUnderLoad(t *testing.T) {
	old := release(t, "4b71e2c3") // before any load begins, since it may have to be compiled
	t.Parallel()
	start(t, old, table.FormatChecked, "next").upgrade()
}

func TestRollingUpgradeFromTheLastReleaseUnderLoad(t *testing.T) {
	old := release(t, "57518ada")
	t.Parallel()
	start(t, old, table.FormatContracts, "next").upgrade()
}

func (s *site) checkLoad(report *bench.Report, err error) {
	t := s.t
	must(t, err)
	for _, v := range report.Violations {
		t.Error(v)
	}
	if report.Counts.Failed > 0 || report.Counters["checkpoints"] == 0 || report.Waits[bench.ReadBack].Count() == 0 {
		t.Errorf("want every write to land, beside checkpoints and reads: %+v, %v", report.Counts, report.Counters)
	}
	for _, stall := range report.Stalls {
		t.Logf("%s stalled other writers for at most %.0f ms", stall.Name, stall.LongestMS)
	}
	t.Logf("%+v", report.Counts)
}

// replace restarts a node on another release, and leaves the load some time on that mixture.
func (s *site) replace(node, binary string) error {
	defer time.Sleep(time.Second)
	return s.during("replacing "+node, node, func() error {
		if err := s.Cluster.Cluster.Terminate(node); err != nil {
			return err
		}
		return s.startAs(node, binary)
	})
}

func (s *site) upgrade() {
	t := s.t
	early := filepath.Join(t.TempDir(), "early.backup")
	report, err := s.underLoad(func() error {
		if err := s.upgradeAllButNode4(); err != nil {
			return err
		}
		return s.finishWithoutNode4(early)
	})
	s.checkLoad(report, err)
	for _, node := range nodes {
		if got := s.Metric(node, "turntable_cluster_format"); got != float64(nextFormat) {
			t.Errorf("%s is at format %v", node, got)
		}
	}
	must(t, s.prints(s.next, "scans", "verify", "--dir", s.Config().Dir))
	s.checkCommandsOfOldRelease(early)
}

// The test above would be worth little if it passed for a release that does not wait.
func TestAHastyReleaseIsCaught(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Binary(t), table.NewestFormat(), "hasty")
	if _, err := s.underLoad(s.upgradeAllButNode4); !errors.Is(err, errTooEarly) {
		t.Errorf("got %v", err)
	}
}

func (s *site) upgradeAllButNode4() error {
	for _, step := range []struct{ node, binary string }{
		{"node-1", s.next},
		{"node-2", s.next},
		{"node-1", s.old}, // second thoughts
		{"node-3", s.next},
		{"node-1", s.next},
	} {
		err := s.replace(step.node, step.binary)
		if err != nil {
			return err
		}
		if writers := s.newFormatWriters(); len(writers) > 0 {
			return fmt.Errorf("%w, by %v", errTooEarly, writers)
		}
		err = errors.Join(
			s.prints(s.old, fmt.Sprintf("at format %d; a newer release runs on", s.oldFormat), "status", "--dir", s.Config().Dir),
			s.refuses(s.next, "node-4", "finish-upgrade", "--dir", s.Config().Dir),
			s.refusesConfinedTokens(step.node, step.binary),
			s.allReady(),
		)
		if err != nil {
			return err
		}
	}
	// With no new node ever holding a turn, none would have had the chance to be hasty.
	var swaps float64
	for _, node := range nodes[:3] {
		swaps += s.Metric(node, "turntable_swaps_total")
	}
	if swaps == 0 {
		return errors.New("no node of the next release made a swap, which proves nothing")
	}
	return nil
}

// refusesConfinedTokens checks that no node makes a token whose where another node would ignore.
func (s *site) refusesConfinedTokens(node, binary string) error {
	if s.oldFormat.Allows(table.FormatWhere) {
		return nil
	}
	const token = `{"name": "york", "right": "write", "where": {"column": "depot", "value": "york"}}`
	for _, body := range []string{token, "[" + token + "]"} {
		a := s.Caller(node, time.Minute).Call("POST", "/v1/tokens", body)
		if a.Status != 400 || binary == s.next && !strings.Contains(a.Body, "finish-upgrade") {
			return fmt.Errorf("%s answers a token with where before the upgrade is finished: %v", node, a)
		}
	}
	return nil
}

// finishWithoutNode4 has the last old node sleep through the rise of the format.
func (s *site) finishWithoutNode4(backup string) error {
	dir, node1 := s.Config().Dir, s.Part("node-1").URL
	at := []string{"--url", node1, "--token", s.Info().Token}
	if err := s.prints(s.old, "", "backup", backup, "--dir", dir); err != nil {
		return err
	}
	err := s.during("node-4 sleeps through the upgrade", "node-4", func() error {
		if err := s.Cluster.Cluster.Pause("node-4"); err != nil {
			return err
		}
		err := eventually(func() error {
			return s.prints(s.next, fmt.Sprintf("at format %d; all run a newer release", s.oldFormat), append([]string{"status"}, at...)...)
		})
		if err != nil {
			return err
		}
		for range 2 { // it is safe to repeat
			if err := s.prints(s.next, fmt.Sprintf("the cluster is at format %d", nextFormat), append([]string{"finish-upgrade"}, at...)...); err != nil {
				return err
			}
		}
		if err := s.Cluster.Cluster.Resume("node-4"); err != nil {
			return err
		}
		if err := s.awaitRefusal("node-4"); err != nil {
			return err
		}
		return s.startAs("node-4", s.next)
	})
	if err != nil {
		return err
	}
	time.Sleep(2 * time.Second) // of load in the new format
	if len(s.newFormatWriters()) == 0 {
		return errors.New("the new format was never used")
	}
	return s.allReady()
}

func (s *site) checkCommandsOfOldRelease(earlyBackup string) {
	t, info := s.t, s.Info()
	late := filepath.Join(t.TempDir(), "late.backup")
	direct := func(args ...string) []string {
		return append(args, "--catalog", strings.Join(info.Catalog.Endpoints, ","), "--store", info.Store.Endpoint)
	}
	must(t, s.prints(s.next, "", direct("backup", late)...))
	s.Terminate(nodes...)

	before := s.contents()
	s.SetBinary("node-4", s.old)
	s.Restart("node-4")
	must(t, s.awaitRefusal("node-4"))
	for _, args := range [][]string{{"verify"}, {"backup", late + "2"}, {"restore", "--overwrite"}, {"restore", late}} {
		must(t, s.refuses(s.old, s.tooOld(), direct(args...)...))
	}
	if after := s.contents(); after != before {
		t.Errorf("there was %s, and there is %s", before, after)
	}

	// Now only the store knows of the upgrade.
	s.loseCatalog()
	before = s.contents()
	must(t, s.refuses(s.old, s.tooOld(), direct("restore", earlyBackup)...))
	if after := s.contents(); after != before {
		t.Errorf("there was %s, and there is %s", before, after)
	}
	must(t, s.prints(s.next, "scans", direct("restore", earlyBackup, "--accept-loss")...))
	must(t, s.refuses(s.old, s.tooOld(), direct("verify")...))
	s.loseCatalog()
	must(t, s.prints(s.next, fmt.Sprintf("now at format %d, which only the store knew of", nextFormat), direct("restore", earlyBackup, "--accept-loss")...))
	must(t, s.startAs("node-1", s.next))
	if got := s.Metric("node-1", "turntable_cluster_format"); got != float64(nextFormat) {
		t.Errorf("the restored cluster is at format %v", got)
	}
}

// underLoad runs steps beside the benchmark's load, whose answers are all checked.
func (s *site) underLoad(steps func() error) (*bench.Report, error) {
	s.steps = steps
	config := bench.Config{
		Shape:       load.Shape{Rate: 100, Tables: 4, Names: load.Mixed, Traffic: []load.Traffic{load.Repeats}, Seed: 1, Shard: 1, Shards: 1},
		TablePrefix: "scans", Warmup: time.Second, Duration: time.Second, GiveUp: time.Minute,
		Probes: []string{bench.ReadBack}, ProbeRate: 10, Progress: io.Discard, Faults: s,
	}
	config.Aim(s.Info())
	report, _, err := bench.Run(s.t.Context(), config)
	return report, err
}

func (s *site) Longest() time.Duration                     { return 3 * time.Minute }
func (s *site) Inject(context.Context, bench.Target) error { return s.steps() }
func (s *site) Log() ([]history.Fault, error)              { return s.faults, nil }

// during tells the checker that, while f runs, only this node's own clients may suffer.
func (s *site) during(name, node string, f func() error) error {
	began := time.Now()
	err := f()
	s.faults = append(s.faults, history.Fault{Name: name, Start: began, End: time.Now(), Victims: []string{node}})
	return err
}
