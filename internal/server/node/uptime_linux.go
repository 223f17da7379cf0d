package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime returns how long ago the machine started, or 0. Unlike Go's monotonic clock it counts the time in which the machine slept.
func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // A failure leaves t zero.
	return time.Duration(t.Nano())
}
