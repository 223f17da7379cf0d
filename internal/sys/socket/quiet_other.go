//go:build !linux

package socket

import "net"

// Quiet returns conn as it is: only Linux promises that its system calls are stable.
func Quiet(conn net.Conn) net.Conn { return conn }

// LimitUnsent does nothing here, so a slow reader is more easily taken for a stalled one.
func LimitUnsent(net.Listener) {}

// HungUp cannot tell on this system.
func HungUp(net.Conn) bool { return false }

// Unacknowledged cannot tell here.
func Unacknowledged(net.Conn) int { return 0 }

// AwaitBytes waits until a read is unlikely to, with no buffer and little stack. It obeys the read deadline.
// It returns at once for anything that is not TCP.
func AwaitBytes(conn net.Conn) error {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(isReadable)
}
