package limit

import (
	"context"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/contain"
)

// Fresh lets equal questions share one answer. Unlike singleflight it never gives a caller an answer
// that was asked for before that caller came: one read is in flight for a key, and the next is
// shared by all who have come meanwhile. The zero value is ready for use.
type Fresh[K comparable, V any] struct {
	// Gap is the least time from the start of one read of a key to that of the next.
	Gap time.Duration

	mu sync.Mutex
	// next has every key that is being read, and the read to follow if anyone waits for one.
	next map[K]*freshRead[V]
}

type freshRead[V any] struct {
	read  func() (V, error)
	value V
	err   error
	done  chan struct{}
}

// Get returns the result of a call of read, this caller's or another's, that began after Get did.
func (f *Fresh[K, V]) Get(ctx context.Context, key K, read func() (V, error)) (value V, err error) {
	if ctx.Err() != nil {
		return value, ctx.Err()
	}
	f.mu.Lock()
	r, running := f.next[key]
	if r == nil {
		r = &freshRead[V]{read: read, done: make(chan struct{})}
		if f.next == nil {
			f.next = map[K]*freshRead[V]{}
		}
		f.next[key] = r
	}
	f.mu.Unlock()
	if !running {
		go f.run(key)
	}
	select {
	case <-r.done:
		return r.value, r.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (f *Fresh[K, V]) run(key K) {
	for r := f.take(key); r != nil; r = f.take(key) {
		began := time.Now()
		r.value, r.err = contain.Value(r.read)
		close(r.done)
		time.Sleep(f.Gap - time.Since(began))
	}
}

func (f *Fresh[K, V]) take(key K) *freshRead[V] {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.next[key]
	if r == nil {
		delete(f.next, key)
	} else {
		f.next[key] = nil
	}
	return r
}
