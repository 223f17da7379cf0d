package write

import (
	"sync/atomic"
	"time"
)

// standByEvery is how many of a group's last swaps its successor may have to fetch before it can make one.
const standByEvery = time.Second

type standby struct {
	due  time.Duration // only Run touches it
	busy atomic.Bool
}

// standBy fetches the swaps of the groups that this node would take over. It is for Run.
func (s *Service) standBy(now time.Duration) {
	if now < s.standby.due || s.standby.busy.Load() {
		return
	}
	s.standby.due = now + standByEvery
	if groups := s.machine.StandsByFor(); groups != nil {
		s.standby.busy.Store(true)
		go func() {
			defer s.standby.busy.Store(false)
			s.config.Catalog.StandBy(s.ctx, groups)
		}()
	}
}
