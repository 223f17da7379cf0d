package commit

import "time"

// With one swap in flight for each of hundreds of tables, a catalog that is short of CPU
// always has a queue, and a write waits in it twice: behind its table's swap in flight, and
// then in its own. So while swaps take longer than they could, a holder pauses after each
// small one. The writes that gather meanwhile share a swap, and the queue goes away.

const (
	// A pause is this many times as long as swaps seem to be queueing.
	pauseFactor = 3
	maxPause    = 80 * time.Millisecond
	// Swaps vary by this much, or by half of the quickest, without any queue.
	usualJitter = 4 * time.Millisecond
	// A swap of this many writes is worth its cost, and few tables can be that busy.
	fullEnough = 16
)

// pace follows how long a node's swaps take.
type pace struct{ quickest, lately time.Duration }

// after notes a swap that landed, and returns the pause before its table's next.
func (p *pace) after(took time.Duration, writes int) time.Duration {
	if p.quickest == 0 {
		p.quickest, p.lately = took, took
	}
	// The quickest is slowly forgotten, since the catalog's leader may move further away.
	p.quickest = min(took, p.quickest+p.quickest/4096)
	p.lately += (min(took, p.quickest+maxPause) - p.lately) / 8
	if writes >= fullEnough {
		return 0
	}
	queueing := p.lately - p.quickest - max(usualJitter, p.quickest/2)
	return min(max(pauseFactor*queueing, 0), maxPause)
}

// pausing reports whether the next swap must wait, and sees to it that the desk is woken.
func (d *desk) pausing() bool {
	left := d.pausedUntil - d.m.now.Monotonic
	if left > 0 && !d.sleeping {
		d.sleeping = true
		d.m.emit(Sleep{Table: d.table, For: left})
	}
	return left > 0
}

func (d *desk) onSlept() {
	d.sleeping = false
	d.advance()
}
