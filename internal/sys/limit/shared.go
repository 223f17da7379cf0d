package limit

import (
	"context"
	"sync"

	"github.com/turntable-db/turntable/internal/sys/contain"
)

// Shared runs a job once for all who ask for its key meanwhile, like singleflight. It is for costly jobs, whose number
// must stay within the places that their callers hold: a job is cancelled when its last caller leaves, and that caller waits for its end.
//
// One abandoned job at a time does go on, so that a client which is less patient than the job is long can find the result when it tries again.
// The zero value is ready for use.
type Shared[K comparable, V any] struct {
	mu        sync.Mutex
	jobs      map[K]*sharedJob[V] // those that can be joined
	abandoned *sharedJob[V]
}

type sharedJob[V any] struct {
	callers int
	cancel  context.CancelFunc
	value   V
	err     error
	done    chan struct{}
}

// Do returns the result of a call of job, this caller's or another's. The job's context has the values of ctx.
func (s *Shared[K, V]) Do(ctx context.Context, key K, job func(context.Context) (V, error)) (value V, _ error) {
	if ctx.Err() != nil {
		return value, ctx.Err()
	}
	j := s.join(ctx, key, job)
	select {
	case <-j.done:
		return j.value, j.err
	case <-ctx.Done():
	}
	if mustEnd := s.leave(key, j); mustEnd {
		j.cancel()
		<-j.done
	}
	return value, ctx.Err()
}

func (s *Shared[K, V]) join(ctx context.Context, key K, job func(context.Context) (V, error)) *sharedJob[V] {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j := s.jobs[key]; j != nil {
		if j.callers++; s.abandoned == j {
			s.abandoned = nil
		}
		return j
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	j := &sharedJob[V]{callers: 1, cancel: cancel, done: make(chan struct{})}
	if s.jobs == nil {
		s.jobs = map[K]*sharedJob[V]{}
	}
	s.jobs[key] = j
	go func() {
		defer cancel()
		j.value, j.err = contain.Value(func() (V, error) { return job(ctx) })
		s.end(key, j)
	}()
	return j
}

func (s *Shared[K, V]) leave(key K, j *sharedJob[V]) (mustEnd bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j.callers--; j.callers > 0 || s.jobs[key] != j {
		return false
	}
	if s.abandoned == nil {
		s.abandoned = j
		return false
	}
	delete(s.jobs, key)
	return true
}

func (s *Shared[K, V]) end(key K, j *sharedJob[V]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.jobs[key] == j {
		delete(s.jobs, key)
	}
	if s.abandoned == j {
		s.abandoned = nil
	}
	close(j.done)
}
