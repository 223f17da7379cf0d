package admission

import (
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// A queue of queueTime is fine for a client that is alone, but others would wait in it too: in the
// store's link, in a holder, or for the CPU. So a client that dominates the node has only as many bytes
// under way as leave the others' wait within tolerated times what it is without that client. The rest of
// its writes wait at the door, which costs no CPU. Writes that are only waiting for their own table
// slow no one, so for them the allowance grows.
const (
	tolerated      = 1.5
	crowdsShare    = 2 // times as many writes as all others have in progress
	leastAllowance = minQueue * leastCharge
)

type pace struct {
	// The last client, and when a write last came with another token than the one before, or to another table.
	last                   limit.Client
	otherToken, otherTable time.Time

	othersAt   time.Time // when a window last had some of the others' writes
	held, peak int64     // by dominant writes, and the most in this window
	others     waits     // in this window
	unpaced    int       // how many other writes are in progress
	// wait is the others' latest, and quiet what it is when no one dominates.
	wait, quiet time.Duration
	// least is more than floor on a slow store, where the same rate needs more under way.
	allowance, least int64
	// share is what a crowd's table may have in any case. A table that half of all depots write to is the cluster's main work, and
	// not the cause whenever writes slow down. Held to floor, it would get less than its usual rate, and never catch up.
	share int64
	// floor is leastAllowance for each GiB. A large node's hottest table has a thousand writes under way when all is well.
	floor int64
}

func (p *pace) notice(now time.Time, c limit.Client) {
	if c.Token != p.last.Token {
		p.otherToken = now
	}
	if c.Table != p.last.Table {
		p.otherTable = now
	}
	p.last = c
}

// dominates reports whether c is a large holder, and its token or its table has a third of all while others write too.
func (p *pace) dominates(now time.Time, l *limit.Ledger, c limit.Client) bool {
	most := max(l.Total()/3, p.floor)
	return l.Total() > most &&
		(now.Sub(p.otherToken) < placeWait && l.Token(c.Token) > most || now.Sub(p.otherTable) < placeWait && l.Table(c.Table) > most) &&
		l.Large(c, 0)
}

// aloneFrom is when the last client will have the node to itself, unless another writes first.
func (p *pace) aloneFrom() time.Time {
	if p.otherTable.After(p.otherToken) {
		return p.otherTable.Add(placeWait)
	}
	return p.otherToken.Add(placeWait)
}

func (p *pace) allowed() int64 { return max(p.allowance, p.least, p.floor, p.share) }

// add counts a write that has begun, or takes it off again.
func (p *pace) add(w *Write, sign int) {
	if w.endTurn != nil {
		p.held += int64(sign) * w.bytes
	} else if !w.began.IsZero() {
		p.unpaced += sign
	}
	p.peak = max(p.peak, p.held)
}

func (p *pace) advance(now time.Time, unread time.Duration, crowd bool) {
	if p.share = 0; crowd {
		p.share = crowdsShare * int64(p.unpaced) * leastCharge
	}
	if p.others.n > 0 {
		p.wait, p.othersAt = max(p.others.mean()+unread, time.Millisecond), now
		p.learn(now)
	} else if now.Sub(p.othersAt) >= placeWait { // All who write are paced, so no one is slowed.
		p.wait = p.quiet
	}
	if p.wait > 0 {
		ratio := tolerated * float64(p.quiet) / float64(p.wait)
		if ratio < 1 {
			p.allowance = min(p.allowance, p.peak)
		}
		p.allowance = min(int64(float64(p.allowed())*ratio), 2*p.peak)
	}
	p.peak, p.others = p.held, waits{}
}

// learn lets quiet rise only while no client can be the cause. One that is alone fills the queue unpaced.
func (p *pace) learn(now time.Time) {
	alone := !now.Before(p.aloneFrom())
	switch {
	case p.quiet == 0:
		p.quiet = p.wait
	case p.wait < p.quiet || p.peak == 0 && !alone:
		p.quiet = smooth(p.quiet, p.wait)
	case p.peak > 0 && p.allowance <= max(p.least, p.floor):
		// It can be given no less, so the store may really have slowed. But a flood's start looks the same.
		p.quiet = smooth(p.quiet, min(p.wait, p.quiet+p.quiet/4))
	}
	if p.peak == 0 && !alone {
		p.least = p.floor * int64(min(p.quiet, maxUsual)) / int64(burstTime/2)
	}
}
