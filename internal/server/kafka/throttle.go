package kafka

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// maxThrottle is half of the time that producers wait for an answer by default.
const maxThrottle = 15 * time.Second

// throttle holds a request of so many bytes back until its token's quota allows it, and returns how long the producer should then pause.
// It never refuses, since a producer may drop what is refused. For the same reason it leaves a request half of its timeout.
func (c *conn) throttle(bytes int, timeout time.Duration) (pause time.Duration, _ error) {
	patience := min(max(timeout, time.Second)/2, maxThrottle)
	for left := patience; ; {
		wait := c.Quotas.Take(c.token(), bytes)
		if wait > 0 && left == 0 {
			c.Quotas.Overdraw(c.token(), bytes)
		}
		if wait = min(wait, left); wait == 0 {
			return min(c.Quotas.Take(c.token(), 0), patience), nil
		}
		select {
		case <-time.After(wait):
			left -= wait
		case <-c.ctx.Done():
			return 0, c.ctx.Err()
		}
	}
}

// throttleChange is throttle for an admin request that may store something. It leaves the request most of its client's 30 s.
func (c *conn) throttleChange(key kmsg.Key, bytes int) (err error) {
	if slices.Contains([]kmsg.Key{kmsg.CreateTopics, kmsg.CreatePartitions, kmsg.AlterConfigs, kmsg.IncrementalAlterConfigs}, key) {
		_, err = c.throttle(bytes, maxThrottle)
	}
	return err
}

// maxCommitThrottle is well within the shortest session, since a heartbeat's answer waits behind a commit's.
const maxCommitThrottle = 2 * time.Second

// throttleCommit delays the answer to a consumer that commits faster than its quota allows, so that the coordinator need not refuse it.
// The delay counts from now, so those of commits that are sent without waiting do not add up.
func (c *conn) throttleCommit(await func() kmsg.Response) func() kmsg.Response {
	until := time.Now().Add(min(c.Quotas.GroupsWait(c.token()), maxCommitThrottle))
	return func() kmsg.Response {
		response := await()
		time.Sleep(time.Until(until))
		return response
	}
}
