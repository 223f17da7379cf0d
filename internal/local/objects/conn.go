package objects

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

// While the store is down the cluster takes no writes, and anyone can connect to it. So every connection is
// charged for its memory: to its address until it has shown a good signature, and then to whoever holds the
// keys. When memory is short, the largest holders' connections are closed, the longest silent first.
// The keys that may do everything are the nodes', and their requests cost nothing.
const (
	clientsBytes = 384 << 20
	// connBytes covers a connection's stack, its buffers and a handshake of TLS.
	connBytes = 64 << 10
	// Until a request has been let in, each of its bytes and lines may end up in several parsers' copies.
	headByteCost, headLineCost = 8, 200
	// transferBytes covers the buffer in which an object goes to or from the disk. A put of up to wholeBytes is kept whole.
	transferBytes, wholeBytes = 320 << 10, 1 << 20
	// xmlByteCost is what a byte of a listing, or of a document that is sent, may come to.
	xmlByteCost = 16
)

var errCrowded = &refusal{http.StatusServiceUnavailable, "SlowDown", "These keys have more requests under way than the store has memory for."}

// chargedListener makes each connection a *conn.
type chargedListener struct {
	net.Listener
	memory *limit.Limit
	base   int64 // what a connection costs
}

func newChargedListener(l net.Listener, size int64) *chargedListener {
	// Half of the file descriptors are kept for the nodes and the disk.
	base := max(connBytes, size/int64(max(socket.DescriptorLimit()/2, 1)))
	return &chargedListener{Listener: l, memory: limit.New(size, 0, errCrowded), base: base}
}

func (l *chargedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		raw := accepted
		if secure, ok := accepted.(*tls.Conn); ok {
			raw = secure.NetConn() // Closing the other may block.
		}
		c := &conn{Conn: accepted, listener: l}
		c.request.Abort = func(error) { _ = raw.Close() }
		c.request.WaitsSince(time.Now())
		c.hold = limit.Hold{Client: strangerAt(accepted.RemoteAddr()), Request: &c.request}
		if c.change(func() {}) == nil {
			return c, nil
		}
		_ = raw.Close()
	}
}

func strangerAt(remote net.Addr) limit.Client {
	from, _ := netip.ParseAddrPort(remote.String())
	address := from.Addr().Unmap()
	if address.Is6() {
		address = netip.PrefixFrom(address.WithZone(""), 64).Masked().Addr() // One subscriber has all of these.
	}
	return limit.Client{Table: address.String()}
}

// conn is a connection with its charge. A nil one, of a server that Serve has not made, is charged nothing.
type conn struct {
	net.Conn
	listener *chargedListener
	request  limit.Request

	mu         sync.Mutex
	hold       limit.Hold
	held       int64
	head, work int64 // what its current request has cost before and after it was let in
	admitted   bool  // that request has been
	nodes      bool  // its last good signature was a node's
	closed     bool
}

type connKey struct{}

func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}

// onConnState ends the charge of a request that has been answered.
func onConnState(netConn net.Conn, state http.ConnState) {
	if c := netConn.(*conn); state == http.StateIdle {
		_ = c.change(func() { c.head, c.work, c.admitted = 0, 0, false }) // Giving back cannot fail.
	}
}

// change calls apply under the lock, and then charges for what the connection holds.
func (c *conn) change(apply func()) error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	apply()
	want := c.listener.base + c.head + c.work
	// A proxy may use a node's connection for anyone's next request, so only a short head is free.
	if c.closed || c.nodes && (c.admitted || c.head <= connBytes) {
		want = 0
	}
	if want == c.held {
		return nil
	}
	if err := c.listener.memory.Resize(&c.hold, want); err != nil {
		return err
	}
	c.held = want
	return nil
}

// admit says that the current request has a good signature. The holder is empty for a node.
func (c *conn) admit(holder string) error {
	return c.change(func() {
		c.admitted, c.nodes = true, holder == ""
		if to := (limit.Client{Token: holder}); !c.nodes && c.hold.Client != to {
			c.listener.memory.Move(&c.hold, to)
		}
	})
}

// reserve charges for memory that the current request is about to take.
func (c *conn) reserve(size int) error {
	return c.change(func() { c.work += int64(size) })
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n == 0 {
		return 0, err
	}
	c.request.WaitsSince(time.Now())
	if c.change(func() {
		if !c.admitted {
			c.head += int64(headByteCost*n + headLineCost*bytes.Count(p[:n], []byte("\n")))
		}
	}) != nil {
		c.request.Abort(errCrowded)
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: net.ErrClosed}
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.request.WaitsSince(time.Now())
	return n, err
}

// CloseWrite lets net/http give a client that is still sending the time to read its refusal.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *conn) Close() error {
	defer func() { _ = c.change(func() { c.closed = true }) }() // Giving back cannot fail.
	return c.Conn.Close()
}
