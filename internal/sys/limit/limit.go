// Package limit shares out what a node has only so much of, such as connections, places for reads or
// bytes of memory, so that one client cannot keep it from the others.
//
// Each token and each table is charged for what it holds (Ledger). While there is enough, anyone may
// have all of it. When it is short, the largest holders give way, in one of two manners:
//
//   - Take waits. Small holders are served first, and requests whose clients have stalled are aborted.
//   - Resize cannot wait. It aborts requests of the token that holds most, or else fails.
//
// Room makes those decisions, and Limit is a Room with a lock and a clock. Package admission has
// the node's limits, which both doors use.
package limit

import (
	"context"
	"sync"
	"time"
)

// lookEvery is how often stalled holders are looked for while anyone waits.
const lookEvery = 100 * time.Millisecond

// Limit is safe for concurrent use.
type Limit struct {
	wait time.Duration
	full error

	mu      sync.Mutex
	room    Room
	looking bool // a look is due
}

// New returns a limit of size, which refuses with full. Take does so after waiting for wait.
func New(size int64, wait time.Duration, full error) *Limit {
	return &Limit{wait: wait, full: full, room: Room{Size: size}}
}

// SetSize sets what all may fill, and what is spare beyond that for those that hold little.
func (l *Limit) SetSize(size, spare int64) *Limit {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room.Size, l.room.Spare = size, spare
	l.serveLocked()
	return l
}

// SetCut sets Room.Cut.
func (l *Limit) SetCut(cut int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room.Cut = cut
	l.serveLocked()
}

// SetIdle sets Room.Idle. It must be called before any other method.
func (l *Limit) SetIdle(idle time.Duration) *Limit {
	l.room.Idle = idle
	return l
}

// Move charges what h holds to c from now on.
func (l *Limit) Move(h *Hold, c Client) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room.Add(h.Client, -h.n)
	h.Client = c
	l.room.Add(c, h.n)
}

// Resize lets h hold n in all, at once or not at all. With n = 0 it never fails.
func (l *Limit) Resize(h *Hold, n int64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n > 0 && h.Request != nil && h.Request.aborted.Load() {
		return l.full
	}
	ok, revoked := l.room.Resize(time.Now(), h, n)
	for _, r := range revoked {
		r.abortAfter(0, l.full)
	}
	l.serveLocked()
	if !ok {
		return l.full
	}
	return nil
}

// Take takes n, or everything if n is more than that, for the Request in ctx if it has one.
// That request is aborted if it stalls before release while others wait.
func (l *Limit) Take(ctx context.Context, n int64) (release func(), err error) {
	return l.TakeWithin(ctx, holdOf(ctx), n, l.wait)
}

// TakeFor is Take for a client whose request never stalls.
func (l *Limit) TakeFor(ctx context.Context, c Client, n int64) (release func(), err error) {
	return l.TakeWithin(ctx, &Hold{Client: c}, n, l.wait)
}

// Await is Take without a bound on the wait.
func (l *Limit) Await(ctx context.Context, n int64) (release func(), err error) {
	return l.TakeWithin(ctx, holdOf(ctx), n, 0)
}

// TakeWithin is Take for an empty hold, with its own bound on the wait, or with none if that is 0.
func (l *Limit) TakeWithin(ctx context.Context, h *Hold, n int64, wait time.Duration) (release func(), err error) {
	release = func() { _ = l.Resize(h, 0) }
	l.mu.Lock()
	if l.room.ask(h, min(n, l.room.Size)) {
		l.mu.Unlock()
		return release, nil
	}
	h.granted = make(chan struct{})
	l.serveLocked()
	if !l.looking {
		l.looking = true
		go l.look()
	}
	l.mu.Unlock()
	if wait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, wait, l.full)
		defer cancel()
	}
	select {
	case <-h.granted:
		return release, nil
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.room.giveUp(h) {
		return release, nil
	}
	l.serveLocked()
	return nil, context.Cause(ctx)
}

func (l *Limit) serveLocked() {
	for h := l.room.next(); h != nil; h = l.room.next() {
		close(h.granted)
	}
}

func (l *Limit) look() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.looking = len(l.room.waiting) > 0
	if l.looking {
		time.AfterFunc(lookEvery, l.look)
		for _, r := range l.room.stalled(time.Now()) {
			r.abortAfter(StalledAfter, ErrStalled)
		}
		l.serveLocked()
	}
}

// Held returns how much is held now.
func (l *Limit) Held() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.room.used
}

// Tokens returns how many tokens hold some, or wait.
func (l *Limit) Tokens() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.room.tokens)
}

// Tables returns for how many tables some is held, or waited for.
func (l *Limit) Tables() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.room.tables)
}

// OfToken returns how much a token holds and waits for.
func (l *Limit) OfToken(token string) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.room.Token(token)
}
