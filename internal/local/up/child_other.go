//go:build !linux

package up

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the parts, so that they stop in order.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
