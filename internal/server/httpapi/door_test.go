package httpapi

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/server/door"
)

// servePlaces starts a server with room for so many connections, and returns a way to open one.
func servePlaces(t *testing.T, limit int) (f *fake, server *Server, say func(string) net.Conn) {
	f, c := newFake()
	f.handler = newHandler(c)
	server = NewServer(f.handler.mux(), door.New(door.Config{MaxConns: limit}))
	server.ReadHeaderTimeout, server.ReadTimeout = time.Hour, time.Hour // so that only the bound closes connections
	address := strings.TrimPrefix(listen(t, server), "http://")
	return f, server, func(text string) net.Conn {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		io.WriteString(conn, text)
		return conn
	}
}

// isSilent reports whether a connection stays open, with nothing to read, for so long.
func isSilent(conn net.Conn, wait time.Duration) bool {
	conn.SetReadDeadline(time.Now().Add(wait))
	defer conn.SetReadDeadline(time.Time{})
	_, err := conn.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func TestTheConnectionThatIsUnusedLongestMakesRoom(t *testing.T) {
	t.Parallel()
	f, _, say := servePlaces(t, 3)
	write := rawWrite(testToken, oneRow)
	inUse := say(write[:len(write)-1])
	f.awaitOpen(t, 1)
	older, newer := say(""), say("")
	if status := statusOn(t, say(write)); status != http.StatusOK {
		t.Fatalf("a newcomer got %d", status)
	}
	if isSilent(older, 10*time.Second) {
		t.Error("the connection that was unused longest is still open")
	}
	for conn, rest := range map[net.Conn]string{inUse: write[len(write)-1:], newer: write} {
		io.WriteString(conn, rest)
		if status := statusOn(t, conn); status != http.StatusOK {
			t.Errorf("a connection that should have been kept got %d", status)
		}
	}
}

func TestNewcomersWaitWhileEveryConnectionIsInUse(t *testing.T) {
	t.Parallel()
	f, server, say := servePlaces(t, 1)
	write := rawWrite(testToken, oneRow)
	inUse := say(write[:len(write)-1])
	f.awaitOpen(t, 1)
	newcomer := say(write)
	if !isSilent(newcomer, 5*time.Second) {
		t.Fatal("a connection beyond the bound was served or closed")
	}
	inUse.Close()
	if status := statusOn(t, newcomer); status != http.StatusOK {
		t.Fatalf("got %d once there was a place", status)
	}

	io.WriteString(newcomer, write[:len(write)-1])
	f.awaitOpen(t, 1)
	isSilent(say(write), 100*time.Millisecond)
	server.Close()
	server.running.Wait() // This hangs unless the wait for a place ends.
}

func TestAConnectionThatIsFarBehindEndsBeforeItsRequestsSeemTooOld(t *testing.T) {
	t.Parallel()
	d := door.New(door.Config{})
	d.SetEpoch(1)
	var served atomic.Int32
	url := listen(t, NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := started(r.Context(), w, r); err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		served.Add(1)
		d.SetEpoch(d.Epoch() + 10)
	}), d))
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	io.WriteString(conn, strings.Repeat("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx", 20))
	conn.SetReadDeadline(time.Now().Add(requestWait))
	answers, err := io.ReadAll(conn)
	if n := strings.Count(string(answers), "200 OK"); err != nil || n != int(served.Load()) || !strings.Contains(string(answers), "Connection: close") {
		t.Errorf("%d requests were served, and the client read %q: %v", served.Load(), answers, err)
	}
}
