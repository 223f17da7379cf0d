// Package turn is Ricart-Agrawala mutual exclusion for one group of tables, as a pure state
// machine: calls come in, messages go out, and there is no clock and no I/O.
//
// A node that wants the turn sends a claim with a ticket to every peer. A peer
// acknowledges at once, unless its own ticket is lower or it is in the middle of a swap;
// then it defers the acknowledgment until it releases. A node holds the turn while it
// has an acknowledgment of its ticket from every peer in its view.
//
// Of any two nodes in each other's view, only one can hold the other's acknowledgment of
// a ticket that is still in use, and nothing in that argument needs messages to arrive
// once or in order. It also covers a joiner whose first ticket is lower than one granted
// before it was known: the holder now lacks the joiner's acknowledgment, so it no longer
// holds, and the two tickets are compared like any others.
package turn

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Send is a message for a peer: a claim with our ticket, or an acknowledgment of theirs.
type Send struct {
	To     table.Incarnation
	Ack    bool
	Ticket table.Ticket
}

// Line is one node's view of the line for one table's turn.
type Line struct {
	self    table.Incarnation
	counter uint64       // at least that of every ticket seen
	last    table.Ticket // the highest ticket claimed, by anyone
	// own is this node's claims, lowest first. There are two while a holder renews.
	own      []claim
	deferred []table.Ticket
	swapping bool
}

type claim struct {
	ticket  table.Ticket
	missing []table.Incarnation // the peers that have not acknowledged it
}

// NewLine returns the line as a node that has heard nothing yet sees it.
func NewLine(self table.Incarnation) Line { return Line{self: self} }

// Reset forgets every claim, as a node does that has been fenced.
func (l *Line) Reset() { *l = NewLine(l.self) }

// Claim takes a ticket above every one seen and asks the peers for the turn. Called by a
// holder it renews: the old ticket stays in use until the new one is acknowledged.
func (l *Line) Claim(peers []table.Incarnation) []Send {
	assert(len(l.own) < 2, "a node has one claim, and a second only to renew it")
	l.counter++
	l.last = table.Ticket{Counter: l.counter, Incarnation: l.self}
	c := claim{ticket: l.last, missing: slices.Clone(peers)}
	l.own = append(l.own, c)
	return append(c.ask(nil, peers), l.settle()...)
}

// OnClaim takes a peer's claim. The peer must be in this node's view.
func (l *Line) OnClaim(t table.Ticket) []Send {
	assert(t.Incarnation != l.self, "no one else uses this node's tickets")
	l.Observe(t)
	if l.last.Less(t) {
		l.last = t
	}
	if !slices.Contains(l.deferred, t) {
		l.deferred = append(l.deferred, t)
	}
	return l.settle()
}

// OnAck takes a peer's acknowledgment. One for a ticket no longer in use changes nothing.
func (l *Line) OnAck(from table.Incarnation, t table.Ticket) []Send {
	for i := range l.own {
		if c := &l.own[i]; c.ticket == t {
			if at := slices.Index(c.missing, from); at >= 0 {
				c.missing = slices.Delete(c.missing, at, at+1)
			}
		}
	}
	return l.settle()
}

// OnView takes a change of view. Only the catalog's word that a peer is fenced excuses
// its acknowledgment; and a peer that joined is asked even for a turn already held.
func (l *Line) OnView(joined, fenced []table.Incarnation) []Send {
	isFenced := func(p table.Incarnation) bool { return slices.Contains(fenced, p) }
	l.deferred = slices.DeleteFunc(l.deferred, func(t table.Ticket) bool { return isFenced(t.Incarnation) })
	var out []Send
	for i := range l.own {
		c := &l.own[i]
		c.missing = append(slices.DeleteFunc(c.missing, isFenced), joined...)
		out = c.ask(out, joined)
	}
	return append(out, l.settle()...)
}

// Observe makes later tickets higher than t, which was found in the table's head.
func (l *Line) Observe(t table.Ticket) { l.counter = max(l.counter, t.Counter) }

// Resend repeats the claims that are still unanswered.
func (l *Line) Resend() []Send {
	var out []Send
	for _, c := range l.own {
		out = c.ask(out, c.missing)
	}
	return out
}

// BeginSwap defers every claim, whatever its ticket, until EndSwap.
func (l *Line) BeginSwap() {
	assert(!l.Held().IsZero() && !l.swapping, "a node swaps only in its turn, and one swap at a time")
	l.swapping = true
}

// EndSwap ends what BeginSwap began. The turn is kept.
func (l *Line) EndSwap() []Send {
	assert(l.swapping, "only a swap that has begun ends")
	l.swapping = false
	return l.settle()
}

// Release gives up the turn. It must be held, with no swap in flight.
func (l *Line) Release() []Send {
	assert(!l.Held().IsZero() && !l.swapping, "only a holder with no swap in flight releases")
	l.own = slices.Delete(l.own, 0, 1)
	return l.settle()
}

// settle moves to a renewed ticket once it is granted, and acknowledges every claim
// that there is no more reason to defer. Every change of state ends here, so no
// acknowledgment can be lost between deferring and releasing.
func (l *Line) settle() []Send {
	if l.swapping {
		return nil
	}
	if len(l.own) > 1 && len(l.own[1].missing) == 0 {
		l.own = slices.Delete(l.own, 0, 1)
	}
	var out []Send
	l.deferred = slices.DeleteFunc(l.deferred, func(t table.Ticket) bool {
		if len(l.own) > 0 && l.own[0].ticket.Less(t) {
			return false
		}
		assert(t.Counter <= l.counter, "a later claim of this node's is above every ticket that it has acknowledged")
		out = append(out, Send{To: t.Incarnation, Ack: true, Ticket: t})
		return true
	})
	return out
}

func (c claim) ask(out []Send, peers []table.Incarnation) []Send {
	for _, p := range peers {
		out = append(out, Send{To: p, Ticket: c.ticket})
	}
	return out
}

// Held returns the ticket under which this node holds the turn, or else the zero ticket.
func (l *Line) Held() table.Ticket {
	if len(l.own) == 0 || len(l.own[0].missing) > 0 {
		return table.Ticket{}
	}
	return l.own[0].ticket
}

// Last returns the highest ticket claimed. Its owner is at the end of the line.
func (l *Line) Last() table.Ticket { return l.last }

// Claims returns how many claims of its own this node has, granted or not.
func (l *Line) Claims() int { return len(l.own) }

// Deferred returns the peers' tickets that wait for this node. The caller must not keep it.
func (l *Line) Deferred() []table.Ticket { return l.deferred }

// Missing returns the peers whose acknowledgment the oldest waiting claim still needs.
// The caller must not keep it.
func (l *Line) Missing() []table.Incarnation {
	for _, c := range l.own {
		if len(c.missing) > 0 {
			return c.missing
		}
	}
	return nil
}

// assert stops the node at the cause of a bug, before it can turn into a wrong answer.
func assert(holds bool, invariant string) {
	if !holds {
		panic("turn: broken invariant: " + invariant)
	}
}
