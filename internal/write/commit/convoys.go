package commit

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// An uploader relays each convoy (table/lane.go) to the holder as soon as it is durable. The holder lands a table's convoys in
// order, each as a foreseen version. A convoy that cannot land so is disbanded: its entries go on as if their origins alone
// had forwarded them, and the version that takes them is an anchor. Disbanding is always safe, and only costs a wait for a stamp.
//
// A foreseen version goes without the writes that a replay is certain to skip, such as repeats. A convoy that has no others is empty,
// and gets no version. A replay must then find it to get to the next, which it can only for a few seconds. So if the convoy
// will always be empty, the holder tells the uploader, whose next convoy declares it void. journal/r5-skipping-repeats.md has the proof.

// relayWait is how long an entry that has overtaken its convoy's relay waits for that, at least.
const relayWait = 20 * time.Millisecond

// relaysKept is longer than it takes to replace a holder that was killed.
const relaysKept = 250 * time.Millisecond

// lastRelay is the last that has come to a holder.
type lastRelay struct{ at, patience time.Duration }

// wait is longer than relayWait while relays keep coming. On a busy node some are that late each second, and one entry that
// goes without its convoy makes an anchor, for whose stamp all the table's writes then wait.
func (r lastRelay) wait(now time.Duration) time.Duration {
	if now < r.at+busyFor {
		return min(max(r.patience, relayWait), relaysKept)
	}
	return relayWait
}

// convoy is one that waits in its table's queue.
type convoy struct {
	uploader table.Incarnation
	cursor   table.Cursor
	voids    uint64
	time     int64
	pack     table.Position // in its pack's name
	// entries has them all, those that have left it or could not board included.
	entries []*waiting
	// due is when it has waited long enough for the convoy before it, or for a lookup.
	due time.Duration
	// flying says that its version is in a swap in flight.
	flying bool
}

// emptyRun is the convoys after a table's last version of which a replay would skip every write. It is zero if there are none.
type emptyRun struct {
	last table.Cursor
	// oldest is the earliest epoch and revision among their packs, which that replay must find.
	oldest table.Position
	// void says that they will always be empty.
	void bool
}

// voided is what an uploader is to be told.
type voided struct {
	table.Void
	uploader table.Incarnation
}

// has reports whether an entry is still with it, and in a state.
func (c *convoy) has(w *waiting, state waitingState) bool { return w.convoy == c && w.state == state }

func (c *convoy) hasAny(state waitingState) bool {
	return slices.ContainsFunc(c.entries, func(w *waiting) bool { return c.has(w, state) })
}

// Describe returns what a pack's index says of an entry. No convoy can land it from a pack of a later epoch than last.
func (e *Entry) Describe(last table.Epoch) []byte { return table.Marshal(e.description(last)) }

// Point is Describe for an entry whose objects are durable. They stay committable for as long as any pack that can land it.
func (e *Entry) Point(last table.Epoch) []byte {
	p := e.description(min(last, e.Epoch))
	p.Object, p.ObjectsEpoch, p.Write.Offset = e.Write.File.Object, uint64(e.Epoch), e.Write.File.Offset
	return table.Marshal(p)
}

func (e *Entry) description(last table.Epoch) *pb.CommitMessage_Entry {
	p := &pb.CommitMessage_Entry{Write: new(pb.Write)}
	e.fillProto(p, new([]string))
	p.Table, p.Epoch, p.Relayed, p.Write.Object, p.Write.Offset = 0, uint64(last), false, 0, 0
	return p
}

// entriesOf returns a convoy's entries, or nil if any is malformed or too old for its pack.
func entriesOf(c *table.Convoy) []*waiting {
	epoch, _ := table.EpochOf(c.Object)
	all, entries := make([]waiting, len(c.Entries)), make([]*waiting, len(c.Entries))
	p, write := new(pb.CommitMessage_Entry), new(pb.Write)
	for i, description := range c.Entries {
		write.Reset()
		p.Reset()
		p.Write = write // which is then not allocated for each
		err := proto.UnmarshalOptions{Merge: true}.Unmarshal(description, p)
		if lacksWrite := write.Origin == 0 && proto.Size(write) == 0; err != nil || lacksWrite {
			return nil
		}
		e, err := entryFromProto(p, nil)
		if allowed := e.Change.Kind == table.Append || c.Pointer && e.Change.Kind == table.Checkpoint; err != nil || e.Epoch < epoch || !allowed {
			return nil
		}
		if e.Table = c.Table; c.Pointer {
			e.Epoch, e.Write.File.Object = table.Epoch(p.ObjectsEpoch), p.Object
		} else {
			e.Epoch, e.Write.File.Object, e.Write.File.Offset = epoch, c.Object, c.Start+c.Offsets[i]
		}
		all[i].terms, entries[i] = e.terms(), &all[i]
	}
	orderStreams(entries)
	return entries
}

