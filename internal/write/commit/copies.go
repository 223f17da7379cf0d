package commit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// To make a table's next version, a holder needs its head, its root, and the name of every
// write in it. It keeps a copy of those, which may be behind, but is never wrong.
//
// A swap compares only the group's head. So the holder must know that each copy that it uses
// is the table as of that head, and then the catalog's one comparison is also an atomic check
// that no version forks and no write lands twice. Tables are loaded one by one as writes come,
// each together with the group's head. A copy is current if every swap since the one at which
// it was loaded has been applied to it, which holds for as long as this node sees them all.

const (
	maxLoadTables = 40 // what one catalog transaction can read
	maxLoads      = 4  // in flight for one group, not counting those of long tails
	maxLongLoads  = 8  // more would keep the catalog from answering swaps

	// A copy is kept for so long after its last use: briefly, unless this node has the turn.
	copyKept, holdersCopyKept = 30 * time.Second, 10 * time.Minute

	// A holder that fails to load the archived names goes on with its own, up to so many.
	maxRecentNames = 1 << 19
)

// copies is what this node knows of a group's tables.
type copies struct {
	*env
	group  table.Group
	tables map[table.ID]*tableCopy
	swept  time.Duration

	// head is the newest that this node has seen. It has seen every swap above unbroken too.
	head     table.GroupHead
	unbroken uint64
	// highest is the last ticket of any table that it has loaded. One that has come from another group may have a higher one than head.
	highest table.Ticket
	// known is the highest sequence number that it has heard of.
	known uint64
	// opened is as table.Swap.Lane, and revision is the catalog's at the last swap of any group, as far as this node knows.
	opened, revision int64
	// swapping keeps head still while a swap that builds on it may land.
	swapping bool
	// readEpoch was read together with a head that is no newer than known. So a write that is in
	// no current copy, and whose epoch was closed by then, never lands.
	readEpoch table.Epoch

	// Requests to the catalog are stamped in order, and the answer to each shows the group's head.
	// checked is the highest stamp that has been answered, so a current copy is no older than the
	// moment at which that request was sent. No copy is current until that is at least needed.
	stamp, checked, needed uint64

	batch            []table.TailAfter // for the next load
	loads, longLoads int
	// loadsAsked is since when loads have gone unanswered, or 0.
	loadsAsked time.Duration
	restUntil  time.Duration // holds back checks after a load has failed
}

// tableCopy is this node's copy of one table.
type tableCopy struct {
	id    table.ID
	head  table.Head
	root  table.Root
	index index
	used  time.Duration

	// These are of the head's record. anchor, unless it is 0, is the revision whose stamp makes the head outlive the catalog.
	kind   table.Kind
	madeIn table.Epoch
	cursor table.Cursor
	anchor int64
	// kept says that the store keeps the head by itself, as the load with the stamp keptAsOf found.
	kept     bool
	keptAsOf uint64
	// passed is the last convoy that this node has disbanded, or has found empty.
	passed table.Cursor
	empty  emptyRun
	// These are for placeholders. patience is that of the last relay.
	standIn             standIn
	busyUntil, patience time.Duration

	// The copy is the table as of the group's swap asOf, or a later one, if it is valid. It is of no use
	// if that is below missed, which is the newest swap that it should have been given and could not.
	valid        bool
	asOf, missed uint64

	loading, loadingNames bool // exactly one answer is on its way
	long                  bool // its tail must be loaded apart
	unreadable            bool // the last load was answered without it
	// restUntil holds back requests for this table after one has failed. It is 0 after a success.
	restUntil time.Duration

	// convoysPassed is the latest times among its convoys that have landed.
	convoysPassed passage
}

func (c *copies) get(id table.ID) *tableCopy {
	t := c.tables[id]
	if t == nil {
		t = &tableCopy{id: id}
		c.tables[id] = t
	}
	t.used = c.now
	return t
}

// follows reports whether the copy has had every swap from its load up to the group's head.
func (c *copies) follows(t *tableCopy) bool { return t.valid && t.asOf >= max(c.unbroken, t.missed) }

