package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/turntable-db/turntable/internal/server/door"
	"github.com/turntable-db/turntable/internal/sys/stacks"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// What a slow client may cost. The limits on whole requests suit small ones; a large body
// or a stream moves its own deadline for as long as it makes progress.
const (
	requestWait = door.RequestWait
	answerWait  = 2 * time.Minute
	idleWait    = 5 * time.Minute
	// A connection whose requests are further apart than seldom is made to wait in as little memory as it can.
	seldom = time.Second
	// lentStacks is how many requests can be at work, or wait for their clients, without growing their connections' stacks.
	lentStacks    = 2048
	slowestBody   = admission.SlowestRate
	maxHeaderSize = 64 << 10
	// maxHeaderLines keeps the memory of a request's headers close to their size. Each takes lineCost besides.
	maxHeaderLines, lineCost = 256, 64
)

// longAgo is a deadline that ends a read or a write at once.
var longAgo = time.Unix(1, 0)

// Server serves HTTP/1 on a door's connections. Requests other than usual writes (usual.go) are parsed by net/http, but its
// server is not used: that costs a goroutine and two wake-ups for each request, and keeps 8 KiB of buffers for each
// idle connection (journal/r3-4-connections.md). FuzzServer holds this one to its behaviour.
//
// A connection's goroutine only waits: for the next request, and for a write's version. All work is done on borrowed stacks.
//
// Setting a deadline fails only on a closed connection, which the next read or write reports.
// So this file and response.go ignore those errors.
type Server struct {
	// These count from a request's first byte.
	ReadHeaderTimeout, ReadTimeout, WriteTimeout time.Duration

	handler http.Handler
	door    *door.Door
	stacks  *stacks.Pool
	// closing ends when the server takes no more requests, and closed when it breaks off those that it has.
	closing, closed context.Context
	stop, abort     context.CancelFunc
	running         sync.WaitGroup
}

// NewServer returns a server for h.
func NewServer(h http.Handler, d *door.Door) *Server {
	s := &Server{ReadHeaderTimeout: door.GreetingWait, ReadTimeout: requestWait, WriteTimeout: answerWait, handler: h, door: d, stacks: stacks.NewPool(lentStacks)}
	s.closed, s.abort = context.WithCancel(context.Background())
	context.AfterFunc(s.closed, s.stacks.Close)
	s.closing, s.stop = context.WithCancel(s.closed)
	s.running.Add(1) // for Serve
	return s
}

// Serve must be called once. It closes l when the server shuts down, and then returns.
func (s *Server) Serve(l net.Listener) error {
	defer s.running.Done()
	context.AfterFunc(s.closing, func() { _ = l.Close() })
	for {
		accepted, err := s.door.Accept(s.closed, l)
		if err != nil {
			return err
		}
		s.running.Add(1)
		go (&conn{Conn: accepted, server: s}).serve()
	}
}

// Shutdown closes the idle connections, and lets the others finish their requests until ctx ends.
// It breaks off the reads that follow a table, which would never end by themselves.
func (s *Server) Shutdown(ctx context.Context) error {
	defer context.AfterFunc(ctx, s.abort)()
	s.stop()
	go func() {
		s.running.Wait()
		s.abort()
	}()
	<-s.closed.Done()
	return ctx.Err()
}

// Close breaks off everything.
func (s *Server) Close() { s.abort() }

// conn is a connection that speaks HTTP.
type conn struct {
	*door.Conn
	server *Server
	// base is the parent of its requests' contexts.
	base      context.Context
	idle      atomic.Bool
	unwatch   func() bool // the server's shutdown
	afterPost bool
	reusable  bool // it can take another request
	waiting   waiting
	usual     *usualRequest // the memory of the current request, if that is a usual write
	began     time.Time     // of the current request
	epoch     table.Epoch   // had begun before that request was sent

	// These count what the parser has been given of a request's head, and perhaps of what follows.
	inHead, tooLong      bool
	headBytes, headLines int
	chargedLines         int
	lengths              lengths
	// headerBytes is about how much memory the current request's headers hold.
	headerBytes int
}

type connKey struct{}

// connOf returns nil for a request that did not come through a Server.
func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}

// headerBytes returns about how much memory a request's headers hold.
func headerBytes(r *http.Request) int {
	if c := connOf(r); c != nil {
		return c.headerBytes
	}
	return 0
}

