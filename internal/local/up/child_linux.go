package up

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the parts, so that they stop in order. The
// death signal covers what the leash cannot: a part that is paused, or only just starting.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