// current reports whether the copy is the table as of the group's head, and no newer head is known.
func (c *copies) current(t *tableCopy) bool {
	return c.follows(t) && c.known <= c.head.Sequence && c.checked >= c.needed
}

// usable reports whether a table's entries can be judged. An erased table has no names to wait for.
func (c *copies) usable(t *tableCopy) bool {
	return c.current(t) && (t.index.complete() || t.root.Erased)
}

// troubled reports whether a table's entries wait for something that concerns it alone.
func (t *tableCopy) troubled() bool { return t.restUntil != 0 || !t.index.complete() }

// doubt says that there may have been swaps that no one will tell this node of. Safety does not
// need it: it keeps an entry from waiting for something that has already happened.
func (c *copies) doubt() { c.needed = c.stamp + 1 }

// want asks for whatever a table's copy lacks. sendLoad must follow.
func (c *copies) want(t *tableCopy) {
	if c.now < t.restUntil {
		return
	}
	// Only with the names that a checkpoint has archived can the copy forget its own.
	if t.root.Manifest != t.index.olderRoot.Manifest && !t.loadingNames {
		t.loadingNames = true
		c.emit(LoadNames{Group: c.group, Table: t.id, Root: t.root, Urgent: !t.index.complete()})
	}
	// While a swap is in flight, a newer head may just be that swap's.
	if t.loading || c.current(t) || c.swapping && c.follows(t) || !t.long && c.loads >= maxLoads {
		return
	}
	if t.long && c.longLoads >= maxLongLoads {
		return
	}
	t.loading = true
	asked := table.TailAfter{Table: t.id, Version: t.head.Version}
	if t.long { // It goes apart, so that no other table waits for it.
		c.emit(Load{Group: c.group, Stamp: c.nextStamp(), Tables: []table.TailAfter{asked}, Whole: true})
		c.longLoads++
		return
	}
	c.batch = append(c.batch, asked)
	if len(c.batch) == maxLoadTables {
		c.sendLoad(false)
	}
}

// sendLoad sends the load that want has put together. With check, it sees to it that some request
// is on its way that will show the group's head.
func (c *copies) sendLoad(check bool) {
	if len(c.batch) == 0 && (!check || c.loads > 0 || c.swapping || c.now < c.restUntil) {
		return
	}
	if c.loadsAsked == 0 {
		c.loadsAsked = c.now
	}
	c.emit(Load{Group: c.group, Stamp: c.nextStamp(), Tables: c.batch})
	c.batch, c.loads = nil, c.loads+1
}

func (c *copies) nextStamp() uint64 {
	c.stamp++
	return c.stamp
}

func (c *copies) onLoaded(e *Loaded) {
	if e.Load.Whole {
		c.longLoads--
	} else {
		c.onLoadEnded(e.Failed)
	}
	if e.Failed = e.Failed || e.Groups != c.view.Groups; e.Failed { // See regroup.go.
		c.restUntil = c.now + member.TickInterval
	} else {
		c.observe(e.Head, e.Load.Stamp)
		c.opened, c.revision = max(c.opened, e.Lane), max(c.revision, e.LastSwap)
	}
	for _, asked := range e.Load.Tables {
		t := c.tables[asked.Table]
		assert(t.loading, "a load is answered once")
		t.loading = false
		i := slices.IndexFunc(e.Tables, func(s table.Snapshot) bool { return s.ID == t.id })
		t.unreadable = !e.Failed && i < 0 && !slices.Contains(e.TooLong, t.id)
		switch {
		case e.Failed || t.unreadable:
			t.restUntil = c.now + member.TickInterval
		case i < 0:
			t.long, t.restUntil = true, 0
		default:
			t.adopt(&e.Tables[i], e.indexes[t.id])
			t.kept, t.keptAsOf = slices.Contains(e.Kept, t.id) && t.head == e.Tables[i].Head, e.Load.Stamp
			t.valid, t.asOf, t.long, t.restUntil = true, e.Head.Sequence, false, 0
			if c.highest.Less(t.head.Ticket) {
				c.highest = t.head.Ticket
			}
			c.readEpoch = max(c.readEpoch, e.Tables[i].Epoch)
			c.epoch = max(c.epoch, c.readEpoch)
		}
	}
}

