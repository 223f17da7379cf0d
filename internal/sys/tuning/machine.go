package tuning

import "github.com/prometheus/procfs"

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
