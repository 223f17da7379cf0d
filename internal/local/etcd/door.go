package etcd

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

const (
	// standingProtocol is the TLS application protocol by which one asks for a member's standing.
	standingProtocol = "turntable-standing/1"
	handshakeTimeout = 10 * time.Second
	maxStandingSize  = 4 << 10
	// maxHandshakes is for each of the two ports. One may hold some hundred kilobytes before it has shown a certificate.
	maxHandshakes = 512
)

// door is a member's client port. It tells the member's standing from the very start, since
// members need that before any of them runs etcd. As a net.Listener it yields gRPC
// connections, but hangs up on them until the member has caught up, so clients go elsewhere.
type door struct {
	net.Listener
	standing  func() (standing, error)
	waiting   socket.Handshakes
	admitting atomic.Bool
	clients   chan net.Conn
	closed    chan struct{}
	once      sync.Once
}

func openDoor(address string, config *tls.Config, standing func() (standing, error), beforeSending func()) (*door, error) {
	config.NextProtos = []string{"h2", standingProtocol}
	plain, err := socket.ListenInCluster(address)
	if err != nil {
		return nil, err
	}
	d := &door{standing: standing, waiting: socket.Handshakes{Limit: maxHandshakes}, clients: make(chan net.Conn), closed: make(chan struct{})}
	l := tls.NewListener(counting{heralded{plain, beforeSending}, &d.waiting}, config)
	d.Listener = l
	go func() {
		for {
			c, err := l.Accept()
			if err != nil {
				return
			}
			go d.greet(c.(*tls.Conn))
		}
	}()
	return d, nil
}

// counting is a listener whose connections begin among the handshakes. It fails only once it is closed.
type counting struct {
	net.Listener
	waiting *socket.Handshakes
}

func (l counting) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err == nil {
			l.waiting.Begin(c)
		}
		if err == nil || errors.Is(err, net.ErrClosed) {
			return c, err
		}
		time.Sleep(pollInterval) // out of descriptors, most likely
	}
}

func (d *door) greet(c *tls.Conn) {
	err := errors.Join(c.SetDeadline(time.Now().Add(handshakeTimeout)), c.Handshake())
	d.waiting.End(c.NetConn())
	switch {
	case err != nil:
	case c.ConnectionState().NegotiatedProtocol == standingProtocol:
		if s, err := d.standing(); err == nil {
			_ = json.NewEncoder(c).Encode(s) // the asker tries again
		}
	case d.admitting.Load() && c.SetDeadline(time.Time{}) == nil:
		select {
		case d.clients <- c:
			return
		case <-d.closed:
		}
	}
	c.Close()
}

// Accept implements net.Listener.
func (d *door) Accept() (net.Conn, error) {
	select {
	case c := <-d.clients:
		return c, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (d *door) Close() error {
	d.once.Do(func() { close(d.closed) })
	return d.Listener.Close()
}

// ask returns a member's standing, or nil if it gives none in time.
func ask(ctx context.Context, address string, tr *trust.Trust) *standing {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: tr.ClientTLS()}
	dialer.Config.NextProtos = []string{standingProtocol}
	c, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil
	}
	defer c.Close()
	context.AfterFunc(ctx, func() { c.Close() })
	var s standing
	if json.NewDecoder(io.LimitReader(c, maxStandingSize)).Decode(&s) != nil {
		return nil
	}
	return &s
}

// Serving reports whether the member at address has caught up and answers clients.
func Serving(ctx context.Context, address string, tr *trust.Trust) bool {
	s := ask(ctx, address, tr)
	return s != nil && s.Serving
}

// Leading reports whether the member at address says that it is the catalog's leader.
func Leading(ctx context.Context, address string, tr *trust.Trust) bool {
	s := ask(ctx, address, tr)
	return s != nil && s.Leads
}
