package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// job is one command, which passes if it exits with 0.
type job struct {
	name  string
	suite string // the package or subject under which it is reported
	cost
	busy bool // it asserts no deadline, and uses every core that it gets
	args []string
	dir  string
	env  []string

	session atomic.Int64 // of its processes, once it has started
}

// cost is how long a job takes, and how many cores it keeps busy meanwhile.
type cost struct{ seconds, weight float64 }

func (c cost) work() float64 { return c.seconds * c.weight }

type result struct {
	job       *job
	wall, cpu time.Duration
	fullest   float64 // see booking
	skipped   bool
	err       error
}

// placement has the cores of a job, and those of any compiler that it starts.
type placement struct{ cores, compilers []int }

func (j *job) log(folder string) string { return filepath.Join(folder, j.name+".log") }

func (j *job) run(ctx context.Context, on placement, logs string) result {
	if err := os.MkdirAll(filepath.Dir(j.log(logs)), 0o755); err != nil {
		return result{job: j, err: err}
	}
	log, err := os.Create(j.log(logs))
	if err != nil {
		return result{job: j, err: err}
	}
	defer log.Close()
	args := j.args
	if j.busy {
		args = append([]string{"nice", "-n", "19"}, args...) // behind the compilers, for which a test is waiting
	}
	cmd := command(ctx, append(pinTo(on.cores), args...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = append(cmd.Environ(), j.env...)
	if !j.busy {
		compiler := strings.Join(append(pinTo(on.compilers), "nice"), " ")
		cmd.Env = append(cmd.Env, fmt.Sprintf("GOFLAGS=%s '-toolexec=%s'", goFlags(), compiler))
	}
	began := time.Now()
	r := result{job: j, err: cmd.Start()}
	if r.err == nil {
		j.session.Store(int64(cmd.Process.Pid))
		r.err = cmd.Wait()
	}
	r.wall = time.Since(began)
	if state := cmd.ProcessState; state != nil {
		r.cpu = state.UserTime() + state.SystemTime()
	}
	printed, _ := os.ReadFile(log.Name()) // only to tell a skip from a pass
	r.skipped = r.err == nil && bytes.Contains(printed, []byte("\n--- SKIP: "+path.Base(j.name)+" ("))
	return r
}

// goFlags includes what `go env -w` has set, which the variable would otherwise hide.
var goFlags = sync.OnceValue(func() string {
	flags, _ := output(command(context.Background(), "go", "env", "GOFLAGS")) // Go has just built the tests
	return strings.TrimSpace(flags)
})

// command returns a command that ends, with its children, when ctx does.
func command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	// Linux may share the CPU out by sessions. In a common one, all jobs together would get no more than a node that a test has restarted.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = 10 * time.Second
	return cmd
}

func output(cmd *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%.100s: %w\n%s%s", strings.Join(cmd.Args, " "), err, out, &stderr)
	}
	return string(out), nil
}

// choice is a list of patterns such as "race/test/faults" or "cases/*/spark-*". A pattern stands for
// the jobs of that name or below it, and takes them out if it begins with "-". The last match decides.
type choice []string

func (c choice) has(name string) bool {
	for _, word := range slices.Backward(c) {
		if pattern, out := strings.CutPrefix(word, "-"); covers(pattern, name) {
			return !out
		}
	}
	return false
}

// reaches reports whether c may have a job of a suite, whose jobs are not known before it is built.
func (c choice) reaches(suite string) bool {
	return c.has(suite) || slices.ContainsFunc(c, func(word string) bool { return matches(path.Dir(word), suite) })
}

func covers(pattern, name string) bool {
	for ; name != "." && name != "/"; name = path.Dir(name) {
		if matches(pattern, name) {
			return true
		}
	}
	return false
}

func matches(pattern, name string) bool {
	ok, _ := path.Match(pattern, name) // a malformed pattern is reported as one that names no job
	return ok
}
