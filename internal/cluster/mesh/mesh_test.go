package mesh

import (
	"bytes"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/runtime/protoiface"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

// site is a mesh that receives, and says when a probe has come.
type site struct {
	*Mesh
	t      *testing.T
	trust  *trust.Trust
	probed chan struct{}
}

func newSite(t *testing.T, handle func(from string, m *wrapperspb.BytesValue) error) *site {
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &site{t: t, trust: keys, probed: make(chan struct{}, 1)}
	s.Mesh = s.peer(listener.Addr().String())
	for c := Commits; c < channels; c++ {
		Handle(s.Mesh, c, handle)
	}
	Handle(s.Mesh, Probes, func(string, *wrapperspb.BytesValue) error {
		s.probed <- struct{}{}
		return nil
	})
	s.Serve(listener)
	return s
}

func (s *site) peer(address string) *Mesh {
	m := New(Config{
		Address: address, ServerTLS: s.trust.ServerTLS(), ClientTLS: s.trust.ClientTLS(),
		OnMessage: func() {}, Refused: func(string) {}, Log: slog.New(slog.DiscardHandler),
	})
	s.t.Cleanup(m.Close)
	return m
}

func (s *site) expectProbe(from *Mesh) {
	s.t.Helper()
	go from.Send(s.config.Address, Probes, wrapperspb.Bytes(nil))
	select {
	case <-s.probed:
	case <-time.After(10 * time.Second):
		s.t.Fatal("a probe has not come")
	}
}

func TestProbesPassHandlersThatHangAndWhatWaitsForThoseIsBounded(t *testing.T) {
	const size, peers = 1 << 20, 12
	var handled atomic.Int64
	hanging, fresh := make(chan struct{}), make(chan struct{}, 1)
	s := newSite(t, func(_ string, m *wrapperspb.BytesValue) error {
		<-hanging
		if len(m.Value) == 0 {
			fresh <- struct{}{}
		}
		handled.Add(int64(len(m.Value)))
		return nil
	})
	var last *Mesh
	func() {
		defer close(hanging)
		for range peers {
			last = s.peer("peer")
			for range 2 * maxQueued / size {
				last.Send(s.config.Address, Commits, wrapperspb.Bytes(make([]byte, size)))
				s.expectProbe(last)
			}
		}
		last.Close()
	}()
	for s.unhandled[commitLane].Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	if n := handled.Load(); n < maxUnhandled/2 || n > maxUnhandled+peers*size/2 {
		t.Errorf("%d bytes were kept for the handlers, and the bound is %d", n, maxUnhandled)
	}
	s.peer("peer").Send(s.config.Address, Commits, wrapperspb.Bytes(nil))
	<-fresh
}

// slowMessage hangs while it is being encoded.
type slowMessage struct {
	protoreflect.Message
	began, finish chan struct{}
}

func (m slowMessage) ProtoReflect() protoreflect.Message { return m }

func (m slowMessage) ProtoMethods() *protoiface.Methods {
	return &protoiface.Methods{Marshal: func(in protoiface.MarshalInput) (protoiface.MarshalOutput, error) {
		close(m.began)
		<-m.finish
		return protoiface.MarshalOutput{Buf: in.Buf}, nil
	}, Size: func(protoiface.SizeInput) protoiface.SizeOutput { return protoiface.SizeOutput{} }}
}

func TestProbesPassAMessageThatIsBeingEncoded(t *testing.T) {
	s := newSite(t, func(string, *wrapperspb.BytesValue) error { return nil })
	peer := s.peer("peer")
	slow := slowMessage{wrapperspb.Bytes(nil).ProtoReflect(), make(chan struct{}), make(chan struct{})}
	defer close(slow.finish)
	go peer.Send(s.config.Address, Commits, slow)
	<-slow.began
	s.expectProbe(peer)
}

// The receiver keeps them all, while their frames' memory is lent again and again.
func TestMessagesOfAnySizeAndHurryArriveUnchangedAndInOrder(t *testing.T) {
	got := make(chan []byte, 1)
	s := newSite(t, func(_ string, m *wrapperspb.BytesValue) error {
		got <- m.Value
		return nil
	})
	from := s.peer("peer")
	var sent, received [][]byte
	for round := range 8 {
		for i, size := range []int{0, 300, 1, 5000, 16 << 10, 200 << 10, 600, 600} {
			send := from.SendSoon
			if round == i {
				send = from.Send
			}
			sent = append(sent, bytes.Repeat([]byte{byte(len(sent))}, size))
			send(s.config.Address, Cache, wrapperspb.Bytes(sent[len(sent)-1]))
		}
		for len(received) < len(sent) {
			received = append(received, <-got)
		}
	}
	if !slices.EqualFunc(sent, received, bytes.Equal) {
		t.Error("what has come is not what was sent")
	}
}
