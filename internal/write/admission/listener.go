package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/delay"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

const (
	// A batch is at least this many requests for each core. It also lasts as long as the work under way took
	// before it, up to longestBatch, so that a compaction or a busy holder leaves the clients about half the time.
	batchPerCore = 16
	longestBatch = 10 * time.Millisecond
	// A node that diverts must refuse as fast as writes come, or its clients wait for their refusals. Its other work, such as
	// followers, would take most of the little CPU that it has. So its batches have so many times as many requests.
	divertingBatches = 8
	// manyWaiting connections hold about 400 MiB if each is in mid-request. A node may have so many for each GiB.
	manyWaiting = 8192
	// A crowd is more tokens than a slow machine keeps waiting when its writers are ordinary. If thousands timed out
	// together, each would come back with a handshake. So a crowd's wait is long from crowdWait on, and too long from swampWait.
	// That leaves time to answer clients that give up after a second (journal/r5-impatient-crowds.md). A patient crowd is spared that (patience.go).
	crowd, crowdWait, swampWait = 2048, 400 * time.Millisecond, 500 * time.Millisecond
)

// Listener keeps a flood of clients from starving the node's own traffic, or other clients.
//
// Go serves ready sockets in order and has no priorities. With thousands of clients ready,
// every step of a heartbeat, a renewal or a swap would wait for all of them to be parsed or
// refused, and the node would lose quorum just because it is popular. So clients are listened to
// a few at a time, and between batches the listener goes to the back of the runtime's
// poller: all that is already under way runs first. Waiting here costs a client almost no CPU.
type Listener struct {
	// inside has a place for each core, for which clients queue by token after a pause. With a single one, each
	// would have to be scheduled before the next could pass, and the other cores would stand idle.
	inside *limit.Limit
	// longest is the longest wait of those that have just passed. Small holders pass sooner than the rest.
	longest atomic.Int64
	passed  atomic.Int64
	waiting atomic.Int64
	begun   atomic.Int64 // those of them that are in mid-request
	// swamped says that a crowd waits far too long, and no one passes quickly. Refusing large holders has not been enough then.
	swamped   atomic.Bool
	diverting atomic.Bool // see Account.Divert

	// pause is held for the whole of the gap between two batches.
	pause     sync.Mutex
	paused    atomic.Bool
	batchEnds time.Time // at the earliest
	longestAt time.Time
	quickAt   time.Time // when someone last passed after a short wait
	queue     standing
	// For a while after a client has given up, a wait that is near its own counts as long.
	goneAt   time.Time
	tooLong  time.Duration
	patience patience
}

// NewListener returns a listener with no one waiting.
func NewListener() *Listener { return &Listener{inside: limit.New(int64(tuning.Cores), 0, nil)} }

// Pass returns when it is c's turn to be heard. A door calls it when a request's first bytes have come.
// It reports false if ctx has ended, or if the wait was long and hungUp says that the client has given up.
// Working for clients that have gone would keep the queue long, and so make the next ones give up too.
// begun says that some of the request has been read, and takes memory.
func (l *Listener) Pass(ctx context.Context, c limit.Client, begun bool, hungUp func() bool) bool {
	if !l.Busy() {
		l.longest.Store(0)
		l.swamped.Store(false)
		l.count(0)
		return true
	}
	began := time.Now()
	if begun {
		l.begun.Add(1)
		defer l.begun.Add(-1)
	}
	l.waiting.Add(1)
	leave, err := l.inside.TakeFor(ctx, c, 1)
	l.waiting.Add(-1)
	if err != nil {
		return false
	}
	waited := time.Since(began)
	gone := waited > burstTime && hungUp()
	isScout := l.note(waited, gone)
	l.count(waited)
	leave()
	if isScout {
		gone = l.scout(ctx, longWait-waited, hungUp)
	}
	return !gone
}

// scout keeps a request waiting, and reports whether its client has given up by then.
func (l *Listener) scout(ctx context.Context, wait time.Duration, hungUp func() bool) (gone bool) {
	select {
	case <-ctx.Done():
	case <-time.After(wait):
	}
	gone = ctx.Err() != nil || hungUp()
	l.pause.Lock()
	defer l.pause.Unlock()
	l.patience.scoutIsBack(time.Now(), gone)
	return gone
}

// note takes the wait of a request that has its turn, and reports whether that should be a scout.
func (l *Listener) note(waited time.Duration, gone bool) (isScout bool) {
	l.pause.Lock()
	defer l.pause.Unlock()
	now := time.Now()
	if waited > burstTime {
		l.patience.notice(now, gone)
	}
	if gone {
		l.goneAt, l.tooLong = now, waited*2/3 // A write needs the rest to land.
	}
	impatient := l.patience.state != shownPatient
	isCrowd := waited > crowdWait && l.inside.Tokens() > crowd
	nearToGivingUp := impatient && waited > l.tooLong && now.Sub(l.goneAt) < longWait
	crowded := impatient && isCrowd
	if waited < burstTime {
		l.quickAt = now
	}
	l.swamped.Store(crowded && (nearToGivingUp || waited > swampWait) && now.Sub(l.quickAt) > burstTime)
	if nearToGivingUp || crowded {
		waited = max(waited, longWait)
	}
	if waited > time.Duration(l.longest.Load()) || now.Sub(l.longestAt) > longestBatch {
		l.longestAt = now
		l.longest.Store(int64(waited))
	}
	return isCrowd && !gone && l.patience.wantsScout(now)
}

// Busy reports whether a client that came now would have to queue.
func (l *Listener) Busy() bool { return l.paused.Load() || l.waiting.Load() > 0 }

// Accepted counts a new connection in the batch, since it is work before it has a byte to queue with. It
// does not queue, or the rest of a rush would wait in the kernel, where Wait cannot see for how long.
func (l *Listener) Accepted() { l.count(0) }

// count pauses at the end of a batch.
func (l *Listener) count(waited time.Duration) {
	batch := int64(batchPerCore * tuning.Cores)
	if l.diverting.Load() {
		batch *= divertingBatches
	}
	if l.passed.Add(1)%batch != 0 {
		return
	}
	l.pause.Lock()
	defer l.pause.Unlock()
	now := time.Now()
	if l.queue.lasted(now, waited > longestBatch) > longestBatch {
		tuning.Pressed(now)
	}
	if now.After(l.batchEnds) {
		l.paused.Store(true)
		delay.Sleep(time.Nanosecond)
		l.paused.Store(false)
		resumed := time.Now()
		l.batchEnds = resumed.Add(min(resumed.Sub(now), longestBatch))
	}
}

// Wait returns how long clients are queueing before the node even reads their requests.
// A queue of very many unfinished requests counts as long however quickly it moves, because of its memory.
func (l *Listener) Wait() time.Duration {
	waited := time.Duration(l.longest.Load())
	if l.begun.Load() > tuning.Grown[int64](manyWaiting) {
		return max(waited, longWait)
	}
	return waited
}
