package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func someJobs(count int, name string, c cost, busy bool) (jobs []*job) {
	for i := range count {
		jobs = append(jobs, &job{name: fmt.Sprint(name, i), cost: c, busy: busy})
	}
	return jobs
}

func names(jobs []*job) (list []string) {
	for _, j := range jobs {
		list = append(list, j.name)
	}
	return list
}

// play drains jobs in virtual time on cores that spend each second so. It calls started at each
// job's start or move, with all that run then. Every job fails, and must run exactly once all the same.
func play(t *testing.T, cores int, second ticks, jobs []*job, started func(at time.Duration, running map[*job]placement)) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		began, running, runs := time.Now(), map[*job]placement{}, map[*job]int{}
		q := queue{done: func(r result) { runs[r.job]++ }, tick: func() {}}
		for core := range cores {
			q.cores = append(q.cores, core)
		}
		q.read = func() map[int]ticks {
			all := map[int]ticks{}
			for core := range cores {
				all[core] = ticks{}.plus(time.Since(began).Seconds(), second)
			}
			return all
		}
		q.run = func(j *job, on placement) result {
			mu.Lock()
			running[j] = on
			started(time.Since(began), running)
			mu.Unlock()
			time.Sleep(time.Duration(j.seconds) * time.Second)
			mu.Lock()
			defer mu.Unlock()
			delete(running, j)
			return result{job: j, err: errFailed}
		}
		q.move = func(j *job, cores []int) {
			mu.Lock()
			defer mu.Unlock()
			if _, runs := running[j]; runs {
				running[j] = placement{cores: cores}
				started(time.Since(began), running)
			}
		}
		q.drain(t.Context(), jobs)
		for _, j := range jobs {
			if runs[j] != 1 {
				t.Errorf("%s ran %d times", j.name, runs[j])
			}
		}
		took = time.Since(began)
	})
	return took
}

var quiet = ticks{worked: 55, idle: 45}

func TestBusyJobsShareNoCoreWithOthers(t *testing.T) {
	for _, cores := range []int{1, 2, 8, 32} {
		for _, counts := range [][2]int{{100, 2}, {2, 100}} { // either lane may end first
			jobs := slices.Concat(someJobs(counts[0], "timed", cost{10, 3}, false), someJobs(counts[1], "busy", cost{7, 8}, true))
			play(t, cores, quiet, jobs, func(_ time.Duration, running map[*job]placement) {
				busy := map[int]bool{}
				for j, on := range running {
					for _, core := range on.cores {
						if was, taken := busy[core]; taken && was != j.busy {
							t.Errorf("core %d of %d is in both lanes", core, cores)
						}
						if busy[core] = j.busy; cores == 32 && !j.busy && slices.Contains(on.compilers, core) {
							t.Errorf("%s may compile on its own core %d", j.name, core)
						}
					}
				}
			})
		}
	}
}

func TestARunningBusyJobGetsTheCoresThatTheOthersLeave(t *testing.T) {
	jobs := slices.Concat(someJobs(1, "busy", cost{100, 8}, true), someJobs(1, "timed", cost{10, 1}, false))
	var cores []int
	play(t, 32, quiet, jobs, func(at time.Duration, running map[*job]placement) {
		if on, runs := running[jobs[0]]; runs && at < 12*time.Second {
			cores = append(cores, len(on.cores))
		}
	})
	if cores = slices.Compact(cores); !slices.Equal(cores, []int{4, 32}) {
		t.Errorf("it had %v cores", cores)
	}
}

