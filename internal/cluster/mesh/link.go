package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/turntable-db/turntable/internal/sys/buffers"
	"github.com/turntable-db/turntable/internal/sys/delay"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

const (
	dialTimeout = 2 * time.Second
	firstRedial = 5 * time.Millisecond
	lastRedial  = 200 * time.Millisecond
	// unacknowledgedLimit ends a connection whose data goes nowhere. Left alone, TCP would
	// back off for minutes, and notice a healed cut far too late.
	unacknowledgedLimit = 3 * time.Second
	// A link that cannot connect is given up once nothing has been sent on it for this long.
	abandonAfter = 5 * time.Second
	// Unhurried frames wait until the link has been quiet for so long, unless others take them along.
	unhurriedGap = 8 * time.Millisecond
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
	conn := tls.Client(&wire{Conn: socket.Counted(raw, l.count, nil)}, c.ClientTLS)
	if err = conn.HandshakeContext(ctx); err == nil {
		_, err = conn.Write(appendFrame(nil, []byte(greeting+c.Address)))
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

func (l *link) count(bytes int) {
	if sent := l.mesh.config.OnSent; sent != nil {
		sent(l.address, bytes)
	}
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
	for written := (time.Time{}); l.await(ctx, written); {
		frames := l.queue.take()
		if len(frames) == 0 {
			continue
		}
		delay.Sleep(time.Until(l.latest.Load().Add(l.latency())))
		if writeFrames(conn, frames) != nil {
			return
		}
		written = time.Now()
	}
}

// await returns once the queue's frames should leave, given when the last did. It reports false if ctx has ended.
func (l *link) await(ctx context.Context, written time.Time) bool {
	unhurried := l.queue.unhurried
	var due <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return false
		case <-l.queue.ready:
			return true
		case <-due:
			return true
		case <-unhurried:
			unhurried, due = nil, time.After(unhurriedGap-time.Since(written))
		}
	}
}

// wire is a link's connection below TLS.
type wire struct {
	net.Conn
	gatherer socket.Gatherer
}

func (w *wire) Write(p []byte) (int, error) { return w.gatherer.Write(w.Conn, p) }

// writeFrames gives their memory back.
func writeFrames(conn *tls.Conn, frames []frame) error {
	size := 0
	for _, f := range frames {
		size += binary.MaxVarintLen32 + len(f)
	}
	joined := buffers.Get(size)
	defer buffers.Put(joined)
	for _, f := range frames {
		joined = appendFrame(joined, f)
		buffers.Put(f)
	}
	below := conn.NetConn().(*wire)
	below.gatherer.Begin(size)
	_, err := conn.Write(joined)
	return errors.Join(err, below.gatherer.End(below.Conn))
}

// latency puts the whole of an imitated round trip on one of its two directions, which
// takes one timer where two halves would take two.
func (l *link) latency() time.Duration {
	if l.address < l.mesh.config.Address {
		return 0
	}
	return l.mesh.config.Latency
}
