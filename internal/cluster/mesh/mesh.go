// Package mesh carries frames between nodes over mutually authenticated TLS.
//
// Each node dials every peer that it has something to say to, and only writes on that
// connection, so there is no race about who dials whom. Delivery is best effort: Send
// never blocks, and frames are dropped when a connection breaks or a queue is full. The
// protocols above repeat what matters. Messages of different channels may overtake one another.
//
// A late pong gets a node evicted, and clients decide what most other messages cost. So a probe
// never waits while another message is encoded, decoded or handled. It does share their
// connection, so that a peer whose other messages get nowhere is also one that is not heard.
package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/sys/buffers"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

const (
	// greeting opens each connection, followed by the dialler's own address. Its number stays
	// from release to release, or their nodes could not meet: new messages wait for a table.Format.
	greeting = "turntable-peer/3 "

	// MaxMessage is the size of the largest message.
	MaxMessage = maxFrame - 1

	maxFrame         = 4 << 20
	maxUnhandled     = 8 * maxQueued // in each lane, from all peers together
	maxHandshakes    = 1024
	handshakeTimeout = 5 * time.Second
)

// Config describes one node's end of the mesh.
type Config struct {
	Address              string // as peers dial it
	ServerTLS, ClientTLS *tls.Config
	LocalIP              net.IP        // to dial from, if set
	Latency              time.Duration // added to each round trip
	// OnMessage is called for each message sent.
	OnMessage func()
	// Refused says that nothing listens at an address: the quickest sign of a killed peer.
	Refused func(address string)
	// OnSent, if set, is told of the bytes written to the connections that this node dialled.
	OnSent func(to string, bytes int)
	Log    *slog.Logger
}

// Mesh is safe for concurrent use.
type Mesh struct {
	config Config
	ctx    context.Context
	stop   context.CancelFunc
	done   sync.WaitGroup

	handlers  [channels]func(from string, message []byte) error
	unhandled [lanes]atomic.Int64 // the weight of the frames that wait for their handlers

	mu    sync.RWMutex
	links map[string]*link
}

// New returns a mesh that can send. It receives once Serve is called.
func New(c Config) *Mesh {
	m := &Mesh{config: c, links: map[string]*link{}}
	m.ctx, m.stop = context.WithCancel(context.Background())
	return m
}

// Serve accepts peers' connections in the background, until Close.
func (m *Mesh) Serve(listener net.Listener) {
	context.AfterFunc(m.ctx, func() { _ = listener.Close() })
	waiting := &socket.Handshakes{Limit: maxHandshakes}
	m.done.Go(func() {
		for m.ctx.Err() == nil {
			conn, err := listener.Accept()
			if err != nil {
				time.Sleep(firstRedial) // closed, or out of descriptors
				continue
			}
			waiting.Begin(conn)
			m.done.Go(func() { m.receive(conn, waiting) })
		}
	})
}

// Close ends every connection.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.done.Wait()
}

// Send queues a message for the peer at address, and does not keep it. One that is larger
// than MaxMessage is lost.
func (m *Mesh) Send(address string, c Channel, message proto.Message) {
	m.send(address, c, message, (*queue).add)
}

// SendSoon is Send for a message that may wait a few milliseconds, to share a packet with later ones.
func (m *Mesh) SendSoon(address string, c Channel, message proto.Message) {
	m.send(address, c, message, (*queue).addUnhurried)
}

func (m *Mesh) send(address string, c Channel, message proto.Message, add func(*queue, frame) bool) {
	m.mu.RLock()
	l := m.links[address]
	m.mu.RUnlock()
	if l == nil {
		if l = m.open(address); l == nil {
			return
		}
	}
	m.config.OnMessage()
	size := 1 + proto.Size(message)
	if size > maxFrame {
		return
	}
	f, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(append(buffers.Get(size), byte(c)), message)
	if err == nil {
		l.touch()
		add(l.queue, f)
	}
}

func (m *Mesh) open(address string) *link {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.links[address]
	if l == nil && m.ctx.Err() == nil {
		l = &link{mesh: m, address: address, queue: newQueue()}
		l.touch()
		m.links[address] = l
		m.done.Go(l.run)
	}
	return l
}

func (m *Mesh) forget(l *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.links, l.address)
}

func (m *Mesh) receive(raw net.Conn, waiting *socket.Handshakes) {
	defer context.AfterFunc(m.ctx, func() { _ = raw.Close() })()
	defer func() { _ = raw.Close() }()
	in := bufio.NewReaderSize(tls.Server(raw, m.config.ServerTLS), 2048)
	_ = raw.SetDeadline(time.Now().Add(handshakeTimeout))
	hello, err := readFrame(in)
	waiting.End(raw)
	if err != nil {
		m.config.Log.Debug("turned away a connection to the peer port", "from", raw.RemoteAddr(), "error", err)
		return
	}
	from, ok := strings.CutPrefix(string(hello), greeting)
	if !ok {
		m.config.Log.Warn("a peer speaks another version of the peer protocol; upgrade the older node",
			"from", raw.RemoteAddr(), "ours", greeting, "theirs", fmt.Sprintf("%.40q", hello))
		return
	}
	_ = raw.SetDeadline(time.Time{})
	m.read(from, in)
}

// read handles probes itself, and leaves all else to another goroutine. It never waits for that
// one, not even when the queue is full, since the next frame may be a probe.
func (m *Mesh) read(from string, in *bufio.Reader) {
	inbox := newQueue()
	ended := make(chan struct{})
	defer close(ended)
	m.done.Go(func() { m.handle(from, inbox, ended) })
	for {
		f, err := readFrame(in)
		switch {
		case err != nil:
			return
		case len(f) == 0:
		case f.lane() == probeLane:
			m.deliver(from, f)
		default:
			unhandled := &m.unhandled[f.lane()]
			total := unhandled.Add(f.weight())
			if total > maxUnhandled || !inbox.add(f) {
				unhandled.Add(-f.weight())
			}
		}
	}
}

// handle delivers all that a connection has brought, even once that has ended.
func (m *Mesh) handle(from string, inbox *queue, ended <-chan struct{}) {
	for {
		select {
		case <-inbox.ready:
		case <-ended:
			if len(inbox.ready) == 0 {
				return
			}
		}
		for _, f := range inbox.take() {
			m.deliver(from, f)
			m.unhandled[f.lane()].Add(-f.weight())
			buffers.Put(f)
		}
	}
}

var errFrameTooLong = errors.New("frame too long")

func appendFrame(dst []byte, f frame) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(f))), f...)
}

func readFrame(in *bufio.Reader) (frame, error) {
	size, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if size > maxFrame {
		return nil, errFrameTooLong
	}
	f := buffers.Get(int(size))[:size]
	_, err = io.ReadFull(in, f)
	return f, err
}