// orderStreams sorts each stream's writes among the places that they have, since they may have overtaken each other on the way to the uploader.
func orderStreams(entries []*waiting) {
	if !slices.ContainsFunc(entries, func(w *waiting) bool { return w.Write.Name.Kind == table.ByStream }) {
		return
	}
	// next has the stream's next place, or 0.
	next, first := make([]int, len(entries)), make(map[string]int, len(entries))
	for i, w := range slices.Backward(entries) {
		if name := &w.Write.Name; name.Kind == table.ByStream {
			next[i], first[name.Key] = first[name.Key], i
		}
	}
	for i := range entries {
		for k := next[i]; k != 0; k = next[k] {
			if entries[k].Write.Name.Place().Before(entries[i].Write.Name.Place()) {
				entries[i], entries[k] = entries[k], entries[i]
			}
		}
	}
}

// relay sends the group's share of some convoys to its holder.
func (g *group) relay(r Relay) {
	r.Convoys = slices.DeleteFunc(slices.Clone(r.Convoys), func(c table.Convoy) bool { return !g.has(c.Table) })
	if len(r.Convoys) == 0 || g.membership != active {
		return
	}
	if g.view.Format.Allows(formatRelayTimes) {
		r.Durable = g.wall
	}
	g.relayAgain()
	g.relays.sent = append(g.relays.sent, sentRelay{r, g.now})
	g.deliver(g.relays.to, Message{Kind: Convoys, Relay: r})
}

// relays is what an uploader has sent lately. A holder that goes may not have landed it, and without it the next would make anchors.
type relays struct {
	sent []sentRelay
	// to is the holder, or its successor if the turn is vacant.
	to     table.Incarnation
	vacant bool
}

type sentRelay struct {
	Relay
	at time.Duration
}

// relayAgain forgets old relays, and sends the others to a new holder. A successor gets them again once it has claimed, since it may have dropped them.
func (g *group) relayAgain() {
	r := &g.relays
	for len(r.sent) > 0 && g.since(r.sent[0].at) > relaysKept {
		r.sent[0], r.sent = sentRelay{}, r.sent[1:]
	}
	to := g.roles.holder(g.id)
	vacant := to == 0
	if vacant {
		to = g.roles.successor(g.id)
	}
	if to == r.to && vacant == r.vacant {
		return
	}
	r.to, r.vacant = to, vacant
	for _, sent := range r.sent {
		if to == g.Self {
			g.onRelay(to, sent.Relay)
		} else {
			g.send(to, Message{Kind: Convoys, Relay: sent.Relay})
		}
	}
}

// deliver is send for a message that may be for this node.
func (g *group) deliver(to table.Incarnation, msg Message) {
	if to == g.Self {
		g.receive(to, &msg)
	} else {
		g.send(to, msg)
	}
}

// onRelay queues some convoys of one lane and one pack. It reports whether any needs a load.
func (g *group) onRelay(from table.Incarnation, r Relay) (needsLoad bool) {
	if len(r.Convoys) == 0 || g.Mode == Classic {
		return false
	}
	lane := r.Convoys[0].Cursor.Lane
	if g.copies.opened = max(g.copies.opened, lane.Revision); lane != g.copies.lane() {
		g.deliver(from, Message{Kind: LaneOver, Lane: lane})
	}
	g.lastRelay = lastRelay{g.now, r.Patience}
	named, _ := table.ParsePosition(strings.TrimPrefix(r.Convoys[0].Object, table.PackPrefix))
	for i := range r.Convoys {
		sent := &r.Convoys[i]
		if !g.has(sent.Table) {
			continue
		}
		t := g.copies.get(sent.Table)
		needsLoad = needsLoad || !g.copies.follows(t)
		c := &convoy{uploader: from, cursor: sent.Cursor, voids: sent.Voids, time: sent.Time, pack: named, due: g.now + r.Patience}
		c.entries = r.entriesFor(i, &t.index)
		g.pipeline.unjudged += len(c.entries)
		overtaken := false
		for _, w := range c.entries {
			w.arrived, w.stamp = g.now, g.copies.stamp
			if overtaken = g.queue.board(c, w) || overtaken; w.state == riding {
				t.index.ruleOut(w.Write.Name, &w.own) // Now a swap is in flight, and later the next would wait for this.
			}
		}
		if !sent.Pointer {
			g.timeRelay(&r, c)
			t.busyUntil, t.patience = g.now+busyFor, r.Patience
		}
		if q := g.queue.tables[sent.Table]; c.hasAny(riding) {
			at, _ := slices.BinarySearchFunc(q.convoys, c, func(a, b *convoy) int { return a.cursor.Compare(b.cursor) })
			q.convoys = slices.Insert(q.convoys, at, c)
		} else if overtaken {
			t.passed = t.passed.Or(c.cursor) // The next must not wait for it.
		}
	}
	return needsLoad
}

