package httpapi

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// Through net/http a refusal costs a third as much as a write, so a node that is offered three
// times what it can hold would do nothing but refuse (journal/r2-4-overload.md). Therefore, once a
// connection has had a write refused, its next requests are looked at before net/http reads them.
// A plain write that admission control refuses is answered from here. Anything else is passed on
// as it came, so this can only ever refuse.

const (
	// httpBuffer is the size of net/http's buffer. It asks for that much only if the buffer is empty.
	httpBuffer = 4096
	// After this many requests in a row without a refusal, a connection is left to net/http again.
	refusalsRemembered = 16
)

// front is a client's connection above TLS, as net/http sees it.
type front struct {
	net.Conn
	below *conn
	// sinceIdle counts net/http's calls since it finished with a request. It sets one deadline, and then
	// reads if it has nothing buffered. Only that read is sure to be at the start of a request.
	sinceIdle atomic.Int32
	keepOpen  atomic.Bool // at the next Close

	// Only the connection's own goroutine uses these.
	idle, parking bool
	first         []byte // of its next request, which was read while it was parked
	refuser       *handler
	chances       int  // how many more requests to look at
	screened      bool // admission control has passed the request that net/http now has
}

func (f *front) SetReadDeadline(t time.Time) error {
	f.sinceIdle.Add(1)
	return f.Conn.SetReadDeadline(t)
}

func (f *front) Read(p []byte) (int, error) {
	if len(f.first) > 0 {
		n := copy(p, f.first)
		f.first = f.first[n:]
		f.sinceIdle.Add(2) // the next read is not at the start
		return n, nil
	}
	if len(p) != httpBuffer || f.sinceIdle.Add(1) != 2 {
		return f.Conn.Read(p)
	}
	n, err := f.readFirst(p)
	var extended time.Time
	for ; err == nil && f.chances > 0; n, err = f.Conn.Read(p) {
		f.chances--
		w, ok := plainWrite(p[:n])
		if !ok || f.refuser.Auth.Authorize(w.token, auth.Append, table.CanonicalName(w.table)) != nil {
			break
		}
		refusal := f.refuser.screenClient(limit.Client{Token: w.token, Table: table.CanonicalName(w.table)})
		if f.screened = refusal == nil; !errors.Is(refusal, table.ErrBusy) {
			break
		}
		if now := time.Now(); now.Sub(extended) > time.Second {
			extended = now
			_ = f.Conn.SetDeadline(now.Add(idleWait)) // fails only on a closed connection
		}
		if err := f.refuse(refusal, w.unread, p); err != nil {
			return 0, err
		}
	}
	return n, err
}

// refuse drops the rest of a body, and answers.
func (f *front) refuse(refusal error, unread int, scratch []byte) error {
	f.below.trust(0)
	defer f.below.setState(http.StateIdle)
	if unread > 0 {
		// These fail only on a closed connection.
		_ = f.Conn.SetReadDeadline(time.Now().Add(requestWait))
		defer func() { _ = f.Conn.SetReadDeadline(time.Now().Add(idleWait)) }()
	}
	for unread > 0 {
		n, err := f.Conn.Read(scratch[:min(unread, len(scratch))])
		if unread -= n; err != nil {
			return err
		}
	}
	f.chances = refusalsRemembered
	_, err := f.Conn.Write(f.refuser.cannedRefusal(refusal))
	return err
}

// screen puts a write to admission control, unless Read has.
func (h *handler) screen(r *http.Request) error {
	f := frontOf(r)
	if f != nil && f.screened {
		return nil
	}
	err := h.screenClient(clientOf(r))
	if f != nil && errors.Is(err, table.ErrBusy) {
		f.refuser, f.chances = h, refusalsRemembered
	}
	return err
}

func (h *handler) screenClient(c limit.Client) error {
	if err := h.Writes.Ready(); err != nil {
		return err
	}
	return h.Account.Screen(c)
}

// canned is the whole answer to a write that was refused for one reason.
type canned struct {
	reason error
	answer []byte
	count  func()
}

// cannedRefusal returns what fail would send, but for the date. The reason seldom changes.
func (h *handler) cannedRefusal(reason error) []byte {
	c := h.lastRefusal.Load()
	if c == nil || !errors.Is(c.reason, reason) {
		kind, _ := kindOf(reason)
		p := kind.problem(reason)
		p.Outcome = notWritten
		body := marshalLine(p)
		c = &canned{reason: reason, count: h.problems.WithLabelValues(kind.code).Inc, answer: fmt.Appendf(nil,
			"HTTP/1.1 %d %s\r\nContent-Length: %d\r\nContent-Type: %s\r\nRetry-After: %s\r\n\r\n%s",
			p.Status, p.Title, len(body), problemType, retryAfter, body)}
		h.lastRefusal.Store(c)
	}
	c.count()
	return c.answer
}

// writeHead is what a refusal needs to know of a write.
type writeHead struct {
	table, token string
	unread       int // bytes of its body
}

// plainWrite recognises the start of a small write over HTTP/1.1, with all of its headers and
// nothing of a later request. It turns down whatever could be framed in more than one way.
func plainWrite(b []byte) (w writeHead, ok bool) {
	head, body, whole := bytes.Cut(b, []byte("\r\n\r\n"))
	if !whole || !bytes.HasPrefix(head, []byte("POST /v1/tables/")) {
		return w, false
	}
	first, lines, _ := strings.Cut(string(head[len("POST /v1/tables/"):]), "\r\n")
	if w.table, ok = strings.CutSuffix(first, "/rows HTTP/1.1"); !ok || table.CheckName(w.table) != nil {
		return w, false
	}
	length := -1
	for line := range strings.SplitSeq(lines, "\r\n") {
		name, value, found := strings.Cut(line, ": ")
		if !found || strings.ContainsAny(name, " \t:") || strings.IndexByte(line, '\n') >= 0 {
			return w, false
		}
		switch is := func(s string) bool { return len(name) == len(s) && strings.EqualFold(name, s) }; {
		case is("Content-Length"):
			n, err := strconv.ParseUint(value, 10, 31)
			if err != nil || length >= 0 || n > mediumBody {
				return w, false
			}
			length = int(n)
		case is("Authorization"):
			if w.token != "" {
				return w, false
			}
			if w.token, found = strings.CutPrefix(value, "Bearer "); !found || w.token == "" {
				return w, false
			}
		case is("Transfer-Encoding"), is("Expect"), is("Connection") && !strings.EqualFold(value, "keep-alive"):
			return w, false
		}
	}
	w.unread = length - len(body)
	return w, w.unread >= 0 && w.token != ""
}

// CloseWrite is for net/http, which uses it so that a client can read a refusal.
func (f *front) CloseWrite() error {
	if secure, ok := f.Conn.(*tls.Conn); ok {
		return secure.CloseWrite()
	}
	return f.below.CloseWrite()
}

// secureFront is a front over TLS.
type secureFront struct{ *front }

// ConnectionState is the first thing that net/http asks of a connection that is not a *tls.Conn
// itself. It does the handshake as net/http would. If that fails, so does the first read.
func (f secureFront) ConnectionState() tls.ConnectionState {
	secure := f.Conn.(*tls.Conn)
	defer f.below.endHandshake()
	_ = secure.SetDeadline(time.Now().Add(headerWait))
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](secure.Handshake()); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(notTLS.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		_ = notTLS.Conn.Close()
	}
	return secure.ConnectionState()
}
