// Queue runs the project's tests as jobs of one queue, the longest first, and as many at once as
// the cores can carry. README.md beside this file says how jobs are named and chosen.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

func main() {
	var (
		targets = flag.String("targets", "", "the Makefile's targets that are jobs")
		busy    = flag.String("busy", "", "the jobs that assert no deadline and use every core that they get")
		base    = flag.String("base", "", "of the chosen jobs, run only a few minutes' worth, picked by what differs from this commit")
		work    = flag.Float64("work", gateWork, "with -base, how many seconds of one core the picked jobs may take")
		always  = flag.String("always", "", "with -base, the jobs that run whatever has changed; any other chosen job may then be picked")
		repeat  = flag.Int("repeat", 1, "how often each job runs; the runs share the cores, and all must pass")
		list    = flag.Bool("list", false, "print the jobs, and run none")
		logs    = flag.String("logs", "bin/logs", "the folder for the jobs' output")
		extra   = flag.String("test-flags", "", "flags for each Go test binary")
	)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	p := plan{
		chosen: flag.Args(), busy: strings.Fields(*busy), targets: strings.Fields(*targets),
		testFlags: strings.Fields(*extra), cores: allowedCores(), repeat: *repeat,
	}
	err := run(ctx, p, *base, allowance{work: *work, always: strings.Fields(*always)}, *logs, *list)
	stop()
	if err != nil {
		if !errors.Is(err, errFailed) {
			fmt.Fprintln(os.Stderr, "queue:", err)
		}
		os.Exit(1)
	}
}

var errFailed = errors.New("some jobs failed")

func run(ctx context.Context, p plan, base string, allowed allowance, logs string, onlyList bool) (err error) {
	r := &report{out: os.Stdout, logs: logs, began: time.Now()}
	if p.binaries, err = os.MkdirTemp("", "turntable-tests-"); err != nil {
		return err
	}
	defer os.RemoveAll(p.binaries)
	if p.packages, err = listPackages(ctx); err != nil {
		return err
	}
	if base != "" {
		files, err := changedFiles(ctx, base)
		if err != nil {
			return err
		}
		p.gate = newGate(files, p.packages, gateRules)
		p.gate.allowance = allowed
	}
	fmt.Printf("Building on %d cores. The first build takes some minutes.\n", len(p.cores))
	jobs, err := p.jobs(ctx)
	if err != nil {
		return err
	}
	if p.gate != nil {
		var left []*job
		jobs, left = p.gate.trim(jobs)
		r.leftOut(left)
	}
	q := queue{cores: p.cores, read: readTicks, move: (*job).move, done: r.add, tick: r.progress}
	q.run = func(j *job, on placement) result { return j.run(ctx, on, logs) }
	if onlyList {
		for _, j := range jobs {
			fmt.Printf("%s %.0f s, %.1f cores\n", j.name, j.seconds, j.weight)
		}
		fmt.Printf("These %d jobs take %s.\n", len(jobs), about(q.forecast(jobs)))
		return nil
	}
	r.expect(jobs, q.forecast)
	q.drain(ctx, jobs)
	if err := r.close(); err != nil {
		return err
	}
	return ctx.Err()
}
