package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/turntable-db/turntable/internal/read/follow"
	"github.com/turntable-db/turntable/internal/read/scan"
)

// earlyMarksHeader is no parameter, so that a client can send it to a release that does not know it.
const earlyMarksHeader = "Turntable-Early-Marks"

// follow streams rows as they land. Only reaching the limit ends the stream as whole.
func (h *handler) follow(ctx context.Context, s *stream, name string, q scan.Query, marks bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c := connOf(s.r); c != nil {
		defer context.AfterFunc(c.server.closing, cancel)()
	}
	request := follow.Request{Table: name, Query: q, Marks: marks, Bytes: headerBytes(s.r)}
	request.Resumes = q.Generation != "" && s.r.URL.Query().Has("after")
	// Early marks let a follower that is far behind keep what it gains between breaks. Off because a client that skips a count of rows
	// might take a mark for the end of that count. Ask for them if the client carries it over (journal/r5-marks-while-catching-up.md).
	request.EarlyMarks = s.r.Header.Get(earlyMarksHeader) == "true"
	check := func(found scan.Generation) error { return h.checkAfter(ctx, s.r, q.After, found) }
	err := h.followers.Follow(ctx, request, followed{s, h.whileValid(s.r, s), check})
	if errors.Is(err, errOnlyHeaders) {
		err = nil
	}
	return h.end(ctx, s, err)
}

var errOnlyHeaders = errors.New("the request is for the headers alone")

// followed is a stream as package follow needs it. It has no buffer of its own, of which
// thousands of followers would need too many.
type followed struct {
	stream *stream
	io.Writer
	check func(scan.Generation) error
}

func (f followed) Start(version uint64, of scan.Generation) error {
	if err := f.check(of); err != nil {
		return err
	}
	f.stream.w.Header().Set(generationHeader, of.String())
	f.stream.w.Header().Set("X-Accel-Buffering", "no") // or nginx would hold rows back until it has a buffer full
	if f.stream.describe(ndjsonType, version); f.stream.r.Method == http.MethodHead {
		return errOnlyHeaders
	}
	return nil
}

func (f followed) Flush() error { return f.stream.flush() }
