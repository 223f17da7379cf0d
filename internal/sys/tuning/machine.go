package tuning

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// MachineCPU is how all the cores of this machine have spent their time since it started, in seconds.
type MachineCPU struct {
	// Withheld is the time in which a virtual machine had work, and its host ran something else. Linux calls it stolen.
	Busy, Idle, Withheld float64
}

// ReadMachineCPU returns zeros where there is no /proc.
func ReadMachineCPU() MachineCPU {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return MachineCPU{}
	}
	stat, _ := fs.Stat()
	t := stat.CPUTotal
	return MachineCPU{Busy: t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ, Idle: t.Idle + t.Iowait, Withheld: t.Steal}
}

var withheld atomic.Uint32

// Withheld returns how many per cent of the CPU time that this machine has asked for in the last moment its host has kept back.
func Withheld() uint32 { return withheld.Load() }

// LookAtHost returns what keeps Withheld up to date in a process that does not call Run. It must be called several times a second.
func LookAtHost() func() {
	var h host
	return func() { h.look(time.Now(), ReadMachineCPU) }
}

// host follows Withheld.
type host struct {
	last MachineCPU
	read time.Time
}

const (
	// Linux counts in hundredths of a second, so a shorter time, or less work than leastAsked cores do, says little.
	hostEvery  = lookEvery * 3 / 2 // so at every other look
	leastAsked = 0.25
)

func (h *host) look(now time.Time, read func() MachineCPU) {
	if now.Sub(h.read) < hostEvery {
		return
	}
	cpu, percent := read(), 0.0
	kept := max(cpu.Withheld-h.last.Withheld, 0)
	if asked := kept + max(cpu.Busy-h.last.Busy, 0); asked >= leastAsked*now.Sub(h.read).Seconds() {
		percent = 100 * kept / asked
	}
	withheld.Store(uint32(percent))
	h.last, h.read = cpu, now
}
