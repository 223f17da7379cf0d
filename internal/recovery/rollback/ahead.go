package rollback

import (
	"context"
	"sync"
)

// checks lets comparisons that only read run side by side, since each takes several round trips to a catalog that may be slow.
// The caller still takes their verdicts one after another, so the first that applies is the one that the operator sees.
type checks struct {
	ctx     context.Context
	cancel  context.CancelFunc
	ahead   bool
	running sync.WaitGroup
}

// newChecks must be followed by abandon. Unless ahead is set, a check begins only when its verdict is wanted.
func newChecks(ctx context.Context, ahead bool) *checks {
	ctx, cancel := context.WithCancel(ctx)
	return &checks{ctx: ctx, cancel: cancel, ahead: ahead}
}

func (c *checks) add(check func(context.Context) error) (verdict func() error) {
	verdict = sync.OnceValue(func() error { return check(c.ctx) })
	if c.ahead {
		c.running.Go(func() { _ = verdict() })
	}
	return verdict
}

// abandon ends the checks whose verdicts have not been taken.
func (c *checks) abandon() {
	c.cancel()
	c.running.Wait()
}
