package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

type swapState uint8

const (
	// noSwap: sent is nil, and the line is free to acknowledge claims.
	noSwap swapState = iota
	// inFlight: exactly one answer is on its way.
	inFlight
	// unanswered: a copy of the swap may yet land. The next tick sends another.
	unanswered
)

// swap is a group's one swap that has had no definite answer yet.
type swap struct {
	swapState swapState
	sent      *table.Swap
	versions  []version // its entries
	asked     time.Duration
	// badView is a view in which a swap was refused because a newer one exists.
	badView uint64

	backlogged       []table.ID // see backlog.go
	nextAnnouncement time.Duration
}

// version is the entries that go into one table's next version.
type version struct {
	table   *tableState
	entries []*waiting
}

func (g *group) sending(t *tableState) bool {
	return slices.ContainsFunc(g.versions, func(v version) bool { return v.table == t })
}

// serve sends the next swap, if there is anything to swap and the turn is ours. While the
// turn is still to come, or a swap is in flight, it loads what the next one will need.
func (g *group) serve() {
	if g.line.Claims() == 0 {
		return
	}
	ticket, held := g.line.Held()
	if held && g.sent == nil && ticket.Less(g.head.Ticket) {
		// We claimed without having seen the group's last ticket, as after a restart.
		g.line.Observe(g.head.Ticket)
		g.tell(g.line.Release(), nil)
		if g.line.Claims() == 0 {
			g.claim()
		}
		g.serve()
		return
	}
	if held && g.sent == nil && g.m.standing == active && g.badView != g.m.view.ID {
		if g.versions = g.vet(); len(g.versions) > 0 {
			g.sent, g.asked = g.newSwap(ticket), g.now()
			g.line.BeginSwap()
			g.sendSwap()
			for _, v := range g.versions {
				g.loadNames(v.table) // it may have nothing left waiting, and so be none of load's business
			}
		}
	}
	g.load()
}

func (g *group) newSwap(ticket table.Ticket) *table.Swap {
	m := g.m
	s := &table.Swap{
		Group: g.id, View: m.view.ID, Parent: g.head, Ticket: ticket,
		Versions: make([]table.Version, len(g.versions)), Oldest: g.versions[0].entries[0].Epoch,
	}
	for i, v := range g.versions {
		t, change := v.table, v.entries[0].change()
		// Vetting may have asked for a new load, for another entry's sake. That leaves the copy as true as it was.
		assert(g.followsHead(t), "a version follows a copy as of the group's head")
		r := &table.Record{
			Kind: change.Kind, Change: change, Time: m.now.Wall, Ticket: ticket, Node: m.Name, Epoch: m.epoch,
			Writes: make([]table.Write, len(v.entries)), Future: m.view.Format.Future(),
		}
		for j, w := range v.entries {
			r.Writes[j], w.state = w.Write, swapping
			r.Epoch, s.Oldest = max(r.Epoch, w.Epoch), min(s.Oldest, w.Epoch)
			if w.Write.Attempt.Origin == m.Self {
				if a := g.find(w.Write.Attempt); a != nil {
					a.state = exposed
				}
			}
		}
		if i > 0 && g.versions[i-1].table == t {
			r.Follow(s.Versions[i-1].Record.Head())
		} else {
			r.Follow(t.head)
		}
		s.Versions[i] = table.Version{Table: t.id, Record: r}
		if r.Kind != table.Append && change.Removal == nil {
			root, err := t.root.Apply(change)
			assert(err == nil, "a vetted change fits the root")
			s.Versions[i].Root = &root
		}
	}
	return s
}

func (g *group) sendSwap() {
	g.swapState = inFlight
	g.m.emit(Swap{g.sent})
}

func (g *group) onSwapped(e Swapped) {
	if g.m.standing == fenced {
		return
	}
	assert(g.swapState == inFlight, "a swap is answered once")
	if e.Unknown {
		// Not finding the versions now would prove nothing, since the swap may yet arrive.
		// It is sent again instead, and the turn kept, until some copy gets an answer.
		g.swapState = unanswered
		return
	}
	s, versions := g.sent, g.versions
	g.m.trial.provenUntil = g.now() + provenFor
	g.swapState, g.sent, g.versions = noSwap, nil, nil
	var passedOn *table.Swap
	if e.Refusal != table.NotRefused {
		g.onRefused(s, versions, e)
	} else if g.onLanded(s, versions) <= maxPassedOnWrites {
		passedOn = s
	}
	g.tell(g.line.EndSwap(), passedOn)
	if _, held := g.line.Held(); held && e.Refusal == table.NotRefused {
		if g.m.Mode == Classic || len(g.line.Deferred()) > 0 {
			g.tell(g.line.Release(), passedOn)
		} else {
			g.renewIfDue()
		}
	}
	g.advance()
}

// onRefused puts a swap's entries back. An earlier copy of it may be what moved the head;
// then the tables are loaded again, and their names are found to have landed.
func (g *group) onRefused(s *table.Swap, versions []version, e Swapped) {
	g.observe(e.Head)
	for _, v := range versions {
		g.activate(v.table)
	}
	for _, v := range slices.Backward(versions) {
		for _, w := range v.entries {
			w.state = unjudged
		}
		list := v.table.listFor(v.entries[0])
		*list, v.table.idle = append(v.entries, *list...), false
	}
	switch e.Refusal {
	case table.ViewMoved:
		g.badView = s.View
	case table.NameTaken:
		g.onNameTaken(versions)
	case table.EpochClosed:
		g.m.epoch = max(g.m.epoch, s.Oldest+table.OpenEpochs)
	default:
	}
}

// onLanded returns how many writes landed.
func (g *group) onLanded(s *table.Swap, versions []version) int {
	g.apply(s)
	var results []Result
	for i, v := range versions {
		for _, w := range v.entries {
			results = append(results, Result{Attempt: w.Write.Attempt, Outcome: Landed, Version: s.Versions[i].Record.Version})
			g.drop(w)
		}
		if w := v.entries[0]; w.landing != nil && w.landing.Large {
			v.table.index.removals.supply(s.Versions[i].Record.Version, w.Change.Removal.Rows)
		}
		g.checkBacklog(v.table)
	}
	g.conclude(results)
	return len(results)
}

// conclude tells each attempt's origin its result, with one message for each origin.
func (g *group) conclude(results []Result) {
	slices.SortFunc(results, func(a, b Result) int { return cmp.Compare(a.Attempt.Origin, b.Attempt.Origin) })
	for len(results) > 0 {
		origin, n := results[0].Attempt.Origin, 1
		for n < len(results) && results[n].Attempt.Origin == origin {
			n++
		}
		if origin == g.m.Self {
			for _, r := range results[:n] {
				g.answer(r)
			}
		} else if g.m.alive(origin) {
			g.send(origin, Message{Kind: Results, Results: results[:n]})
		}
		results = results[n:]
	}
}