// board queues a convoy's entry. If its origin has forwarded it already, it takes that entry's place, unless that is on its way.
// It reports whether that has gone into a swap without a convoy.
func (q *queue) board(c *convoy, w *waiting) (overtaken bool) {
	w.state = dropped
	if first := q.entries.get(w.Write.Attempt); first != nil {
		if first.convoy != nil || first.state == swapping {
			return first.convoy == nil
		}
		q.drop(first)
	}
	if w.state, w.convoy = riding, c; !q.add(w) {
		w.state = dropped
	}
	return false
}

// fillFromConvoys makes a version of each of a table's next convoys that is not empty, and disbands those that can have none.
func (d *draft) fillFromConvoys(q *tableQueue, j *judge) {
	q.convoys = slices.DeleteFunc(q.convoys, func(c *convoy) bool { return !c.flying && !c.hasAny(riding) && !c.hasAny(lookingUp) })
	for _, c := range q.convoys {
		if !c.flying {
			d.lookUpNames(j, c)
		}
	}
	cursor, empty, kept := j.cursor, j.empty, q.convoys[:0]
	if d.after != nil {
		cursor, empty = d.after.Cursor, emptyRun{}
	}
	catchingUp := d.mergesConvoys(q)
	for i, c := range q.convoys {
		if c.flying {
			kept = append(kept, c)
			continue
		}
		if d.mustWait(j, c, cursor.Or(empty.last)) {
			kept = append(kept, q.convoys[i:]...)
			break
		}
		// Writes that have overtaken this convoy's need an anchor anyway.
		merging := catchingUp || len(d.writes.entries) > 0 || slices.ContainsFunc(c.entries, func(w *waiting) bool { return q.after(w) != nil })
		run, next := empty.with(c, cursor)
		foreseeable, placeholder := !merging && next && d.mayForesee(j, c, run.oldest), c.entries[0].isPlaceholder()
		if foreseeable && placeholder && d.offerPlace(q, j, c, run.oldest) {
			kept = append(kept, q.convoys[i:]...)
			break
		}
		if !foreseeable || placeholder || !d.takeAdmitted(j, c, &run) {
			j.passed = j.passed.Or(c.cursor)
			d.disband(q, c)
			continue
		}
		switch {
		case c.hasAny(swapping):
			d.foresee(j, c, run.oldest)
			q.release(c)
			cursor, empty, kept = c.cursor, emptyRun{}, append(kept, c) // It stays, in case the swap is refused.
		case d.followsForeseen(): // It is empty only if this swap lands, so the next draft judges it again.
			empty, kept = run, append(kept, c)
		default:
			empty = run
			d.passEmpty(j, c, run)
			d.disband(q, c)
		}
	}
	q.convoys = kept
}

// followsForeseen reports whether the table's next version comes behind a foreseen one that has yet to land.
func (d *draft) followsForeseen() bool { return len(d.foreseen) > 0 || d.after != nil }

// mergesConvoys reports whether all that waits for a table should go into one version, in order of arrival.
// That is the way to catch up when swaps have too many versions. When they have too many bytes it lands no more,
// and makes each write wait for a stamp. It is then only for the sake of entries that never get their turn behind the convoys.
func (d *draft) mergesConvoys(q *tableQueue) bool {
	if !d.crowded || len(q.convoys) < 2 {
		return false
	}
	return d.manyVersions || slices.ContainsFunc(q.ready, func(w *waiting) bool { return w.state == ready && d.copies.since(w.arrived) >= relayWait })
}

// with adds a convoy to the run that follows a cursor, and reports whether a replay would take it next.
func (r emptyRun) with(c *convoy, cursor table.Cursor) (_ emptyRun, next bool) {
	if c.cursor.Compare(r.last) <= 0 {
		return r, false
	}
	if c.cursor.Follows(cursor, c.voids) {
		return emptyRun{c.cursor, c.pack, true}, true
	}
	oldest := table.Position{Epoch: min(r.oldest.Epoch, c.pack.Epoch), Revision: min(r.oldest.Revision, c.pack.Revision)}
	return emptyRun{c.cursor, oldest, r.void}, r.last.Lane == c.cursor.Lane && c.cursor.Follows(r.last, c.voids)
}

// passEmpty notes a run that follows a table's head, and ends with c.
func (d *draft) passEmpty(j *judge, c *convoy, run emptyRun) {
	if j.empty, j.passed = run, j.passed.Or(c.cursor); run.void {
		count := c.cursor.Convoy - j.cursor.Or(table.Cursor{Lane: c.cursor.Lane}).Convoy
		d.voided = append(d.voided, voided{table.Void{Table: j.id, Last: c.cursor, Count: count}, c.uploader})
	}
}

