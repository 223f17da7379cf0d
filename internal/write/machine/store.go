package machine

import (
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

// A node can lose its reads of the store, its writes, or both, so the two are watched apart and in
// the same way. A request that is late or fails proves nothing, since it may be large or its object
// damaged. It only has that direction probed, until the store has answered. Most nodes never upload
// and seldom read, so reads are also probed at rest.
//
// Probes overlap, so even a very slow store answers one every probeEvery, and only a store that has stopped is
// silent for lostAfter. To keep it so, writes are probed at rest too while they are slow.

const (
	probeEvery = time.Second
	// A request is late after lateAfter, or after three times as long as probes usually take.
	lateAfter = 300 * time.Millisecond
	// lostAfter, with probeEvery before it, leaves slack within the 5 s in which a node must refuse writes.
	lostAfter = 2500 * time.Millisecond
	// A probe that takes slowAfter is slow. Its direction is then probed at rest for slowFor, and is late after slowStreak in a row.
	slowAfter, slowFor, slowStreak = lostAfter / 2, 10 * time.Second, 3
	// throttledFor is how long after the store last asked for it a node takes it to be throttling. How far it holds back is up to package upload.
	throttledFor = 3 * time.Second
)

// storeState is how the store is doing for this node.
type storeState uint8

const (
	well storeState = iota
	// throttled: it is alive, and asks every node to slow down. No other node would do better.
	throttled
	// late: neither a request nor the probe after it has been answered in time, or all probes are slow. The node is unfit for any role.
	late
	// lost: two probes in a row have failed, or nothing has succeeded for lostAfter. The node refuses writes.
	lost
)

var errUnanswered = errors.New("it did not answer in time")

type storeHealth struct {
	reads, writes        direction
	usual                time.Duration // that a probe of reads takes
	throttledUntil       time.Duration
	slowWrite, slowUntil time.Duration // what the last slow probe of writes took, and until when that counts
	cause                error         // of being lost
}

// direction is the reads or the writes. It counts time in ticks, so that a pause of this process is not held against the store.
type direction struct {
	open     bool          // a request has been sent since the last success
	waited   time.Duration // since that one
	probing  bool          // one of those was a probe
	failures int           // of probes, since then
	probed   time.Duration // how long ago
	slow     int           // how many of the last successful probes in a row were slow
	proved   time.Duration // when the newest successful one was sent
}

func newStoreHealth() storeHealth {
	unproven := direction{open: true, waited: lostAfter, probed: probeEvery}
	return storeHealth{reads: unproven, writes: unproven, cause: errUnanswered}
}

func (d *direction) began() { d.open = true }

func (d *direction) ended(succeeded bool) {
	if succeeded {
		*d = direction{probed: d.probed, slow: d.slow, proved: d.proved}
	} else {
		d.open = true
	}
}

func (d *direction) state(patience time.Duration) storeState {
	switch {
	case d.failures > 1 || d.waited >= lostAfter:
		return lost
	case d.waited >= 2*patience || d.slow >= slowStreak:
		return late
	}
	return well
}

// tick reports whether a probe is due. They overlap, since one that was sent into an outage may hang long after its end.
func (d *direction) tick(patience time.Duration, atRest bool) bool {
	d.probed += member.TickInterval
	if d.open {
		d.waited += member.TickInterval
	}
	doubted := d.waited >= patience || d.failures > 0
	if doubted && d.probed >= lateAfter || atRest && d.probed >= probeEvery {
		d.open, d.probing, d.probed = true, true, 0
	}
	return d.probed == 0
}

func (s *storeHealth) patience() time.Duration { return min(max(lateAfter, 3*s.usual), lostAfter/2) }

func (s *storeHealth) tick(now time.Duration) (probeReads, probeWrites bool) {
	return s.reads.tick(s.patience(), true), now >= s.throttledUntil && s.writes.tick(s.patience(), now < s.slowUntil || s.writes.slow > 0)
}

// stretch lengthens a wait for an upload while the store is slow. An upload may wait for room, and be sent twice.
func (s *storeHealth) stretch(wait, now time.Duration) time.Duration {
	if now < s.slowUntil {
		return max(wait, 3*s.slowWrite)
	}
	return wait
}

// probeSoon has the next tick probe the reads.
func (s *storeHealth) probeSoon() { s.reads.probed = probeEvery }

// onRead takes the end of a read for a write. A cache may have answered it, so it can spare a probe but not answer one.
func (s *storeHealth) onRead(succeeded bool) { s.reads.ended(succeeded && !s.reads.probing) }

func (s *storeHealth) onProbed(e Probed, now time.Duration) {
	d := &s.reads
	if e.Write {
		d = &s.writes
	}
	if e.Err == nil {
		d.proved = max(d.proved, e.Sent)
	} else if e.Sent < d.proved {
		return // It was sent into an outage that has ended.
	}
	d.ended(e.Err == nil)
	if took := now - e.Sent; e.Err == nil && took < slowAfter {
		d.slow = 0
	} else if e.Err == nil {
		if d.slow++; e.Write {
			s.slowWrite, s.slowUntil = took, now+slowFor
		}
	}
	switch {
	case e.Err != nil:
		d.failures, s.cause = d.failures+1, e.Err
	case !e.Write:
		s.usual, s.cause = s.usual+(now-e.Sent-s.usual)/4, errUnanswered
	}
}

// onThrottled counts as an answer to a write, though not as a success.
func (s *storeHealth) onThrottled(now time.Duration) {
	s.throttledUntil, s.writes.waited, s.writes.failures = now+throttledFor, 0, 0
}

func (s *storeHealth) state(now time.Duration) storeState {
	writes := s.writes.state(s.patience())
	if now < s.throttledUntil {
		writes = throttled
	}
	return max(s.reads.state(s.patience()), writes)
}
