package admission

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// On a node that is short of CPU, reads have limit.Reads, and more may come than fit into that. If all of them queued, each would be
// answered late, or be refused only after placeWait. So once one has waited for shedFrom, the queue is kept to what the node
// serves in about shedWindow. The others are refused at once, and their clients still have the time to ask another node.
const (
	shedFrom, shedWindow = time.Second, 500 * time.Millisecond
	// Shedding ends when nothing has had to be refused for shedLasts.
	shedLasts = 2 * time.Second
	// A token with fewer than leastReads under way may make the queue so many times as long.
	smallHoldersQueue = 2
)

var errShed = busy("reads are coming faster than it has CPU for them")

// shedder decides which reads may queue for a place.
type shedder struct {
	mu      sync.Mutex
	waiting int
	until   time.Time
	// served is how many have got places in the window that began at since, and before in the last one.
	served, before int
	since          time.Time
}

// enter reports whether a read may queue. If so, leave must follow.
func (s *shedder) enter(now time.Time, isSmallHolder bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advance(now)
	most := max(s.served, s.before, leastReads)
	if isSmallHolder {
		most *= smallHoldersQueue
	}
	if s.waiting >= most && now.Before(s.until) {
		return false
	}
	s.waiting++
	return true
}

func (s *shedder) leave(now time.Time, served bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advance(now)
	if s.waiting--; served {
		s.served++
	}
}

func (s *shedder) advance(now time.Time) {
	if now.Sub(s.since) >= shedWindow {
		s.before, s.served, s.since = s.served, 0, now
	}
}

func (s *shedder) prolong(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = now.Add(shedLasts)
}

// BeginRead takes one of the places for reads, for the request in ctx. While requests queue for the CPU,
// the read begins only in the share of reads. Further reads then wait for its place, and writes do not.
func (a *Account) BeginRead(ctx context.Context) (release func(), err error) {
	if release, err = a.Reads.enter(ctx, a.ShortOfCPU); err == nil && a.ShortOfCPU() {
		limit.Reads.Turn(ctx)
	}
	return release, err
}

func (r *Reads) enter(ctx context.Context, shortOfCPU func() bool) (release func(), err error) {
	came := time.Now()
	if r.shedder.enter(came, r.OfToken(limit.ClientOf(ctx).Token) < leastReads) {
		release, err = r.Take(ctx, 1)
		r.shedder.leave(time.Now(), err == nil)
	} else {
		err = errShed
	}
	if tooMany := errors.Is(err, errShed) || time.Since(came) >= shedFrom; tooMany && shortOfCPU() {
		r.shedder.prolong(time.Now())
	}
	return release, err
}
