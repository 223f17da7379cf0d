package store

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"
)

// A fixed timeout would make a slow store look like one that is down. So the client learns how long
// the store's answers take, even those that come after it has given up (see exchange.go), and allows twice that.

const (
	// An attempt gets at least attemptTimeout, and more time for its bytes at slowestRate a second.
	attemptTimeout = 2 * time.Second
	slowestRate    = 4 << 20
	// A store that needs longestWait more than that counts as down.
	longestWait = time.Minute

	// A request is light if its bytes and its patience earn it less than lightWork. Heavier
	// ones are sorted into classes, each with up to twice the work of the one before.
	lightWork   = 100 * time.Millisecond
	workClasses = 10
	// What has been learned of a class is forgotten if it has had no answer for paceLasts.
	paceLasts = 5 * time.Minute
)

func timeToMove(size int64) time.Duration { return time.Duration(size) * (time.Second / slowestRate) }

// pace is how slow the store's reads are, or its changes. It keeps the classes apart
// because on a narrow link the light requests are quick, and say nothing about the heavy ones.
type pace struct {
	mu      sync.Mutex
	classes [workClasses]delay
	// took is like classes, but counts the time that the work has earned too.
	took [workClasses]delay
	// guess stands in until a light request has been answered. It is the delay of the store's last answer of any kind.
	// Without it, the first request of each kind would fail on a slow store, and with it all the work that it is part of.
	guess delay
}

// delay is how much longer than their work the last answers took.
type delay struct {
	recent  time.Duration
	learned time.Time
}

func (d delay) isKnown() bool { return time.Since(d.learned) <= paceLasts }

func (d delay) current() time.Duration {
	if !d.isKnown() {
		return 0
	}
	return d.recent
}

func classOf(work time.Duration) int { return min(bits.Len64(uint64(work/lightWork)), workClasses-1) }

// learn follows a slower answer at once, and a quicker one half way, so the long waits of an outage are forgotten within a few requests.
func (p *pace) learn(work, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.classes[classOf(work)].learn(max(took-work, 0))
	p.took[classOf(work)].learn(took)
}

func (d *delay) learn(latest time.Duration) {
	*d = delay{max(latest, (d.current()+latest)/2), time.Now()}
}

// learn is told how long the store has taken to answer an exchange.
func (s *S3) learn(e *exchange, took time.Duration) {
	work := time.Duration(e.work.Load())
	e.pace.learn(work, took)
	for _, p := range []*pace{&s.readPace, &s.changePace} {
		p.mu.Lock()
		p.guess = delay{max(took-work, 0), time.Now()}
		p.mu.Unlock()
	}
}

// allowance returns how long an attempt may take before it is late.
func (p *pace) allowance(work time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	usual := max(p.classes[0].current(), p.classes[classOf(work)].current())
	if !p.classes[0].isKnown() {
		usual = max(usual, p.guess.current())
	}
	return work + allowanceFor(usual)
}

func allowanceFor(usual time.Duration) time.Duration {
	return min(max(attemptTimeout, 2*usual), longestWait)
}

// ofLight leaves the guess out.
func (p *pace) ofLight() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.classes[0].current()
}

// Slowness implements Store.
func (s *S3) Slowness() float64 {
	return float64(allowanceFor(max(s.readPace.ofLight(), s.changePace.ofLight()))) / float64(attemptTimeout)
}

// WithTimeout is context.WithTimeout for work that waits for a store. The limit
// should suit a store that answers within a second, and grows in proportion for a slower one.
func WithTimeout(ctx context.Context, s Store, limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Duration(float64(limit)*s.Slowness()))
}

// IsTimeout reports whether a request has failed only for want of an answer. If that comes late, the next request gets more time.
func IsTimeout(err error) bool { return errors.Is(err, errTimeout) }
