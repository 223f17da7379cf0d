package commit

import (
	"iter"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// In shared turns, everyone forwards their writes to whoever is at the end of the line. Every claim
// is broadcast, so all nodes come to agree on who that is, with no message to say so and none to turn
// a write away. A node that sees a higher ticket simply forwards all its unanswered writes again, and
// one that is no longer last drops what it was sent. A write may so reach two holders; the later finds
// its name in the dedup index. If the end of the line has died, they forward to its successor, which claims.

// maxMessageWrites bounds a forward, and the swap that travels with an acknowledgment.
const maxMessageWrites = 512

// forwardedTruncationBytes is about how much of a forward its writes' truncations may take.
const forwardedTruncationBytes = 512 << 10

// group connects the parts of one group of tables. Each handler records what has happened and
// calls advance, which alone decides what to do next. holder.go has the handlers for swaps.
type group struct {
	*env
	id    table.Group
	roles *roles

	outbox  outbox
	relays  relays
	turns   turns
	queue   queue
	lookups lookups
	copies  copies
	backlog backlog
	// halfFull is kept only by the holder of a shared turn, for its own node's maintenance and for the paces.
	halfFull backlog
	paces    paces
	holder

	maySample bool // there has been a tick since this node's last write
}

func newGroup(e *env, id table.Group, r *roles, t *trial) group {
	return group{
		env: e, id: id, roles: r,
		outbox:  outbox{env: e, to: e.Self},
		turns:   turns{env: e, Line: &r.lines[id], trial: t},
		queue:   queue{tables: map[table.ID]*tableQueue{}},
		lookups: lookups{env: e, group: id, tables: map[table.ID]*tableLookups{}},
		copies:  copies{env: e, group: id, tables: map[table.ID]*tableCopy{}},
		holder:  holder{holds: holds{}},
	}
}

func (g *group) onSubmitted(attempts []*attempt) {
	if !g.follow() {
		g.forward(g.outbox.leaveToRelays(attempts), g.outbox.to)
	}
	// A new holder's longest waits are for whole tails and for manifests. So whoever would succeed the holder
	// keeps loading tables. It takes those of its own writes, which favours the busiest, and one for each tick at most.
	if g.maySample && g.outbox.to != g.Self && g.roles.succeeds(g.id, g.outbox.to) {
		g.copies.want(g.copies.get(attempts[0].Table))
		g.copies.sendLoad(true)
	}
	g.maySample = false
	g.advance()
}

// follow points this node's writes at the end of the line, or else at the successor. If
// that is a change, it forwards them all again, and says so.
func (g *group) follow() (moved bool) {
	if g.Mode == Classic {
		return false
	}
	to := g.roles.holder(g.id)
	vacant := to == 0
	switch {
	case vacant && g.outbox.open > 0:
		to = g.roles.successor(g.id)
	case !vacant && to != g.Self && g.turns.overtaking == nil && g.queue.entries.len() > 0:
		g.queue.cancelUpTo(g.now, g.now)
	}
	if moved = g.outbox.direct(to, vacant); moved {
		g.forward(g.outbox.attempts, to)
	}
	return moved
}

func (g *group) forward(attempts []*attempt, to table.Incarnation) {
	entries := g.outbox.send(attempts, to)
	if to == g.Self {
		g.enqueue(to, entries)
		return
	}
	// The successor may not have heard of the claim or the death that we have, and would drop
	// these. A node that has only just joined has heard of nothing, and gives the holder time.
	last := g.turns.Last()
	gone := last.Incarnation != to && !last.IsZero()
	for chunk := range slices.Chunk(entries, entriesInForward(entries)) {
		g.send(to, Message{Kind: Forward, Entries: chunk, HolderGone: gone})
	}
}

// entriesInForward returns how many of some entries surely fit in one message.
func entriesInForward(entries []Entry) int {
	longest := 1
	for i := range entries {
		longest = max(longest, len(entries[i].Write.Truncation))
	}
	return min(maxMessageWrites, 1+forwardedTruncationBytes/longest)
}

func (g *group) receive(from table.Incarnation, msg *Message) {
	switch msg.Kind {
	case Claim:
		g.onClaim(from, msg.Ticket)
	case Ack:
		if s := msg.Swap; s != nil && !g.inFlight() && s.Parent == g.copies.head {
			g.copies.apply(s, msg.LastSwap)
		}
		g.copies.known = max(g.copies.known, msg.Sequence)
		g.turns.tell(g.turns.OnAck(from, msg.Ticket))
	case Forward:
		if msg.HolderGone {
			g.turns.takeOver()
		}
		if needsLoad := g.enqueue(from, msg.Entries); g.inFlight() && !needsLoad && !msg.HolderGone {
			return // This is most messages, and the swap's answer is what they wait for.
		}
	case Convoys:
		if needsLoad := g.onRelay(from, msg.Relay); g.inFlight() && !needsLoad && !g.mayPipeline() {
			return
		}
	case Coming:
		g.onComing(msg.Table)
		return
	case LaneOver:
		g.emit(LaneEnded{g.id, msg.Lane})
		return
	case Voided:
		g.emit(FoundVoid{msg.Void})
		return
	case Results:
		g.outbox.hear(from, msg.Results)
	case Paces:
		if !g.turns.holding() {
			g.paces = paces{msg.Paces, g.now}
		}
		return
	case Backlog:
		if !g.turns.holding() { // The holder knows better.
			g.backlog = backlog{msg.Tables, g.now}
		}
		return // Two nodes that each think they are last would otherwise correct each other without end.
	}
	g.advance()
}

func (g *group) onClaim(from table.Incarnation, ticket table.Ticket) {
	if ticket.Incarnation != from {
		return
	}
	renewal := g.roles.holder(g.id) == from && g.turns.Last().Less(ticket)
	g.turns.tell(g.turns.OnClaim(ticket))
	if renewal && g.roles.balances(from) {
		g.turns.takeOver()
	}
}

func (g *group) relieve() {
	if g.membership == active && g.roles.relieves(g.id) {
		g.turns.takeOver()
	}
	g.advance()
}

func (g *group) onView(joined, gone []table.Incarnation) {
	if !g.turns.holding() && len(gone) > 0 {
		g.copies.doubt() // The last holder may be among them, and will never say how far it got.
	}
	g.turns.tell(g.turns.OnView(joined, gone))
	if len(gone) > 0 && g.alive(g.outbox.to) { // An uploader may be among them, whose last relays never left.
		g.forward(g.outbox.leftToRelays(), g.outbox.to)
	}
}

// onFenced turns the group to settling. None of our attempts can land any more, so a copy that is
// checked from now on shows for certain which of them did.
func (g *group) onFenced() {
	g.turns.Reset()
	g.flights, g.copies.swapping, g.turns.overtaking = nil, false, nil
	for w := range g.queue.entries.all() {
		g.queue.drop(w)
	}
	g.outbox.direct(g.Self, false)
	g.forward(g.outbox.attempts, g.Self)
	g.advance()
}

func (g *group) tick() {
	if g.inFlight() {
		g.chaseSwap(g.flights[0])
	}
	if g.catalogWait() >= member.TickInterval && g.membership == active {
		g.turns.trial.begin()
	}
	g.maySample = true
	g.turns.tick()
	for _, id := range g.outbox.giveUp() {
		g.queue.cancel(id)
	}
	g.chase()
	g.queue.cancelUpTo(g.now-writeDeadline, g.now) // Their origins have given up by now.
	g.queue.entries.shrink()
	g.queue.tick()
	g.tickBacklog()
	g.tickPaces()
	g.relieve()
	g.copies.tick(g.turns.Claims() > 0)
}

// chase repeats forwards that may have been lost, and in the end takes the turn instead.
func (g *group) chase() {
	if g.outbox.ignored(g.roles.fit(g.Self) && !g.roles.fit(g.outbox.to)) {
		g.turns.takeOver()
		g.follow()
	}
	overdue := g.outbox.overdue()
	g.forward(overdue, g.outbox.to)
	// A classic line takes a round trip to the catalog for each node in it, which can be more than
	// the promised wait. So writes that have waited long are given to the nodes that are ahead.
	if g.Mode == Classic && g.membership == active {
		overdue = slices.DeleteFunc(overdue, func(a *attempt) bool { return g.since(a.began) < patience })
		for _, ahead := range g.turns.Missing() {
			g.forward(overdue, ahead)
		}
	}
}

// advance does whatever the group's state now calls for.
func (g *group) advance() {
	switch {
	case g.membership == fenced:
		g.load(g.choose(false).unchecked)
	case g.Mode == Classic:
		g.advanceClassic()
	default:
		g.advanceShared()
	}
	g.tellLine()
}

// advanceClassic claims whenever this node has writes, and keeps a turn only until it has
// swapped once, or has found that all its writes wait for something else.
func (g *group) advanceClassic() {
	if g.needsTurn() {
		g.turns.enter()
	}
	g.serve()
	if g.keepsClassicTurn() {
		return
	}
	if !g.inFlight() && (g.membership != active || !g.needsTurn()) {
		g.turns.release()
	}
}

// keepsClassicTurn reports whether a hold needs the turn, since the next in line would not know of it.
func (g *group) keepsClassicTurn() bool {
	return g.Mode == Classic && g.membership == active && len(g.holds) > 0
}

func (g *group) needsTurn() bool {
	return slices.ContainsFunc(g.queue.order, func(q *tableQueue) bool {
		t := g.copies.get(q.id)
		return q.size > 0 && len(q.ready)+len(q.convoys) > 0 && g.now >= t.restUntil && (t.index.complete() || !t.loadingNames)
	})
}

func (g *group) advanceShared() {
	g.turns.resume()
	if len(g.relays.sent) > 0 {
		g.relayAgain()
	}
	g.follow()
	if !g.inFlight() && len(g.turns.Deferred()) > 0 {
		g.turns.release()
	}
	if g.queue.entries.len() > 0 && g.turns.Claims() == 0 {
		g.turns.enter()
		g.follow()
	}
	g.serve()
}

// tellLine sends the line's messages. An acknowledgment says how far the group has got, so that the
// next holder knows whether it is up to date without asking the catalog.
func (g *group) tellLine() {
	for _, s := range g.turns.unsent {
		msg := Message{Kind: Claim, Ticket: s.Ticket}
		if s.Ack {
			msg.Kind, msg.Sequence, msg.Swap = Ack, g.copies.known, g.landed
		}
		g.send(s.To, msg)
	}
	g.turns.unsent, g.landed = g.turns.unsent[:0], nil
}

// byOrigin divides results among their origins, in the order of those. Results come in runs of one origin, so this is far quicker than a sort.
func byOrigin(results []Result) [][]Result {
	var origins []table.Incarnation
	var counts []int
	for run := range runsOf(results) {
		at, found := slices.BinarySearch(origins, run[0].Attempt.Origin)
		if !found {
			origins, counts = slices.Insert(origins, at, run[0].Attempt.Origin), slices.Insert(counts, at, 0)
		}
		counts[at] += len(run)
	}
	lists, room := make([][]Result, len(origins)), make([]Result, len(results))
	for i, n := range counts {
		lists[i], room = room[:0:n], room[n:]
	}
	for run := range runsOf(results) {
		at, _ := slices.BinarySearch(origins, run[0].Attempt.Origin)
		lists[at] = append(lists[at], run...)
	}
	return lists
}

func runsOf(results []Result) iter.Seq[[]Result] {
	return func(yield func([]Result) bool) {
		for rest := results; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].Attempt.Origin == rest[0].Attempt.Origin {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

func (g *group) send(to table.Incarnation, msg Message) {
	msg.From, msg.To, msg.Group = g.Self, to, g.id
	g.emit(msg)
}

// announces reports whether this node speaks for the group: it holds the turn, or will.
func (g *group) announces() bool {
	return g.membership == active && (g.turns.holding() || g.turns.Claims() > 0 && g.turns.last())
}

func (g *group) announce() {
	if g.announces() {
		g.backlog.announced = g.now
		for _, p := range g.peers {
			g.send(p, Message{Kind: Backlog, Tables: g.backlog.tables})
		}
	}
}

// checkBacklog says at once when a table's backlog has begun or ended. An unreadable table has none that anyone
// knows of. A load that fails as a whole says nothing about the table, and no write could land without it.
// But under classic turns other nodes' writes could, so there it counts too.
func (g *group) checkBacklog(t *tableCopy) {
	current := g.copies.current(t)
	unknown := t.unreadable || g.Mode == Classic && t.restUntil != 0
	if g.announces() && (current || unknown) && g.backlog.set(t.id, current && t.tailReaches(g.MaxTail)) {
		g.announce()
	}
	if current && g.Mode == Shared {
		g.halfFull.set(t.id, t.tailReaches(TailSize{g.MaxTail.Writes / 2, g.MaxTail.Versions / 2}))
	}
}

func (g *group) tickBacklog() {
	if !g.announces() {
		g.halfFull.tables = nil
	}
	g.backlog.lapse(g.now, g.Mode)
	switch {
	case len(g.backlog.tables) == 0:
	case g.announces():
		for _, id := range g.backlog.tables {
			g.checkBacklog(g.copies.get(id))
		}
		if g.since(g.backlog.announced) >= 2*member.TickInterval {
			g.announce()
		}
	case g.membership == active && g.roles.holder(g.id) == 0 && g.roles.successor(g.id) == g.Self:
		g.turns.takeOver() // With all its writes refused, nothing else might give the group a holder again.
	}
}
