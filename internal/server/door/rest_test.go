package door

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

// secured returns both ends of a TLS connection, once the client has its ticket.
func secured(t testing.TB, d *Door, config *tls.Config) (*tls.Conn, *Conn) {
	l, err := socket.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	raw, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { raw.Close() })
	c, err := d.Accept(t.Context(), l)
	if err != nil {
		t.Fatal(err)
	}
	client, greeted := tls.Client(raw, config), make(chan error)
	go func() {
		_, err := client.Read(make([]byte, 1))
		greeted <- err
	}()
	c.Handshake("")
	c.Write([]byte("!"))
	if err := <-greeted; err != nil {
		t.Fatal(err)
	}
	return client, c
}

func TestARestingConnectionHoldsNoBuffer(t *testing.T) {
	d := New(Config{TLS: certified()})
	for _, size := range []int{1, 100, BufferSize, BufferSize + 1, 16 << 10, 100_000} {
		client, c := secured(t, d, trusting)
		sent := make([]byte, 20*size)
		rand.Read(sent)
		go func() {
			for record := range slices.Chunk(sent, 3*size) {
				client.Write(record)
			}
		}()
		// A buffer that was shed with unread bytes would lose those.
		for want := range slices.Chunk(sent, size) {
			got := make([]byte, size)
			if err := c.Await(); err != nil {
				t.Fatal(err)
			}
			if _, err := io.ReadFull(c.In, got); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("a request of %d bytes was garbled: %v", size, err)
			}
			c.Shed()
		}
		if r := c.records; c.In != nil || r == nil || r.raw.Cap()+r.handshake.Cap() > 0 || r.decrypted.Size() > 0 {
			t.Errorf("after requests of %d bytes, the connection still has a buffer", size)
		}
	}
}

func TestASessionResumesAtEveryDoorWithTheSameKey(t *testing.T) {
	certificate, key := certified(), make([]byte, 32)
	first := New(Config{TLS: certificate, SessionKey: key})
	second := New(Config{TLS: certificate, SessionKey: key})
	foreign := New(Config{TLS: certificate, SessionKey: bytes.Repeat([]byte{1}, 32)})
	for version, want := range map[uint16][]bool{tls.VersionTLS13: {false, true, true, false}, tls.VersionTLS12: {false, true, false, false}} {
		config := &tls.Config{InsecureSkipVerify: true, ServerName: "nodes", MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		var resumed []bool
		for _, d := range []*Door{first, first, second, foreign} {
			client, _ := secured(t, d, config)
			resumed = append(resumed, client.ConnectionState().DidResume)
		}
		if !slices.Equal(resumed, want) {
			t.Errorf("%s resumed %v, want %v", tls.VersionName(version), resumed, want)
		}
	}
}
