package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/server/door"
)

// openDoor serves a fake node, and returns a way to connect to it. A TLS connection has had no handshake yet.
func openDoor(t *testing.T, config *tls.Config) (*Server, func() net.Conn) {
	_, c := newFake()
	server := NewServer(New(c), door.New(door.Config{TLS: config}))
	address := strings.TrimPrefix(listen(t, server), "http://")
	return server, func() net.Conn {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		if config != nil {
			return tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
		}
		return conn
	}
}

func certified() *tls.Config {
	server := httptest.NewTLSServer(nil)
	server.Close()
	return server.TLS
}

func TestAnIdleConnectionWorksAsBeforeAndEndsWithTheServer(t *testing.T) {
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": certified()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, connect := openDoor(t, config)
			awaitOpen := func(n int) {
				t.Helper()
				await(t, "the closed connection is forgotten", func() bool { return server.door.Conns() == n })
			}
			request, conns := rawWrite(testToken, oneRow), []net.Conn{connect(), connect(), connect()}
			finish := func(conn net.Conn, rest string) {
				t.Helper()
				io.WriteString(conn, rest)
				if status := statusOn(t, conn); status != http.StatusOK {
					t.Fatalf("got %d", status)
				}
			}
			for range 2 {
				for _, conn := range conns {
					finish(conn, request)
				}
			}
			// Nothing of a request is lost, wherever in it the client pauses.
			for _, cut := range []int{1, 5, len(request) - 1} {
				finish(conns[1], request)
				finish(conns[2], request+request[:cut])
				io.WriteString(conns[0], request[:cut])
				io.WriteString(conns[1], request[:cut])
				time.Sleep(1500 * time.Millisecond)
				for _, conn := range conns {
					finish(conn, request[cut:])
				}
			}
			awaitOpen(3)
			conns[0].Close()
			awaitOpen(2)
			if err := server.Shutdown(context.Background()); err != nil {
				t.Fatal(err)
			}
			conns[1].SetReadDeadline(time.Now().Add(requestWait))
			if _, err := io.Copy(io.Discard, conns[1]); err != nil {
				t.Errorf("after the shutdown: %v", err)
			}
		})
	}
}

// exchange sends bytes and hangs up its own side. It returns the answers, without what may differ between servers.
func exchange(t *testing.T, url string, sent []byte, heads func(n int) bool) (answers []string) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.(*net.TCPConn).SetLinger(0)
	conn.SetDeadline(time.Now().Add(requestWait / 2))
	conn.Write(sent)
	conn.(*net.TCPConn).CloseWrite()
	all, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the server hangs")
	}
	for in, n := bufio.NewReader(bytes.NewReader(all)), 0; ; {
		request := &http.Request{Method: http.MethodGet}
		if heads(n) {
			request.Method = http.MethodHead
		}
		response, err := http.ReadResponse(in, request)
		if err != nil || response.StatusCode >= http.StatusBadRequest {
			return answers // Either server may refuse a malformed request in its own words, or just hang up.
		}
		body, err := io.ReadAll(response.Body)
		response.Header.Del("Date")
		response.Header.Del("Connection") // Whether it is kept shows in the answers that follow.
		if response.StatusCode != http.StatusContinue {
			n++
		}
		answers = append(answers, fmt.Sprintln(response.Proto, response.Status, response.Header, response.TransferEncoding, string(body), err))
	}
}

// echo answers with all that it was told, in a way that the query chooses, and notes each method.
type echo struct {
	mu      sync.Mutex
	methods []string
	// ambiguous says that the last request had two lengths, or chunks in HTTP/1.0.
	ambiguous bool
}

func (e *echo) endedAmbiguously() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.ambiguous
}

func (e *echo) isHead(n int) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return n < len(e.methods) && e.methods[n] == http.MethodHead
}