func (c *conn) serve() {
	c.idle.Store(true)
	c.unwatch = context.AfterFunc(c.server.closing, func() {
		if c.idle.Load() {
			c.Abort()
		}
	})
	c.AwaitHello()
	if c.server.stacks.Run(c.greet); c.reusable {
		c.serveRequests()
	} else {
		c.end()
	}
}

func (c *conn) greet() {
	c.reusable = c.Handshake("HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n") == nil
	c.base = context.WithValue(c.Context(), connKey{}, c)
	c.BeforeRead, c.OnRead = c.checkHead, c.countHead
	_ = c.SetReadDeadline(time.Now().Add(c.server.ReadHeaderTimeout))
	c.Shed()
}

func (c *conn) serveRequests() {
	begin, resume := c.beginRequest, c.resumeRequest
	for c.reusable && c.server.closing.Err() == nil {
		previous := c.began
		c.Rest()
		if c.server.stacks.Run(begin); c.waiting.waiter != nil {
			c.waiting.await()
			c.server.stacks.Run(resume)
		}
		if c.reusable && c.began.Sub(previous) > seldom {
			go c.serveRequests() // This stack may have grown, and a new goroutine waits in less.
			return
		}
	}
	c.end()
}

func (c *conn) end() {
	c.unwatch()
	_ = c.Close()
	c.server.running.Done()
}

// beginRequest serves a request to its end, or until its handler waits.
func (c *conn) beginRequest() {
	if c.reusable = false; c.Await() != nil {
		return
	}
	c.idle.Store(false)
	c.began, c.epoch = time.Now(), c.Began()
	_ = c.SetWriteDeadline(c.began.Add(c.server.WriteTimeout))
	r, status := c.readRequest()
	if r == nil {
		if status != 0 {
			_, _ = fmt.Fprintf(c, "HTTP/1.1 %[1]d %[2]s\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n%[1]d %[2]s", status, http.StatusText(status))
			c.hangUp()
		}
		return
	}
	ctx, cancel := c.base, context.CancelFunc(func() {})
	if c.usual == nil { // A write leaves nothing running that the end of its context would have to stop.
		ctx, cancel = context.WithCancel(ctx)
	}
	*r = *r.WithContext(ctx)
	w := newResponse(c, r, cancel)
	if r.ContentLength == 0 {
		w.unwatch = c.watch(cancel)
	} else if r.ContentLength < 0 || r.ContentLength > int64(c.In.Buffered()) {
		_ = c.SetReadDeadline(c.began.Add(c.server.ReadTimeout))
	}
	whole := c.handle(w, func() { c.server.handler.ServeHTTP(w, r) })
	if c.waiting.waiter == nil {
		c.endRequest(w, whole)
	} else {
		c.shedRequest()
	}
}

// endRequest takes whether the handler has written its whole response.
func (c *conn) endRequest(w *response, whole bool) {
	if c.reusable = whole && w.finish(); w.unwatch != nil {
		w.unwatch()
	}
	c.usual = nil
	w.cancel()
	w.recycle()
	if c.reusable {
		c.Distrust()
		c.idle.Store(true)
		_ = c.SetReadDeadline(time.Now().Add(idleWait))
		c.Shed()
	}
}

// handle reports false if serve has broken the response off.
func (c *conn) handle(w *response, serve func()) (ended bool) {
	defer func() {
		if ended {
			return
		}
		if cause := recover(); cause != http.ErrAbortHandler { //nolint:errorlint // it is that very value
			slog.Error("a request panicked", "path", w.request.URL.Path, "cause", cause, "stack", string(debug.Stack()))
		}
		w.breakOff()
	}()
	serve()
	return true
}

// watch calls gone if the client hangs up before stop is called. It is only for requests without a body,
// which may last for ever. The others end soon by themselves, and a write is to land even so.
// It looks past whatever else the client has sent, as far as the buffer holds that.
func (c *conn) watch(gone func()) (stop func()) {
	_ = c.SetReadDeadline(time.Time{})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		var err error
		for err == nil {
			_, err = c.In.Peek(c.In.Buffered() + 1)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			gone()
		}
	}()
	return func() {
		_ = c.SetReadDeadline(longAgo)
		<-ended
	}
}

