// Package stacks lends deep stacks to goroutines that mostly wait.
//
// A goroutine that serves a request grows its stack to 16 KiB, by copying it three times, and keeps that while it waits.
// With one for each of many thousand connections, every request runs in memory that no cache has, and each
// collection scans it all. A few borrowed stacks stay grown and cached instead (journal/r5-cpu-of-a-write.md).
package stacks

import (
	"iter"
	"sync"
)

// Pool is safe for concurrent use.
type Pool struct {
	mu     sync.Mutex
	idle   []*stack // the last is the one that was used last
	unmade int
	closed bool
}

// stack is a coroutine. Switching to one and back does not involve the scheduler, and wakes no thread.
type stack struct {
	job    func()
	resume func() (struct{}, bool)
	stop   func()
}

// NewPool returns a pool that lends at most so many stacks at a time.
func NewPool(most int) *Pool { return &Pool{unmade: most} }

// Run is job(), on a borrowed stack if there is one left, and otherwise on the caller's own. The job may block.
func (p *Pool) Run(job func()) {
	s := p.borrow()
	if s == nil {
		job()
		return
	}
	s.job = job
	s.resume()
	s.job = nil
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		s.stop()
	} else {
		p.idle = append(p.idle, s)
	}
}

func (p *Pool) borrow() (s *stack) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		s, p.idle = p.idle[last], p.idle[:last]
	} else if p.unmade > 0 {
		s, p.unmade = newStack(), p.unmade-1
	}
	return s
}

func newStack() *stack {
	s := new(stack)
	s.resume, s.stop = iter.Pull(func(yield func(struct{}) bool) {
		for more := true; more; more = yield(struct{}{}) {
			s.job()
		}
	})
	return s
}

// Close frees each stack once it is idle. Later jobs run on their callers' stacks.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.idle {
		s.stop()
	}
	p.idle, p.unmade, p.closed = nil, 0, true
}
