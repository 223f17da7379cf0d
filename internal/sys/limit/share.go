package limit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/delay"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// Share is the part of the CPU that one kind of work can count on, however busy the node is.
//
// Go has no priorities, and would let a long job run for 10 ms ahead of every step of a write. So such a job pauses after
// each millisecond, and goes on through the runtime's poller, which is asked only when a core has nothing else to do.
// On a quiet node that takes microseconds. On a busy one it takes 10 ms or more, and a millisecond for each pause would be nothing.
// So after a pause, work of that kind goes on without another for a time in proportion to it. Each kind has a queue of its own,
// so that none waits behind another.
//
// A core that finds nothing else to do may only be between two batches of the writes that wait to be read. So while those
// queue, the work that can wait is also held to a ration. See Ration.
type Share struct {
	// weight is for how long the work may run for each unit of time that it has paused.
	weight float64
	// ration is the part of all cores that it has at most while writes queue, or 0 if it has no such bound.
	ration float64
	// inside is where clients take turns. It has several places, or a single core would do all the work between two pauses.
	inside *Limit
	sleep  func() time.Duration // pauses, and returns for how long

	mu    sync.Mutex // is held throughout a pause
	until time.Time  // of the next pause
	spent time.Time  // up to when the ration has been used
}

// The kinds of work. Their runs make each other's pauses longer. That would feed on itself if the product of two weights were above 1.
var (
	// Upkeep is what writes cannot go on without, such as checkpoints. There is only as much of it as writes bring.
	Upkeep = newShare(2, 0)
	// Writes is the long steps of requests that write.
	Writes = newShare(1.0/2, 0)
	// Reads is all other work for clients, and the default.
	Reads = newShare(1.0/4, 1.0/16)
	// Strides is for followers that must outrun a table's writes. See InStrides.
	Strides = newShare(1.0/4, 0)
	// Greetings is TLS handshakes, without which the clients of a lost node can't write elsewhere.
	Greetings = newShare(1.0/4, 0)
	// Partings is closing the connections of clients that have gone, which keep others' places until then.
	Partings = newShare(1.0/8, 0)
	// Background is maintenance that may fall behind for a while, such as compactions.
	Background = newShare(1.0/8, 1.0/32)
)

// longestPause bounds what one pause earns, since the whole process may have been stopped.
const longestPause = 50 * time.Millisecond

var rationed atomic.Bool

// Ration says whether writes are queueing for the CPU.
func Ration(on bool) { rationed.Store(on) }

func newShare(weight, ration float64) *Share {
	return &Share{weight: weight, ration: ration, inside: New(int64(max(tuning.Cores/2, 1)), 0, nil), sleep: throughPoller}
}

func throughPoller() time.Duration {
	began := time.Now()
	delay.Sleep(time.Nanosecond)
	return time.Since(began)
}

// Turn returns when the client that ctx names may do about a millisecond of this kind of work, or ctx has ended.
func (s *Share) Turn(ctx context.Context) {
	if release, err := s.inside.TakeFor(ctx, ClientOf(ctx), 1); err == nil {
		s.Pause()
		release()
	}
}

// Pause is Turn for work that has had its turn in a queue of its own.
func (s *Share) Pause() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ration > 0 && rationed.Load() {
		s.awaitRation()
	}
	if time.Now().Before(s.until) {
		return
	}
	earned := time.Duration(s.weight * float64(min(s.sleep(), longestPause)))
	// The pause itself earns one turn. What a quiet node's pauses would add is not worth a write's wait behind two.
	if earned >= turnLength {
		s.until = time.Now().Add(earned)
	}
}

// awaitRation spaces the turns out. Those that a late timer has cost are made up for.
func (s *Share) awaitRation() {
	if earliest := time.Now().Add(-longestPause); s.spent.Before(earliest) {
		s.spent = earliest
	}
	s.spent = s.spent.Add(time.Duration(float64(turnLength) / s.ration / float64(tuning.Cores)))
	time.Sleep(time.Until(s.spent))
}
