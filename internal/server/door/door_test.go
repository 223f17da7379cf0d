package door

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/tuning"
)

var trusting = &tls.Config{InsecureSkipVerify: true}

func certified() *tls.Config {
	server := httptest.NewTLSServer(nil)
	server.Close()
	return server.TLS
}

// serve does the handshakes of a door's connections, and returns a way to connect from an address.
func serve(t *testing.T, d *Door) func(from string) net.Conn {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			c, err := d.Accept(t.Context(), l)
			if err != nil {
				return
			}
			go c.Handshake("")
		}
	}()
	return func(from string) net.Conn {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

// deaf is a client that sends its hello and never answers.
type deaf struct {
	net.Conn
	answered func()
}

func (d deaf) Read(p []byte) (int, error) {
	d.Conn.Read(p)
	d.answered()
	return 0, io.EOF
}

func TestHandshakesTakeTurnsAndAStalledOneHoldsNoPlace(t *testing.T) {
	var inside, most atomic.Int32
	config := certified()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		defer inside.Add(-1)
		if n := inside.Add(1); n > most.Load() {
			most.Store(n)
		}
		time.Sleep(10 * time.Millisecond)
		return nil, nil
	}
	d := New(Config{TLS: config})
	connect, places := serve(t, d), max(tuning.Cores/2, 1)
	var clients sync.WaitGroup
	for range 4 * places {
		honest, stalled := tls.Client(connect("127.0.0.1"), trusting), connect("127.0.0.1")
		clients.Add(1)
		go tls.Client(deaf{stalled, func() { clients.Done(); <-t.Context().Done() }}, trusting).Handshake()
		clients.Go(func() {
			if err := honest.Handshake(); err != nil {
				t.Error(err)
			}
		})
	}
	if clients.Wait(); int(most.Load()) > places || d.handshakes.Held() > 0 {
		t.Errorf("%d handshakes ran at once in %d places, and %d places are still taken", most.Load(), places, d.handshakes.Held())
	}
}

// from is a connection that only has an address.
type from struct {
	net.Conn
	address string
}

func (f from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(f.address)} }
func (from) Close() error           { return nil }

func open(t *testing.T, d *Door, address string) *Conn {
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(keptFor/2, cancel).Stop()
	c, err := d.Open(ctx, from{address: address})
	if err != nil {
		t.Fatalf("%s got no room", address)
	}
	return c
}

func isClosed(c *Conn) bool { return c.Context().Err() != nil }

func TestATokenWithManyConnectionsMakesRoomForOthers(t *testing.T) {
	d := New(Config{MaxConns: 10})
	signIn := func(token string) *Conn {
		c := open(t, d, "10.0.0.1")
		c.Trust(token)
		return c
	}
	before := signIn("depot")
	var flood []*Conn
	for range 100 {
		flood = append(flood, signIn("flood"))
	}
	after := signIn("another depot")
	if flood = slices.DeleteFunc(flood, isClosed); len(flood) != 8 || isClosed(before) || isClosed(after) {
		t.Errorf("the flood has %d connections, and the depots' have ended with %v and %v", len(flood), before.Context().Err(), after.Context().Err())
	}
}

func TestTheOldestStrangerMakesRoom(t *testing.T) {
	d := New(Config{MaxConns: 100})
	known, oldest, next := open(t, d, "10.0.0.1"), open(t, d, "10.0.0.1"), open(t, d, "10.0.0.1")
	known.Trust("token")
	for range 98 {
		open(t, d, "10.0.0.1")
	}
	if isClosed(known) || !isClosed(oldest) || isClosed(next) {
		t.Error("another connection than the oldest stranger was closed")
	}
}

func TestAFloodFromOneAddressPushesOutOnlyItself(t *testing.T) {
	d := New(Config{MaxConns: 2000})
	stranger := open(t, d, "2001:db8:1::1")
	for i := range 10_000 {
		open(t, d, fmt.Sprintf("2001:db8:2::%x", i))
	}
	if isClosed(stranger) || d.Conns() != 2000 {
		t.Errorf("there are %d connections, and the stranger's has ended with %v", d.Conns(), stranger.Context().Err())
	}
}

func TestClientsLeaveTheNodeDescriptorsOfItsOwn(t *testing.T) {
	for descriptors, want := range map[int]int{1024: 512, 10240: 6144, 1 << 20: maxConns} {
		if got := connLimit(descriptors); got != want {
			t.Errorf("of %d descriptors clients get %d, want %d", descriptors, got, want)
		}
	}
}

func TestARequestThatHasBeenReadAlreadyWaitsItsTurnToo(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	go func() {
		io.WriteString(far, "two requests")
		io.Copy(io.Discard, far)
	}()
	c, _ := New(Config{}).Open(t.Context(), near)
	defer c.Close()
	c.Await()
	io.WriteString(c, "the first answer")
	if err := c.Await(); err != nil || c.wire.reads.Load() != freeReads {
		t.Errorf("the second request did not pass the listener (%v)", err)
	}
}

func TestTheWaitToBeReadDoesNotCountAgainstADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		c, _ := New(Config{}).Open(t.Context(), near)
		defer c.Close()
		began := time.Now()
		c.SetReadDeadline(began.Add(time.Second))
		time.Sleep(time.Minute)
		c.wire.inlet.excuse(began)
		if _, err := c.Read(make([]byte, 1)); err == nil || time.Since(began) != time.Minute+time.Second {
			t.Errorf("the read ended after %v with %v", time.Since(began), err)
		}
	})
}
