package httpapi

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// screening refuses writes while it is told to.
type screening struct {
	Account
	busy     atomic.Bool
	screened atomic.Int32
}

func (s *screening) Screen(limit.Client) error {
	if s.screened.Add(1); s.busy.Load() {
		return table.ErrBusy
	}
	return nil
}

func rawWrite(token, body string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", postRows, token, len(body), body)
}

// This also holds net/http to the order of calls that front relies on.
func TestRepeatedRefusalsBypassNetHTTPAndChangeNothingElse(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": certified.TLS} {
		t.Run(name, func(t *testing.T) {
			_, c := newFake()
			writes := &screening{Account: c.Account}
			c.Account = writes
			var served atomic.Int32
			mux := New(c)
			server := NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				served.Add(1)
				mux.ServeHTTP(w, r)
			}))
			var idle atomic.Bool
			server.ConnState = func(c net.Conn, state http.ConnState) {
				onConnState(c, state)
				idle.Store(state == http.StateIdle)
			}
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			go server.Serve(Listen(l, config))
			defer server.Close()
			conn, err := net.Dial("tcp", l.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if config != nil {
				conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
			}
			conn.SetDeadline(time.Now().Add(time.Minute))
			in := bufio.NewReader(conn)
			hear := func(status int) string {
				t.Helper()
				response, err := http.ReadResponse(in, nil)
				if err != nil || response.StatusCode != status {
					t.Fatalf("got %v (%v), want %d", response, err, status)
				}
				body, _ := io.ReadAll(response.Body)
				response.Header.Del("Date")
				return fmt.Sprint(response.Header, string(body))
			}
			ask := func(request string, status int) string {
				t.Helper()
				io.WriteString(conn, request)
				return hear(status)
			}

			writes.busy.Store(true)
			small, large := rawWrite(testToken, oneRow), rawWrite(testToken, strings.Repeat(oneRow, 1000))
			usual := ask(small, 429)
			// Until then net/http may take the first byte of the next request, which is then its own.
			await(t, "net/http has finished with the request", idle.Load)
			for i := range 100 {
				if quick := ask([]string{small, large}[i%2], 429); quick != usual {
					t.Fatalf("got %s, but through net/http %s", quick, usual)
				}
			}
			if n := served.Load(); n != 1 {
				t.Errorf("net/http served %d of the refusals", n)
			}
			ask(rawWrite("wrong", oneRow), 401)
			ask(rawWrite("reader", oneRow), 403)
			ask(small+small+small, 429)
			hear(429)
			hear(429)

			// What looks like a request is not one if it is in a body, or follows unfinished headers.
			writes.busy.Store(false)
			before := writes.screened.Load()
			disguised := rawWrite(testToken, small+strings.Repeat(" ", 2*httpBuffer))
			at := strings.LastIndex(disguised, postRows)
			for _, piece := range []string{disguised[:at], small, disguised[at+len(small):]} {
				io.WriteString(conn, piece)
				time.Sleep(20 * time.Millisecond)
			}
			hear(400)
			ask(small+postRows+" HTTP/1.1\r\nHost: a\r\n", 200)
			if n := writes.screened.Load() - before; n != 2 {
				t.Errorf("two writes were screened %d times", n)
			}
			writes.busy.Store(true)
			ask(small, 400)
		})
	}
}

func TestARefusedBodyThatNeverComesGetsNoLongerThanAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer theirs.Close()
		ours.SetDeadline(time.Now().Add(idleWait))
		f, began := &front{Conn: ours, below: &conn{listener: &listener{}}}, time.Now()
		if err := f.refuse(table.ErrBusy, 1, make([]byte, 1)); err == nil || time.Since(began) > requestWait {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// Whatever plainWrite recognises, net/http must frame in the same way, or else reject.
func FuzzPlainWrite(f *testing.F) {
	write := rawWrite(testToken, oneRow)
	f.Add([]byte(write))
	f.Add([]byte(write[:len(write)-3]))
	f.Add([]byte(write + write))
	for _, header := range []string{
		"Transfer-Encoding: chunked", "transfer-encoding:chunked", "A: b\nTransfer-Encoding: chunked", "A: b\n", " folded: x",
		"Content-Length: 26", "Expect: 100-continue", "Connection: close", "Connection: Keep-Alive", "Authorization: Bearer b",
	} {
		f.Add([]byte(strings.Replace(write, "Host: a", "Host: a\r\n"+header, 1)))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		w, ok := plainWrite(b)
		if !ok {
			return
		}
		in := bufio.NewReader(io.MultiReader(bytes.NewReader(b), bytes.NewReader(make([]byte, w.unread))))
		r, err := http.ReadRequest(in)
		if err != nil {
			return
		}
		_, err = io.Copy(io.Discard, r.Body)
		if _, end := in.ReadByte(); err != nil || end != io.EOF || r.Close || r.Header.Get("Expect") != "" ||
			bearer(r) != strings.Trim(strings.TrimRight(w.token, " \t"), " ") || r.URL.Path != "/v1/tables/"+w.table+"/rows" {
			t.Fatalf("%q is %+v, but to net/http %+v", b, w, r)
		}
	})
}
