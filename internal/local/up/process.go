package up

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/turntable-db/turntable/internal/local/filelock"
)

// The leash is a file that is locked for as long as one run of a cluster lasts. Its path, in
// a part's environment, both ties the part to the run and marks the process as ours.
const (
	leashVariable = "TURNTABLE_UP_LEASH"
	leashPrefix   = ".leash-"
)

// stopTimeout is how long a part has between SIGTERM and SIGKILL.
const stopTimeout = 4 * time.Second

// FollowLeash makes this process exit if it is a part of a running cluster and whoever runs
// that cluster dies, even by SIGKILL. That includes parts that were restarted by hand.
func FollowLeash() {
	if leash := os.Getenv(leashVariable); leash != "" && filelock.Held(leash) {
		go func() {
			filelock.AwaitRelease(leash)
			fmt.Fprintln(os.Stderr, "turntable: exiting, because the `turntable up` that this process belongs to is gone")
			os.Exit(1)
		}()
	}
}

// child is one process that the cluster started.
type child struct {
	Process
	handle *os.Process
	told   atomic.Bool // it was told to end
	done   chan struct{}
	err    error // set before done is closed
}

func spawn(p Process) (*child, error) {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := &exec.Cmd{Path: p.Argv[0], Args: p.Argv, Env: p.Env, Stdout: log, Stderr: log, SysProcAttr: childAttributes()}
	ch := &child{Process: p, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux signals a child when the thread that started it ends, so that thread must stay.
		runtime.LockOSThread()
		var err error
		if p.Cores == nil {
			defer runtime.UnlockOSThread()
		} else {
			// The child inherits this. The thread stays locked, so it ends with this goroutine.
			err = confineThread(0, p.Cores)
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			ch.err = cmd.Wait()
			close(ch.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	ch.handle, ch.PID = cmd.Process, cmd.Process.Pid
	return ch, nil
}

func (ch *child) ended() bool {
	select {
	case <-ch.done:
		return true
	default:
		return false
	}
}

// lastWords returns the last line of the part's log, and where to read the rest.
func (ch *child) lastWords() string {
	tail := make([]byte, 500)
	n := 0
	if f, err := os.Open(ch.Log); err == nil {
		defer f.Close()
		if s, err := f.Stat(); err == nil {
			n, _ = f.ReadAt(tail, max(0, s.Size()-int64(len(tail))))
		}
	}
	tail = bytes.TrimSpace(tail[:n])
	line := strings.TrimPrefix(string(tail[bytes.LastIndexByte(tail, '\n')+1:]), "turntable: ")
	return line + " (see " + ch.Log + ")"
}

func (c *Cluster) child(name string) (*child, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ch := c.children[name]; ch != nil {
		return ch, nil
	}
	return nil, fmt.Errorf("the cluster has no part named %q", name)
}

// Restart starts a part that has ended, with any extra arguments for this one start, and
// updates cluster.json. It does not wait for the part to be ready.
func (c *Cluster) Restart(name string, extraArgs ...string) error {
	return c.RestartAll([]string{name}, extraArgs...)
}

// RestartAll is Restart for several parts, which start at nearly the same moment.
func (c *Cluster) RestartAll(names []string, extraArgs ...string) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		err = errors.Join(err, c.restart(name, extraArgs))
	}
	if c.started && !c.stopping {
		err = errors.Join(err, c.writeInfo())
	}
	return err
}

func (c *Cluster) restart(name string, extraArgs []string) error {
	i := slices.IndexFunc(c.info.Processes, func(p Process) bool { return p.Name == name })
	switch old := c.children[name]; {
	case i < 0:
		return fmt.Errorf("the cluster has no part named %q", name)
	case c.stopping:
		return errors.New("the cluster has been stopped")
	case old != nil && !old.ended():
		return fmt.Errorf("%s is still running", name)
	}
	p := c.info.Processes[i]
	p.Argv = withArgs(p.Argv, extraArgs)
	ch, err := spawn(p)
	if err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	c.children[name], c.info.Processes[i].PID = ch, ch.PID
	go c.reportExit(ch)
	return nil
}

// SetBinary makes a part run another build of the command, from its next start on.
func (c *Cluster) SetBinary(name, path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, p := range c.info.Processes {
		if p.Name == name {
			c.info.Processes[i].Argv = append([]string{path}, p.Argv[1:]...)
		}
	}
}

// withArgs adds extra to argv. A flag that both have loses its old value, which a flag
// that takes a list would otherwise keep.
func withArgs(argv, extra []string) []string {
	argv = slices.Clone(argv)
	for i := len(argv) - 2; i > 0; i-- {
		if strings.HasPrefix(argv[i], "--") && !strings.HasPrefix(argv[i+1], "--") && slices.Contains(extra, argv[i]) {
			argv = slices.Delete(argv, i, i+2)
		}
	}
	return append(argv, extra...)
}

func (c *Cluster) reportExit(ch *child) {
	<-ch.done
	c.mu.Lock()
	report := c.started && !ch.told.Load() && c.cfg.OnExit != nil
	c.mu.Unlock()
	if report {
		c.cfg.OnExit(ch.Process, ch.err)
	}
}

// Kill ends a part with SIGKILL, and returns when it is gone.
func (c *Cluster) Kill(name string) error { return c.end(name, syscall.SIGKILL) }

// Terminate sends a part SIGTERM, on which a node drains, and returns when it is gone.
// A part that does not exit cleanly is an error.
func (c *Cluster) Terminate(name string) error { return c.end(name, syscall.SIGTERM) }

func (c *Cluster) end(name string, signal syscall.Signal) error {
	ch, err := c.child(name)
	if err != nil {
		return err
	}
	ch.told.Store(true)
	if err := c.signal(name, signal); err != nil {
		return err
	}
	<-ch.done
	if signal != syscall.SIGKILL && ch.err != nil {
		return fmt.Errorf("%s ended (%w): %s", name, ch.err, ch.lastWords())
	}
	return nil
}

// Pause freezes a part with SIGSTOP. On a busy machine its threads run on for a moment after the
// signal is sent, so Pause waits for them to stop, for up to a second.
func (c *Cluster) Pause(name string) error {
	ch, err := c.child(name)
	if err == nil {
		err = c.signal(name, syscall.SIGSTOP)
	}
	for began := time.Now(); err == nil && anyThreadRuns(ch.handle.Pid) && time.Since(began) < time.Second; {
		time.Sleep(time.Millisecond)
	}
	return err
}

// anyThreadRuns is false where there is no /proc to ask.
func anyThreadRuns(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // the pattern is well formed
	for _, path := range threads {
		if status, err := os.ReadFile(path); err == nil && !strings.Contains(string(status), "State:\tT") {
			return true
		}
	}
	return false
}

// Resume wakes a paused part.
func (c *Cluster) Resume(name string) error { return c.signal(name, syscall.SIGCONT) }

func (c *Cluster) signal(name string, signal syscall.Signal) error {
	ch, err := c.child(name)
	if err != nil {
		return err
	}
	if err := ch.handle.Signal(signal); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// stopAll ends the given parts side by side, whoever started them.
func (c *Cluster) stopAll(parts []Process) {
	var wg sync.WaitGroup
	ours := map[int]bool{}
	for _, p := range parts {
		if ch, err := c.child(p.Name); err == nil && !ch.ended() {
			ch.told.Store(true)
			ours[ch.PID] = true
			wg.Go(func() { stop(ch.handle, ch.ended) })
		}
	}
	// Where there is no /proc this finds nothing, and the leash ends such parts a moment later.
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || ours[pid] || !c.isPart(pid, parts) {
			continue
		}
		// The handle pins the process, so checking again rules out a reused id.
		if handle, err := os.FindProcess(pid); err == nil && c.isPart(pid, parts) {
			wg.Go(func() { stop(handle, func() bool { return !c.isPart(pid, parts) }) })
		}
	}
	wg.Wait()
}

// isPart reports whether a process runs one of the parts' commands, on this run's leash.
func (c *Cluster) isPart(pid int, parts []Process) bool {
	read := func(name string) []string {
		b, _ := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), name))
		return strings.Split(string(b), "\x00")
	}
	argv := read("cmdline")
	return slices.ContainsFunc(parts, func(p Process) bool { return len(argv) > 2 && slices.Equal(argv[:2], p.Argv[:2]) }) &&
		slices.Contains(read("environ"), leashVariable+"="+c.leash)
}

func stop(p *os.Process, gone func() bool) {
	// A signal fails only if the process is gone already.
	_ = p.Signal(syscall.SIGTERM)
	_ = p.Signal(syscall.SIGCONT)
	for start := time.Now(); !gone() && time.Since(start) < 2*stopTimeout; time.Sleep(pollInterval) {
		if time.Since(start) > stopTimeout {
			_ = p.Kill()
		}
	}
}
