package objects

import "sync"

const maxSuspects = 1024

// suspects are the keys of objects that turned out to be damaged after their answer had begun. That could only
// be told by breaking the connection, which looks like a passing fault. So the next read of one is checked
// to its end before any of it is sent, and the client's retry gets the real reason.
type suspects struct {
	mu   sync.Mutex
	keys map[string]bool
}

func (s *suspects) add(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keys == nil || len(s.keys) >= maxSuspects {
		s.keys = map[string]bool{}
	}
	s.keys[key] = true
}

func (s *suspects) has(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys[key]
}
