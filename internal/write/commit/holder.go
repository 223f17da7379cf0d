package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// The writes of one pack reach the holder from many origins within a millisecond or so. Were the first to
// start a swap, all the others would wait for that swap before their own. So the first waits for the
// others, for one part in gatherShare of the time that a swap takes.
const gatherShare = 8

// Convoys are merged into anchors only after crowdedAfter full swaps in a row. A shorter queue is gone sooner than a stamp would come.
const crowdedAfter = 4

// A draft that has looked at over longDraft entries and made no swap is followed by a rest, of about twice its own time.
// Otherwise each event would go through the whole backlog, and those that end the wait would be reached ever later.
const longDraft, restPerEntry = 4096, 500 * time.Nanosecond

// holder is what a group keeps from one swap to the next.
type holder struct {
	// flights is the swaps that have had no definite answer yet, oldest first. Only a busy group has several: see pipeline.go.
	flights   []*flight
	pipeline  pipeline
	lastRelay lastRelay
	// landed is the swap that has landed in this step, if it is small enough to pass on with the turn.
	landed *table.Swap
	// swapTime is how long the quicker swaps take. gathered, unless it is 0, is when the next may go.
	swapTime, gathered time.Duration
	// again, unless it is 0, is when an entry that the last draft left waiting has waited enough. full counts the last drafts in a row that were so.
	again time.Duration
	full  int
	// manyVersions says that the last had as many operations as a swap may.
	manyVersions bool
	// badView is a view in which a swap was refused because a newer one exists.
	badView uint64
	// namingDue says that the next draft is for a change of a name. Two are never in a row while anything else waits.
	namingDue bool
	names     nameSet // a buffer
	holds     holds
}

type flight struct {
	*table.Swap
	versions []version
	asked    time.Duration // when its first copy was sent
	late     time.Duration // since when it has been late with entries waiting behind it, or 0
	copies   int           // how many await an answer
	stamp    uint64
	outlived bool // its history has ended; see history.go
	course   course
}

func (f *flight) entries() (n int) {
	for i := range f.versions {
		n += len(f.versions[i].entries)
	}
	return n
}

// enqueue takes a node's entries, which may be this node's. It reports whether any needs a load.
func (g *group) enqueue(from table.Incarnation, entries []Entry) (needsLoad bool) {
	var repeated bool
	var blocked []Result
	for i := range entries {
		e := &entries[i]
		if e.Write.Attempt.Origin != from || !g.has(e.Table) {
			continue
		}
		t := g.copies.get(e.Table)
		needsLoad = needsLoad || !g.copies.follows(t)
		if w := g.queue.entries.get(e.Write.Attempt); w != nil {
			repeated = true
			if w.state != swapping && (w.blocked || t.troubled()) {
				blocked = append(blocked, Result{Attempt: e.Write.Attempt, Outcome: Blocked})
			}
			continue
		}
		w := &waiting{terms: e.terms(), arrived: g.now, stamp: g.copies.stamp}
		if g.queue.add(w) { // Most of the work of judging it can be done now, while the previous swap is in flight.
			t.index.ruleOut(e.Write.Name, &w.own)
		} else {
			repeated = true
		}
		if !e.Relayed { // A relay brings all of a pack's writes at once.
			g.gathered = cmp.Or(g.gathered, g.now+g.swapTime/gatherShare)
		}
	}
	// These would wait as long on any other node. An answer keeps their origin from taking the turn for them.
	serving := g.turns.holding() && g.membership == active && g.roles.fit(g.Self) && g.catalogWait() < member.StuckAfter
	if repeated && (serving || from == g.Self || g.Mode == Classic) {
		g.reply(from, blocked)
	}
	return needsLoad
}

// serve sends the next swap, if there is anything to swap and the turn is ours. While the
// turn is still to come, or a swap is in flight, it loads what the next one will need.
func (g *group) serve() {
	if g.turns.Claims() == 0 || !g.isTimeToDraft() {
		g.load(false)
		return
	}
	g.gathered = 0
	if !g.inFlight() {
		g.holds.advance(g.now)
		g.turns.outbid(g.copies.head.Ticket)
		g.turns.outbid(g.copies.highest)
	}
	d := g.choose(g.turns.holding() && g.membership == active && g.badView != g.view.ID)
	if len(d.versions) > 0 {
		g.launch(&d)
	} else if d.seen > longDraft && !g.inFlight() {
		g.gathered = g.now + time.Duration(d.seen)*restPerEntry
	}
	g.load(d.unchecked)
}

