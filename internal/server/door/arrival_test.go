package door

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/internal/table"
)

// arrivals is a door that the test serves by hand. While the test does not, the node is as good as frozen.
type arrivals struct {
	*testing.T
	door     *Door
	listener net.Listener
}

func newArrivals(t *testing.T) *arrivals {
	l, err := socket.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	a := &arrivals{t, New(Config{}), l}
	a.door.SetEpoch(10)
	return a
}

func (a *arrivals) dial() net.Conn {
	conn, err := net.Dial("tcp", a.listener.Addr().String())
	if err != nil {
		a.Fatal(err)
	}
	a.Cleanup(func() { conn.Close() })
	return conn
}

func (a *arrivals) accept() *Conn {
	c, err := a.door.Accept(a.Context(), a.listener)
	if err != nil {
		a.Error(err)
	}
	return c
}

// connect returns both ends of a connection that is made while the door waits for one.
func (a *arrivals) connect() (net.Conn, *Conn) {
	accepted := make(chan *Conn)
	go func() { accepted <- a.accept() }()
	a.awaitLook(a.listener)
	return a.dial(), <-accepted
}

// awaitLook returns once a socket has been seen to be empty in the present epoch.
func (a *arrivals) awaitLook(s any) {
	a.until(func() bool {
		a.door.mu.Lock()
		defer a.door.mu.Unlock()
		in := a.door.inlets[s]
		return in != nil && table.Epoch(in.empty.Load()) == a.door.Epoch()
	})
}

func (a *arrivals) until(done func() bool) {
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			a.Fatal("it never came to that")
		}
	}
}

// began reads a request of one byte.
func began(c *Conn) table.Epoch {
	if c.Await() != nil {
		return 0
	}
	c.In.Discard(1)
	return c.Began()
}

func TestRequestsThatLayUnreadKeepTheirEpoch(t *testing.T) {
	a := newArrivals(t)
	client, open := a.connect()
	io.WriteString(client, "12")
	io.WriteString(a.dial(), "3")
	a.until(func() bool { return socket.Readable(open.wire.Conn) && socket.Readable(a.listener) })
	a.door.SetEpoch(200)
	queued := a.accept()
	a.until(func() bool { return socket.Readable(queued.wire.Conn) })
	if got := [...]table.Epoch{began(open), began(open), began(queued)}; got != [...]table.Epoch{10, 10, 10} {
		t.Errorf("a request, one behind it, and one whose connection was queued began in the epochs %v", got)
	}
	client, fresh := a.connect()
	io.WriteString(client, "4")
	if got := began(fresh); got != 200 {
		t.Errorf("a request on a later connection began in epoch %d", got)
	}
}

func TestAnIdleConnectionKeepsUpWithTheEpochAndKeepsItsDeadline(t *testing.T) {
	a := newArrivals(t)
	client, idle := a.connect()
	got := make(chan table.Epoch)
	go func() { got <- began(idle) }()
	a.door.SetEpoch(200)
	a.awaitLook(idle.wire.Conn)
	io.WriteString(client, "1")
	if epoch := <-got; epoch != 200 {
		t.Errorf("it began in epoch %d", epoch)
	}
	idle.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
	a.door.SetEpoch(300)
	if idle.Await() == nil || idle.Close() != nil || len(a.door.inlets) != 1 {
		t.Errorf("the deadline was lost, or the door still watches %d sockets", len(a.door.inlets))
	}
}

// The client keeps more requests under way than one read takes, so neither the socket nor the buffer is ever empty.
func TestAPipelineThatNeverEmptiesKeepsUpWithTheEpoch(t *testing.T) {
	const depth, size = 12, 1000
	request := strings.Repeat("x", size-1) + "\n"
	a := newArrivals(t)
	client, c := a.connect()
	io.WriteString(client, strings.Repeat(request, depth))
	buffered := 0
	for i := range table.Epoch(200) {
		a.door.SetEpoch(10 + i)
		io.WriteString(client, request)
		a.until(func() bool { return socket.Unread(c.wire.Conn, maxBacklog)+buffered == (depth+1)*size })
		if err := c.Await(); err != nil {
			t.Fatal(err)
		}
		if sent := 10 + max(i, depth) - depth; c.Began() > sent || c.Began()+3*depth < sent {
			t.Fatalf("a request that was sent in epoch %d began in %d", sent, c.Began())
		}
		c.In.ReadSlice('\n')
		buffered = c.In.Buffered()
	}
}

// More may be waiting at the client then, as when the node was frozen.
func TestWhatComesBehindALongBacklogKeepsItsEpoch(t *testing.T) {
	const sent = maxBacklog + 16<<10
	a := newArrivals(t)
	client, c := a.connect()
	io.WriteString(client, strings.Repeat("x", sent))
	a.until(func() bool { return socket.Unread(c.wire.Conn, sent) == sent })
	a.door.SetEpoch(200)
	for i := range sent {
		if got := began(c); got != 10 {
			t.Fatalf("byte %d began in epoch %d", i, got)
		}
	}
}
