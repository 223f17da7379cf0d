package httpapi

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// shortBody is how much of a response is held back to learn its length, as in net/http.
const shortBody = 2 << 10

// response is a Server's http.ResponseWriter, and the body of its request.
type response struct {
	conn    *conn
	request *http.Request
	header  http.Header
	out     *bufio.Writer

	cancel  func() // ends the request's context
	unwatch func() // ends conn.watch, if the request has no body

	status int // 0 until the handler's headers have been written to out
	// length is what the handler has announced or the response has, or -1 until that is known.
	length, written int64
	typed           bool   // it has a Content-Type
	pending         []byte // held back
	framing         framing
	last            bool // the connection ends with this response

	body        io.Reader
	unread      int64 // of the request's body, or -1 if that is not known
	owesGoAhead bool  // the client waits for "100 Continue"
}

// framing is how the client will find the end of the body.
type framing uint8

const (
	undecided framing = iota
	byLength
	byChunks
	byClosing // only in HTTP/1.0, for a handler that flushes. Its body must mark its own end, as an envelope does.
	bodiless
)

var responses = sync.Pool{New: func() any {
	return &response{header: http.Header{}, out: bufio.NewWriterSize(nil, 2*shortBody), pending: make([]byte, 0, shortBody)}
}}

func newResponse(c *conn, r *http.Request, cancel func()) *response {
	w := responses.Get().(*response)
	w.out.Reset(c.Conn.Conn)
	w.conn, w.request, w.cancel, w.length, w.last = c, r, cancel, -1, r.Close
	w.body, w.unread = r.Body, r.ContentLength
	if r.ContentLength != 0 {
		r.Body = (*requestBody)(w)
		w.owesGoAhead = r.ProtoAtLeast(1, 1) && r.Header.Get("Expect") != ""
	}
	return w
}

func (w *response) recycle() {
	clear(w.header)
	w.out.Reset(nil)
	if cap(w.pending) > shortBody {
		w.pending = make([]byte, 0, shortBody)
	}
	*w = response{header: w.header, out: w.out, pending: w.pending[:0]}
	responses.Put(w)
}

type requestBody response

func (b *requestBody) Read(p []byte) (int, error) {
	if b.owesGoAhead && b.status == 0 {
		b.owesGoAhead = false
		_, _ = b.out.WriteString("HTTP/1.1 100 Continue\r\n\r\n")
		_ = b.out.Flush() // a client that has gone fails the read too
	}
	n, err := b.body.Read(p)
	switch {
	case errors.Is(err, io.EOF):
		b.unread = 0
	case err != nil:
		b.unread = -1
	case b.unread > 0:
		b.unread -= int64(n)
	}
	return n, err
}

func (b *requestBody) Close() error { return nil }

// Header is that of http.ResponseWriter. So are WriteHeader and Write.
func (w *response) Header() http.Header { return w.header }

// ownHeaders are written by begin.
var ownHeaders = map[string]bool{"Connection": true, "Content-Length": true, "Transfer-Encoding": true}

func (w *response) WriteHeader(status int) {
	if w.status != 0 {
		return
	}
	w.status = status
	if length := w.header["Content-Length"]; len(length) > 0 {
		if n, err := strconv.ParseInt(length[0], 10, 64); err == nil {
			w.length = n
		}
	}
	_, w.typed = w.header["Content-Type"]
	w.last = w.last || w.header.Get("Connection") == "close"
	b := append(w.out.AvailableBuffer(), "HTTP/1."...)
	b = strconv.AppendInt(b, int64(min(w.request.ProtoMinor, 1)), 10)
	b = strconv.AppendInt(append(b, ' '), int64(status), 10)
	b = append(append(b, ' '), http.StatusText(status)...)
	b = append(append(b, "\r\nDate: "...), date(time.Now())...)
	// The writer keeps its first error, which every Flush reports.
	_, _ = w.out.Write(append(b, "\r\n"...))
	_ = w.header.WriteSubset(w.out, ownHeaders)
}

type speltDate struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[speltDate]

// date spells each second only once.
func date(now time.Time) string {
	d := lastDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &speltDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(d)
	}
	return d.text
}

