package scan

import (
	"context"
	"iter"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
)

// How far reads and compactions fetch ahead, in bytes.
const (
	readWindow       = 16 << 20
	compactionWindow = 8 << 20
	glanceWindow     = 256 << 10 // a read of the first few rows, which the first part is likely to have
	spareBytes       = 32 << 20  // for all of a node's reads and compactions together
	ownBytes         = 2 << 20   // for each of them whatever the others do: enough for a lookup
	// A request fills at least so much of a window, which bounds the number in flight.
	requestWeight = 64 << 10
	maxJobsAhead  = 128
)

// job is one step of fetching.
type job[T any] struct {
	bytes, requests int64
	run             func(context.Context) (T, error)
}

// promise is a job that has been started.
type promise[T any] struct {
	value   T
	err     error
	done    chan struct{}
	release func() // gives back the memory that it was allowed
}

// ahead runs the jobs that list adds side by side, and yields their results in order, up to
// the first error. Jobs that are started but not yet consumed fit in window. They borrow their
// memory from spare, and if that has run out make do with ownBytes, or one job if it is larger.
// Such a job, if it is large, waits for its bytes from large, unless that is nil.
// So a node's memory is bounded, and stalled readers cannot stop the others' ordinary reads.
func ahead[T any](ctx context.Context, spare *semaphore.Weighted, large *limit.Limit, window int64,
	list func(ctx context.Context, add func(job[T]) error) error,
) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		started := make(chan *promise[T], maxJobsAhead)
		var listErr error
		go func() {
			defer close(started)
			a := allowance{spare: spare, large: large, window: semaphore.NewWeighted(window), own: semaphore.NewWeighted(ownBytes)}
			add := func(j job[T]) error {
				release, err := a.take(ctx, j.bytes, min(max(j.bytes, j.requests*requestWeight), window))
				if err != nil {
					return err
				}
				p := &promise[T]{done: make(chan struct{}), release: release}
				started <- p
				go func() {
					defer close(p.done)
					p.value, p.err = contain.Value(func() (T, error) { return j.run(ctx) })
				}()
				return nil
			}
			listErr = contain.Run(func() error { return list(ctx, add) })
		}()
		defer func() {
			cancel()
			for p := range started {
				p.release()
			}
		}()
		for p := range started {
			if !p.deliver(yield) {
				return
			}
		}
		if listErr != nil {
			var none T
			yield(none, listErr)
		}
	}
}

func (p *promise[T]) deliver(yield func(T, error) bool) (more bool) {
	defer p.release() // even if the consumer panics, as an HTTP handler does to abort
	<-p.done
	return yield(p.value, p.err) && p.err == nil
}

// allowance is what one call of ahead may hold.
type allowance struct {
	spare, window, own *semaphore.Weighted
	large              *limit.Limit
}

func (a allowance) take(ctx context.Context, bytes, weight int64) (release func(), err error) {
	if err := a.window.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	from, releaseLarge := a.spare, func() {}
	if !from.TryAcquire(bytes) {
		whole := bytes
		from, bytes = a.own, min(bytes, ownBytes)
		if err := from.Acquire(ctx, bytes); err != nil {
			return nil, err
		}
		if whole > largeFetch && a.large != nil {
			if releaseLarge, err = a.large.Take(ctx, whole); err != nil {
				return nil, err
			}
		}
	}
	return func() {
		releaseLarge()
		from.Release(bytes)
		a.window.Release(weight)
	}, nil
}
