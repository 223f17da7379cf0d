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
			readable = isReadable(fd)
		})
	}
	return readable
}

func isReadable(fd uintptr) bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return n > 0 || err != nil
}

// Unread returns how many bytes wait in a connection, up to most. It does not wait, and returns 0 if it cannot tell.
func Unread(conn any, most int) (n int) {
	if conn, ok := conn.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // fails only on a closed socket
				n, _, _ = unix.Recvfrom(int(fd), make([]byte, most), unix.MSG_PEEK|unix.MSG_DONTWAIT)
			})
		}
	}
	return max(n, 0)
}

// LongestBacklog is for SetBacklog. The kernel cuts it down to its own limit, with which every listener begins.
const LongestBacklog = 1<<16 - 1

// SetBacklog says how many connections may wait for a listener to accept them. While so many do, the kernel lets no client connect.
func SetBacklog(listener any, most int) {
	if l, ok := listener.(syscall.Conn); ok {
		if raw, err := l.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.Listen(int(fd), most) }) // Both fail only on a closed socket.
		}
	}
}

// SyscallConn is that of net.TCPListener.
func (l listener) SyscallConn() (syscall.RawConn, error) {
	return l.Listener.(syscall.Conn).SyscallConn()
}

// SetDeadline is that of net.TCPListener.
func (l listener) SetDeadline(t time.Time) error {
	return l.Listener.(interface{ SetDeadline(time.Time) error }).SetDeadline(t)
}