func TestTheLongestJobDoesNotEndTheRunAlone(t *testing.T) {
	jobs := slices.Concat(someJobs(20, "short", cost{10, 1}, false), someJobs(1, "long", cost{100, 1}, false))
	if took := play(t, 4, ticks{idle: 100}, jobs, func(time.Duration, map[*job]placement) {}); took != 100*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestFewerJobsRunOnCoresThatOthersTake(t *testing.T) {
	// Four of the 32 cores are kept for compilers, and timedFill of the rest is 23.8.
	for second, want := range map[ticks]int{
		quiet:                              23,
		{worked: 55, niced: 45}:            23,
		{worked: 33, stolen: 22, idle: 45}: 14,
		{worked: 20, idle: 80}:             35,
		{worked: 70, idle: 30}:             7,
		{worked: 100}:                      7,
	} {
		most := 0
		play(t, 32, second, someJobs(200, "job", cost{60, 1}, false), func(at time.Duration, running map[*job]placement) {
			if at > 60*time.Second {
				most = max(most, len(running))
			}
		})
		if most != want {
			t.Errorf("with %+v, %d jobs ran at once, and not %d", second, most, want)
		}
	}
}

func TestHeavyJobsStartAFewAtATimeAndAreNeverOverbooked(t *testing.T) {
	play(t, 32, ticks{idle: 100}, someJobs(30, "job", cost{60, 4}, false), func(at time.Duration, running map[*job]placement) {
		if len(running) > 5 || at == 0 && len(running) > 4 {
			t.Errorf("at %v, %d jobs ran", at, len(running))
		}
	})
}

func TestKeyLines(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/a_test.go", []byte("t.Logf()\nt.Fatal()\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	for log, want := range map[string]string{
		"    a_test.go:1: all is well\n    a_test.go:2: too late\n--- FAIL: TestA\nFAIL\n":      "a_test.go:2: too late",
		"--- a/b printed:\nwords\nBUG   a/b (3 s) too late\n\nOf 1 cases, 0 held\n":             "BUG   a/b (3 s) too late",
		"F.\nFAILED a.py::test_b - 1 != 2\n1 failed\nmake: *** Error 1\n":                       "FAILED a.py::test_b - 1 != 2",
		"WARNING: DATA RACE\n  f()\n      /a/internal/b.go:7 +0x1\n      /a/test/c.go:8 +0x1\n": "WARNING: DATA RACE at internal/b.go:7",
		"one\ntwo\nthree\n\nmake[1]: *** Error 1\n":                                             "two|three",
		"": "it printed nothing",
	} {
		if got := strings.Join(keyLines(log, dir), "|"); got != want {
			t.Errorf("%q gives %q, and not %q", log, got, want)
		}
	}
}

func TestAFailedJobFailsTheRunAndShowsItsOutput(t *testing.T) {
	var out strings.Builder
	r := &report{out: &out, logs: t.TempDir(), began: time.Now()}
	for name, script := range map[string]string{
		"a/TestGood": "echo all is well", "a/TestBad": "echo a row is lost >&2; exit 1", "a/TestNot": "echo; echo '--- SKIP: TestNot (0.00s)'",
	} {
		j := &job{name: name, suite: "a", args: []string{"sh", "-c", script}}
		ended := j.run(t.Context(), placement{allowedCores(), allowedCores()}, r.logs)
		ended.wall = time.Second
		r.add(ended)
	}
	if err := r.close(); !errors.Is(err, errFailed) {
		t.Errorf("the run ended with %v", err)
	}
	got := out.String()
	if !strings.HasSuffix(got, "FAIL a/TestBad (1 s, cores up to 0% full)\n    a row is lost\n1 passed, 1 failed, 1 skipped\n") || strings.Contains(got, "all is well") {
		t.Errorf("it printed:\n%s", got)
	}
}

func TestChoice(t *testing.T) {
	c := choice{"go", "-go/test/memory", "go/test/memory/TestLarge*", "cases/*/spark-*", "make/model"}
	for name, want := range map[string]bool{
		"go/client": true, "go/test/memory/TestOther": false, "go/test/memory/TestLargeFooters": true, "go/test/memory2": true,
		"cases/disks/spark-stops": true, "cases/disks/rot": false, "race/client": false, "make/model-deep": false,
	} {
		if c.has(name) != want {
			t.Errorf("has(%s) is not %v", name, want)
		}
	}
	if !c.reaches("go/test/memory") || !c.reaches("cases/disks") || c.reaches("race/client") {
		t.Error("the wrong suites would be built")
	}
}

func TestOneRunsTimesAreTheNextOnesEstimates(t *testing.T) {
	ran := func(name string, wall, cpu int) result {
		return result{job: &job{name: "a/" + name, suite: "a"}, wall: time.Duration(wall) * time.Second, cpu: time.Duration(cpu) * time.Second}
	}
	known, err := parseTimes(formatTimes([]result{ran("long", 50, 150), ran("x", 2, 1), ran("y", 4, 5)}))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]cost{"a/long": {50, 3}, "a/new": {3, 1}, "b/new": {30, 2}} {
		if got := known.estimate(&job{name: name}); got != want {
			t.Errorf("%s costs %v, and not %v", name, got, want)
		}
	}
}

