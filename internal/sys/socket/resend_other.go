//go:build !linux

package socket

import "syscall"

// ResendSoon does nothing here.
func ResendSoon(_, _ string, _ syscall.RawConn) error { return nil }
