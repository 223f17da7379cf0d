package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A swap stays within etcd's default limit of 1.5 MiB, and within what package catalog can nest in one transaction.
const (
	maxSwapOperations = 500
	maxSwapBytes      = 768 << 10
	// bytesPerItem is what a write takes in a record at most, besides its name and its pack's key.
	bytesPerItem = 80
)

// version is the entries that go into one version of a table.
type version struct {
	table   *tableCopy
	change  table.Change
	entries []*waiting
	convoy  *convoy // if it is foreseen, or takes the place of that placeholder
	// oldest is then the earliest epoch and revision among the packs that a replay needs for it.
	oldest table.Position
	// before is 0 unless it takes a placeholder's place. See standIn.
	before int64
	// anchor is that of its entries' results, once it has landed.
	anchor int64
}

func appendTo(t *tableCopy) version {
	return version{table: t, change: table.Change{Kind: table.Append}}
}

// draft chooses what goes into one swap. An entry or a table that has to wait holds up no other.
//
// The catalog may refuse a change of a table's name, and that must cost no other entry its swap. So a
// draft that is naming takes one such change and nothing else, and any other draft takes none.
type draft struct {
	queue   *queue
	copies  *copies
	lookups *lookups
	holds   holds
	maySwap bool
	naming  bool
	// afterFull says that the last draft was full, and crowded that several were. manyVersions says that the last was full of operations.
	afterFull, crowded, manyVersions bool
	// relayWait is how long an entry waits for the relay that it has overtaken.
	relayWait time.Duration
	// ahead has the versions of the swaps in flight, if it is to be sent behind some.
	ahead map[table.ID]ahead

	versions []version
	results  []Result
	voided   []voided
	// passedOver: an entry waits for a draft of the other sort. unchecked: one waits for the group's head to be read.
	passedOver, unchecked bool
	// again, unless it is 0, is when an entry that waits for a convoy stops doing so.
	again time.Duration

	operations, bytes, entries int
	// seen is how many entries it has looked at.
	seen int
	// These are of the table at hand: the names that are in the swap, and the versions after its removals.
	names          *nameSet
	foreseen       []version
	writes, change version
	// after is its last record in flight, or nil.
	after *table.Record
	// place has its placeholder, if the convoys have got that far.
	place version
	// outdated is its removals that wait for a hold, and go back to their origins once they have one.
	outdated []*waiting
}

func (d *draft) full() bool {
	return d.operations >= maxSwapOperations || d.bytes >= d.copies.SwapBytes || d.naming && d.operations > 0
}

// fill goes through the tables in order. Those that it does not reach go first next time.
func (d *draft) fill() {
	order, reached := d.queue.order, 0
	for ; reached < len(order) && !d.full(); reached++ {
		if q := order[reached]; len(q.ready)+len(q.convoys) > 0 {
			d.fillFrom(q, d.copies.get(q.id))
		}
	}
	if reached < len(order) {
		d.queue.order = slices.Concat(order[reached:], order[:reached])
	}
}

// fillFrom makes a version of each of a table's removals and convoys, one of its other writes, and then one of a change.
// The change lands last, because the others were judged against the root from before it.
func (d *draft) fillFrom(q *tableQueue, t *tableCopy) {
	if !d.copies.usable(t) {
		return
	}
	j := &judge{env: d.copies.env, tableCopy: t, readEpoch: d.copies.readEpoch}
	d.names.clear()
	d.outdated, d.foreseen, d.writes, d.change = nil, d.foreseen[:0], appendTo(t), version{table: t}
	d.place = version{}
	if !d.resume(q, j) {
		return
	}
	d.fillFromConvoys(q, j)
	reached := 0
	for ; reached < len(q.ready) && !d.full(); reached++ {
		w := q.ready[reached]
		for next := w.state == ready; next && !d.full() && d.consider(q, j, w); next = w != nil {
			w = q.after(w)
		}
	}
	// Those that it has not reached are not touched, since each would be a cache miss.
	kept := slices.DeleteFunc(q.ready[:reached], func(w *waiting) bool { return w.state != ready })
	q.ready, d.seen = slices.Delete(q.ready, len(kept), reached), d.seen+reached
	if d.maySwap && q.placeDue <= j.now {
		q.placeDue = 0
	}
	// A classic turn is kept for one table's hold at a time, or holds that overlap could keep it for ever.
	if len(d.outdated) > 0 && d.maySwap && d.holds[t.id] == nil && (j.Mode == Shared || len(d.holds) == 0) {
		d.holds.begin(d.outdated)
		d.unchecked = true // The answer to this swap, or else to a check, brings the draft that sends them back.
	}
	for _, v := range append(d.foreseen, d.writes, d.change) {
		if len(v.entries) > 0 {
			d.versions = append(d.versions, v)
		}
	}
}

