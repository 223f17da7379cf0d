package door

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

const (
	// BufferSize is that of a connection's reader, and takes an ordinary write in one system call.
	BufferSize = 8 << 10
	// keptBuffers is how many connections may have one before they have a byte to put in it.
	keptBuffers = 4096
	// A byte may be kept in a growing buffer of TLS, and once more by a parser. So it is charged when it is read, and
	// again when it is passed on. An ordinary write's token is in a TLS record with its body, and that may take several reads.
	byteCost = 2
	// handshakeCost is the memory of a handshake that has been answered and awaits the client.
	handshakeCost = 24 << 10
	// No handshake or head of a request costs more. Later bytes are a refused body, which is not kept.
	maxCost = 256 << 10
	// A request that has been let in need not queue again for so many reads. Most take two or three,
	// and half of one is of no use to anyone.
	freeReads = 8
)

var errClosed = &net.OpError{Op: "read", Net: "tcp", Err: net.ErrClosed}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, BufferSize) }}

// Conn is a client's connection. One goroutine reads from it, and must call Close in the end.
type Conn struct {
	net.Conn // above TLS, if there is any
	wire     *wire
	records  *records // nil without TLS
	// A connection is bare from when it has shed its buffers until Await, and has then rested once its socket has bytes.
	bare, rested bool
	// In is what to read from. It is valid from Await until the next Shed, Rest or Await.
	In *bufio.Reader
	// BeforeRead, if set, is called whenever In has run out of bytes, and may refuse it more.
	BeforeRead func() error
	// OnRead, if set, sees the bytes that In is given.
	OnRead func([]byte)

	first  [1]byte
	peeked bool // first has yet to be passed on to In
	// buffered is an epoch that had begun before any of the bytes in In arrived.
	buffered table.Epoch
	// lastArrived is the same for only the lastRead bytes that In was given last.
	lastArrived table.Epoch
	lastRead    int
}

// wire is a connection below TLS.
type wire struct {
	net.Conn
	door   *Door
	ctx    context.Context
	cancel context.CancelFunc
	reads  atomic.Int32 // that it may still make without queueing
	unread atomic.Int64 // how long it has queued for this request

	inlet   *inlet
	arrived table.Epoch // had begun before the bytes of the last read arrived
	backlog backlog

	outlet   outlet
	gatherer socket.Gatherer

	stranger limit.Client // who is charged for a request without a token
	use      limit.Request
	place    limit.Hold
	// endHandshake gives back a place among the handshakes. Until those end, only one goroutine uses the connection.
	endHandshake func()
	greeting     bool // from AwaitHello to the end of the handshake

	mu      sync.Mutex
	trusted bool  // its current request has shown a token
	cost    int64 // of what it has sent for this request without one
	held    int64 // see Conn.Hold
	charge  limit.Hold
	owing   limit.Request // since when it has been charged
	charged bool
}

func (d *Door) newConn(ctx context.Context, raw net.Conn, made table.Epoch) *Conn {
	w := &wire{Conn: raw, door: d, stranger: strangerAt(raw.RemoteAddr()), inlet: d.inletOf(raw, raw.SetReadDeadline, made)}
	w.outlet.socket, w.outlet.set = raw, raw.SetWriteDeadline
	w.ctx, w.cancel = context.WithCancel(ctx)
	context.AfterFunc(w.ctx, func() { _ = raw.Close() })
	w.use.Abort = func(error) { w.cancel() }
	w.place = limit.Hold{Client: w.stranger, Request: &w.use}
	w.owing.Abort = w.use.Abort
	w.charge = limit.Hold{Request: &w.owing}
	if d.tls != nil {
		secure := tls.Server(w, d.tls)
		return &Conn{Conn: secure, wire: w, records: recordsOf(secure)}
	}
	return &Conn{Conn: w, wire: w}
}

// Context ends when the connection does.
func (c *Conn) Context() context.Context { return c.wire.ctx }

// Abort closes the connection from any goroutine, and does not block.
func (c *Conn) Abort() { c.wire.cancel() }

// CloseWrite tells the client that nothing more will be sent.
func (c *Conn) CloseWrite() {
	for _, layer := range []net.Conn{c.Conn, c.wire.Conn} {
		if half, ok := layer.(interface{ CloseWrite() error }); ok {
			_ = half.CloseWrite() // fails only if the client has gone
		}
	}
}

