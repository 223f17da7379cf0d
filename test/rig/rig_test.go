// Package rig rehearses the benchmark's rig for separate machines, with each machine as a process.
package rig

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/rig"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func turntable(t *testing.T, args ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), cluster.Binary(t), args...)
	cmd.Env = append(os.Environ(), cluster.RaceOptions, "GOMAXPROCS=4")
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func read(t *testing.T, path string, into any) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestARehearsalPlaysEveryEventAndJudgesIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	output, err := turntable(t, "bench", "rig", "rehearse", dir, "--", "--scale=0.002", "--tables=20")
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	var report bench.Report
	read(t, filepath.Join(dir, "report.json"), &report)
	var faults []string
	for _, s := range report.Stalls {
		faults = append(faults, fmt.Sprint(s.Name, " ", len(s.Victims)))
	}
	want := []string{"rolling-restart 1", "rolling-restart 1", "rolling-restart 1", "kill 1", "pause-zone 1", "lose-store 0", "reconnect 0", "burst 0"}
	if !slices.Equal(faults, want) {
		t.Errorf("the faults and their victims were %q", faults)
	}
	c := report.Counts
	if len(report.Shards) != 2 || c.RowsChecked < c.Rows || c.RowsCompared != c.RowsChecked || c.Followers != 2+3 || report.Waits["reconnected"].Count() == 0 {
		t.Errorf("shards %v counted %+v", report.Shards, c)
	}
	var machines []rig.MachineReport
	read(t, filepath.Join(dir, "machines.json"), &machines)
	for _, m := range machines {
		if lostStore := strings.Contains(fmt.Sprint(m.Notes), "gave up the store"); len(m.Samples) == 0 || lostStore != strings.HasPrefix(m.Name, "node") {
			t.Errorf("%s has %d samples, and the notes %q", m.Name, len(m.Samples), m.Notes)
		}
	}

	// A generator's saved files are enough to judge its share again.
	records, _ := filepath.Glob(filepath.Join(dir, "*-generator-2", "record.json.zst"))
	again := filepath.Join(dir, "again.json")
	output, err = turntable(t, "bench", "report", filepath.Join(dir, "generator-2.json"), "--json", again,
		"--records", strings.Join(records, ","), "--fault-log", filepath.Join(dir, "generator-2-faults.ndjson"))
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	var first, second bench.Report
	read(t, filepath.Join(dir, "generator-2.json"), &first)
	read(t, again, &second)
	for i, s := range first.Stalls {
		if len(second.Stalls) != len(want) || second.Stalls[i].Name != s.Name || second.Stalls[i].Writes == 0 {
			t.Fatalf("judged again, %+v became %+v", first.Stalls, second.Stalls)
		}
	}
}

// The machines would otherwise wait for ten minutes.
func TestAMachineThatCannotStartEndsThemAll(t *testing.T) {
	t.Parallel()
	output, err := turntable(t, "bench", "rig", "rehearse", t.TempDir(), "--", "--node-flag=--no-such-flag")
	if err == nil || !strings.Contains(output, "another machine has failed: node-") || !strings.Contains(output, "no-such-flag") {
		t.Errorf("%v\n%s", err, output)
	}
}

// The cluster may make a pack only every four seconds.
func TestACollapseEndsTheLoadEarlyAndIsStillJudged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	output, err := turntable(t, "bench", "rig", "rehearse", dir, "--events=kill@9m", "--collapse=5s", "--",
		"--duration=10m", "--scale=0.001", "--tables=1", "--depots=100", "--node-flag=--put-budget=0.25")
	var report bench.Report
	if read(t, filepath.Join(dir, "report.json"), &report); err == nil || report.Duration > 120 || report.Counts.RowsChecked == 0 {
		t.Fatalf("%v\n%s", err, output)
	}
	if found := fmt.Sprint(report.Violations); !strings.Contains(found, "the cluster collapsed") || !strings.Contains(found, "no machine played kill") {
		t.Error(found)
	}
}
