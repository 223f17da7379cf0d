package follow

import (
	"context"
	"sync"
	"time"
)

// A follower of all of a hot table takes a fifth of its node's work. If all writers wait for that node, and it is short of CPU, the follower
// waits instead, and reads the data files afterwards. That only helps through a spell, so it is bounded (journal/r7-readers-that-are-behind.md).

const (
	// A feed is heavy if it has made so much text within keepFor.
	heavyBytes = 32 << 20
	// Followers give way for longestWay on end, and for one part in wayShare of the time after that.
	longestWay, wayShare = 15 * time.Second, 8
	wayStep              = 100 * time.Millisecond
)

// way counts the time for which followers have given way. Those that wait together count once.
type way struct {
	mu    sync.Mutex
	given time.Duration
	until time.Time // the end of the last step
}

// step returns the time until which a follower should wait, if it may be asked to.
func (w *way) step(now time.Time) (until time.Time, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Before(w.until) {
		return w.until, true
	}
	given := max(w.given-now.Sub(w.until)/(wayShare-1), 0) + wayStep
	if given > longestWay {
		return until, false
	}
	w.given, w.until = given, now.Add(wayStep)
	return w.until, true
}

// giveWay waits while the node's writes need its CPU, and reports whether it has.
func (h *Hub) giveWay(ctx context.Context) (waited bool) {
	for h.config.Needed() && ctx.Err() == nil {
		until, ok := h.way.step(time.Now())
		if !ok {
			break
		}
		time.Sleep(time.Until(until))
		waited = true
	}
	return waited
}

func (h *Hub) isHeavy(feeds []*feed) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	var bytes int64
	for _, f := range feeds {
		for _, u := range f.updates {
			bytes += u.size
		}
	}
	return bytes >= heavyBytes
}
