package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Readable reports whether a connection has bytes waiting, or a listener connections. It does not
// wait. It says yes if it cannot tell, and no for anything that is not a socket.
func Readable(connOrListener any) bool {
	conn, ok := connOrListener.(syscall.Conn)
	if !ok {
		return false
	}
	readable := true
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only on a closed socket, which the next read reports
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			readable = n > 0 || err != nil
		})
	}
	return readable
}

// SyscallConn is that of net.TCPListener.
func (l listener) SyscallConn() (syscall.RawConn, error) {
	return l.Listener.(syscall.Conn).SyscallConn()
}

// SetDeadline is that of net.TCPListener.
func (l listener) SetDeadline(t time.Time) error {
	return l.Listener.(interface{ SetDeadline(time.Time) error }).SetDeadline(t)
}
