package limit

import (
	"container/heap"
	"slices"
	"sort"
	"time"
)

// largeHold is the size above which a hold that cannot wait must leave a quarter of the room free.
// Otherwise a backlog of large bodies would lock out the small ones of the same client.
const largeHold = 256 << 10

// sampleSize is how many holds are looked at to find one that gives way, if a large holder is among them.
const sampleSize = 256

// Room decides who gets how much of one thing. It has no lock, clock or goroutine: Limit adds those.
type Room struct {
	// Size is what all may fill. Beyond it there is Spare for those that are not large holders.
	Size, Spare int64
	// Cut is the part of Size that large holders must leave free for now.
	Cut int64
	// Idle is set where a hold may be kept unused, as a connection is. It gives way once it has been silent so long.
	Idle time.Duration

	// The ledger counts what is waited for as well as what is held.
	Ledger
	used      int64
	revocable map[*Hold]struct{}
	waiting   waiters
	asked     int64  // how many have had to wait
	turn      int64  // of the last waiter that was served
	served    Client // that waiter's
}

// Hold is one client's part of a room. It must be resized to 0 in the end.
type Hold struct {
	Client Client
	// Request lets the hold be taken back. It may be nil.
	Request *Request

	n       int64
	turn    int64
	asked   int64 // orders those with the same turn
	place   int   // among the waiters, counted from 1, or 0
	waited  time.Duration
	granted chan struct{}
}

// fits reports whether c may have more. Large holders may fill size, and the others all. The ledger
// has yet to be told of unknown.
func (r *Room) fits(c Client, more, unknown, size, all int64) bool {
	if r.used == 0 || r.used+more <= size-r.Cut {
		return true
	}
	if r.used+more > all {
		return false
	}
	// A token that floods one table is no large holder for its other tables, and may name any number of them.
	if r.Token(c.Token) > r.Size/2 {
		all = min(all, r.Size+r.Spare-r.Spare/2)
	}
	return r.used+more <= all && !r.Large(c, unknown)
}

// Resize lets h hold n in all, and reports whether it could. To make room it may take back other
// holds, whose requests the caller must then abort, whatever the outcome.
func (r *Room) Resize(now time.Time, h *Hold, n int64) (ok bool, revoked []*Request) {
	size, all, more := r.Size, r.Size+r.Spare, n-h.n
	if n > largeHold {
		size, all = max(size-size/4, 2*n), all-r.Spare/2 // The largest of all are let in nearly alone.
	}
	for more > 0 && !r.fits(h.Client, more, more, size, all) {
		victim := r.victim(now, h, n)
		if victim == nil {
			return false, revoked
		}
		r.set(victim, 0)
		revoked = append(revoked, victim.Request)
	}
	r.set(h, n)
	return true, revoked
}

// victim chooses who gives way so that h can grow to n: of the token that holds most, and of its table that
// holds most, the request whose client has been silent longest. Among thousands, it is the best of a sample.
func (r *Room) victim(now time.Time, h *Hold, n int64) (victim *Hold) {
	wanted, seen := r.Token(h.Client.Token)+n-h.n, 0
	var best [3]int64
	for other := range r.revocable {
		held, silent := r.Token(other.Client.Token), other.Request.silence(now)
		rank := [3]int64{held, r.client(other.Client), int64(silent)}
		if other != h && (held > wanted || r.yields(other, h, n, silent)) && slices.Compare(rank[:], best[:]) > 0 {
			victim, best = other, rank
		}
		seen++
		if seen%sampleSize == 0 && victim != nil && r.Large(victim.Client, 0) {
			break
		}
	}
	return victim
}

// yields reports whether other gives way to h although its token does not hold more. Several clients may
// share a token, so h's own gives way too. But large bodies that are all arriving must not end one another,
// or none might ever finish. Nor must a few new connections.
func (r *Room) yields(other, h *Hold, n int64, silent time.Duration) bool {
	own := other.Client.Token == h.Client.Token
	if r.Idle > 0 {
		return silent >= r.Idle || own && r.Token(h.Client.Token) > r.Size/2
	}
	return own && (n <= largeHold || silent >= StalledAfter)
}

