package commit

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// maxQueued bounds a group's queue. What does not fit is dropped, and its origin forwards it again.
// Stranded writes have as much room again, apart from the others. Otherwise they could keep out the very writes that they wait for.
const maxQueued = 1 << 17

// wokenPerTick is how many of a table's parked entries are judged again for each tick. If it has more, that is done less often.
const wokenPerTick = 8192

// hasRoom is the one rule by which tables share anything bounded: a table may have as much as is
// still free. One table alone gets half, and however many are greedy there is some left for another.
func hasRoom(own, total, limit int) bool { return own < limit-total }

// queue is the entries that wait for this node's next swap. Dropping one is always safe.
type queue struct {
	// entries has them all, those in flight included.
	entries byAttempt
	tables  map[table.ID]*tableQueue
	// order is the tables, those that have waited longest first.
	order []*tableQueue
	// None of the entries arrived before since.
	since time.Duration
	// stranded is how many of the entries are.
	stranded int
}

// tableQueue is one table's part of the queue. Its lists may also have entries that were dropped.
type tableQueue struct {
	id             table.ID
	size, stranded int
	ready, parked  []*waiting
	// slept is how many ticks ago its parked entries were woken.
	slept int
	// early is the parked writes of streams, by name, so that one that overtook the write before it
	// still gets into the same version.
	early map[table.Name]*waiting
	// convoys are in their lanes' order.
	convoys []*convoy
	// placeDue, unless it is 0, is until when its removals wait for the placeholder that has been asked for.
	placeDue time.Duration
}

type waitingState uint8

const (
	// ready: it is in its table's list of that name, and the next draft judges it.
	ready waitingState = iota
	// parked: likewise, but it is judged again only at the next tick or load, or behind its stream's write before it.
	parked
	// riding: it is in no list, and is judged with its convoy.
	riding
	// lookingUp: it is in no list, until the store has been asked about its name.
	lookingUp
	// swapping: it is in no list, but in a draft or in the swap in flight.
	swapping
	// dropped: it is not in the queue. This is final.
	dropped
)

// waiting is an entry in the queue.
type waiting struct {
	state   waitingState
	hash    uint32 // see nameHash
	arrived time.Duration
	// lookedUp is when the store last answered about its name, or 0.
	lookedUp time.Duration
	// stamp is that of the last request that went to the catalog before it arrived. See copies.checked.
	stamp uint64
	// blocked says that it was last found to wait for its own table.
	blocked bool
	// stranded says that it has been found to wait for an earlier write of its stream, which only its client can bring.
	stranded bool
	// own and end say what is known of its name, and of its stream's end.
	own, end  archived
	convoy    *convoy  // or nil
	sameChain *waiting // see byAttempt
	terms
}

// terms is what a holder needs of an Entry, whose fields these are. It takes under half the room, of which a hot table's holder fills 100,000 a second.
type terms struct {
	Table             table.ID
	Write             table.Write
	Epoch, Began      table.Epoch
	Generation        uint64
	LastField, Fields table.FieldID
	ResumesBefore     uint64
	Inquiry, Relayed  bool
	*rareTerms
}

// rareTerms are the same for nearly all entries, which share plainAppend. Nothing may change that.
type rareTerms struct {
	Change        table.Change
	Parts         []table.Write
	ByConditions  bool
	SearchedBelow table.RowID
	Hold          time.Duration
}

var plainAppend = &rareTerms{Change: table.Change{Kind: table.Append}}

func (e *Entry) terms() terms {
	t := terms{e.Table, e.Write, e.Epoch, e.Began, e.Generation, e.LastField, e.Fields, e.ResumesBefore, e.Inquiry, e.Relayed, plainAppend}
	if e.Change.Kind != table.Append || len(e.Parts) > 0 || e.Change.By != "" || e.ByConditions {
		t.rareTerms = &rareTerms{e.Change, e.Parts, e.ByConditions, e.SearchedBelow, e.Hold}
	}
	return t
}

func (w *waiting) nameHash() uint32 {
	if w.hash == 0 {
		w.hash = hashOf(w.Write.Name)
	}
	return w.hash
}

