package spread

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A partition's limit on reads is for all fronts together. So each tells the others how many reads it
// is being asked for, and takes what they leave of the limit, or else its share. That lags by a second or two.

// Demand has the reads a second that are asked of each busy partition.
type Demand map[uint32]float64

// busyShare is the share of the limit from which a front's reads of a partition are worth telling.
const busyShare = 0.002

type throttle struct {
	limit   float64
	refused atomic.Int64

	mu       sync.Mutex
	since    time.Time
	asked    Demand // in all, since then
	limiters map[uint32]*rate.Limiter
}

func newThrottle(limit float64) *throttle {
	return &throttle{limit: limit, since: time.Now(), asked: Demand{}, limiters: map[uint32]*rate.Limiter{}}
}

func (t *throttle) allow(partition uint32) bool {
	if t.limit <= 0 || math.IsInf(t.limit, 1) {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.asked[partition]++; t.limiters[partition] == nil {
		t.limiters[partition] = rate.NewLimiter(rate.Limit(t.limit), max(int(t.limit), 1))
	}
	allowed := t.limiters[partition].Allow()
	if !allowed {
		t.refused.Add(1)
	}
	return allowed
}

// Throttled returns how many reads it has refused for the limit.
func (f *Front) Throttled() int64 { return f.throttle.refused.Load() }

// ShareReads takes the sum of the other fronts' demand, and returns this one's since the last call.
func (f *Front) ShareReads(others Demand) Demand {
	t, own := f.throttle, Demand{}
	t.mu.Lock()
	defer t.mu.Unlock()
	seconds := time.Since(t.since).Seconds()
	for partition, limiter := range t.limiters {
		asked := t.asked[partition] / seconds
		if asked >= busyShare*t.limit {
			own[partition] = asked
		}
		asked = max(asked, busyShare*t.limit) // so that a front which was idle can begin
		share := max(t.limit-others[partition], t.limit*asked/(asked+others[partition]))
		limiter.SetLimit(rate.Limit(share))
		limiter.SetBurst(max(int(share), 1))
	}
	t.since, t.asked = time.Now(), Demand{}
	return own
}
