package admission

import "time"

// How many writes a node has in progress says nothing by itself. By Little's law it is their rate
// times their wait, and a slow store or --put-budget makes the wait long without any overload.
// So a node learns how long writes usually take from the times when it keeps up, and lets in as many
// as it finishes in somewhat more than that. As in CoDel, an excess counts only once it stands.
const (
	// The limit is what the node finishes in queueTime more than usual, but at least minQueue.
	queueTime = 400 * time.Millisecond
	minQueue  = 192
	// It may be exceeded for burstTime, which is also how often the node measures.
	burstTime = 250 * time.Millisecond
	// If not many more writes come than finish, the excess grows slowly, and may last stallTime longer.
	stallTime = time.Second
	// If it is there because fewer finish than before, it is a stall, as in a handover, and may last handoverTime. A refusal would
	// not shorten that, and only add its Retry-After. This is enough to replace a silent zone with the catalog's leader in it.
	handoverTime = 4 * time.Second
	// A wait above maxUsual is never usual, or else a slight overload could push it up without end.
	maxUsual = 1500 * time.Millisecond
	// Refusals with no longer break than shortRest are one spell. A refused client is usually told to stay away for a second.
	shortRest = 2 * time.Second
)

type queue struct {
	slack time.Duration

	current, last window

	rate, coming float64       // writes finished a second, and offered lately
	usual        time.Duration // which means nothing until it is known
	known        bool
	throttled    bool
	storeWait    time.Duration // what a write spends in a store that is slow even for an empty object, or 0
	excess       standing
	before       float64 // the rate when that excess began
	stall        bool    // far fewer writes have finished for some of its time
	refusals     standing
}

type window struct {
	began    time.Time
	offered  int
	finished waits
}

// advance ends the window if it is time. One in which nothing has finished goes on, so that a
// stall does not look like a loss of capacity.
func (q *queue) advance(now time.Time, writes int) (ended bool) {
	if q.current.began.IsZero() {
		q.current.began, q.last.began = now, now
	}
	if q.current.finished.n == 0 || now.Sub(q.current.began) < burstTime+q.slack {
		return false
	}
	// One window is not enough, since a store that throttles lets writes through in bunches.
	offered, finished := q.last.offered+q.current.offered, q.last.finished.n+q.current.finished.n
	seconds := now.Sub(q.last.began).Seconds()
	rate := float64(finished) / seconds
	q.rate, q.coming = smooth(q.rate, rate), float64(offered)/seconds
	if !q.throttled { // Otherwise one large bunch would let in a larger one.
		q.rate = max(q.rate, rate)
	}
	// With as few writes as the limit can ever be, none waits behind another of this node's.
	if (finished >= offered || writes <= minQueue) && !q.throttled {
		wait := min(q.current.finished.mean(), maxUsual)
		q.usual, q.known = max(wait, smooth(q.usual, wait)), true
	}
	q.last, q.current = q.current, window{began: now}
	return true
}

// offer counts a write, and reports whether an excess stands.
func (q *queue) offer(now time.Time, writes int) bool {
	q.current.offered++
	inTheStore := int(q.coming * q.storeWait.Seconds()) // Refusing others would not hurry these.
	lasted := q.excess.lasted(now, writes-inTheStore >= max(minQueue, int(q.rate*(queueTime+q.usual+q.slack).Seconds())))
	if q.excess.since.Equal(now) {
		q.before, q.stall = q.rate, false
	}
	q.stall = q.stall || lasted > 0 && q.finishing(now) < q.before*2/3
	if lasted < burstTime+q.grace() || q.stalled(now) {
		return false
	}
	if q.comingNow(now) <= 2*q.rate && !q.throttled && lasted < burstTime+q.grace()+stallTime {
		return false
	}
	// Refusals make breaks, since clients rest. An excess after one is no new burst, or all who have been refused would be let in at once.
	// Only a long spell of refusals is remembered for long. Otherwise short bursts, as of a rolling restart, would keep that memory alive.
	spell := q.refusals.lasted(now, true)
	q.refusals.extend(now.Add(shortRest))
	if q.throttled { // Such a store lets writes through in bunches, so a break says nothing.
		spell = lasted
	}
	q.excess.extend(now.Add(min(max(spell/2, stallTime), longestRest+stallTime)))
	return true
}

// stalled reports whether the excess is that of a stall which may yet pass by itself.
func (q *queue) stalled(now time.Time) bool {
	young := !now.After(q.excess.until) && now.Sub(q.excess.since) < handoverTime+q.slack
	return q.stall && young && !q.throttled && now.After(q.refusals.until) && q.comingNow(now) <= 2*q.before
}

// comingNow is how many writes are offered a second, and shows a rise before the window ends.
func (q *queue) comingNow(now time.Time) float64 {
	return max(q.coming, float64(q.current.offered)/max(now.Sub(q.current.began), burstTime).Seconds())
}

// finishing is how many writes a second have finished in the last two windows, the current one included.
func (q *queue) finishing(now time.Time) float64 {
	return float64(q.last.finished.n+q.current.finished.n) / max(now.Sub(q.last.began), burstTime).Seconds()
}

// grace is how long it may take to see the first writes of a rise in the load finish, on an uneven store.
func (q *queue) grace() time.Duration {
	grace := maxUsual + stallTime
	if q.known {
		grace = min(grace, 3*q.usual)
	}
	return grace + q.slack + q.storeWait
}

// standing tells how long a queue has been too long. A break that ends before until does not count.
type standing struct{ since, until time.Time }

// lasted is 0 while the queue is not too long.
func (s *standing) lasted(now time.Time, tooLong bool) time.Duration {
	if !tooLong {
		return 0
	}
	if now.After(s.until) {
		s.since = now
	}
	s.extend(now.Add(burstTime))
	return now.Sub(s.since)
}

func (s *standing) extend(until time.Time) {
	if until.After(s.until) {
		s.until = until
	}
}

type waits struct {
	n   int
	sum time.Duration
}

func (w *waits) add(wait time.Duration) { w.n, w.sum = w.n+1, w.sum+wait }
func (w *waits) mean() time.Duration    { return w.sum / time.Duration(w.n) }

// smooth moves an average a quarter of the way to a sample.
func smooth[T float64 | time.Duration](average, sample T) T { return average + (sample-average)/4 }
