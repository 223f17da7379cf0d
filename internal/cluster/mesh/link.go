package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/turntable-db/turntable/internal/sys/delay"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

const (
	keptBuffer  = 16 << 10
	dialTimeout = 2 * time.Second
	firstRedial = 5 * time.Millisecond
	lastRedial  = 200 * time.Millisecond
	// unacknowledgedLimit ends a connection whose data goes nowhere. Left alone, TCP would
	// back off for minutes, and notice a healed cut far too late.
	unacknowledgedLimit = 3 * time.Second
	// A link that cannot connect is given up once nothing has been sent on it for this long.
	abandonAfter = 5 * time.Second
)

// link is the way to one peer: a queue, and a goroutine that keeps a connection and
// writes whatever has gathered in one go.
type link struct {
	mesh    *Mesh
	address string
	queue   *queue
	latest  atomic.Pointer[time.Time] // when the newest frame was queued
}

func (l *link) touch() { l.latest.Store(new(time.Now())) }

// run redials as soon as a connection ends, with or without anything to send, because
// a refused dial is how a killed peer is noticed within milliseconds.
func (l *link) run() {
	m := l.mesh
	defer m.forget(l)
	for pause := firstRedial; m.ctx.Err() == nil; pause = min(2*pause, lastRedial) {
		conn, err := l.dial()
		if err == nil {
			began := time.Now()
			l.pump(conn)
			if time.Since(began) > lastRedial {
				pause = firstRedial / 2
				continue
			}
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			m.config.Refused(l.address)
		}
		l.queue.drop()
		if time.Since(*l.latest.Load()) > abandonAfter && pause == lastRedial {
			return
		}
		select {
		case <-m.ctx.Done():
		case <-time.After(pause):
		}
	}
}

func (l *link) dial() (*tls.Conn, error) {
	c := &l.mesh.config
	dialer := socket.NewDialer(c.LocalIP, dialTimeout)
	dialer.Control = setOptions
	raw, err := dialer.DialContext(l.mesh.ctx, "tcp", l.address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(l.mesh.ctx, handshakeTimeout)
	defer cancel()
	conn := tls.Client(socket.Counted(raw, c.OnSent, nil), c.ClientTLS)
	if err = conn.HandshakeContext(ctx); err == nil {
		_, err = conn.Write(appendFrame(nil, []byte(greeting+c.Address)))
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

// pump writes until the connection ends.
func (l *link) pump(conn *tls.Conn) {
	ctx, ended := context.WithCancel(l.mesh.ctx)
	defer ended()
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	go func() {
		defer ended()
		_, _ = conn.Read(make([]byte, 1)) // the peer never writes: this returns when it goes
	}()
	var buffer []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.queue.ready:
		}
		for _, f := range l.queue.take() {
			buffer = appendFrame(buffer, f)
		}
		if len(buffer) == 0 {
			continue
		}
		delay.Sleep(time.Until(l.latest.Load().Add(l.latency())))
		if _, err := conn.Write(buffer); err != nil {
			return
		}
		if cap(buffer) > keptBuffer && len(buffer) < cap(buffer)/8 {
			buffer = nil
		}
		buffer = buffer[:0]
	}
}

// latency puts the whole of an imitated round trip on one of its two directions, which
// takes one timer where two halves would take two.
func (l *link) latency() time.Duration {
	if l.address < l.mesh.config.Address {
		return 0
	}
	return l.mesh.config.Latency
}
