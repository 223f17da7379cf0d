package kafka

import (
	"io"
	"net"
	"testing"
)

type faulty struct{}

func (faulty) Read([]byte) (int, error) { panic("a bug that a client has found") }

func TestAPanicCostsOnlyItsConnection(t *testing.T) {
	s := newServer(new(fake))
	ours, theirs := net.Pipe()
	defer theirs.Close()
	s.open(script{ours, io.Reader(faulty{})}).serve()
	if open := s.Door.Conns(); open != 0 {
		t.Errorf("%d connections are still open", open)
	}
}
