package httpapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/server/door"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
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

func TestRepeatedRefusalsKeepTheConnectionAndChangeNothingElse(t *testing.T) {
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": certified()} {
		t.Run(name, func(t *testing.T) {
			_, c := newFake()
			writes := &screening{Account: c.Account}
			c.Account = writes
			conn, err := net.Dial("tcp", strings.TrimPrefix(listen(t, NewServer(New(c), door.New(door.Config{TLS: config}))), "http://"))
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
			for i := range 100 {
				if quick := ask([]string{small, large}[i%2], 429); quick != usual {
					t.Fatalf("got %s, but at first %s", quick, usual)
				}
			}
			ask(rawWrite("wrong", oneRow), 401)
			ask(rawWrite("reader", oneRow), 403)
			ask(small+small+small, 429)
			hear(429)
			hear(429)

			// What looks like a request is not one if it is in a body, or follows unfinished headers.
			writes.busy.Store(false)
			before := writes.screened.Load()
			disguised := rawWrite(testToken, small+strings.Repeat(" ", 2*door.BufferSize))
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
		_, c := newFake()
		writes := &screening{Account: c.Account}
		writes.busy.Store(true)
		c.Account = writes
		server, began := newServer(New(c)), time.Now()
		defer server.Close()
		accepted, _ := server.door.Open(t.Context(), ours)
		server.running.Add(1)
		go (&conn{Conn: accepted, server: server}).serve()
		write := rawWrite(testToken, oneRow)
		io.WriteString(theirs, write[:len(write)-1])
		if answer, _ := io.ReadAll(theirs); !strings.Contains(string(answer), " 429 ") || time.Since(began) > requestWait {
			t.Errorf("after %v: %s", time.Since(began), answer)
		}
	})
}

// behind diverts every write, as if each had waited for long.
type behind struct{ Account }

func (b behind) Arrived(unread time.Duration) error { return b.Account.Arrived(unread + time.Hour) }

func TestADivertedWriteIsNotWrittenAndMayGoElsewhereAtOnce(t *testing.T) {
	_, c := newFake()
	account := admission.New(c.MaxBody, 0)
	c.Account = behind{account}
	url := listen(t, NewServer(New(c), door.New(door.Config{})))
	post := func(path string) (int, string) {
		request, _ := http.NewRequest(http.MethodPost, url+path, strings.NewReader(oneRow))
		request.Header.Set("Authorization", "Bearer "+testToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(body)
	}
	rows := strings.TrimPrefix(postRows, "POST ")
	account.Divert(true)
	for _, path := range []string{rows, "/v1/writes"} {
		if status, body := post(path); status != http.StatusServiceUnavailable || !strings.Contains(body, notWritten) {
			t.Errorf("%s: %d %s", path, status, body)
		}
	}
	account.Divert(false)
	if status, body := post(rows); status != http.StatusOK {
		t.Errorf("afterwards: %d %s", status, body)
	}
}