// about returns what is known of the entry's own name, or else of its stream's end.
func (w *waiting) about(name table.Name) *archived {
	if name == w.Write.Name {
		return &w.own
	}
	return &w.end
}

// add reports whether there was room. A change always finds some: a checkpoint is what a full table needs most.
func (q *queue) add(w *waiting) bool {
	t := q.tables[w.Table]
	if t == nil {
		t = &tableQueue{id: w.Table}
		q.tables[w.Table], q.order = t, append(q.order, t)
	}
	if lengthensTail(&w.Change, w.Inquiry) && !hasRoom(t.size-t.stranded, q.entries.len()-q.stranded, maxQueued) {
		return false
	}
	q.entries.add(w)
	if t.size++; w.state == ready {
		t.ready = append(t.ready, w)
	}
	return true
}

// strand moves an entry to the room of the stranded ones, and reports whether it found a place there.
func (q *queue) strand(w *waiting) bool {
	if t := q.tables[w.Table]; !w.stranded && hasRoom(t.stranded, q.stranded, maxQueued) {
		w.stranded, t.stranded, q.stranded = true, t.stranded+1, q.stranded+1
	}
	return w.stranded
}

// after returns the parked write that follows w in its stream, or nil.
func (t *tableQueue) after(w *waiting) *waiting {
	if w.Write.Name.Kind != table.ByStream {
		return nil
	}
	if next := t.early[table.StreamName(w.Write.Name.Key, w.Write.End())]; next != nil && next.state == parked {
		return next
	}
	return nil
}

func (t *tableQueue) park(w *waiting) {
	w.state, w.blocked, t.parked = parked, true, append(t.parked, w)
	if w.Write.Name.Kind == table.ByStream {
		if t.early == nil {
			t.early = map[table.Name]*waiting{}
		}
		t.early[w.Write.Name] = w
	}
}

// restore takes back an entry that was in no list.
func (q *queue) restore(w *waiting) {
	assert(w.state == lookingUp || w.state == swapping, "an entry is in one list at most")
	if t := q.tables[w.Table]; w.convoy == nil {
		w.state, t.ready = ready, append(t.ready, w)
	} else {
		w.state = riding
	}
}

func (q *queue) drop(w *waiting) {
	w.state = dropped
	q.entries.remove(w)
	t := q.tables[w.Table]
	if t.size--; w.stranded {
		t.stranded, q.stranded = t.stranded-1, q.stranded-1
	}
}

// cancel drops an entry, unless it is too late for that.
func (q *queue) cancel(id table.Attempt) {
	if w := q.entries.get(id); w != nil && w.state != swapping {
		q.drop(w)
	}
}

// cancelUpTo cancels all that arrived no later than a time.
func (q *queue) cancelUpTo(arrived, now time.Duration) {
	if q.since <= arrived {
		q.since = now
		for w := range q.entries.all() {
			if w.arrived <= arrived && w.state != swapping {
				q.drop(w)
			} else {
				q.since = min(q.since, w.arrived)
			}
		}
	}
	q.tidy()
}

// tidy forgets the tables that have no entries.
func (q *queue) tidy() {
	q.order = slices.DeleteFunc(q.order, func(t *tableQueue) bool {
		if t.size == 0 {
			delete(q.tables, t.id)
		}
		return t.size == 0
	})
}

// tick wakes the parked entries that are due.
func (q *queue) tick() {
	for _, t := range q.order {
		if t.slept++; t.slept*wokenPerTick >= min(len(t.parked), maxQueued) { // The list may grow faster than that.
			q.wake(t.id)
		}
	}
}

// wake has a table's parked entries judged again. Only a tick or a load of that table does so, and
// so what they cost does not grow with the rate of swaps, or with other tables' loads.
func (q *queue) wake(id table.ID) {
	t := q.tables[id]
	if t == nil {
		return
	}
	woken := slices.DeleteFunc(t.parked, func(w *waiting) bool { return w.state != parked })
	for _, w := range woken {
		w.state = ready
	}
	t.ready, t.parked, t.early, t.slept = append(woken, t.ready...), nil, nil, 0
	t.ready = slices.DeleteFunc(t.ready, func(w *waiting) bool { return w.state != ready })
}
