package kafka

import "time"

// maxThrottle is half of the time that producers wait for an answer by default.
const maxThrottle = 15 * time.Second

// throttle holds a request of so many bytes back until its token's quota allows it, and returns how long the producer should then pause.
// It never refuses, since a producer may drop what is refused. For the same reason it leaves a request half of its timeout.
func (c *conn) throttle(bytes int, timeout time.Duration) (pause time.Duration, _ error) {
	patience := min(max(timeout, time.Second)/2, maxThrottle)
	for left := patience; ; {
		wait := c.Quotas.Take(c.token, bytes)
		if wait > 0 && left == 0 {
			c.Quotas.Overdraw(c.token, bytes)
		}
		if wait = min(wait, left); wait == 0 {
			return min(c.Quotas.Take(c.token, 0), patience), nil
		}
		select {
		case <-time.After(wait):
			left -= wait
		case <-c.ctx.Done():
			return 0, c.ctx.Err()
		}
	}
}