// Together sends all that write writes, which is about so many bytes, in as few system calls as it can.
// That takes a copy, which a client that does not read keeps for as long as it likes. So only some connections make one at a time.
func (c *Conn) Together(bytes int, write func() error) error {
	gathering := c.wire.door.gathering
	if !gathering.TryAcquire(1) {
		return write()
	}
	defer gathering.Release(1)
	c.wire.gatherer.Begin(bytes)
	err := write()
	return cmp.Or(err, c.wire.gatherer.End(&c.wire.outlet))
}

// Delivered reports whether the client's kernel has all that was written.
func (c *Conn) Delivered() bool { return socket.Unacknowledged(c.wire.Conn) == 0 }

// HungUp reports whether the client has closed its end, even if some of its bytes are still unread.
func (c *Conn) HungUp() bool { return socket.HungUp(c.wire.Conn) }

// Close gives back all that the connection holds.
func (c *Conn) Close() error {
	err := c.Conn.Close()
	c.dropBuffer()
	c.wire.cancel()
	c.wire.door.forget(c.wire.inlet)
	c.wire.setTrusted(false)
	_ = c.wire.door.conns.Resize(&c.wire.place, 0) // which cannot fail
	return err
}

// Handshake does that of TLS, if the door has it. A client that speaks plain text is sent hint.
func (c *Conn) Handshake(hint string) error {
	c.AwaitHello()
	secure, ok := c.Conn.(*tls.Conn)
	if !ok {
		return nil
	}
	err := secure.Handshake()
	c.wire.leaveHandshakes()
	c.wire.greeting = false
	c.wire.setTrusted(false)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = plain.Conn.Write([]byte(hint))
	}
	return err
}

// Shed gives back the connection's buffers, unless they hold unread bytes.
func (c *Conn) Shed() {
	if !c.bare && (c.In == nil || c.In.Buffered() == 0) {
		c.dropBuffer()
		c.bare = c.wire.door.tls == nil || c.records.shed()
	}
}

// Rest is the part of Await that may take minutes. It holds no buffer, and needs hardly any stack after Shed.
func (c *Conn) Rest() {
	if c.Shed(); c.bare && !c.rested {
		c.wire.settle()
		c.wire.awaitBytes()
		c.wire.queueUnread()
		c.rested = true
	}
}

// Await waits for the first byte of the next request. A part of a TLS record ends the rest,
// but yields no byte, so only a few thousand connections may wait on with a reader.
func (c *Conn) Await() error {
	if c.In != nil && c.In.Buffered() > 0 {
		return c.wire.queue(1, true) // Otherwise one read could bring hundreds of requests in.
	}
	c.Rest()
	c.bare, c.rested = false, false
	if d := c.wire.door; d.keeping.Load() < keptBuffers {
		d.keeping.Add(1)
		defer d.keeping.Add(-1)
		c.records.lend()
	} else {
		if n, err := c.Conn.Read(c.first[:]); n == 0 {
			return err
		}
		c.peeked = true
	}
	if c.In == nil {
		c.In = readers.Get().(*bufio.Reader)
		c.In.Reset((*source)(c))
	}
	_, err := c.In.Peek(1)
	return err
}

func (c *Conn) dropBuffer() {
	if c.In != nil {
		c.In.Reset(nil)
		readers.Put(c.In)
		c.In = nil
	}
}

// source is what In reads from.
type source Conn

func (s *source) Read(p []byte) (n int, err error) {
	if s.BeforeRead != nil {
		if err := s.BeforeRead(); err != nil {
			return 0, err
		}
	}
	if s.peeked {
		n, s.peeked = copy(p, s.first[:]), false
	} else {
		n, err = s.Conn.Read(p)
	}
	if left := s.In.Buffered(); left == 0 {
		s.buffered = s.wire.arrived
	} else if left <= s.lastRead {
		s.buffered = s.lastArrived
	}
	s.lastArrived, s.lastRead = s.wire.arrived, n
	s.wire.add(n * byteCost)
	if s.OnRead != nil {
		s.OnRead(p[:n])
	}
	return n, err
}

// Trust says that the current request has shown a valid token, to which the connection is charged from now on.
func (c *Conn) Trust(token string) {
	w := c.wire
	w.use.WaitsSince(time.Time{})
	w.setTrusted(true)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.place.Client.Token != token {
		w.door.conns.Move(&w.place, limit.Client{Token: strings.Clone(token)})
	}
}

