package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/age"
	"github.com/turntable-db/turntable/internal/write/stage"
)

func TestBenchReportsTheWholeCost(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" || runtime.NumCPU() < 3 {
		t.Skip("it needs /proc, and a core for each of two nodes and the rest")
	}
	sh := shell{t, t.TempDir()}
	// This stands for another binary. It notes how each part was started, and then runs ours.
	sh.write("other", "#!/bin/sh\necho $1 $(nproc) $MARK >>"+sh.dir+"/started\nexec "+strconv.Quote(sh.command("version").Path)+" \"$@\"\n")
	if err := os.Chmod(filepath.Join(sh.dir, "other"), 0o700); err != nil {
		t.Fatal(err)
	}
	sh.prints("bench --nodes 2 --rate 50 --tables 4 --warmup 1s --duration 2s --plain-rate 20 --json run.json "+
		"--store-profile s3 --binary ./other --node-cores 1 --node-env MARK=set", "Every promise held")

	started, _ := os.ReadFile(filepath.Join(sh.dir, "started"))
	if got, want := string(started), "catalog "+strconv.Itoa(runtime.NumCPU()-2)+"\n"+strings.Repeat("node 1 set\n", 2); got != want {
		t.Errorf("the parts were started as %q, want %q", got, want)
	}
	var report struct {
		Summary  map[string]float64
		Stages   []bench.StageFigures
		ByMinute []bench.MinuteFigures `json:"by_minute"`
	}
	if b, err := os.ReadFile(filepath.Join(sh.dir, "run.json")); err != nil || json.Unmarshal(b, &report) != nil {
		t.Fatalf("%v: %s", err, b)
	}
	for key, least := range map[string]float64{
		"plain_p50_ms": 40, "all_p99_ratio": 0.01, "puts_per_write": 0.001, "uploaded_bytes_per_write": 300, "peer_bytes_per_write": 10,
		"catalog_bytes_per_write": 10, "node_cpu_ms_per_write": 0.001, "node_rss_max_mib": 10, "usd_per_month": 1,
	} {
		if report.Summary[key] < least {
			t.Errorf("%s is %v, want at least %v", key, report.Summary[key], least)
		}
	}
	stages := map[string]bench.StageFigures{}
	for _, f := range report.Stages {
		stages[f.Stage] = f
	}
	for _, name := range stage.Names {
		if stages[name].Count == 0 {
			t.Errorf("no write was counted in the stage %s", name)
		}
	}
	if stages["put"].Mean < 20 || len(report.ByMinute) != 1 || report.ByMinute[0].P99 < 20 {
		t.Errorf("the store's latency does not show in %+v", report)
	}
}

func TestBenchChecksTablesUnderDeletesAndRetention(t *testing.T) {
	t.Parallel()
	shell{t, t.TempDir()}.prints("bench --nodes 2 --rate 50 --tables 1 --warmup 1s --duration 8s --plain-rate 0 --retention 2s "+
		"--node-env TURNTABLE_EPOCH_LENGTH=1s", "Every promise held")
}

func TestBenchComparesAnAgedClusterWithANewOne(t *testing.T) {
	t.Parallel()
	sh := shell{t, t.TempDir()}
	command := "bench --nodes 2 --rate 40 --tables 8 --warmup 1s --duration 2s --plain-rate 0 --probes parcel=20 --age 10m --drift --json run.json"
	if runtime.GOOS == "linux" && runtime.NumCPU() >= 3 { // The second cluster needs the cores that the first one had.
		command += " --node-cores " + strconv.Itoa(runtime.NumCPU()/3)
	}
	sh.prints(command, "Grown at p99: ")
	var report struct {
		State age.State
		Young struct{ State age.State }
	}
	if b, err := os.ReadFile(filepath.Join(sh.dir, "run.json")); err != nil || json.Unmarshal(b, &report) != nil {
		t.Fatalf("%v: %s", err, b)
	}
	// The hottest table takes 5.4 writes of 20 rows a second, and its tail is never two minutes long.
	if report.State.Rows < 50_000 || report.Young.State.Rows > 1000 {
		t.Errorf("the clusters' states are %+v", report)
	}
}

func TestNodesCheckAForeignStoreAfterEachUpload(t *testing.T) {
	t.Parallel()
	sh := shell{t, t.TempDir()}
	sh.prints("bench --nodes 2 --rate 50 --tables 4 --warmup 1s --duration 2s --plain-rate 0 --foreign-store --json run.json", "Every promise held")
	var report struct{ Counters map[string]float64 }
	if b, err := os.ReadFile(filepath.Join(sh.dir, "run.json")); err != nil || json.Unmarshal(b, &report) != nil {
		t.Fatalf("%v: %s", err, b)
	}
	if report.Counters["gets"] < report.Counters["packs"]/2 {
		t.Errorf("the nodes have made %v reads for %v packs", report.Counters["gets"], report.Counters["packs"])
	}
}
