package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

const maxUnsentBytes = 128 << 10

// LimitUnsent keeps the kernel from queueing much more than it can send, on the connections of
// a listener from Listen. Otherwise it takes 4 MiB for each client that does not read, and
// blocks a write until a third of that has gone, so that a slow client looks like a stalled one.
func LimitUnsent(l net.Listener) {
	// These fail only on a closed listener, or a kernel older than 3.12, and then nothing changes.
	if raw, err := l.(listener).Listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

// Unacknowledged returns how many of the bytes written to a connection the other side has yet to confirm, or 0 if it cannot tell.
func Unacknowledged(conn net.Conn) (n int) {
	if c, ok := conn.(*quietConn); ok {
		_ = c.raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }) // fails only on a closed connection
	}
	return n
}
