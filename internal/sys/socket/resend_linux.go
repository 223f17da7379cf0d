package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tcpRTOMinMicros is TCP_RTO_MIN_US, which came with Linux 6.15.
const tcpRTOMinMicros = 45

// ResendSoon is a dialer's or a listener's Control, for connections within the cluster. Linux otherwise waits 200 ms
// before it sends a lost packet again, and twice as long each time, so three losses cost 1.4 s.
// A kernel that lacks one of the options keeps its own behaviour.
func ResendSoon(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMinMicros, int(ResendAfter.Microseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}