func (r *Room) set(h *Hold, n int64) {
	r.Add(h.Client, n-h.n)
	r.used += n - h.n
	h.n = n
	r.track(h)
}

func (r *Room) track(h *Hold) {
	switch {
	case h.Request == nil:
	case h.n == 0:
		delete(r.revocable, h)
	case r.revocable == nil:
		r.revocable = map[*Hold]struct{}{h: {}}
	default:
		r.revocable[h] = struct{}{}
	}
}

// most returns what h may fill if it is no large holder. Among requests that can stall, those that have
// must give way first, so the spare room is only for a waiter whom that has not helped.
func (r *Room) most(h *Hold) int64 {
	if h.Request != nil && h.waited < 2*StalledAfter {
		return r.Size
	}
	return r.Size + r.Spare
}

// ask gives h its n if it can, and otherwise puts it in the queue. Its turn lies as far ahead as its
// client already holds or waits for, as in start-time fair queueing. So a token with a thousand
// requests is served no more often than a token with one.
func (r *Room) ask(h *Hold, n int64) (granted bool) {
	large := r.Large(h.Client, n)
	if (len(r.waiting) == 0 || !large) && r.fits(h.Client, n, n, r.Size, r.most(h)) {
		r.set(h, n)
		return true
	}
	r.Add(h.Client, n)
	h.n, h.turn = n, r.turn+r.client(h.Client)
	if large {
		h.turn = r.turn + r.Token(h.Client.Token)
	}
	r.asked++
	h.asked = r.asked
	heap.Push(&r.waiting, h)
	return false
}

// next grants the first waiter's hold and returns it, if there is room.
func (r *Room) next() *Hold {
	r.spread()
	if len(r.waiting) == 0 || !r.fits(r.waiting[0].Client, r.waiting[0].n, 0, r.Size, r.most(r.waiting[0])) {
		return nil
	}
	h := heap.Pop(&r.waiting).(*Hold)
	r.used, r.turn, r.served = r.used+h.n, h.turn, h.Client
	r.track(h)
	return h
}

// spread gives later turns to the waiters that have the same client and turn as the one that was just served. A client's
// waiters get one turn if each asks just as another gives up, and other clients would have to wait for all of them.
func (r *Room) spread() {
	for later := r.turn; len(r.clients) > 1 && len(r.waiting) > 0; heap.Fix(&r.waiting, 0) {
		h := r.waiting[0]
		if h.Client != r.served || h.turn > r.turn {
			return
		}
		later += max(h.n, 1)
		h.turn = later
	}
}

// giveUp takes h out of the queue, unless it has been granted meanwhile.
func (r *Room) giveUp(h *Hold) (waited bool) {
	if h.place == 0 {
		return false
	}
	heap.Remove(&r.waiting, h.place-1)
	r.Add(h.Client, -h.n)
	return true
}

// stalled is called every lookEvery. It returns as many requests whose clients have stalled as the waiters need,
// the longest stalled first. It also lets the first small holder that fits pass those that do not.
func (r *Room) stalled(now time.Time) (stalled []*Request) {
	var wanted int64
	var first *Hold // that fits
	for _, h := range r.waiting {
		h.waited += lookEvery
		// A read fetches ahead. If its own client is not reading, it loses nothing by waiting.
		if h.Request.silence(now) < lookEvery {
			wanted += h.n
		}
		if (first == nil || h.before(first)) && r.fits(h.Client, h.n, 0, 0, r.most(h)) {
			first = h
		}
	}
	if first != nil && first != r.waiting[0] {
		first.turn, first.asked = r.waiting[0].turn, r.waiting[0].asked-1
		heap.Fix(&r.waiting, first.place-1)
	}
	var holds []*Hold
	for h := range r.revocable {
		if h.Request.aborted.Load() {
			wanted -= h.n // on its way back
		} else if h.Request.silence(now) >= StalledAfter {
			holds = append(holds, h)
		}
	}
	sort.Slice(holds, func(i, j int) bool { return holds[i].Request.silence(now) > holds[j].Request.silence(now) })
	for _, h := range holds {
		if wanted > 0 {
			stalled, wanted = append(stalled, h.Request), wanted-h.n
		}
	}
	return stalled
}
