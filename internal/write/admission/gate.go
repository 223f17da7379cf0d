package admission

import (
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

const (
	// Writes in progress may hold maxBytes for each GiB of the node, and those of small holders an eighth more. Each counts as
	// leastCharge at least, which bounds their number too.
	maxBytes    = 64 << 20
	leastCharge = 4 << 10

	// A refusal costs a third of a write, and a flood can take all the CPU. So a node that is short of it lets
	// the queue hold the clients back, and refuses only once they wait so long that they are near to giving up.
	longWait = 3 * time.Second
	// A holder says that a write is early when its origin forwards it again, which is about so long after it began at most.
	earlyNotice = 1500 * time.Millisecond
	// With fewer writes in progress than leastWork, a node refuses none.
	leastWork = minQueue / 4
)

// These are made once, so that a refusal costs little.
var (
	errFull   = busy("it has as many writes in progress as it can hold")
	errBehind = busy("its writes in progress are waiting longer and longer for the store or the catalog")
	errPaced  = busy("this client's writes are slowing those of others")
	errNoCPU  = busy("requests are coming faster than it can serve them")
)

// Gate decides which writes a node takes on. It is pure: the time is passed in, and it never waits.
//
// It refuses the large holders while a queue stands, whether of writes in progress (queue.go) or of
// requests to be read. Long before that, it paces a client that is slowing the others (pace.go).
type Gate struct {
	room   limit.Room
	writes int
	early  int
	queue  queue
	pace   pace

	overloadedAt time.Time
	swamped      bool // as the Listener last was; small holders are then refused too
}

// Write is one write's entry in the account. A door sets only its Client.
type Write struct {
	limit.Hold
	bytes   int64
	began   time.Time
	endTurn func() // set if it is paced
}

// NewGate takes how much longer than usual writes are meant to take.
func NewGate(slack time.Duration) Gate {
	size := tuning.Grown[int64](maxBytes)
	return Gate{room: limit.Room{Size: size, Spare: size / 8}, queue: queue{slack: slack}, pace: pace{floor: tuning.Grown[int64](leastAllowance)}}
}

// Screen says whether to take on a client's next write. unread is how long requests are waiting to be read.
// A refusal is charged until Forgive. Otherwise a flood that is being refused would soon hold less than its neighbours.
func (g *Gate) Screen(now time.Time, unread time.Duration, c limit.Client) error {
	overload := g.offer(now, unread, c)
	if overload == nil {
		return nil
	}
	if !g.swamped && !g.room.Large(c, leastCharge) {
		return nil
	}
	g.room.Add(c, leastCharge)
	return overload
}

// offer counts a write, and returns how the node is overloaded, if it is.
func (g *Gate) offer(now time.Time, unread time.Duration, c limit.Client) (overload error) {
	if g.queue.advance(now, g.writes) {
		g.pace.advance(now, unread, g.isCrowd())
	}
	g.pace.notice(now, c)
	switch {
	case g.queue.offer(now, g.writes-g.early-g.soonEarly(now)):
		overload = errBehind
	case unread >= longWait && g.writes >= leastWork:
		overload = errNoCPU
	default:
		return nil
	}
	g.overloadedAt = now
	return overload
}

// isCrowd reports whether the writes in progress are mostly of different tokens, as those of depots are.
func (g *Gate) isCrowd() bool { return 2*g.room.Tokens() > g.writes }

// soonEarly estimates the writes that are early, but too new for a holder to have said so. There are at most as many again as are known.
//
// While streams wait for their missing writes, few finish and the queue's limit is at its least. These alone would pass it. And each
// write that is then refused is one more that its stream misses, and that its producer can send again only after all before it.
func (g *Gate) soonEarly(now time.Time) int {
	return min(g.early, int(g.queue.comingNow(now)*earlyNotice.Seconds()))
}

// overloaded reports whether an overload was seen lately, and may not have passed.
func (g *Gate) overloaded(now time.Time) bool {
	return now.Sub(g.overloadedAt) < stallTime && g.writes >= leastWork
}

// Forgive ends the charge for one refusal.
func (g *Gate) Forgive(c limit.Client) { g.room.Add(c, -leastCharge) }

// Admit charges w with this many bytes in all.
func (g *Gate) Admit(w *Write, bytes int64) error {
	bytes = max(bytes, leastCharge)
	if ok, _ := g.room.Resize(time.Time{}, &w.Hold, bytes); !ok {
		return errFull
	}
	if w.bytes == 0 {
		g.writes++
	}
	w.bytes = bytes
	return nil
}

// Patience returns 0 if w may begin. Otherwise it must first wait until it fits in the allowance, and is
// refused if that takes longer. A larger body waits longer, since it costs more to send it again.
func (g *Gate) Patience(now time.Time, w *Write) time.Duration {
	if !g.pace.dominates(now, &g.room.Ledger, w.Client) {
		return 0
	}
	return min(queueTime*time.Duration(w.bytes/leastCharge)+g.queue.grace(), placeWait+g.queue.slack)
}

// Begin starts the clock on w.
func (g *Gate) Begin(now time.Time, w *Write) {
	w.began = now
	g.pace.add(w, 1)
}

// Held returns how many writes are in progress, and the bytes that are charged for them and for recent refusals.
func (g *Gate) Held() (writes int, bytes int64) { return g.writes, g.room.Total() }

// Observe takes the write path's report. The early writes wait for an earlier one of their stream. If they
// counted as a queue, that very write would be refused. While the store throttles, waits are surely those of overload.
func (g *Gate) Observe(early int, throttled bool) { g.early, g.queue.throttled = early, throttled }

// Release ends a write that was admitted.
func (g *Gate) Release(now time.Time, w *Write, landed bool) {
	if landed {
		g.queue.current.finished.add(now.Sub(w.began))
	}
	if g.pace.add(w, -1); landed && w.endTurn == nil {
		g.pace.others.add(now.Sub(w.began))
	}
	g.room.Resize(now, &w.Hold, 0)
	g.writes--
	*w = Write{Hold: w.Hold}
}
