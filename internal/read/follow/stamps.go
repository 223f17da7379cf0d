package follow

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

var errUnstamped = fmt.Errorf("%w: the table's last change cannot be noted in the store", table.ErrUnavailable)

// Stamps keeps new versions from followers and Kafka's consumers until they would outlive the catalog. It is safe for concurrent use.
type Stamps struct {
	// AwaitStamp and Stamped are write.Service's. Without the first, every version counts as stamped.
	AwaitStamp func(context.Context) error
	Stamped    func() int64
	// Every is the least time between two calls of AwaitStamp, each of which may cost a call to the catalog and an upload.
	Every time.Duration

	mu    sync.Mutex
	next  *stampRequest // has not begun; nil if no one waits for it
	began time.Time     // when the last one did
}

type stampRequest struct {
	err  error
	done chan struct{}
}

// Cover reports whether the last of some versions, and so all of them, would outlive the catalog already.
func (s *Stamps) Cover(records []table.Record) bool {
	if len(records) == 0 || s.AwaitStamp == nil {
		return true
	}
	anchor := records[len(records)-1].Anchor
	return anchor != 0 && s.Stamped != nil && anchor <= s.Stamped()
}

// Ready returns the first of some versions that are covered, or all if none is. Otherwise a busy
// table's versions would wait for two stamps: for the one that was being awaited when they landed, and for that of later ones.
func (s *Stamps) Ready(records []table.Record) []table.Record {
	for n := len(records); n > 0; n-- {
		if s.Cover(records[:n]) {
			return records[:n]
		}
	}
	return records
}

// Await returns once every version that had landed before the call would outlive the catalog.
func (s *Stamps) Await(ctx context.Context) error {
	s.mu.Lock()
	if s.next == nil {
		s.next = &stampRequest{done: make(chan struct{})}
		time.AfterFunc(time.Until(s.began.Add(s.Every)), s.request)
	}
	r := s.next
	s.mu.Unlock()
	select {
	case <-ctx.Done():
		return errUnstamped
	case <-r.done:
		return r.err
	}
}

func (s *Stamps) request() {
	s.mu.Lock()
	r := s.next
	s.next, s.began = nil, time.Now()
	s.mu.Unlock()
	defer close(r.done)
	if contain.Run(func() error { return s.AwaitStamp(context.Background()) }) != nil {
		r.err = errUnstamped
	}
}
