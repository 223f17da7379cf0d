package neighbours

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

// address returns that of the nth node's HTTP door, going round.
func (s *street) address(n int) string {
	_, address, _ := strings.Cut(s.neighbour.URLs[n%len(nodes)], "://")
	return address
}

// dial returns a connection that is closed when the neighbour stops, or nil.
func (s *street) dial(address string) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: s.from}).DialContext(s.ctx, "tcp", address)
	if err != nil {
		s.note("no connection")
		time.Sleep(100 * time.Millisecond)
		return nil
	}
	context.AfterFunc(s.ctx, func() { conn.Close() })
	return conn
}

// producers runs so many Kafka producers on the first node. Each connects again when use returns.
func (s *street) producers(n int, use func(*producer.Conn)) {
	address := s.Part(nodes[0]).Kafka
	s.loops(n, func(int) {
		if conn := s.dial(address); conn != nil {
			defer conn.Close()
			if p := producer.New(conn); p.SignIn(s.neighbour.Token) == nil {
				use(p)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestKafkaBatchesWhosePredecessorNeverComes(t *testing.T) {
	s := start(t, up.Config{})
	s.create("gaps", 2)
	s.beside("sent", func() {
		s.producers(10, func(p *producer.Conn) {
			id, err := p.NewID()
			for i := int32(1); i <= 30 && err == nil; i++ {
				err = p.Send(producer.Batch{Topic: "gaps", ID: id, Sequence: i, Time: time.Now(), Values: [][]byte{[]byte(row)}}.Request(time.Minute))
			}
			if err == nil {
				s.note("sent")
				_, _ = io.Copy(io.Discard, p.Conn)
			}
		})
	})
}

func TestManyKafkaConnections(t *testing.T) {
	s := start(t, up.Config{})
	s.create("idle", 2)
	s.beside("answered", func() {
		s.producers(13_000, func(p *producer.Conn) {
			if _, err := p.Produce(producer.Batch{Topic: "idle", ID: -1, Values: [][]byte{[]byte(row)}}.Request(time.Minute)); err == nil {
				s.note("answered")
				_, _ = io.Copy(io.Discard, p.Conn)
			}
		})
	})
}

// Both doors count against one bound, so together they leave the node descriptors of its own.
func TestOneTokenTakesEveryConnectionOfBothDoors(t *testing.T) {
	each := min(socket.DescriptorLimit()-2000, 36_000) / 2 // The node has the same limit, and keeps more from clients.
	s := start(t, up.Config{})
	s.create("idle", 2)
	s.connectEachTime = true
	var full atomic.Bool
	s.beside("closed", func() {
		hold := func(conn net.Conn) {
			_, _ = io.Copy(io.Discard, conn)
			s.note("closed")
			full.Store(true)
		}
		s.producers(each, func(p *producer.Conn) { hold(p.Conn) })
		s.loops(each, func(int) {
			if conn := s.dial(s.address(0)); conn != nil {
				defer conn.Close()
				fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\n", rowsOf("idle"), s.neighbour.Token)
				hold(conn)
				time.Sleep(time.Second)
			}
		})
		for i := 0; !full.Load(); i++ {
			s.measure(fmt.Sprint("in second ", i, " of the filling"), time.Second)
		}
	})
}

func TestHandshakesThatAreNeverFinished(t *testing.T) {
	start(t, up.Config{TLS: true}).besideHandshakes()
}

func TestHandshakesFromAnotherAddressWhileDepotsNeedTheirOwn(t *testing.T) {
	s := start(t, up.Config{TLS: true})
	s.from = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	s.connectEachTime = true
	s.besideHandshakes()
}

func (s *street) besideHandshakes() {
	// The same first message can be sent again and again, which costs the client nothing.
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true}).Handshake()
	hello := make([]byte, 16<<10)
	size, _ := far.Read(hello)
	s.beside("answered", func() {
		s.loops(1000, func(n int) {
			if conn := s.dial(s.address(n)); conn != nil {
				defer conn.Close()
				_ = conn.(*net.TCPConn).SetLinger(0)
				_, _ = conn.Write(hello[:size])
				if _, err := conn.Read(make([]byte, 1)); err == nil {
					s.note("answered")
				}
			}
		})
	})
}