var somePackages = map[string][]goPackage{plain: {
	{ImportPath: "leaf"},
	{ImportPath: "above", Deps: []string{"leaf"}},
	{ImportPath: "apart"},
	{ImportPath: "cmd/turntable", Deps: []string{"above", "leaf"}},
	{ImportPath: "test/e2e", TestImports: []string{"test/cluster"}},
}}

func TestTheGatePicksWhatAChangeReaches(t *testing.T) {
	for file, want := range map[string]string{
		"leaf/leaf.go":            "go/leaf go/above go/test/e2e/TestUp",
		"above/page/index.html":   "go/above go/test/e2e/TestUp",
		"leaf/leaf_test.go":       "go/leaf",
		"spec/turns.pml":          "make/model",
		"test/cases/disks/rot.py": "cases/disks/rot",
		"README.md":               "",
	} {
		picked := newGate([]string{file}, somePackages, "spec make/model").all()
		all := strings.Fields("go/leaf go/above go/apart go/test/e2e/TestUp make/model cases/disks/rot cases/disks/full")
		if got := strings.Join(slices.DeleteFunc(all, func(name string) bool { return !picked.has(name) }), " "); got != want {
			t.Errorf("%s picks %q, and not %q", file, got, want)
		}
	}
}

func TestTheGateKeepsTheNearestJobsThatFit(t *testing.T) {
	large := cost{100, gateWork * 0.6 / 100}
	kept, left := newGate([]string{"leaf/leaf.go"}, somePackages, "").trim([]*job{
		{name: "go/above", cost: large},
		{name: "go/leaf", cost: large},
		{name: "go/test/e2e/TestLong", cost: cost{gateSeconds + 1, 1}},
		{name: "go/test/e2e/TestUp", cost: cost{1, 1}},
	})
	if !slices.Equal(names(kept), []string{"go/test/e2e/TestUp", "go/leaf"}) || len(left) != 2 {
		t.Errorf("it keeps %v, and leaves %v", names(kept), names(left))
	}
}

func TestTheMergeTierKeepsItsFixedJobsAndFillsUpWithTheNearestCases(t *testing.T) {
	g := newGate([]string{"test/cases/disks/rot.py"}, somePackages, "")
	g.allowance = allowance{work: 25, always: choice{"go"}}
	jobs := []*job{
		{name: "cases/disks/far-and-long", cost: cost{12, 1}},
		{name: "cases/disks/far", cost: cost{5, 1}},
		{name: "cases/disks/rot", cost: cost{20, 1}},
		{name: "go/apart", cost: cost{gateSeconds + 1, 9}},
	}
	if !g.all().has("cases/disks/far") {
		t.Error("a case that is far from the change can't be picked")
	}
	if kept, _ := g.trim(jobs); !slices.Equal(names(kept), []string{"cases/disks/rot", "cases/disks/far", "go/apart"}) {
		t.Errorf("it keeps %v", names(kept))
	}
}

func TestTheForecastIsNearTheTimeThatARunTakes(t *testing.T) {
	for _, cores := range []int{3, 8, 32} {
		jobs := slices.Concat(someJobs(300, "short", cost{10, 1}, false), someJobs(4, "long", cost{100, 2}, false), someJobs(1, "cuts", cost{60, alone}, false))
		took := play(t, cores, ticks{worked: 30, idle: 70}, jobs, func(time.Duration, map[*job]placement) {})
		if told := (queue{cores: make([]int, cores)}).forecast(jobs); told < took*2/3 || told > took*3/2 {
			t.Errorf("on %d cores the forecast is %v, and the run takes %v", cores, told, took)
		}
	}
}
