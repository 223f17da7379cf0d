package httpapi

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/server/door"
	"github.com/turntable-db/turntable/internal/table"
)

// openRequest is one that its client can keep open for as long as it likes: a read, or a body that is
// still arriving. It is ended if its token is revoked. A write is no longer open once its body has
// arrived, because from then on its client must be told the outcome.
type openRequest struct {
	watch  door.Watch
	w      http.ResponseWriter
	cancel context.CancelCauseFunc // of a read; nil for a body

	mu    sync.Mutex
	cause error // why it was interrupted, if it was
}

// begin must be followed by done, before the handler returns.
func (h *handler) begin(w http.ResponseWriter, r *http.Request, cancel context.CancelCauseFunc) *openRequest {
	request := &openRequest{w: w, cancel: cancel}
	request.watch = door.Watch{Token: bearer(r), Failed: request}
	h.Watchlist.Add(&request.watch)
	return request
}

// done returns the reason for which the request was interrupted, if it was.
func (h *handler) done(request *openRequest) error {
	h.Watchlist.Remove(&request.watch)
	request.mu.Lock()
	defer request.mu.Unlock()
	return request.cause
}

// TokenFailed is for door.Watch.
func (r *openRequest) TokenFailed(cause error) { r.interrupt(cause) }

// interrupt ends a request from outside its own goroutine, and may be repeated.
// Setting a deadline fails only on a closed connection.
func (r *openRequest) interrupt(cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := http.NewResponseController(r.w)
	switch {
	case r.cancel == nil:
		_ = c.SetReadDeadline(longAgo)
	case r.cause == nil:
		r.cancel(cause)
	default:
		// The read has had its chance to say why it ends, so it is stuck on a client that does not listen.
		_ = c.SetWriteDeadline(longAgo)
	}
	r.cause = cause
}

// allowTimeFor moves a body's deadlines so that size more bytes can come at the slowest rate.
func (r *openRequest) allowTimeFor(size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cause != nil {
		return // A new deadline would undo the interruption.
	}
	deadline := time.Now().Add(requestWait + time.Duration(size/slowestBody)*time.Second)
	c := http.NewResponseController(r.w)
	// These fail only on a closed connection, which the next read reports.
	_ = c.SetReadDeadline(deadline)
	_ = c.SetWriteDeadline(deadline.Add(answerWait))
}

// stillValid fails if a token has been revoked, or if the node cannot tell. A token's rights
// never change, so those that were checked when its request began still hold.
func (h *handler) stillValid(token string) error {
	_, err := h.Auth.Identify(token)
	return err
}

// serveWatched serves a read, and ends it if its token is revoked meanwhile. It takes no body, which would
// hide that its client has gone, and in which a filter would be dropped in silence.
func (h *handler) serveWatched(w http.ResponseWriter, r *http.Request, serve serveFunc) (err error) {
	if r.ContentLength != 0 {
		return table.Invalidf("a %s takes no body", r.Method)
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	request := h.begin(w, r, cancel)
	defer func() {
		if cause := h.done(request); cause != nil && err != nil {
			err = cause
		}
	}()
	return serve(w, r.WithContext(ctx))
}

// whileValid passes bytes on only while the request's token is valid. The recheck alone would
// be late on a node that is cut off, where it first waits for the catalog.
func (h *handler) whileValid(r *http.Request, w io.Writer) io.Writer {
	return writerFunc(func(p []byte) (int, error) {
		if err := h.stillValid(bearer(r)); err != nil {
			return 0, err
		}
		return w.Write(p)
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
