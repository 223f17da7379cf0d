package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// A body is admitted and read in growing steps, so the memory that a client holds is in
// proportion to what it has really sent, not to what it announced.
const (
	firstBodyStep = 64 << 10
	bodyGrowth    = 4
	smallBody     = 16 << 10 // most writes fit, and are read into a pooled buffer
)

var smallBodies = sync.Pool{New: func() any { return new([smallBody]byte) }}

// body is a request's bytes, with their share of the node's memory.
type body struct {
	bytes   []byte
	pooled  *[smallBody]byte
	release func()
}

// drop lets go of the bytes but keeps the share, which then stands for the file made from them.
func (b *body) drop() {
	if b.pooled != nil {
		smallBodies.Put(b.pooled)
	}
	b.bytes, b.pooled = nil, nil
}

// close gives back the share as well.
func (b *body) close() {
	b.drop()
	if b.release != nil {
		b.release()
	}
}

// grow makes room for size bytes in all, if the node admits them.
func (b *body) grow(node Node, size int64) error {
	release, err := node.Admit(size)
	if err != nil {
		return err
	}
	if b.release == nil && size <= smallBody {
		b.pooled, b.release = smallBodies.Get().(*[smallBody]byte), release
		b.bytes = b.pooled[:0:size]
		return nil
	}
	grown := append(make([]byte, 0, size), b.bytes...)
	b.close()
	b.bytes, b.release = grown, release
	return nil
}

// readBody fills b from src, which holds length bytes, or an unknown number if that is negative.
func (h *handler) readBody(w http.ResponseWriter, b *body, src io.Reader, length int64) error {
	if length > h.MaxBody {
		return h.tooLarge()
	}
	// One byte to spare shows whether the body ends where it should.
	most, step := length+1, int64(firstBodyStep)
	if length < 0 {
		most, step = h.MaxBody+1, smallBody
	}
	for {
		if len(b.bytes) == cap(b.bytes) {
			if step*2 > most {
				step = most
			}
			if err := b.grow(h.Node, step); err != nil {
				return err
			}
			if step > firstBodyStep {
				allowTimeFor(w, step)
			}
			step *= bodyGrowth
		}
		n, err := src.Read(b.bytes[len(b.bytes):cap(b.bytes)])
		b.bytes = b.bytes[:len(b.bytes)+n]
		switch {
		case int64(len(b.bytes)) == most:
			return h.tooLarge()
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%w after %d bytes: %w", errIncomplete, len(b.bytes), err)
		}
	}
}

func (h *handler) tooLarge() error {
	return fmt.Errorf("%w: the limit is %d bytes, so send the rows as several writes", errTooLarge, h.MaxBody)
}

// allowTimeFor moves the request's deadlines so that size more bytes can come at the slowest rate.
func allowTimeFor(w http.ResponseWriter, size int64) {
	deadline := time.Now().Add(requestWait + time.Duration(size/slowestBody)*time.Second)
	c := http.NewResponseController(w)
	// These fail only on a closed connection, which the next read reports.
	_ = c.SetReadDeadline(deadline)
	_ = c.SetWriteDeadline(deadline.Add(answerWait))
}
