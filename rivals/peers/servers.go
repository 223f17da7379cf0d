//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/turntable-db/turntable/internal/local/ports"
)

const (
	copies  = 3
	backoff = 100 * time.Millisecond
)

// servers is the processes of one system, with their directory and ports.
type servers struct {
	dir      string
	log      *os.File
	basePort int // of two for each copy
	release  func()
	user     *syscall.Credential // nil for this process's
	stopWith syscall.Signal
	started  []*exec.Cmd
}

func newServers() (_ *servers, err error) {
	s := &servers{stopWith: syscall.SIGTERM}
	if s.basePort, s.release, err = ports.Reserve([]int{0, 1, 2, 3, 4, 5}); err != nil {
		return nil, err
	}
	if s.dir, err = os.MkdirTemp("", "peers"); err != nil {
		return nil, err
	}
	s.log, err = os.Create(filepath.Join(s.dir, "log"))
	return s, err
}

func (s *servers) address(i int) string { return ports.Loopback(s.basePort + i) }

// command runs on the servers' cores, in their directory.
func (s *servers) command(argv ...string) *exec.Cmd {
	cmd := exec.Command("taskset", append([]string{"-c", *serverCores}, argv...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, s.log, s.log
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.user, Pdeathsig: s.stopWith}
	return cmd
}

func (s *servers) start(argv ...string) error {
	cmd := s.command(argv...)
	if err := cmd.Start(); err != nil {
		return err
	}
	s.started = append(s.started, cmd)
	return nil
}

func (s *servers) stop() {
	for _, cmd := range s.started {
		_ = cmd.Process.Signal(s.stopWith) // it may have ended already
		_ = cmd.Wait()                     // which reports that signal
	}
	s.log.Close()
	os.RemoveAll(s.dir)
	s.release()
}

func (s *servers) endOfLog() []byte {
	text, _ := os.ReadFile(s.log.Name()) // it only adds to another error
	return text[max(len(text)-1000, 0):]
}

// cpuSeconds returns the user and system time of all that this process has started, with their descendants.
// It leaves out the JVM's compilers, which a broker that has run for hours no longer needs.
func (s *servers) cpuSeconds() (seconds float64) {
	all, _ := procfs.AllProcs()
	stats := statsOf(all)
	for _, stat := range stats {
		ancestor := stat.PPID
		for ancestor != 0 && ancestor != os.Getpid() {
			ancestor = stats[ancestor].PPID
		}
		if ancestor != 0 {
			stat.UTime += uint(stat.CUTime + stat.CSTime) // of children that have ended, such as vacuum's workers
			seconds += stat.CPUTime()
		}
	}
	for _, cmd := range s.started {
		threads, _ := procfs.AllThreads(cmd.Process.Pid)
		for _, thread := range statsOf(threads) {
			if strings.Contains(thread.Comm, "CompilerThre") {
				seconds -= thread.CPUTime()
			}
		}
	}
	return seconds
}

// statsOf leaves out those that have ended.
func statsOf(processes procfs.Procs) map[int]procfs.ProcStat {
	stats := map[int]procfs.ProcStat{}
	for _, p := range processes {
		if stat, err := p.Stat(); err == nil {
			stats[p.PID] = stat
		}
	}
	return stats
}

// await tries until it succeeds or ctx ends.
func await(ctx context.Context, try func() error) error {
	for ; ; time.Sleep(backoff) {
		if err := try(); err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
}
