package commit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A write waits out any failure of a peer that the promised 15 s allow. One that waits only for
	// its own table is answered within them, as is a change, since those land one at a time. On a
	// node that is cut off, all are answered within 5 s of the cut.
	writeDeadline   = 20 * time.Second
	blockedDeadline = 10 * time.Second
	cutOffGrace     = 1500 * time.Millisecond

	// patience is how long a holder may ignore what this node forwards, before this node claims
	// the turn. A holder that is dead has been evicted by then; this is for one that is useless.
	patience = 2500 * time.Millisecond
	// vacantPatience is the same for a turn that no one has claimed, however many successors come and go.
	vacantPatience = 1500 * time.Millisecond

	// manyAttempts of one origin in one pack and group are about 2,000 a second.
	manyAttempts = 8
)

// outbox is the attempts that this node took from its own clients, and where it sends them.
type outbox struct {
	*env
	// attempts is in order of serial number. The first one has no answer yet.
	attempts []*attempt
	open     int // how many of them have no answer

	// to is the node whose queue they go to. It is 0 if there are none and the turn is vacant.
	to    table.Incarnation
	moved time.Duration // when that last changed
	// unheard is when we first forwarded anything after that node's last word, or 0.
	unheard time.Duration
	// vacant is since when attempts have gone to successors that have not claimed, or 0.
	vacant time.Duration
	// served has the tables for which that node has lately answered relayed attempts that were slow.
	served map[table.ID]progress
}

// progress is when a table's last such answer came, and when the newest of those attempts had begun.
type progress struct{ heard, began time.Duration }

type attemptState uint8

const (
	// unexposed: the entry has been nowhere but in this machine's queue, so it cannot land.
	unexposed attemptState = iota
	// exposed: it has been in a lane, forwarded or swapped, so it may land without our hearing of it.
	exposed
	// answered: its client has been told. This is final.
	answered
)

type attempt struct {
	Entry
	state       attemptState
	began, sent time.Duration
	// blocked: a node has said, since it last moved, that it waits for its own table.
	blocked bool
	// leftToRelay: it has not been forwarded, since its uploader has relayed it.
	leftToRelay bool
}

// HasTimeLeft reports whether an entry is still worth submitting.
func (e *Entry) HasTimeLeft() bool { return e.Waited < writeDeadline-resendAfter }

func (o *outbox) add(e *Entry) *attempt {
	a := &attempt{Entry: *e, began: o.now}
	if e.InLane {
		a.state = exposed
	}
	o.insert(a)
	return a
}

func (o *outbox) insert(a *attempt) {
	at, found := o.search(a.Write.Attempt.Serial)
	if found {
		assert(o.attempts[at].state == answered, "an attempt is submitted again only after its result")
		o.attempts = slices.Delete(o.attempts, at, at+1)
	}
	o.attempts, o.open = slices.Insert(o.attempts, at, a), o.open+1
}

// remove takes out some of the attempts that have no answer, and returns them.
func (o *outbox) remove(which func(*attempt) bool) (removed []*attempt) {
	o.attempts = slices.DeleteFunc(o.attempts, func(a *attempt) bool {
		if a.state != answered && which(a) {
			removed = append(removed, a)
			return true
		}
		return a.state == answered
	})
	if o.open -= len(removed); o.open == 0 {
		o.unheard = 0
	}
	return removed
}

func (o *outbox) search(serial uint64) (at int, found bool) {
	return slices.BinarySearchFunc(o.attempts, serial, func(a *attempt, serial uint64) int { return cmp.Compare(a.Write.Attempt.Serial, serial) })
}

// direct says where attempts go from now on, and whether that node is only a successor.
// It reports whether that is a change.
func (o *outbox) direct(to table.Incarnation, vacant bool) bool {
	o.vacant = cmp.Or(o.vacant, o.now)
	if !vacant || o.open == 0 {
		o.vacant = 0
	}
	if to == o.to {
		return false
	}
	o.to, o.moved, o.unheard, o.served = to, o.now, 0, nil
	for _, a := range o.attempts {
		a.blocked = false
	}
	return true
}

// send returns the entries of those attempts that have no answer, and notes that they go to a node.
func (o *outbox) send(attempts []*attempt, to table.Incarnation) []Entry {
	entries := make([]Entry, 0, len(attempts))
	for _, a := range attempts {
		if a.state == answered {
			continue
		}
		entries, a.sent, a.leftToRelay = append(entries, a.Entry), o.now, false
		if o.moved-a.began > relaysKept { // Its relay went to an earlier holder, and is not sent again.
			entries[len(entries)-1].Relayed = false
		}
		if to != o.Self {
			a.state, o.unheard = exposed, cmp.Or(o.unheard, o.now)
		}
	}
	return entries
}

// leaveToRelays returns those of some new attempts that are to be forwarded at once. One that its uploader has relayed needs that only
// if the relay is lost. A few such cost the holder little, but all of a hot table's would double its work. Those go once they are overdue.
func (o *outbox) leaveToRelays(attempts []*attempt) (others []*attempt) {
	if len(attempts) < manyAttempts || o.vacant != 0 || o.Mode == Classic {
		return attempts
	}
	for i, a := range attempts {
		_, judged := o.overtaken.find(&a.Entry)
		if a.sent, a.leftToRelay = o.now, a.Relayed && i > 0 && !judged; !a.leftToRelay { // The first shows whether the holder answers.
			others = append(others, a)
		}
	}
	return others
}

