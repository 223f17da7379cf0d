package limit

import (
	"context"
	"sync"
)

const (
	rushAbove = 4 // misses at once
	// Each batch has up to rushKeys keys. So many are being filled at once, and so many more may wait.
	rushKeys, rushRunning, rushWaiting = 60, 4, 256
)

// Rush fills a cache in batches while many miss it at once, as when a load begins. It only saves requests:
// each caller then looks into the cache again, and reads for itself what is still missing. The zero value needs only Fill.
type Rush[K comparable] struct {
	// Fill puts what it can of these keys into the cache.
	Fill func([]K)

	mu      sync.Mutex
	misses  int
	running int
	waiting []*rushBatch[K]
	batchOf map[K]*rushBatch[K]
}

type rushBatch[K comparable] struct {
	keys   []K
	filled chan struct{}
}

// Miss says that key is not in the cache, until done is called. In a rush it waits for a batch with that key.
func (r *Rush[K]) Miss(ctx context.Context, key K) (done func()) {
	if b := r.join(key); b != nil {
		select {
		case <-b.filled:
		case <-ctx.Done():
		}
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.misses--
	}
}

func (r *Rush[K]) join(key K) *rushBatch[K] {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.misses++; r.batchOf[key] != nil || r.misses <= rushAbove || r.Fill == nil {
		return r.batchOf[key]
	}
	if n := len(r.waiting); n == 0 || len(r.waiting[n-1].keys) == rushKeys {
		if n == rushWaiting {
			return nil
		}
		r.waiting = append(r.waiting, &rushBatch[K]{filled: make(chan struct{})})
	}
	if r.batchOf == nil {
		r.batchOf = map[K]*rushBatch[K]{}
	}
	b := r.waiting[len(r.waiting)-1]
	b.keys, r.batchOf[key] = append(b.keys, key), b
	if r.running < rushRunning {
		r.running++
		go r.run()
	}
	return b
}

func (r *Rush[K]) run() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.waiting) > 0 {
		b := r.waiting[0]
		r.waiting = r.waiting[1:]
		r.mu.Unlock()
		r.Fill(b.keys)
		r.mu.Lock()
		for _, key := range b.keys {
			delete(r.batchOf, key)
		}
		close(b.filled)
	}
	r.running--
}