func (g *group) isTimeToDraft() bool {
	if g.inFlight() {
		return g.mayPipeline() && g.now >= g.pipeline.next
	}
	return g.now >= g.gathered
}

func (g *group) inFlight() bool { return len(g.flights) > 0 }

// launch sends a draft's swap.
func (g *group) launch(d *draft) {
	f := &flight{Swap: d.swap(g.turns.Held()), versions: d.versions, asked: g.now, stamp: g.copies.nextStamp()}
	if g.joinPipeline(f); !g.inFlight() {
		g.turns.BeginSwap()
	}
	g.flights, g.copies.swapping = append(g.flights, f), true
	f.setFlying(true)
	g.sendSwap(f)
	for _, v := range d.versions {
		for _, w := range v.entries {
			g.outbox.expose(w.Write.Attempt)
		}
	}
}

func (f *flight) setFlying(flying bool) {
	for i := range f.versions {
		if c := f.versions[i].convoy; c != nil {
			c.flying = flying
		}
	}
}

// choose answers the queued entries that must not land, which takes no turn: in a classic line the
// next one may be far off. If this node may swap, it also returns the draft of that swap.
func (g *group) choose(maySwap bool) draft {
	d := draft{queue: &g.queue, copies: &g.copies, lookups: &g.lookups, maySwap: maySwap, naming: g.namingDue, names: &g.names}
	d.holds, d.crowded, d.manyVersions = g.holds, g.full >= crowdedAfter, g.manyVersions
	d.ahead, d.afterFull, d.relayWait = g.versionsInFlight(), g.full > 0, g.lastRelay.wait(g.now)
	d.fill()
	g.noteDraft(&d)
	if len(d.versions) == 0 && d.passedOver && !g.inFlight() { // It is still empty, so it can be of the other sort.
		d.naming, d.passedOver = !d.naming, false
		d.fill()
	}
	g.namingDue, g.again, g.manyVersions = !d.naming && d.passedOver, d.again, d.operations >= maxSwapOperations
	if g.full++; d.naming || !d.full() {
		g.full = 0
	}
	g.queue.tidy()
	g.conclude(d.results)
	for _, v := range d.voided {
		if g.alive(v.uploader) {
			g.deliver(v.uploader, Message{Kind: Voided, Void: v.Void})
		}
	}
	return d
}

// load asks for whatever the waiting entries need that this node lacks.
func (g *group) load(check bool) {
	for _, q := range g.queue.order {
		t := g.copies.get(q.id)
		g.copies.want(t)
		if len(q.parked) > 0 {
			g.checkBacklog(t)
		}
	}
	// No write waits for these, and they are large, so they go one at a time.
	for _, id := range g.backlog.tables {
		if t := g.copies.get(id); g.announces() && !g.copies.current(t) && g.now >= t.restUntil {
			t.long = true
			g.copies.want(t)
			break
		}
	}
	g.copies.sendLoad(check)
}

func (g *group) onLookedUp(e LookedUp) {
	if w := g.queue.entries.get(e.Lookup.Attempt); w != nil && w.state == lookingUp {
		w.lookedUp = g.now
		if e.Failed && w.convoy != nil && w.isPlaceholder() {
			g.queue.drop(w)
		} else if e.Failed {
			w.convoy = nil
			g.queue.tables[w.Table].park(w)
		} else {
			*w.about(e.Lookup.Name) = archived{e.Lookup.Through, e.Landing}
			g.queue.restore(w)
		}
	}
	g.lookups.onDone(e.Lookup.Table)
	g.advance()
}

func (g *group) sendSwap(f *flight) {
	if f.copies++; g.SendSwap != nil {
		g.SendSwap(g.Self, Swap{f.Swap})
	} else {
		g.emit(Swap{f.Swap})
	}
}

