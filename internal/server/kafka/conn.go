package kafka

import (
	"bufio"
	"container/list"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// What a slow or a strange client may cost. The times are those of the HTTP door.
const (
	signInWait  = 10 * time.Second
	requestWait = 30 * time.Second
	// idleWait is a Kafka broker's, a minute longer than Java's producer keeps an idle connection.
	idleWait = 10 * time.Minute

	// strangerBytes is all that a connection may send before its token, the TLS handshake included.
	strangerBytes = 16 << 10
	// maxOtherRequest bounds any request but Produce, since kmsg's structs are far larger than their bytes.
	maxOtherRequest = 128 << 10

	// A connection may have so many requests and batches unanswered. Then it is no longer read.
	maxOpenRequests = 64
	maxOpenBatches  = 8192
)

var (
	errMalformed   = errors.New("the request is malformed, or of a kind or version that was not offered")
	errNotSignedIn = errors.New("the client must first sign in by SASL/PLAIN, with a token as its password")
	errLongRequest = errors.New("the request is too long")
)

// conn is one client's connection. One goroutine reads its requests and starts their writes, and
// another answers them in order.
type conn struct {
	*Server
	ctx    context.Context
	cancel context.CancelFunc
	raw    *meteredConn
	wire   net.Conn // raw, or TLS over it
	reader *bufio.Reader

	// Guarded by the server's lock, but for the reading goroutine's own use of token.
	token    string
	stranger *list.Element

	// Only the reading goroutine uses these.
	sasl        saslState
	owner       owner
	streams     map[streamKey]*stream
	keptStreams int         // the last time that some were forgotten
	share       *limit.Hold // see memory.go

	ordering sync.Mutex // see batch

	replies   chan *reply
	room      *semaphore.Weighted
	openItems atomic.Int64 // of all unsent replies
}

// reply is the answer to one request, which may still wait for its batches.
type reply struct {
	correlation int32
	response    kmsg.Response
	weight      int64
	items       int64

	// For Produce.
	batches  []*batch
	deadline time.Time
	silent   bool // acks=0
}

// meteredConn fails once it has given all that a stranger may send.
type meteredConn struct {
	net.Conn
	left    int
	trusted bool
}

func (m *meteredConn) Read(p []byte) (int, error) {
	if m.trusted {
		return m.Conn.Read(p)
	}
	if m.left == 0 {
		return 0, errNotSignedIn
	}
	n, err := m.Conn.Read(p[:min(len(p), m.left)])
	m.left -= n
	return n, err
}

func newConn(s *Server, raw net.Conn) *conn {
	c := &conn{
		Server: s, raw: &meteredConn{Conn: raw, left: strangerBytes}, streams: map[streamKey]*stream{},
		replies: make(chan *reply, maxOpenRequests), room: semaphore.NewWeighted(maxOpenBatches),
	}
	c.ctx, c.cancel = context.WithCancel(s.ctx)
	if c.wire = c.raw; s.TLS != nil {
		c.wire = tls.Server(c.raw, s.TLS)
	}
	c.reader = bufio.NewReaderSize(c.wire, 4<<10)
	return c
}

// close does not block. Writes that have begun go on.
func (c *conn) close() {
	c.cancel()
	_ = c.raw.Close() // it may be closed already
}

func (c *conn) serve() {
	defer c.forget(c)
	defer c.releaseItems()
	defer c.close()
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		c.answer()
	}()
	// Setting a deadline fails only on a closed connection, which the next read reports.
	_ = c.wire.SetDeadline(time.Now().Add(signInWait))
	var err error
	for err == nil {
		err = c.next()
	}
	if !errors.Is(err, io.EOF) && c.ctx.Err() == nil {
		c.Log.Debug("closing a Kafka connection", "client", c.raw.RemoteAddr(), "reason", err)
	}
	c.remembered.Add(-int64(len(c.streams)))
	close(c.replies)
	<-answered
}

// next reads one request, and starts on its answer.
func (c *conn) next() error {
	if c.token != "" {
		_ = c.wire.SetReadDeadline(time.Now().Add(idleWait))
	}
	var prefix [4]byte
	if _, err := io.ReadFull(c.reader, prefix[:]); err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint32(prefix[:]))
	switch {
	case c.token == "" && size > strangerBytes:
		return errNotSignedIn
	case size > 2*c.MaxBody+maxOtherRequest: // Up to here, a batch that is too large is told so.
		return errLongRequest
	case c.token != "":
		_ = c.wire.SetReadDeadline(time.Now().Add(requestWait + time.Duration(size/admission.SlowestRate)*time.Second))
	}
	var upload *limit.Hold
	if size > admission.SmallBody {
		upload = c.newHold()
		defer func() { _ = c.charge(upload, 0) }() // which cannot fail
	}
	frame, err := c.readFrame(upload, size)
	if err != nil {
		return err
	}
	return c.handle(frame)
}

// readFrame reads in growing steps, so the memory that a client holds is in proportion to what it
// has really sent. A request that gets no room cannot be answered, so its client must connect again.
func (c *conn) readFrame(upload *limit.Hold, size int64) (frame []byte, err error) {
	for int64(len(frame)) < size {
		if len(frame) == cap(frame) {
			room := min(max(4*int64(cap(frame)), admission.SmallBody), size)
			if room > admission.SmallBody {
				if err := c.charge(upload, room); err != nil {
					return nil, err
				}
			}
			frame = append(make([]byte, 0, room), frame...)
		}
		end := min(len(frame)+admission.SlowestRate, cap(frame))
		if _, err := io.ReadFull(c.reader, frame[len(frame):end]); err != nil {
			return nil, err
		}
		frame = frame[:end]
		if upload != nil {
			upload.Request.WaitsSince(time.Now())
		}
	}
	return frame, nil
}

// reserve waits until the connection has room for a reply, which must then be sent to c.replies.
func (c *conn) reserve(correlation int32, batches int) (*reply, error) {
	r := &reply{correlation: correlation, weight: int64(max(batches, maxOpenBatches/maxOpenRequests))}
	return r, c.room.Acquire(c.ctx, r.weight)
}

// answer sends the replies in order. After a failure it only gives back their room.
func (c *conn) answer() {
	for r := range c.replies {
		failed := c.settle(r)
		if r.silent && failed || !r.silent && c.send(r) != nil {
			c.close() // which is how a broker tells a producer that asked for no answers
		}
		c.openItems.Add(-r.items)
		c.room.Release(r.weight)
	}
}

// send takes a reply with no response for an empty frame.
func (c *conn) send(r *reply) error {
	frame := make([]byte, 4, 256)
	if r.response != nil {
		frame = r.response.AppendTo(binary.BigEndian.AppendUint32(frame, uint32(r.correlation)))
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	_ = c.wire.SetWriteDeadline(time.Now().Add(requestWait))
	_, err := c.wire.Write(frame)
	return err
}
