package load

import "sync"

// batchesAhead bounds the batches of a file that are being prepared, or wait to be used.
const batchesAhead = 4

// batches gives an input's batches in order, each after prepare, up to the first error.
type batches struct {
	in      *input
	prepare func(batch) (batch, error)
	rest    batch // of the last one, if only its start has been sent

	queue   chan func() (batch, error) // nil until readAhead
	stopped chan struct{}
	running sync.WaitGroup
}

func (s *batches) next() (batch, error) {
	if b := s.rest; b.body != nil {
		s.rest = batch{}
		return b, nil
	}
	if s.queue != nil {
		return (<-s.queue)()
	}
	return s.prepared(s.in.next())
}

func (s *batches) prepared(b batch, err error) (batch, error) {
	if err != nil {
		return b, err
	}
	return s.prepare(b)
}

// readAhead has one goroutine read the remaining batches, and others prepare them. Until next has failed
// at the input's end, or stop has returned, the caller must not change the input or use what reading changes.
//
// A stream is not read ahead, since stop would have to wait for whatever feeds it. Parquet reads ahead by itself.
func (s *batches) readAhead() {
	if s.in.info == nil || s.in.parquet != nil {
		return
	}
	s.queue, s.stopped = make(chan func() (batch, error), batchesAhead-1), make(chan struct{})
	s.running.Go(func() {
		for more := true; more; {
			b, err := s.in.next()
			result := sync.OnceValues(func() (batch, error) { return s.prepared(b, err) })
			s.running.Go(func() { _, _ = result() })
			select {
			case s.queue <- result:
				more = err == nil
			case <-s.stopped:
				return
			}
		}
	})
}

func (s *batches) stop() {
	if s.queue != nil {
		close(s.stopped)
		s.running.Wait()
	}
}