// consider acts on the ruling about an entry, and reports whether that has put it into the swap.
func (d *draft) consider(q *tableQueue, j *judge, w *waiting) bool {
	if w.namesTable() != d.naming {
		d.passedOver = true
		return false
	}
	if d.names.has(w) {
		return false // The next draft finds that it is a repeat.
	}
	if d.maySwap && d.holds.keepsBack(w) || d.awaitsPlace(q, j, w) {
		return false
	}
	switch r := j.rule(w); {
	case r.action == admit:
		awaitsRelay := w.Relayed && d.waitUntil(w.arrived+d.relayWait)
		return d.maySwap && !awaitsRelay && d.add(j, w, r.change)
	case w.state == parked:
	case r.action == postpone:
	case r.outcome == Outdated && w.Hold > 0 && !d.holds.isFor(w):
		d.outdated = append(d.outdated, w)
	case r.action == lookUp:
		d.lookups.add(w, r.name, &j.index)
	case r.action == reload:
		j.valid = false
	case d.copies.checked <= w.stamp:
		// A swap proves that the copy was current. For any other ruling that is still to be shown: a
		// holder may have been replaced without knowing it. The answer to the next swap does, at no cost.
		d.unchecked = true
	case r.outOfOrder && !d.queue.strand(w): // Its origin forwards it again.
		d.results = append(d.results, Result{Attempt: w.Write.Attempt, Outcome: Blocked})
		d.queue.drop(w)
	case r.action == block:
		q.park(w)
	default:
		result := Result{Attempt: w.Write.Attempt, Outcome: r.outcome, Version: r.version}
		if r.replay == skippedAlways { // Its reason is in the table's head.
			result.Anchor = j.forAppends(j.anchor)
		}
		d.results = append(d.results, result)
		d.queue.drop(w)
		if r.outcome != Outdated {
			d.holds.release(w)
		}
	}
	return false
}

func (d *draft) add(j *judge, w *waiting, removal *table.Change) bool {
	switch {
	case removal != nil:
		d.versions = append(d.versions, version{table: j.tableCopy, change: *removal, entries: []*waiting{w}})
		d.takePlace(j, &d.versions[len(d.versions)-1])
		d.operations, d.bytes = d.operations+1, d.bytes+removalBytes(removal.Removal)+len(removal.Removal.Marker)
	case w.Change.Kind == table.Append:
		n := len(d.writes.entries)
		if n == 0 {
			d.operations++
		}
		if n == 0 || d.writes.entries[n-1].Write.File.Object != w.Write.File.Object {
			d.bytes += len(w.Write.File.Object)
		}
		d.writes.entries = append(d.writes.entries, w)
	case d.change.change.Kind == 0: // A swap has one for each table, be it foreseen or not.
		d.change.change, d.change.entries, d.operations = w.Change, []*waiting{w}, d.operations+2
		d.bytes += j.root.Size() + w.Change.Edit.Size() + w.Change.FieldsSize()
	default:
		return false
	}
	d.names.add(w)
	w.state, d.bytes = swapping, d.bytes+bytesPerItem+len(w.Write.Name.Key)+len(w.Change.By)
	d.bytes += table.PartsSize(w.Parts) + len(w.Write.Truncation)
	w.blocked, d.entries = false, d.entries+1
	j.note(w)
	return true
}

// record returns the version's record. base says when and by whom it is made.
func (v *version) record(parent table.Head, base table.Record) *table.Record {
	r := &base
	r.Kind, r.Change, r.Writes = v.change.Kind, v.change, make([]table.Write, 0, len(v.entries))
	for _, w := range v.entries {
		r.Writes, r.Epoch = append(append(r.Writes, w.Write), w.Parts...), max(r.Epoch, w.Epoch)
	}
	r.Follow(parent)
	if r.Kind == table.SetRetention && !r.Change.Retention.IsZero() {
		// Only here is it known which rows come before the rule.
		for _, content := range table.Contents {
			r.Change.Retention.NextRow[content] = parent.Of(content).NextRow
		}
	}
	return r
}

// swap returns the transaction that makes the draft's versions.
func (d *draft) swap(ticket table.Ticket) *table.Swap {
	c := d.copies
	s := &table.Swap{
		Group: c.group, View: c.view.ID, Parent: c.head, Ticket: ticket, Lane: c.opened,
		Versions: make([]table.Version, len(d.versions)), Oldest: d.versions[0].entries[0].Epoch,
	}
	for i, v := range d.versions {
		parent, cursor, anchor := v.table.head, v.table.cursor.Or(table.Cursor{Lane: c.lane()}), v.table.anchor
		afterAppend := v.table.kind == table.Append
		before := d.ahead[v.table.id].last
		if i > 0 && d.versions[i-1].table == v.table {
			before = s.Versions[i-1].Record
		}
		if before != nil {
			parent, cursor, anchor = before.Head(), before.Cursor, before.Anchor // After an anchor, the swap's other versions are anchors too.
			afterAppend = before.Kind == table.Append
		}
		base := table.Record{Time: c.wall, Ticket: ticket, Node: c.Name, Epoch: c.epoch, Future: c.view.Format.Future()}
		switch {
		case v.convoy != nil:
			if v.before != 0 {
				anchor = 0
			}
			reach := v.oldest.Revision + table.ReplayReach(c.Groups)
			base.Time, base.Cursor, base.Anchor, s.Reach = v.convoy.time, v.convoy.cursor, anchor, min(cmp.Or(s.Reach, reach), reach)
			// A holder that was paused may be epochs behind. The swap checks that the pack's is open, so a checkpoint's then is too.
			base.MadeIn = max(c.epoch, v.oldest.Epoch)
			if s.Oldest = min(s.Oldest, v.oldest.Epoch); v.table.kind == table.Checkpoint && !v.table.kept {
				s.Oldest = min(s.Oldest, v.table.madeIn)
			}
		default:
			base.Cursor, base.MadeIn = cursor.Or(v.table.passed), c.epoch
		}
		r := v.record(parent, base)
		for _, w := range v.entries {
			s.Oldest = min(s.Oldest, w.Epoch)
		}
		s.Versions[i] = table.Version{Table: v.table.id, Record: r, AfterAppend: afterAppend}
		if r.Kind != table.Append && v.change.Removal == nil {
			root, err := v.table.root.Apply(r.Change)
			assert(err == nil, "an admitted change fits the root")
			s.Versions[i].Root = &root
		}
	}
	return s
}