func (e *echo) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	e.mu.Lock()
	e.methods = append(e.methods, r.Method)
	e.ambiguous = connOf(r) != nil && connOf(r).lengths.isAmbiguous(r)
	e.mu.Unlock()
	if r.Host == "" && r.ProtoAtLeast(1, 1) { // Only net/http takes an empty Host.
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	var body []byte
	var err error
	// Whether a connection outlives an unread body of unknown length is each server's choice.
	if r.URL.RawQuery != "unread" || r.ContentLength < 0 || r.ContentLength > mediumBody || r.Header.Get("Expect") != "" {
		body, err = io.ReadAll(r.Body)
	}
	if err != nil {
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	text := fmt.Sprintln(r.Method, r.URL, r.Proto, r.Host, r.Header, r.ContentLength, string(body), r.Trailer)
	switch r.URL.RawQuery {
	case "empty":
		return
	case "none":
		w.WriteHeader(http.StatusNoContent)
		return
	case "long":
		text = strings.Repeat(text, 500)
	case "sized":
		w.Header().Set("Content-Length", fmt.Sprint(len(text)))
	case "close":
		w.Header().Set("Connection", "close")
	}
	flushes := r.URL.RawQuery == "flush" || r.URL.RawQuery == "abort"
	if connOf(r) == nil && !r.ProtoAtLeast(1, 1) && !flushes { // Ours finds the length by itself, where net/http would end by closing.
		w.Header().Set("Content-Length", fmt.Sprint(len(text)))
	}
	io.WriteString(w, text)
	if flushes {
		http.NewResponseController(w).Flush()
		io.WriteString(w, "more")
	}
	if r.URL.RawQuery == "abort" && r.ProtoAtLeast(1, 1) {
		http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
}

// FuzzServer holds a Server to net/http's: from the same bytes both must make the same requests, and
// answer them alike.
func FuzzServer(f *testing.F) {
	write := rawWrite(testToken, oneRow)
	f.Add([]byte(write[:len(write)-3]))
	f.Add([]byte(write + "\r\n" + write))
	for _, header := range []string{
		"Transfer-Encoding: chunked", "transfer-encoding:chunked", "A: b\nTransfer-Encoding: chunked", "A: b\n", " folded: x", "Content-Length : 3",
		"Content-Length: 26", "Expect: 100-continue", "Expect: more", "Connection: close", "Connection: Keep-Alive", "Authorization: Bearer b", "Host: b",
	} {
		f.Add([]byte(strings.Replace(write, "Host: a", "Host: a\r\n"+header, 1) + write))
	}
	for _, query := range []string{"", "unread", "empty", "none", "long", "sized", "close", "flush", "abort"} {
		for _, request := range []string{
			"GET /?%s HTTP/1.1\r\nHost: a\r\n\r\n", "HEAD /?%s HTTP/1.1\r\nHost: a\r\n\r\n", "GET /?%s HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
			"PUT /?%s HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\n\r\nGET /", "GET /?%s HTTP/1.0\r\n\r\n",
			"POST /?%s HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: b\r\n\r\n",
		} {
			f.Add(fmt.Appendf(nil, request+"%s", query, write))
		}
	}
	ours, theirs := new(echo), new(echo)
	reference := httptest.NewUnstartedServer(theirs)
	reference.Config.DisableGeneralOptionsHandler = true
	reference.Start()
	defer reference.Close()
	url := listen(f, newServer(ours))
	f.Fuzz(func(t *testing.T, sent []byte) {
		// Ours takes fewer headers, and needs no Host header if the first line names the host.
		if bytes.Count(sent, []byte("\n")) > maxHeaderLines || bytes.Contains(sent, []byte("://")) || bytes.Contains(sent, []byte("CONNECT")) {
			return
		}
		for _, e := range []*echo{ours, theirs} {
			e.mu.Lock()
			e.methods = nil
			e.mu.Unlock()
		}
		got, want := exchange(t, url, sent, ours.isHead), exchange(t, reference.URL, sent, theirs.isHead)
		// net/http serves on after a request whose end is ambiguous, and ours must not.
		// The bytes are looked at too, so that the server is not the only judge of that.
		encoded := strings.Contains(strings.ToLower(string(sent)), "\ntransfer-encoding:")
		if len(got) > 0 && len(got) < len(want) && encoded && ours.endedAmbiguously() {
			want = want[:len(got)]
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%q was answered with\n%.600q, but by net/http with\n%.600q", sent, got, want)
		}
	})
}
