package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// report prints a line for each suite as it ends. It closes with the slowest jobs, the failed ones, and the counts.
type report struct {
	out     io.Writer
	logs    string
	began   time.Time
	sizes   map[string]int // of suites
	results []result

	left     []*job // that have not ended
	forecast func([]*job) time.Duration
	started  time.Time     // the first of them
	expected time.Duration // for them all
	told     time.Time     // when the progress was last printed
}

const progressEvery = 30 * time.Second

func (r *report) printf(format string, args ...any) { _, _ = fmt.Fprintf(r.out, format, args...) }

func (r *report) clock() string {
	seconds := int(time.Since(r.began).Seconds())
	return fmt.Sprintf("%2d:%02d", seconds/60, seconds%60)
}

func suiteSizes(jobs []*job) map[string]int {
	sizes := map[string]int{}
	for _, j := range jobs {
		sizes[j.suite]++
	}
	return sizes
}

func (r *report) leftOut(jobs []*job) {
	sizes := suiteSizes(jobs)
	for _, suite := range slices.Sorted(maps.Keys(sizes)) {
		r.printf("There is no time for %d of %s.\n", sizes[suite], suite)
	}
}

func (r *report) expect(jobs []*job, forecast func([]*job) time.Duration) {
	r.sizes, r.left, r.forecast, r.told = suiteSizes(jobs), slices.Clone(jobs), forecast, time.Now()
	r.started, r.expected = r.told, forecast(jobs)
	r.printf("%s Running %d jobs, which take %s. Each one's output goes to %s/NAME.log.\n", r.clock(), len(jobs), about(r.expected), r.logs)
}

func (r *report) progress() {
	if time.Since(r.told) < progressEvery {
		return
	}
	r.told = time.Now()
	r.printf("%s %d of %d jobs have ended, and %d of them failed. The rest take %s.\n",
		r.clock(), len(r.results), len(r.results)+len(r.left), len(r.where(failed)), about(r.timeLeft()))
}

// timeLeft goes by the pace so far once a tenth of the work is done, since the cores may be slower or busier than those of the forecast.
func (r *report) timeLeft() time.Duration {
	left := r.forecast(r.left)
	if done := r.expected - left; done > r.expected/10 {
		return time.Duration(float64(left) * float64(time.Since(r.started)) / float64(done))
	}
	return left
}

func (r *report) where(keep func(result) bool) []result {
	return slices.DeleteFunc(slices.Clone(r.results), func(x result) bool { return !keep(x) })
}

func failed(r result) bool { return r.err != nil }

func (r *report) add(ended result) {
	r.results = append(r.results, ended)
	r.left = slices.DeleteFunc(r.left, func(j *job) bool { return j == ended.job })
	if failed(ended) {
		r.printf("%s FAIL %s (%.0f s): %s\n", r.clock(), ended.job.name, ended.wall.Seconds(), ended.job.log(r.logs))
	}
	suite := r.where(func(x result) bool { return x.job.suite == ended.job.suite })
	if len(suite) < r.sizes[ended.job.suite] {
		return
	}
	word := "ok"
	if slices.ContainsFunc(suite, failed) {
		word = "bad"
	}
	wall, cpu := total(suite)
	r.printf("%s %-4s %-40s %3d jobs %5.0f s %5.0f s of CPU\n", r.clock(), word, ended.job.suite, len(suite), wall, cpu)
}

// close returns errFailed if a job has failed.
func (r *report) close() error {
	slices.SortFunc(r.results, func(a, b result) int { return cmp.Compare(b.wall, a.wall) })
	r.printf("\nThe slowest jobs:\n")
	for _, x := range r.results[:min(len(r.results), 15)] {
		r.printf("%6.0f s %5.1f cores  %s\n", x.wall.Seconds(), x.cpu.Seconds()/x.wall.Seconds(), x.job.name)
	}
	failures, skipped := r.where(failed), len(r.where(func(x result) bool { return x.skipped }))
	for _, x := range failures {
		r.printf("\n===== %s: %v\n%s\n", x.job.name, x.err, excerpt(x.job.log(r.logs)))
	}
	_, cpu := total(r.results)
	r.printf("\n%s in all. The jobs took %.0f minutes of CPU.\n", r.clock(), cpu/60)
	r.summarize(failures)
	r.printf("%d passed, %d failed, %d skipped\n", len(r.results)-len(failures)-skipped, len(failures), skipped)
	err := os.WriteFile(filepath.Join(r.logs, "times.txt"), []byte(formatTimes(r.results)), 0o644)
	if len(failures) > 0 {
		return errFailed
	}
	return err
}

// excerpt keeps both ends of a long log: Go's tests say first what went wrong, and pytest says it last.
func excerpt(file string) string {
	const end = 8000
	log, err := os.ReadFile(file)
	switch {
	case err != nil:
		return err.Error()
	case len(log) > 2*end:
		return fmt.Sprintf("%s\n[the rest is in %s]\n%s", log[:end], file, log[len(log)-end:])
	default:
		return string(log)
	}
}
