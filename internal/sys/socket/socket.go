// Package socket makes TCP connections cheaper for a process that is idle between short
// bursts of work, as a node is between writes.
//
// Go treats every read and write as a call that might block, so the first after an idle
// moment wakes the runtime's monitor thread, which then polls every 20 µs until the process
// is idle again. On a node at the Harrowgate load that was over half of all context
// switches (journal/3-wake-ups.md). Go's sockets never do block, so these connections make
// the same system calls without telling the runtime, and wait in its poller as before.
package socket

import (
	"context"
	"net"
	"time"
)

// ResendAfter is the least time after which TCP sends a lost packet again, on a connection that
// ResendSoon has set up. Linux then puts off that end's acknowledgments for less than this, and not for its usual 40 ms.
const ResendAfter = 20 * time.Millisecond

// Dialer is a net.Dialer whose connections are Quiet.
type Dialer struct{ net.Dialer }

// NewDialer returns a dialer that dials from localIP, if that is not nil.
func NewDialer(localIP net.IP, timeout time.Duration) *Dialer {
	d := &Dialer{net.Dialer{Timeout: timeout}}
	if localIP != nil {
		d.LocalAddr = &net.TCPAddr{IP: localIP}
	}
	return d
}

// DialContext is that of net.Dialer.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.Dialer.DialContext(ctx, network, address)
	return Quiet(conn), err
}

// Listen is net.Listen for TCP, with connections that are Quiet.
func Listen(address string) (net.Listener, error) { return listen(&net.ListenConfig{}, address) }

// ListenInCluster is Listen for a port that only nodes dial. Its connections inherit ResendSoon.
func ListenInCluster(address string) (net.Listener, error) {
	return listen(&net.ListenConfig{Control: ResendSoon}, address)
}

func listen(config *net.ListenConfig, address string) (net.Listener, error) {
	// Go listens with Multipath TCP by default, whose connections do not inherit the options that are set here.
	config.SetMultipathTCP(false)
	l, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{l}, nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Quiet(conn), err
}