// onLoadEnded keeps the clock running through loads that time out. One that fails at once says
// something else than that this node is stuck, and no eviction would help.
func (c *copies) onLoadEnded(failed bool) {
	c.loads--
	switch {
	case failed && c.age(c.loadsAsked) >= member.StuckAfter:
	case c.loads > 0:
		c.loadsAsked = c.now
	default:
		c.loadsAsked = 0
	}
}

// observe takes the head that the answer to a request has shown. If there have been swaps that this
// node did not see, no older copy can be used any more.
func (c *copies) observe(h table.GroupHead, stamp uint64) {
	c.known, c.checked = max(c.known, h.Sequence), max(c.checked, stamp)
	if h.Sequence > c.head.Sequence && !c.swapping {
		c.head, c.unbroken = h, h.Sequence
	}
}

// apply takes the swap after the group's head, which is known to have landed by a revision.
func (c *copies) apply(s *table.Swap, revision int64) {
	assert(s.Parent == c.head, "swaps are applied in order")
	c.head = s.Head()
	c.known = max(c.known, c.head.Sequence)
	for _, v := range s.Versions {
		if t := c.tables[v.Table]; t != nil && !t.advance(v.Record, revision) {
			t.missed = c.head.Sequence // A load in flight may have been served before this swap.
		}
	}
}

// adopt takes a snapshot whose tail reaches back to the copy's head, or else is whole.
// x is its index, or nil.
func (t *tableCopy) adopt(s *table.Snapshot, x *index) {
	if t.root.Schema == nil || s.Root.Through > t.head.Version || s.Root.Erased && s.Head.Version == 0 {
		if x == nil {
			x = indexOf(s)
		}
		t.head, t.root, t.index, t.empty = s.Head, s.Root, *x, emptyRun{}
		if t.anchor = s.Changed; len(s.Tail) > 0 {
			t.noteHead(&s.Tail[len(s.Tail)-1], s.Changed)
		}
	}
	for i := range s.Tail {
		t.advance(&s.Tail[i], s.Changed)
	}
	assert(t.head.Version >= s.Head.Version, "a load leaves no gap")
}

// advance applies a record that is known to have landed by a revision, if it is the next one. It reports whether
// the copy then has that record.
func (t *tableCopy) advance(r *table.Record, revision int64) bool {
	if t.root.Schema != nil && r.Version == t.head.Version+1 {
		t.head = r.Head()
		t.noteHead(r, revision)
		if root, err := t.root.Apply(r.Change); err == nil {
			t.root = root
		}
		t.index.remember(r)
	}
	return t.head.Version >= r.Version
}

// noteHead takes the head's record. If that has been restored, its anchor may count in another catalog's revisions.
func (t *tableCopy) noteHead(r *table.Record, revision int64) {
	t.kind, t.madeIn, t.cursor, t.anchor = r.Kind, r.MadeIn, r.Cursor, min(cmp.Or(r.Anchor, revision), revision)
	t.kept, t.empty = false, emptyRun{}
}

func (c *copies) onNamesLoaded(e NamesLoaded) {
	t := c.tables[e.Table]
	t.loadingNames, t.restUntil = false, 0
	t.index.streams.most = tuning.GrownFor(c.view.Memory, maxStreamEnds)
	if e.Names != nil {
		t.index.adoptOlder(e.Root, e.Names)
		return
	}
	// Someone else's checkpoint may have replaced the manifest, which was then deleted.
	t.restUntil, t.valid = c.now+member.TickInterval, t.valid && t.index.complete()
	if t.index.recent.len() >= maxRecentNames {
		t.index.forget(t.root.Through)
	}
}

// tick forgets the copies that are no longer used, and a failed load that no one has sent again.
func (c *copies) tick(holder bool) {
	if c.loads == 0 && c.now >= c.restUntil {
		c.loadsAsked = 0
	}
	if c.since(c.swept) < copyKept {
		return
	}
	c.swept = c.now
	kept := copyKept
	if holder {
		kept = holdersCopyKept
	}
	maps.DeleteFunc(c.tables, func(_ table.ID, t *tableCopy) bool { return !t.loading && !t.loadingNames && c.since(t.used) >= kept })
}