func (o *outbox) leftToRelays() []*attempt {
	return slices.DeleteFunc(slices.Clone(o.attempts), func(a *attempt) bool { return !a.leftToRelay })
}

// expose notes that an attempt is in a swap of this node's.
func (o *outbox) expose(id table.Attempt) {
	if a := o.find(id); a != nil {
		a.state = exposed
	}
}

// find returns one of our own attempts, unless it has been answered.
func (o *outbox) find(id table.Attempt) *attempt {
	if id.Origin != o.Self {
		return nil
	}
	i, found := o.search(id.Serial)
	if !found || o.attempts[i].state == answered {
		return nil
	}
	return o.attempts[i]
}

// hear takes the results that a node has sent, which may be this one.
func (o *outbox) hear(from table.Incarnation, results []Result) {
	if from == o.to {
		o.unheard = 0
	}
	for _, r := range results {
		switch a := o.find(r.Attempt); {
		case a == nil && r.Attempt.Origin == o.Self:
			o.overtaken.keep(r)
		case a == nil || a.state == unexposed && from != o.Self:
		case r.Outcome == Blocked:
			a.blocked = true
		default:
			assert(r.Outcome != Landed || a.state == exposed, "only an exposed attempt lands")
			if from == o.to && a.Relayed && o.since(a.began) >= resendAfter/2 {
				o.noteServed(a)
			}
			o.answer(a, r)
		}
	}
}

func (o *outbox) noteServed(a *attempt) {
	if o.served == nil {
		o.served = map[table.ID]progress{}
	}
	o.served[a.Table] = progress{o.now, max(a.began, o.served[a.Table].began)}
}

// standsInLine reports whether the holder is working through a table's relays, and has yet to reach an attempt's.
// Nothing shows that this was lost, and a forward would only add to the work of a holder that is behind.
func (o *outbox) standsInLine(a *attempt) bool {
	p, served := o.served[a.Table]
	const overtaking = resendAfter / 2 // Packs become durable in about the order of their convoys.
	return served && a.Relayed && a.began+overtaking >= p.began && o.since(a.began) < patience
}

func (o *outbox) answer(a *attempt, r Result) {
	a.state, o.open, o.answers = answered, o.open-1, append(o.answers, r)
	for len(o.attempts) > 0 && o.attempts[0].state == answered {
		o.attempts[0], o.attempts = nil, o.attempts[1:]
	}
	if o.open == 0 {
		o.unheard = 0
	}
}

// giveUp answers the attempts that have waited too long, and returns them. Once this node is
// fenced, that includes all that cannot have landed.
func (o *outbox) giveUp() (ended []table.Attempt) {
	all := o.membership == cutOff && o.since(o.changed) >= cutOffGrace
	for _, a := range slices.Clone(o.attempts) {
		deadline, outcome := writeDeadline, Unknown
		if a.blocked || a.Change.Kind != table.Append {
			deadline = blockedDeadline
		}
		if a.state == unexposed {
			outcome = NotWritten
		}
		if a.state != answered && (all || o.since(a.began)+a.Waited >= deadline || o.membership == fenced && a.state == unexposed) {
			ended = append(ended, a.Write.Attempt)
			o.answer(a, Result{Attempt: a.Write.Attempt, Outcome: outcome})
		}
	}
	// One slow table must not make this node keep all that the others have finished since.
	o.attempts = slices.DeleteFunc(o.attempts, func(a *attempt) bool { return a.state == answered })
	return ended
}

// overdue returns the attempts to send again. The holder is more likely overloaded than the
// message lost, so repeats thin out.
func (o *outbox) overdue() (due []*attempt) {
	maps.DeleteFunc(o.served, func(_ table.ID, p progress) bool { return o.since(p.heard) >= resendAfter })
	for _, a := range o.attempts {
		if o.since(a.sent) >= min(max(resendAfter, a.sent-max(a.began, o.moved)), patience) && !o.standsInLine(a) {
			due = append(due, a)
		}
	}
	return due
}

// early counts the writes of streams that are blocked.
func (o *outbox) early() (n int) {
	for _, a := range o.attempts {
		if a.state != answered && a.blocked && a.Write.Name.Kind == table.ByStream {
			n++
		}
	}
	return n
}

// ignored reports whether this node should take the turn, since no one else is serving it.
// One that is less fit than this node gets no more than the least patience.
func (o *outbox) ignored(lessFit bool) bool {
	if o.open == 0 || o.to == o.Self {
		return false
	}
	// Each new holder gets as long as the oldest write had waited before it, so that a slow
	// catalog does not have the turn taken from one node after another.
	before := o.moved - max(o.attempts[0].began, o.changed)
	if lessFit {
		before = 0
	}
	return o.vacant != 0 && o.since(max(o.vacant, o.changed)) >= vacantPatience ||
		o.unheard != 0 && o.since(max(o.unheard, o.changed)) >= max(patience, before)
}
