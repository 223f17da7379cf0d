package httpapi

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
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
	smallBody  = admission.SmallBody // most writes fit; up to here buffers are never refused
	mediumBody = 64 << 10
	bodyGrowth = 4
)

// bodies has a pool for tinyBody, and for each doubling of that up to 1 MiB.
var bodies [9]sync.Pool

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
	if class := classOf(size); class >= len(bodies) {
		grown.bytes = make([]byte, 0, size)
	} else {
		grown.pool = &bodies[class]
		if grown.pooled, _ = grown.pool.Get().(*[]byte); grown.pooled == nil {
			grown.pooled = new(make([]byte, tinyBody<<class))
		}
		grown.bytes = (*grown.pooled)[:0:size]
	}
	grown.bytes = append(grown.bytes, b.bytes...)
	b.drop()
	*b = grown
}

func classOf(size int64) int { return bits.Len64(uint64(size-1) / tinyBody) }

// memoryFor returns what grow takes for size bytes.
func memoryFor(size int64) int64 {
	if class := classOf(size); class < len(bodies) {
		return tinyBody << class
	}
	return size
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
	if c := connOf(r); c != nil && 0 < r.ContentLength && r.ContentLength <= int64(c.In.Buffered()) { // It is all here already.
		return b.fill(r.Body, r.ContentLength, most, func(int64) error { return nil })
	}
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
		return h.Account.Arriving().Resize(large, memoryFor(size))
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
