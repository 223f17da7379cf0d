package node

import (
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// clockSteps tells a clock that has been set forward from a cluster that was stopped, which the epochs can't.
// The time of day less the machine's uptime stays the same unless the clock is set. It knows only of the time in which this node has run.
type clockSteps struct {
	mu      sync.Mutex
	booted  time.Time
	noticed table.Epoch // the last step, or 0
}

// look takes a reading in an epoch, and returns the last one in which a step was noticed, or 0.
func (c *clockSteps) look(now time.Time, up time.Duration, epoch table.Epoch) table.Epoch {
	c.mu.Lock()
	defer c.mu.Unlock()
	booted := now.Round(0).Add(-up)
	if up > 0 && !c.booted.IsZero() && booted.Sub(c.booted) > table.MinClockJump {
		c.noticed = max(epoch, 1)
	}
	c.booted = booted
	return c.noticed
}
