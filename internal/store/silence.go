package store

import (
	"context"
	"sync"
	"time"
)

// The kernel completes connections for a listener that hangs, and they stay in its queue even after we hang up. If every
// attempt added one, a slow listener would afterwards find only dead ones there, while new ones kept the queue full.
// So a store that takes connections and answers nothing is dialled with a growing pause. Its first answer ends that at once.
//
// A connection that is refused or never made takes no place in a queue, so a store that is down or cut off is dialled freely.

const (
	// freeConnections may go unanswered before any dial waits.
	freeConnections = 8
	// The pause is the length of the silence divided by pausesInSilence, up to longestDialPause.
	pausesInSilence  = 16
	longestDialPause = 3 * time.Second
)

// silence is what has been dialled since the store last answered.
type silence struct {
	mu          sync.Mutex
	connections int
	began       time.Time     // when the first of them was made
	dialled     time.Time     // when the last dial began
	ended       chan struct{} // is closed by the next answer, if there are connections
}

func (s *silence) connected() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.connections++; s.connections == 1 {
		s.began, s.ended = time.Now(), make(chan struct{})
	}
}

func (s *silence) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.connections > 0 {
		s.connections = 0
		close(s.ended)
	}
}

// awaitTurn returns when a dial may begin. The store may take up to allowance for an answer without being silent.
func (s *silence) awaitTurn(ctx context.Context, allowance time.Duration) error {
	for {
		left, ended := s.takeTurn(allowance)
		if left <= 0 {
			return nil
		}
		select {
		case <-time.After(left):
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *silence) takeTurn(allowance time.Duration) (left time.Duration, ended <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lasted := s.dialled.Sub(s.began); s.connections >= freeConnections && lasted >= allowance {
		left = min(lasted/pausesInSilence, longestDialPause) - time.Since(s.dialled)
	}
	if left <= 0 {
		s.dialled = time.Now()
	}
	return left, s.ended
}
