package bench

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
)

// line is one depot's connection. A goroutine waits on it all the time, so that the depot
// notices at once when the node hangs up. A pooled client would notice only at its next write.
type line struct {
	conn     net.Conn
	patience time.Duration
	reader   *bufio.Reader
	// ready says that an answer has begun, and is closed if the connection ends. read says that the answer has been read.
	ready, read chan struct{}
	broken      atomic.Bool
	closed      chan struct{}
	closing     sync.Once
}

var errHungUp = errors.New("the node hung up")

// handshakePlaces keeps thousands of handshakes, which real depots would compute on their own
// machines, from queueing ahead of the other depots' writes in the generator.
var handshakePlaces = make(chan struct{}, max(runtime.GOMAXPROCS(0)/6, 3))

// pacedConn holds one of those places during a handshake, except while it waits for the node.
type pacedConn struct {
	net.Conn
	pacing bool
}

func (c *pacedConn) during(handshake func() error) error {
	handshakePlaces <- struct{}{}
	c.pacing = true
	defer func() { c.pacing = false; <-handshakePlaces }()
	return handshake()
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.pacing {
		<-handshakePlaces
		defer func() { handshakePlaces <- struct{}{} }()
	}
	return c.Conn.Read(p)
}

// dialLine calls onBreak if the connection ends other than by close.
func dialLine(to *pool, patience time.Duration, onBreak func(*line)) (*line, error) {
	w, err := to.connect(time.Now().Add(patience))
	if err != nil {
		return nil, err
	}
	conn := w.Conn
	l := &line{
		conn: conn, patience: patience, reader: bufio.NewReaderSize(conn, 512),
		ready: make(chan struct{}, 1), read: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	go func() {
		l.listen()
		l.broken.Store(true)
		close(l.ready)
		select {
		case <-l.closed:
		default:
			onBreak(l)
		}
	}()
	return l, nil
}

func (l *line) listen() {
	for {
		if _, err := l.reader.Peek(1); err != nil {
			return
		}
		l.ready <- struct{}{}
		select {
		case <-l.read:
		case <-l.closed:
			return
		}
	}
}

func (l *line) close() {
	l.closing.Do(func() {
		close(l.closed)
		_ = l.conn.Close() // it may be broken already
	})
}

var messages = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// exchange sends a request and reads its answer. After an error the line must be closed.
func (l *line) exchange(request *fasthttp.Request, response *fasthttp.Response, slowly bool) error {
	if err := l.conn.SetDeadline(time.Now().Add(l.patience)); err != nil {
		return err
	}
	if err := l.send(request, slowly); err != nil {
		return err
	}
	if _, open := <-l.ready; !open {
		return errHungUp
	}
	if err := response.Read(l.reader); err != nil {
		return err
	}
	err := l.conn.SetDeadline(time.Time{})
	l.read <- struct{}{}
	return err
}

func (l *line) send(request *fasthttp.Request, slowly bool) error {
	message := messages.Get().(*bytes.Buffer)
	defer messages.Put(message)
	message.Reset()
	if _, err := request.WriteTo(message); err != nil {
		return err
	}
	later := 0
	if slowly {
		later = len(request.Body())
	}
	_, err := l.conn.Write(message.Next(message.Len() - later))
	for piece := range slices.Chunk(message.Bytes(), later/slowBodyPieces+1) {
		if err == nil {
			time.Sleep(slowBodyTime / slowBodyPieces)
			_, err = l.conn.Write(piece)
		}
	}
	return err
}
