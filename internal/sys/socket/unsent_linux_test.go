package socket

import (
	"testing"
	"time"
)

func TestTheKernelQueuesLittleForAClientThatDoesNotRead(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	LimitUnsent(l)
	client, err := NewDialer(nil, 0).DialContext(t.Context(), "tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := conn.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
		t.Fatal(err)
	}
	_, _ = conn.Write(make([]byte, 64<<20)) // It ends at the deadline.
	if queued := Unacknowledged(conn); queued == 0 || queued > 4*maxUnsentBytes {
		t.Errorf("the kernel holds %d bytes", queued)
	}
}
