package mesh

import (
	"crypto/tls"
	"net"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestAStrangerWhoHoldsEveryHandshakeKeepsNoPeerOut(t *testing.T) {
	s := newSite(t, func(string, *wrapperspb.BytesValue) error { return nil })
	var last net.Conn
	for range maxHandshakes + 1 {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", s.config.Address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		last = conn
	}
	if err := tls.Client(last, s.trust.ClientTLS()).HandshakeContext(t.Context()); err != nil {
		t.Errorf("a peer's handshake failed: %v", err)
	}
}
