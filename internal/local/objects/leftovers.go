package objects

import (
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

// dropLeftovers removes old files that the disk has set aside. Only the nodes know how long erasure may take.
func (s *Server) dropLeftovers(c *call) error {
	age, err := time.ParseDuration(c.query.Get(store.LeftoversParameter))
	switch {
	case c.policy != nil:
		return errDenied
	case err != nil || age <= 0:
		return errArgument
	case !s.hasRequired(c):
		return errWrongDisk
	}
	return c.answerEmpty(s.disk.DropLeftovers(age))
}