// chaseSwap sends a swap again if every copy has timed out. It also sends a second copy of one that holds
// up other entries although a trial swap has overtaken it, since that is probably lost.
// Only one copy can land, and the first answer counts.
func (g *group) chaseSwap(f *flight) {
	if f.late == 0 && g.since(f.asked) >= member.TickInterval && g.needsTurn() {
		f.late = g.now
	}
	lost := g.age(f.late) > resendAfter-member.TickInterval/2 && g.turns.trial.passed > f.asked
	if f.copies == 0 || f.copies == 1 && lost {
		g.sendSwap(f)
	}
}

func (g *group) onSwapped(e Swapped) {
	at := slices.IndexFunc(g.flights, func(f *flight) bool { return f.Swap == e.Swap })
	if at < 0 {
		return // Another copy was answered first, or this node has been fenced.
	}
	if e.Unknown || !g.flights[at].isSettledBy(&e, at == 0) {
		// Not finding the versions now would prove nothing, since the swap may yet arrive.
		// It is sent again instead, and the turn kept, until some copy gets an answer.
		g.onSetback(at, &e)
		return
	}
	g.copies.opened, g.copies.revision = max(g.copies.opened, e.Lane), max(g.copies.revision, e.LastSwap)
	g.turns.trial.prove()
	switch f := g.flights[0]; {
	case e.Refusal != table.NotRefused:
		g.onRefused(g.endFlights(g.doomedBy(&e)), e)
	case f.Parent != g.copies.head: // The swap before it was refused, although a copy of that had landed.
		e.Refusal, e.Head = table.HeadMoved, e.Swap.Head()
		g.onRefused(g.endFlights(at+1), e)
	default:
		g.onLanded(g.endFlights(at+1), e.LastSwap) // It has landed on those before it.
	}
	g.resendFirst()
	g.advance()
}

// endFlights takes the oldest n out of the flights, and returns them.
func (g *group) endFlights(n int) []*flight {
	ended := slices.Clone(g.flights[:n])
	g.flights = slices.Delete(g.flights, 0, n)
	for _, f := range ended {
		f.setFlying(false)
	}
	g.swapTime = min(g.since(ended[n-1].asked), g.swapTime+g.swapTime/gatherShare+time.Millisecond)
	if g.copies.swapping = g.inFlight(); !g.inFlight() {
		g.turns.tell(g.turns.EndSwap())
	}
	return ended
}

// onLanded first does what the next swap needs of these, so that the rest can be done while that is in flight.
func (g *group) onLanded(flights []*flight, revision int64) {
	plain, landed := len(g.holds) == 0, 0
	for _, f := range flights {
		g.applyLanded(f, revision)
		plain, landed = plain && !f.hasRemoval(), landed+f.entries()
	}
	g.pipeline.unjudged = g.queue.entries.len() - landed - g.entriesInFlight()
	// A draft passes over the entries that have landed, as it would over any in a swap. But holds and placeholders go by their being gone.
	var later []Effect // Those of the draft still follow the results, which clients wait for.
	if before := len(g.effects); plain && g.pipeline.unjudged > 0 && g.keepsSharedTurn() {
		g.serve()
		later, g.effects = slices.Clone(g.effects[before:]), slices.Delete(g.effects, before, len(g.effects))
	}
	if landed <= maxMessageWrites {
		g.landed = flights[len(flights)-1].Swap
	}
	results := make([]Result, 0, landed)
	for _, f := range flights {
		results = g.takeLanded(f, results)
	}
	g.conclude(results)
	if g.effects = append(g.effects, later...); !g.keepsClassicTurn() {
		g.turns.onLanded(g.inFlight())
	}
}

func (g *group) applyLanded(f *flight, revision int64) {
	g.copies.apply(f.Swap, revision)
	g.copies.observe(f.Head(), f.stamp)
	for i := range f.versions {
		v, record := &f.versions[i], f.Versions[i].Record
		anchor := v.table.forAppends(record.Anchor)
		if v.anchor = cmp.Or(anchor, revision); v.before != 0 {
			v.table.standIn = standIn{revision, v.before}
		} else if anchor == 0 {
			v.table.standIn = standIn{}
		}
		if r := v.entries[0].Change.Removal; r != nil && r.Large && !r.Coarse {
			v.table.index.removals.supply(record.Version, r.Rows)
		}
		g.checkBacklog(v.table)
	}
}

