package main

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// plan finds the chosen jobs, and builds and installs what they need before any of them starts.
type plan struct {
	chosen, busy choice
	gate         *gate // narrows the choice, unless it is nil
	targets      []string
	testFlags    []string
	cores        []int
	repeat       int
	packages     map[string][]goPackage
	binaries     string // a folder
}

func (p plan) has(name string) bool {
	return p.chosen.has(name) && (p.gate == nil || p.gate.all().has(name))
}

func (p plan) reaches(suite string) bool {
	return p.chosen.reaches(suite) && (p.gate == nil || p.gate.all().reaches(suite))
}

func (p plan) jobs(ctx context.Context) ([]*job, error) {
	turntable, err := filepath.Abs("bin/turntable")
	if err != nil {
		return nil, err
	}
	var plainJobs, raceJobs, targets, cases []*job
	builds, ctx := errgroup.WithContext(ctx)
	builds.Go(func() (err error) { plainJobs, err = p.goJobs(ctx, plain, turntable); return err })
	builds.Go(func() (err error) { raceJobs, err = p.goJobs(ctx, race, p.binaries+"/turntable"); return err })
	builds.Go(func() (err error) {
		// One after the other, since they share tools.
		if targets, err = p.targetJobs(ctx, turntable); err == nil {
			cases, err = p.caseJobs(ctx)
		}
		return err
	})
	if err := builds.Wait(); err != nil {
		return nil, err
	}
	jobs := slices.DeleteFunc(slices.Concat(plainJobs, raceJobs, targets, cases), func(j *job) bool { return !p.has(j.name) })
	for _, word := range p.chosen {
		mustName := p.gate == nil && !strings.HasPrefix(word, "-")
		if mustName && !slices.ContainsFunc(jobs, func(j *job) bool { return covers(word, j.name) }) {
			return nil, fmt.Errorf("no job is called %s; test/queue/README.md has the names", word)
		}
	}
	known, err := parseTimes(recordedTimes)
	for _, j := range jobs {
		j.cost, j.busy = known.estimate(j), p.busy.has(j.name)
	}
	return repeated(jobs, p.repeat), err
}

// repeated gives each run of a job a name below the job's own, and so a log of its own.
func repeated(jobs []*job, times int) (runs []*job) {
	if times <= 1 {
		return jobs
	}
	for n := range times {
		for _, j := range jobs {
			runs = append(runs, &job{name: fmt.Sprint(j.name, "/", n+1), suite: j.name, cost: j.cost, busy: j.busy, args: j.args, dir: j.dir, env: j.env})
		}
	}
	return runs
}

// targetJobs returns the Makefile's targets, and installs their tools.
func (p plan) targetJobs(ctx context.Context, turntable string) (jobs []*job, err error) {
	install := []string{"nice", "make", "--jobs=8"}
	for _, target := range p.targets {
		if name := "make/" + target; p.has(name) {
			install = append(install, "tools-"+target)
			args := []string{"make", "--old-file=build", fmt.Sprint("CORES=", len(p.cores)), target}
			jobs = append(jobs, &job{name: name, suite: name, args: args, env: []string{"TEST_TURNTABLE_BINARY=" + turntable}})
		}
	}
	if len(jobs) > 0 {
		_, err = output(command(ctx, install...))
	}
	return jobs, err
}

func (p plan) caseJobs(ctx context.Context) (jobs []*job, err error) {
	subjects, _ := filepath.Glob("test/cases/*") // the pattern is well formed
	if !slices.ContainsFunc(subjects, func(folder string) bool { return p.reaches(caseName(folder)) }) {
		return nil, nil // and Python is not needed
	}
	list, err := output(command(ctx, "make", "--silent", "--no-print-directory", "list-cases"))
	if err != nil {
		return nil, err
	}
	prepare := []string{"nice", "test/cases/run", "--prepare"}
	for line := range strings.Lines(list) {
		var file string
		var seconds float64
		if _, err := fmt.Sscan(line, &file, &seconds); err != nil {
			return nil, fmt.Errorf("the list of cases has %q: %w", line, err)
		}
		if name := caseName(file); p.has(name) {
			args := []string{"test/cases/run", "--prepared", file}
			jobs = append(jobs, &job{name: name, suite: path.Dir(name), cost: cost{seconds: seconds}, args: args})
			prepare = append(prepare, file)
		}
	}
	if len(jobs) > 0 {
		_, err = output(command(ctx, prepare...))
	}
	return jobs, err
}

func caseName(file string) string {
	return strings.TrimSuffix(strings.TrimPrefix(file, "test/"), path.Ext(file))
}
