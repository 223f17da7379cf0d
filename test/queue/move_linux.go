package main

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// move gives other cores to every thread of a running job. A thread that it misses is only slower, so errors are passed over.
func (j *job) move(cores []int) {
	session := int(j.session.Load())
	if session == 0 {
		return
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if its, err := unix.Getsid(process.PID); err != nil || its != session {
			continue
		}
		threads, _ := procfs.AllThreads(process.PID)
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, &set)
		}
	}
}
