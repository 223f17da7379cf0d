package httpapi

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

const (
	versionHeader = "Turntable-Version"
	streamBuffer  = 32 << 10
	// streamWait is how long a client may leave one buffer's worth unread, if no one else waits.
	streamWait = time.Minute
)

// stream is a response of any length. Its headers go out with its first bytes, so until
// then a failure can still be answered properly.
type stream struct {
	w           http.ResponseWriter
	r           *http.Request
	request     *limit.Request
	contentType string
	version     string // of the table, if it is about one
	started     bool

	ending   ending
	gathered []byte  // see knownLength
	length   [4]byte // see announce
}

// newStream also returns the context for all that the response needs. Whatever is taken with
// it is given up if the client stalls while others wait.
func newStream(w http.ResponseWriter, r *http.Request) (context.Context, *stream) {
	request := &limit.Request{Abort: func(error) {
		_ = http.NewResponseController(w).SetWriteDeadline(longAgo) // fails only on a closed connection
	}}
	return limit.WithRequest(r.Context(), clientOf(r), request), &stream{w: w, r: r, request: request, ending: endingFor(r)}
}

// describe sets the headers.
func (s *stream) describe(contentType string, version uint64) {
	s.contentType, s.version = contentType, strconv.FormatUint(version, 10)
}

func (s *stream) Write(p []byte) (int, error) {
	if s.ending == knownLength {
		return s.gather(p)
	}
	return s.put(p)
}

// put sends p piece by piece, each with a fresh deadline.
func (s *stream) put(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		s.start()
		err = s.request.Send(func() error {
			piece := p[sent:min(sent+streamBuffer, len(p))]
			if s.ending == envelope {
				if err := s.announce(len(piece)); err != nil {
					return err
				}
			}
			n, err := s.w.Write(piece)
			sent += n
			return err
		})
	}
	return sent, err
}

func (s *stream) start() {
	if !s.started {
		s.started = true
		header := s.w.Header()
		header.Set("Vary", "Accept")
		header.Set("Content-Type", s.contentType)
		if s.version != "" {
			header.Set(versionHeader, s.version)
		}
		if s.ending == envelope {
			header.Set("Content-Type", envelopeType)
		}
		// Without this, a response in HTTP/1.0 would hold all of an envelope back. A client that has gone fails the next write.
		if s.ending == envelope && !s.r.ProtoAtLeast(1, 1) {
			_ = http.NewResponseController(s.w).Flush()
		}
	}
	// This fails only on a closed connection, which the next write reports.
	_ = http.NewResponseController(s.w).SetWriteDeadline(time.Now().Add(streamWait))
}

// flush sends the client all that has been written, even if that is only the headers.
func (s *stream) flush() error {
	if s.ending == knownLength {
		return errCannotFollow
	}
	s.start()
	return s.request.Send(http.NewResponseController(s.w).Flush)
}

var streamBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, streamBuffer) }}

// send streams what produce writes.
func (h *handler) send(ctx context.Context, s *stream, produce func(*bufio.Writer) error) error {
	var err error
	if s.r.Method != http.MethodHead {
		buffer := streamBuffers.Get().(*bufio.Writer)
		buffer.Reset(h.whileValid(s.r, s))
		if err = produce(buffer); err == nil {
			err = buffer.Flush()
			buffer.Reset(nil)
			streamBuffers.Put(buffer)
		}
	}
	return h.end(ctx, s, err)
}

// end ends a stream. If it has failed after bytes have left, the connection is broken off
// without its ending, so that no client takes a part for the whole.
func (h *handler) end(ctx context.Context, s *stream, err error) error {
	if err == nil {
		err = s.seal()
	}
	if err != nil && s.started {
		if errors.Is(err, limit.ErrStalled) {
			h.gaveWay.Inc()
		} else if ctx.Err() == nil {
			h.Log.Warn("stream aborted", "path", s.r.URL.Path, "error", err)
		}
		panic(http.ErrAbortHandler)
	}
	return err
}
