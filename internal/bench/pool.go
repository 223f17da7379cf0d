package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

// pool has the connections for writes to one node. They speak fasthttp, at half of net/http's CPU, because the
// generator shares its cores with the cluster that it measures. That package's own pool can't be kept full, nor replace a connection.
type pool struct {
	address string
	tls     *tls.Config // nil for plain HTTP
	size    int         // how many connections fill opens
	// inTurn has a request use the connection that has rested longest, so that all are in use. Otherwise it takes the last one used.
	inTurn bool

	mu   sync.Mutex
	idle []wire // the longest rested first
	open int    // with those in use, and those being dialled
}

// wire is one connection.
type wire struct {
	net.Conn
	raw net.Conn // below TLS
}

var errNoConnection = errors.New("no connection")

func dial(address string, timeout time.Duration) (net.Conn, error) {
	conn, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoConnection, err)
	}
	return socket.Quiet(conn), nil
}

// connect makes a connection, which the pool does not count.
func (p *pool) connect(deadline time.Time) (wire, error) {
	raw, err := dial(p.address, time.Until(deadline))
	if err != nil || p.tls == nil {
		return wire{raw, raw}, err
	}
	paced := &pacedConn{Conn: raw}
	secure := tls.Client(paced, p.tls)
	if err := errors.Join(raw.SetDeadline(deadline), paced.during(secure.Handshake), raw.SetDeadline(time.Time{})); err != nil {
		return wire{}, errors.Join(errNoConnection, err, raw.Close())
	}
	return wire{secure, raw}, nil
}

// fill opens connections, one at a time, until there are size.
func (p *pool) fill(ctx context.Context) error {
	for ctx.Err() == nil {
		p.mu.Lock()
		full := p.open >= p.size
		if !full {
			p.open++
		}
		p.mu.Unlock()
		if full {
			return nil
		}
		w, err := p.connect(time.Now().Add(attemptTimeout))
		if err != nil {
			p.drop(w)
			return err
		}
		p.put(w)
	}
	return ctx.Err()
}

// take returns an idle connection, or none. Either way the caller then holds one of the open ones.
func (p *pool) take() (w wire, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch last := len(p.idle) - 1; {
	case last < 0:
		p.open++
		return w, false
	case p.inTurn:
		w, p.idle[0] = p.idle[0], wire{}
		p.idle = p.idle[1:]
	default:
		w, p.idle = p.idle[last], p.idle[:last]
	}
	return w, true
}

func (p *pool) put(w wire) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, w)
}

func (p *pool) drop(w wire) {
	if w.raw != nil {
		_ = w.raw.Close() // Nothing is lost with it.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open--
}

func (p *pool) closeIdle() {
	p.mu.Lock()
	idle := p.idle
	p.idle = nil
	p.mu.Unlock()
	for _, w := range idle {
		p.drop(w)
	}
}

// do makes one request, and never repeats it: every attempt must be in the record. With reconnect
// it closes a connection and makes a new one first. An error is errNoConnection if nothing was sent.
func (p *pool) do(request *fasthttp.Request, response *fasthttp.Response, patience time.Duration, reconnect bool) (err error) {
	deadline := time.Now().Add(patience)
	w, ok := p.take()
	for ok && socket.HungUp(w.raw) { // as a real client would have noticed
		p.drop(w)
		w, ok = p.take()
	}
	if ok && reconnect {
		_ = w.raw.Close() // Nothing is lost with it.
	}
	if !ok || reconnect {
		w, err = p.connect(deadline)
	}
	if err == nil {
		err = w.exchange(request, response, deadline)
	}
	if err != nil || response.ConnectionClose() {
		p.drop(w)
	} else {
		p.put(w)
	}
	return err
}

var (
	requestBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 8<<10) }}
	answerBuffers  = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

func (w wire) exchange(request *fasthttp.Request, response *fasthttp.Response, deadline time.Time) error {
	if err := w.SetDeadline(deadline); err != nil {
		return err
	}
	out := requestBuffers.Get().(*bufio.Writer)
	out.Reset(w.Conn)
	unsent := errors.Join(request.Write(out), out.Flush())
	requestBuffers.Put(out)

	in := answerBuffers.Get().(*bufio.Reader)
	defer answerBuffers.Put(in)
	in.Reset(w.Conn)
	if err := response.Read(in); err != nil {
		return err
	}
	if unsent != nil { // The node has refused the write before it had all of it.
		response.SetConnectionClose()
	}
	return nil
}
