package node

import "github.com/turntable-db/turntable/internal/commit"

type heldLock struct {
	key      []byte
	released chan struct{}
}

func (s *session) lock(tbl string) {
	if last, ok := s.locks.Load(tbl); ok {
		<-last.(*heldLock).released
	}
	for s.node.ctx.Err() == nil {
		if key, err := s.node.catalog.Lock(s.node.ctx, tbl); err == nil {
			s.locks.Store(tbl, &heldLock{key: key, released: make(chan struct{})})
			s.step(commit.Locked{Table: tbl})
			return
		}
	}
}

func (s *session) unlock(tbl string) {
	held, _ := s.locks.Load(tbl)
	go func() {
		s.node.catalog.Unlock(s.node.ctx, held.(*heldLock).key)
		close(held.(*heldLock).released)
	}()
}