// Distrust says that a request is over, and that the next must show a token of its own.
func (c *Conn) Distrust() {
	if c.wire.setTrusted(false) {
		c.Unused()
	}
}

// Unused starts the time after which the connection makes room for a new one.
func (c *Conn) Unused() { c.wire.use.WaitsSince(time.Now()) }

// Charge adds memory that the current request holds besides its bytes, if it has shown no token.
func (c *Conn) Charge(bytes int) { c.wire.add(bytes) }

// Hold says how much memory the current request keeps from now on, with or without a token: its headers,
// or an answer that its client has yet to take. If there is no room, the connection is closed.
func (c *Conn) Hold(bytes int) {
	c.wire.mu.Lock()
	c.wire.held = int64(bytes)
	c.wire.mu.Unlock()
	c.wire.settle()
}

// Pace is called for each write of a request that has many. Now and then it lets the work under way run first, as between requests.
func (c *Conn) Pace() { c.wire.door.listener.Accepted() }

// Unread returns how long the connection's bytes have waited for their turn to be read, since the last call or answer.
func (c *Conn) Unread() time.Duration { return time.Duration(c.wire.unread.Swap(0)) }

// Stranger returns who is charged for a request that shows no token.
func (c *Conn) Stranger() limit.Client { return c.wire.stranger }

func (w *wire) add(cost int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.trusted {
		w.cost = min(w.cost+int64(cost), maxCost)
	}
}

// setTrusted also forgives what the connection was charged.
func (w *wire) setTrusted(trusted bool) (was bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.charged {
		_ = w.door.memory.Resize(&w.charge, 0) // which cannot fail
	}
	was = w.trusted
	w.trusted, w.cost, w.held, w.charged = trusted, 0, 0, false
	return was
}

// settle charges for what the connection holds, before it waits. An ordinary request shows its token
// without having waited, and so never touches what all connections share.
func (w *wire) settle() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.charged {
		if w.cost+w.held <= BufferSize/2 {
			return
		}
		w.charged, w.charge.Client = true, w.stranger
		if w.trusted {
			w.charge.Client = w.place.Client
		}
		w.owing.WaitsSince(time.Now())
	}
	if w.door.memory.Resize(&w.charge, w.cost+w.held) != nil {
		w.cancel()
	}
}

func (w *wire) Read(p []byte) (int, error) {
	if w.endHandshake != nil && !socket.Readable(w.Conn) {
		w.leaveHandshakes()
	}
	w.settle()
	if w.ctx.Err() != nil {
		return 0, errClosed
	}
	n, err := w.receive(p)
	// A long read counts as several.
	if n > 0 && w.queue(1+n/admission.SmallBody, true) != nil {
		return 0, errClosed
	}
	w.add(n * byteCost)
	return n, err
}

// queue uses up so many free reads, and waits for the connection's turn if there were fewer. begun is as in Listener.Pass.
func (w *wire) queue(reads int, begun bool) error {
	if w.reads.Add(-int32(reads)) >= 0 {
		return nil
	}
	w.leaveHandshakes()
	w.mu.Lock()
	client := w.place.Client
	w.mu.Unlock()
	if w.door.listener.Busy() {
		defer func(began time.Time) { w.unread.Add(int64(time.Since(began))) }(time.Now())
	}
	if !w.door.listener.Pass(w.ctx, client, begun, func() bool { return socket.HungUp(w.Conn) }) {
		w.cancel()
		return errClosed
	}
	w.reads.Store(freeReads)
	return nil
}

// queueUnread lets a request wait its turn while it is still in the kernel, where it costs next to nothing.
func (w *wire) queueUnread() {
	began := time.Now()
	if w.reads.Load() <= 0 && w.door.listener.Busy() && socket.HungUp(w.Conn) {
		limit.Partings.Turn(w.ctx) // Thousands may have gone at once.
	}
	_ = w.queue(1, false) // If that fails, so does the next read.
	w.inlet.excuse(began)
}

// Write ends the free reads, since what follows an answer is a new request.
func (w *wire) Write(p []byte) (int, error) {
	if w.leaveHandshakes(); !w.greeting {
		w.reads.Store(0)
		w.unread.Store(0)
	}
	return w.gatherer.Write(&w.outlet, p)
}
