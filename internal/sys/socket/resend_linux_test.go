package socket

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothEndsOfAConnectionInTheClusterResendSoon(t *testing.T) {
	l, err := ListenInCluster("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialer := NewDialer(nil, 0)
	dialer.Control = ResendSoon
	dialled, err := dialer.DialContext(t.Context(), "tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	for end, conn := range map[string]net.Conn{"dialled": dialled, "accepted": accepted} {
		_ = conn.(*quietConn).raw.Control(func(fd uintptr) {
			if linear, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS); linear != 1 {
				t.Errorf("the %s end doubles its timeouts: %v", end, err)
			}
			// An older kernel lacks this option, and any rounds it up to its own ticks.
			if least, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMinMicros); err == nil && int64(least) > 2*ResendAfter.Microseconds() {
				t.Errorf("the %s end waits %d µs", end, least)
			}
		})
	}
}
