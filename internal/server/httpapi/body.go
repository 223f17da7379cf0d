package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// A body is read in growing steps, so the memory that a client holds is in proportion to what
// it has really sent, not to what it announced.
const (
	tinyBody   = 4 << 10             // the first step
	smallBody  = admission.SmallBody // most writes fit; up to here buffers are pooled, and never refused
	mediumBody = 64 << 10
	bodyGrowth = 4
)

var (
	tinyBodies  = sync.Pool{New: func() any { return new(make([]byte, tinyBody)) }}
	smallBodies = sync.Pool{New: func() any { return new(make([]byte, smallBody)) }}
)

// body is a request's bytes.
type body struct {
	bytes  []byte
	pool   *sync.Pool
	pooled *[]byte
}

// drop lets go of the bytes.
func (b *body) drop() {
	if b.pooled != nil {
		b.pool.Put(b.pooled)
	}
	b.bytes, b.pooled = nil, nil
}

// grow makes room for size bytes in all.
func (b *body) grow(size int64) {
	var grown body
	if size > smallBody {
		grown.bytes = make([]byte, 0, size)
	} else {
		if grown.pool = &tinyBodies; size > tinyBody {
			grown.pool = &smallBodies
		}
		grown.pooled = grown.pool.Get().(*[]byte)
		grown.bytes = (*grown.pooled)[:0:size]
	}
	grown.bytes = append(grown.bytes, b.bytes...)
	b.drop()
	*b = grown
}

// fill reads src, which holds length bytes, or an unknown number if that is negative.
// Before each read it calls reserve with the size of the buffer that the read needs.
func (b *body) fill(src io.Reader, length, limit int64, reserve func(size int64) error) error {
	if length > limit {
		return tooLarge(limit)
	}
	// One byte to spare shows whether the body ends where it should.
	most := length + 1
	if length < 0 {
		most = limit + 1
	}
	for {
		size := int64(cap(b.bytes))
		if len(b.bytes) == cap(b.bytes) {
			if size = max(size*bodyGrowth, tinyBody); size > most || size > smallBody && size*2 > most {
				size = most
			}
		}
		if err := reserve(size); err != nil {
			return err
		}
		if size > int64(cap(b.bytes)) {
			b.grow(size)
		}
		n, err := src.Read(b.bytes[len(b.bytes):cap(b.bytes)])
		b.bytes = b.bytes[:len(b.bytes)+n]
		switch {
		case int64(len(b.bytes)) == most:
			return tooLarge(limit)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%w after %d bytes: %w", errIncomplete, len(b.bytes), err)
		}
	}
}

func tooLarge(limit int64) error {
	return fmt.Errorf("%w: the limit is %d bytes, so send less in each request", errTooLarge, limit)
}

// receive fills b with a request's body. The client decides how long that takes, so until it is
// done the request holds nothing but its buffer, and afterwards its token must be checked again.
// Before each large step, wanted may refuse the rest.
func (h *handler) receive(w http.ResponseWriter, r *http.Request, b *body, most int64, wanted func(size int64) error) error {
	request := h.begin(w, r, nil)
	var large *limit.Hold
	var steps int
	err := b.fill(r.Body, r.ContentLength, most, func(size int64) error {
		if size == int64(cap(b.bytes)) {
			if large != nil && len(b.bytes)/slowestBody > steps {
				steps = len(b.bytes) / slowestBody
				large.Request.WaitsSince(time.Now())
			}
			return nil
		}
		if size <= smallBody {
			return nil
		}
		if large == nil {
			large = &limit.Hold{Client: clientOf(r), Request: &limit.Request{Abort: request.interrupt}}
		}
		if size > mediumBody {
			if err := wanted(size); err != nil {
				return err
			}
			request.allowTimeFor(size)
		}
		large.Request.WaitsSince(time.Now())
		return h.Account.Arriving().Resize(large, size)
	})
	if large != nil {
		_ = h.Account.Arriving().Resize(large, 0) // which cannot fail
	}
	if cause := h.done(request); cause != nil {
		w.Header().Set("Connection", "close") // The interruption may have hit the connection's next read.
		return cause
	}
	return err
}