// lookUpNames asks the store about a convoy's names before any of its entries is judged, so that none has to go without the others.
func (d *draft) lookUpNames(j *judge, c *convoy) {
	d.seen += len(c.entries)
	for _, w := range c.entries {
		if w.state == riding && !j.root.Erased && !j.index.needsNoLookup(w) {
			if r := j.onRepeat(w); r.action == lookUp {
				d.lookups.add(w, r.name, &j.index)
			}
		}
	}
}

// mustWait reports whether a convoy, and so all behind it, stays out of this swap. cursor is its table's, after those before it.
func (d *draft) mustWait(j *judge, c *convoy, cursor table.Cursor) bool {
	if d.naming {
		d.passedOver = true
		return true
	}
	if !d.maySwap || d.full() || d.holds.keepsBack(c.entries[0]) && !c.entries[0].isPlaceholder() {
		return true
	}
	if j.kind == table.Checkpoint && !j.headIsKept() && j.keptAsOf <= c.entries[0].stamp {
		j.valid = false // It has probably been saved since this copy was loaded.
		return true
	}
	reached := cursor.Or(j.passed).Or(table.Cursor{Lane: d.copies.lane()})
	early := c.cursor.Compare(reached) > 0 && !c.cursor.Follows(reached, c.voids)
	return (early || c.hasAny(lookingUp)) && d.waitUntil(c.due)
}

// waitUntil reports whether a time is still to come, and if so asks for another draft then.
func (d *draft) waitUntil(t time.Duration) bool {
	if t > d.copies.now {
		d.again = min(cmp.Or(d.again, t), t)
	}
	return t > d.copies.now
}

// mayForesee reports whether a replay would find a table's next convoy, its parent, and the packs from oldest on.
func (d *draft) mayForesee(j *judge, c *convoy, oldest table.Position) bool {
	// A quarter of the reach is left for the swaps that this node has yet to hear of.
	recent := oldest.Revision+table.ReplayReach(j.Groups)*3/4 > d.copies.revision && !oldest.Epoch.ClosedAt(j.epoch)
	return c.cursor.Lane == d.copies.lane() && recent &&
		(d.followsForeseen() || j.headIsKept()) && !j.tailIsFull(j.MaxTail, j.foreseen+len(c.entries))
}

// headIsKept reports whether the store keeps a table's head, once that is stamped. The version log keeps no table's version 0,
// and a checkpoint's record only while its epoch is open, which the swap then checks. See draft.swap.
func (j *judge) headIsKept() bool {
	logged := j.head.Version > 0 && (j.kind != table.Checkpoint || !j.madeIn.ClosedAt(j.epoch+1))
	return j.anchor != 0 && (j.kept || logged)
}

// takeAdmitted puts a convoy's entries into the swap, and reports whether a replay would take just the same ones.
// If one of the others may yet land, run is not void.
func (d *draft) takeAdmitted(j *judge, c *convoy, run *emptyRun) bool {
	j.index.recent.prefetch(c.entries)
	for _, w := range c.entries {
		switch r := j.ruleAfter(d.names, w); {
		case r.action == admit && c.has(w, riding) && d.add(j, w, nil):
		case r.replay == unsure:
			return false
		default:
			run.void = run.void && r.replay == skippedAlways
		}
	}
	return true
}

// foresee gives the entries that were taken from a convoy a version of their own.
func (d *draft) foresee(j *judge, c *convoy, oldest table.Position) {
	v := &d.writes
	if c.entries[0].Change.Kind != table.Append {
		v = &d.change
	}
	d.foreseen = append(d.foreseen, version{table: v.table, change: v.change, entries: v.entries, convoy: c, oldest: oldest})
	v.entries, j.foreseen = nil, j.foreseen+len(v.entries)
}

// disband lets all of a convoy's entries go on by themselves. A placeholder has no use then.
func (d *draft) disband(q *tableQueue, c *convoy) {
	if w := c.entries[0]; w.isPlaceholder() && w.state != dropped {
		d.queue.drop(w)
	}
	q.release(c)
	for _, w := range c.entries {
		w.convoy = nil
	}
}

// release does so for those that wait to be judged.
func (t *tableQueue) release(c *convoy) {
	for _, w := range c.entries {
		if c.has(w, riding) {
			w.convoy, w.state, t.ready = nil, ready, append(t.ready, w)
		}
	}
}

// lane returns the group's, as far as this node knows.
func (c *copies) lane() table.Lane {
	return table.Lane{RestoredIn: c.Self.RestoredIn(), Revision: c.opened}
}