// hangUp gives a client that is still sending the time to read its answer, which closing would destroy.
func (c *conn) hangUp() {
	c.CloseWrite()
	select {
	case <-time.After(lingerTime / 4):
	case <-c.Context().Done():
	}
}

var errLongHead = errors.New("the request's headers are too long")

func (c *conn) countHead(p []byte) {
	if c.inHead {
		c.headBytes, c.headLines = c.headBytes+len(p), c.headLines+bytes.Count(p, []byte("\n"))
		c.lengths.scan(p)
	}
}

// checkHead is called when the parser wants more. Only that shows that all it was given belongs to the head.
func (c *conn) checkHead() error {
	if !c.inHead {
		return nil
	}
	c.tooLong = c.headBytes > maxHeaderSize || c.headLines > maxHeaderLines+1
	if c.tooLong {
		return errLongHead
	}
	_ = c.SetReadDeadline(c.began.Add(c.server.ReadHeaderTimeout))
	c.Charge((c.headLines - c.chargedLines) * lineCost)
	c.chargedLines = c.headLines
	return nil
}

// readRequest returns a request, or the status that refuses it, or neither if the client has gone or is too slow.
func (c *conn) readRequest() (r *http.Request, status int) {
	c.usual = usualRequests.Get().(*usualRequest)
	if r = c.usual.read(c.In); r == nil {
		c.usual.recycle()
		c.usual = nil
		if r, status = c.readAnyRequest(); r == nil {
			return nil, status
		}
	}
	c.afterPost = r.Method == http.MethodPost
	r.Close = r.Close || c.isFarBehind()
	if status = c.vet(r); status != 0 {
		return nil, status
	}
	return r, 0
}

func (c *conn) readAnyRequest() (*http.Request, int) {
	c.inHead, c.headBytes, c.headLines, c.chargedLines, c.lengths = true, 0, 0, 0, lengths{}
	buffered, _ := c.In.Peek(c.In.Buffered())
	c.countHead(buffered)
	if c.afterPost { // Old clients send an empty line after its body.
		next, _ := c.In.Peek(len("\r\n\r\n"))
		_, _ = c.In.Discard(len(next) - len(bytes.TrimLeft(next, "\r\n")))
	}
	r, err := http.ReadRequest(c.In)
	c.inHead = false
	if _, failed := errors.AsType[*net.OpError](err); failed || errors.Is(err, io.EOF) {
		return nil, 0
	}
	switch {
	case c.tooLong:
		return nil, http.StatusRequestHeaderFieldsTooLarge
	case err != nil && strings.Contains(err.Error(), "transfer encoding"):
		return nil, http.StatusNotImplemented
	case err != nil:
		return nil, http.StatusBadRequest
	}
	r.Close = r.Close || c.lengths.isAmbiguous(r)
	return r, 0
}

// isFarBehind reports whether the connection's requests will soon seem too old, as those behind a long backlog all do.
// It is closed then, and what its client sends again on another has a known age.
func (c *conn) isFarBehind() bool { return c.server.door.Epoch() > c.epoch+table.RequestEpochs/2 }

// vet makes the checks that http.ReadRequest leaves to a server.
func (c *conn) vet(r *http.Request) (status int) {
	size, lines := len(r.RequestURI)+len(r.Host), len(r.Trailer)
	for name, values := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			status = http.StatusBadRequest
		}
		size, lines = size+len(name), lines+len(values)
		for _, value := range values {
			size += len(value)
		}
	}
	c.headerBytes = size + lines*lineCost
	c.Charge(lines * lineCost)
	switch expect := r.Header.Get("Expect"); {
	case r.ProtoMajor != 1:
		return http.StatusHTTPVersionNotSupported
	case r.Host == "" && r.ProtoAtLeast(1, 1), !httpguts.ValidHostHeader(r.Host):
		return http.StatusBadRequest
	case r.Method == http.MethodConnect: // A ServeMux would not clean its path.
		return http.StatusNotImplemented
	case lines > maxHeaderLines:
		return http.StatusRequestHeaderFieldsTooLarge
	case expect != "" && !slices.Contains(strings.FieldsFunc(strings.ToLower(expect), isSeparator), "100-continue"):
		return cmp.Or(status, http.StatusExpectationFailed)
	}
	return status
}

func isSeparator(c rune) bool { return c == ' ' || c == '\t' || c == ',' }
