package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// HungUp reports whether the other side has closed a connection, even if what it sent has yet to be read.
func HungUp(conn net.Conn) (gone bool) {
	if c, ok := conn.(*quietConn); ok {
		_ = c.raw.Control(func(fd uintptr) { // fails only on a closed connection, which the next read reports
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			gone = n > 0
		})
	}
	return gone
}