func (f *flight) hasRemoval() bool {
	return slices.ContainsFunc(f.Versions, func(v table.Version) bool { return v.Record.Change.Removal != nil })
}

// keepsSharedTurn reports whether this node has the turn, and no one waits for it.
func (g *group) keepsSharedTurn() bool {
	return g.Mode == Shared && g.turns.holding() && len(g.turns.Deferred()) == 0 && g.roles.holder(g.id) == g.Self
}

// takeLanded takes a swap's entries out of the queue, and appends their results.
func (g *group) takeLanded(f *flight, results []Result) []Result {
	for i := range f.versions {
		v, record := &f.versions[i], f.Versions[i].Record
		g.timeVersion(v, f.asked)
		position := record.Position()
		for _, w := range v.entries {
			results = append(results, Result{Attempt: w.Write.Attempt, Outcome: Landed, Version: record.Version, Anchor: v.anchor})
			if position += w.Write.Rows + w.Write.Rejects; w.Write.Name.Kind == table.ByStream {
				results[len(results)-1].End = position - w.Write.ExtraLines
			}
			for j := range w.Parts {
				position += w.Parts[j].Rows + w.Parts[j].Rejects
			}
			g.queue.drop(w)
			g.holds.release(w)
		}
	}
	return results
}

// onRefused puts the entries of a swap back, and of those behind it. An earlier copy of it may be what moved the head;
// then the tables are loaded again, and their names are found to have landed.
func (g *group) onRefused(flights []*flight, e Swapped) {
	f := flights[0]
	if e.Refusal == table.ViewMoved {
		f.stamp = 0 // It checks no copy, since tables may have left the group.
	}
	g.copies.observe(e.Head, f.stamp)
	for _, refused := range flights {
		for _, v := range refused.versions {
			for _, w := range v.entries {
				g.queue.restore(w)
			}
		}
	}
	switch e.Refusal {
	case table.ViewMoved:
		g.badView = f.View
	case table.NameTaken:
		// The group's head had not moved, so no copy of the swap's one entry has landed, and now none can.
		w := f.versions[0].entries[0]
		g.queue.drop(w)
		g.conclude([]Result{{Attempt: w.Write.Attempt, Outcome: Stale}})
	case table.EpochClosed:
		g.epoch = max(g.epoch, f.Oldest+table.OpenEpochs)
	case table.StoreRestarted:
		g.giveUpMissing(f, e.Missing)
	default:
	}
	for _, refused := range flights {
		g.dropOutlived(refused)
	}
	g.dropMoved()
}

// giveUpMissing answers the entries that need one of some objects. Another holder may yet find those, so the outcome is unknown.
func (g *group) giveUpMissing(f *flight, objects []string) {
	missing := func(object string) bool { return slices.Contains(objects, object) }
	var results []Result
	for _, v := range f.versions {
		for _, w := range v.entries {
			if missing(w.Write.File.Object) || slices.ContainsFunc(table.SparedObjects(&w.Change, w.Parts), missing) {
				results = append(results, Result{Attempt: w.Write.Attempt, Outcome: Unknown})
				g.queue.drop(w)
				g.holds.release(w)
			}
		}
	}
	g.conclude(results)
}

// conclude tells each attempt's origin its result, with one message for each origin.
func (g *group) conclude(results []Result) {
	for _, own := range byOrigin(results) {
		g.reply(own[0].Attempt.Origin, own)
	}
}

func (g *group) reply(origin table.Incarnation, results []Result) {
	if origin == g.Self {
		g.outbox.hear(origin, results)
	} else if g.alive(origin) {
		g.send(origin, Message{Kind: Results, Results: results})
	}
}

// catalogWait returns for how long the group's swap, or its loads, have gone unanswered.
func (g *group) catalogWait() time.Duration {
	if !g.inFlight() {
		return g.age(g.copies.loadsAsked)
	}
	return max(g.age(g.copies.loadsAsked), g.since(g.flights[0].asked))
}
