package httpapi

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/server/door"
)

func TestStrangersWithLargeHeadersPushOutOnlyEachOther(t *testing.T) {
	const start = postRows + " HTTP/1.1\r\nHost: a\r\nContent-Length: 26\r\n"
	const token = "Authorization: Bearer " + testToken + "\r\n\r\n"
	large := "A: " + strings.Repeat("a", 59_000) + "\r\n"
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	// Thousands of full handshakes would use up the time that the server gives the slow clients.
	cheap := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP256}, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": certified.TLS} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, c := newFake()
			f.handler = newHandler(c)
			server := NewServer(f.handler.mux(), door.New(door.Config{TLS: config}))
			server.ReadHeaderTimeout = time.Hour // so that only the budget closes connections
			address := strings.TrimPrefix(listen(t, server), "http://")
			say := func(text string) net.Conn {
				conn, err := net.Dial("tcp", address)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { conn.Close() })
				if config != nil {
					conn = tls.Client(conn, cheap)
				}
				io.WriteString(conn, text)
				return conn
			}

			slowHeaders, slowBody := say(start), say(start+large+token)
			f.awaitOpen(t, 1)
			// A connection that has shown a token is a stranger again for its next request.
			known := say(start + token + oneRow)
			if status := statusOn(t, known); status != http.StatusOK {
				t.Fatalf("got %d", status)
			}
			io.WriteString(known, start+large)
			for name, conn := range map[string]net.Conn{"known": known, "unfinished": say(start + large), "refused": say(start + large + "\r\n")} {
				strangers := 1500 // More would hide a budget that is too large.
				await(t, "the "+name+" connection is closed", func() bool {
					for range min(50, strangers) { // so that the look below, which waits, takes little of the time that await allows
						say(start + large)
						strangers--
					}
					conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
					_, err := io.Copy(io.Discard, conn)
					return !errors.Is(err, os.ErrDeadlineExceeded)
				})
			}
			for conn, rest := range map[net.Conn]string{slowHeaders: token + oneRow, slowBody: oneRow} {
				io.WriteString(conn, rest)
				if status := statusOn(t, conn); status != http.StatusOK {
					t.Errorf("a slow client got %d", status)
				}
			}
		})
	}
}

func TestTooManyHeaderLinesAreRefusedWithoutWaitingForTheBody(t *testing.T) {
	f := serve(t)
	conn := dial(t, f.url, postRows+" HTTP/1.1", strings.Repeat("A: b\r\n", maxHeaderLines)+"Content-Length: 9\r\n\r\n")
	if status := statusOn(t, conn); status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("got %d", status)
	}
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is still open")
	}
}

// lastByteHeld keeps back the last byte of each long write.
type lastByteHeld struct {
	net.Conn
	held []byte
}

func (c *lastByteHeld) Write(p []byte) (int, error) {
	if len(p) < 16<<10 {
		return c.Conn.Write(p)
	}
	c.held = []byte{p[len(p)-1]}
	n, err := c.Conn.Write(p[:len(p)-1])
	return n + 1, err
}

// A TLS record that holds a whole write may take several reads, and on a busy node those are far apart.
// Until the last, its client has shown no token.
func TestClientsInTheMiddleOfATLSRecordAreNotPushedOut(t *testing.T) {
	_, c := newFake()
	server := NewServer(New(c), door.New(door.Config{TLS: certified()}))
	server.ReadHeaderTimeout = time.Hour // so that only the budget closes connections
	address := strings.TrimPrefix(listen(t, server), "http://")
	write := rawWrite(testToken, oneRow+strings.Repeat(" ", 16_000))
	write += strings.Repeat("\n", 16<<10-len(write))
	conns := map[*tls.Conn]*lastByteHeld{}
	for range 2500 {
		raw, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer raw.Close()
		slow := &lastByteHeld{Conn: raw}
		conn := tls.Client(slow, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
		io.WriteString(conn, write)
		conns[conn] = slow
	}
	for conn, slow := range conns {
		slow.Conn.Write(slow.held)
		if status := statusOn(t, conn); status != http.StatusOK || slow.held == nil {
			t.Fatalf("got %d, with %d bytes held back", status, len(slow.held))
		}
	}
}

func TestAnswersThatAreNotReadPushOutOnlyTheirOwnTokens(t *testing.T) {
	const conns = 40
	answer, returned := make([]byte, 16<<20), make(chan struct{}, conns+2)
	url := listen(t, newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connOf(r).Trust(r.URL.Path)
		w.Write(answer)
		returned <- struct{}{}
	})))
	read := func() *http.Response {
		response, err := http.Get(url + "/reader")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	before := read()
	for range conns {
		dial(t, url, "GET /deaf HTTP/1.1", "\r\n")
	}
	await(t, "at most 128 MiB of answers are left", func() bool { return len(returned) >= conns+1-8 })
	for _, response := range []*http.Response{before, read()} {
		if n, err := io.Copy(io.Discard, response.Body); err != nil {
			t.Errorf("the reader got %d bytes, and %v", n, err)
		}
	}
}