// begin ends the headers. whole says that the handler has written all of the body.
func (w *response) begin(whole bool) {
	w.WriteHeader(http.StatusOK)
	if w.framing != undecided {
		return
	}
	head := w.request.Method == http.MethodHead
	if whole && w.length < 0 && (!head || w.written > 0) {
		w.length = w.written
	}
	b := w.out.AvailableBuffer()
	switch {
	case w.status == http.StatusNoContent || w.status == http.StatusNotModified:
		w.framing = bodiless
	case w.length >= 0:
		w.framing, b = byLength, append(strconv.AppendInt(append(b, "Content-Length: "...), w.length, 10), "\r\n"...)
	case head:
	case w.request.ProtoAtLeast(1, 1):
		w.framing, b = byChunks, append(b, "Transfer-Encoding: chunked\r\n"...)
	default:
		w.framing, w.last = byClosing, true
	}
	if !w.typed && len(w.pending) > 0 && w.framing != bodiless {
		b = append(append(append(b, "Content-Type: "...), http.DetectContentType(w.pending)...), "\r\n"...)
	}
	if head {
		w.framing = bodiless
	}
	// The next request can be found only after the rest of this one, which is not worth much waiting for.
	w.last = w.last || w.unread < 0 || w.unread > mediumBody || w.owesGoAhead || w.conn.server.closing.Err() != nil
	switch keptByDefault := w.request.ProtoAtLeast(1, 1); {
	case keptByDefault && w.last:
		b = append(b, "Connection: close\r\n"...)
	case !keptByDefault && !w.last:
		b = append(b, "Connection: keep-alive\r\n"...)
	}
	_, _ = w.out.Write(append(b, "\r\n"...))
	_, _ = w.send(w.pending)
}

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.written += int64(len(p))
	if w.length >= 0 && w.written > w.length {
		return 0, http.ErrContentLength
	}
	// HTTP/1.0 has no chunks, so only a length shows that an answer is whole. A stream bounds what it leaves to this (ending.go).
	if w.framing == undecided && w.length < 0 && !w.request.ProtoAtLeast(1, 1) {
		if w.pending = append(w.pending, p...); len(w.pending) > shortBody {
			w.conn.Hold(w.conn.headerBytes + cap(w.pending))
		}
		return len(p), nil
	}
	// An answer that was built in memory comes in one piece, and stays there for as long as its client likes.
	if len(p) > shortBody && w.written == int64(len(p)) {
		w.conn.Hold(w.conn.headerBytes + len(p))
		defer w.conn.Hold(w.conn.headerBytes)
	}
	var held int
	if w.framing == undecided {
		held = min(len(p), cap(w.pending)-len(w.pending))
		w.pending = append(w.pending, p[:held]...)
		if held == len(p) {
			return held, nil
		}
		w.begin(false)
	}
	n, err := w.send(p[held:])
	return held + n, err
}

func (w *response) send(p []byte) (n int, err error) {
	if len(p) <= w.out.Size() || w.framing == bodiless {
		return w.frame(p)
	}
	err = w.conn.Together(w.out.Buffered()+len(p), func() (err error) {
		n, err = w.frame(p)
		return err
	})
	w.last = w.last || err != nil // out may not have heard of it.
	return n, err
}

func (w *response) frame(p []byte) (n int, err error) {
	switch {
	case w.framing == bodiless || len(p) == 0:
		return len(p), nil
	case w.framing != byChunks:
		return w.out.Write(p)
	}
	_, _ = w.out.Write(append(strconv.AppendInt(w.out.AvailableBuffer(), int64(len(p)), 16), "\r\n"...))
	n, _ = w.out.Write(p)
	_, err = w.out.WriteString("\r\n")
	return n, err
}

// FlushError is for http.ResponseController. So are the deadlines, which any goroutine may set.
func (w *response) FlushError() error {
	w.begin(false)
	return w.out.Flush()
}

func (w *response) SetReadDeadline(t time.Time) error  { return w.conn.SetReadDeadline(t) }
func (w *response) SetWriteDeadline(t time.Time) error { return w.conn.SetWriteDeadline(t) }

// finish ends the response, and reports whether the connection can take another request.
func (w *response) finish() bool {
	w.begin(true)
	if w.framing == byChunks {
		_, _ = w.out.WriteString("0\r\n\r\n")
	}
	if w.out.Flush() != nil || w.framing == byLength && w.written != w.length {
		return false
	}
	switch {
	case w.last && (w.unread != 0 || w.conn.isFarBehind()):
		w.conn.hangUp()
		return false
	case w.unread == 0:
		return !w.last
	}
	_, err := w.conn.In.Discard(int(w.unread))
	return err == nil
}

// breakOff sends what the response has, but not its end.
func (w *response) breakOff() {
	if w.framing != undecided {
		_ = w.out.Flush()
	}
}
