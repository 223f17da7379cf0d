package commit

import (
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/table"
)

// Health is what package member and the metrics need to know.
type Health struct {
	member.Tick
	OpenClaims int // waiting or deferred here
	Unanswered int // attempts without an answer yet
	Early      int // those of them that a holder has said wait for an earlier write of their stream, or for its table
	Keeping    int // turns that this node has although it is unfit
	// HalfFull is the tables of this node's shared turns whose tails are half way to the bound. Backlogged is all that have reached it.
	HalfFull, Backlogged []table.ID
	Paces                []Pace
	Roles                placement.Roles
}

// Health reports as of the last Step. A peer that has kept this node waiting for a tick is worth a ping.
func (m *Machine) Health() Health {
	h := Health{Tick: member.Tick{CatalogWait: m.age(m.trial.asked), HungFor: m.age(m.trial.asked)}}
	h.Unanswered, h.Roles = len(m.briefing.held), m.roles.lasting()
	m.each(func(g *group) {
		h.OpenClaims += len(g.turns.Deferred()) + min(len(g.turns.Missing()), 1)
		h.Unanswered += g.outbox.open
		h.Early += g.outbox.early()
		h.HalfFull, h.Backlogged = append(h.HalfFull, g.halfFull.tables...), append(h.Backlogged, g.backlog.tables...)
		h.Paces = append(h.Paces, g.paces.tables...)
		h.CatalogWait = max(h.CatalogWait, g.catalogWait())
		if g.inFlight() {
			h.HungFor = max(h.HungFor, m.age(g.flights[0].late))
		}
		if m.Mode == Shared && g.turns.last() && !m.roles.fit(m.Self) {
			h.Keeping++
		}
		if g.outbox.to != m.Self && g.outbox.open > 0 && m.since(g.outbox.attempts[0].began) >= member.TickInterval {
			h.Awaited = append(h.Awaited, g.outbox.to)
		}
		switch {
		case m.since(g.turns.claimed) < member.TickInterval:
		case g.turns.holding():
			h.Watched = append(h.Watched, g.turns.Missing()...)
		default:
			h.Awaited = append(h.Awaited, g.turns.Missing()...)
		}
	})
	slices.Sort(h.Awaited)
	h.Awaited = slices.Compact(h.Awaited)
	return h
}

// lasting returns who has the roles, as far as all nodes agree and it rarely changes. So it ignores who is unfit.
func (r *roles) lasting() (all placement.Roles) {
	const uploaders = 2 // Only the heaviest loads have more.
	if r.Mode != Shared {
		return all
	}
	for g := range table.Group(r.Groups) {
		all.Holders = append(all.Holders, r.holder(g))
	}
	others := slices.DeleteFunc(slices.Clone(r.view.Members), func(p table.Incarnation) bool { return slices.Contains(all.Holders, p) })
	r.view.Zones.Alternate(others)
	all.Uploaders = others[:min(len(others), uploaders)]
	return all
}

// Turn is the line for one group's turn as this node sees it. Nodes send it to each other as JSON, for the status page.
type Turn struct {
	Group    table.Group
	Held     table.Ticket     // zero unless this node holds the turn
	Last     table.Ticket     `json:"-"` // the end of the line
	Deferred []table.Ticket   // claims that wait for this node
	Queued   map[table.ID]int // how many writes wait for this node's swaps
}

// Holds reports whether this node has a group's turn.
func (m *Machine) Holds(id table.Group) bool { return !m.groups[id].turns.Held().IsZero() }

// Turn describes one group.
func (m *Machine) Turn(id table.Group) Turn {
	g := &m.groups[id]
	t := Turn{Group: id, Held: g.turns.Held(), Last: g.turns.Last(), Deferred: slices.Clone(g.turns.Deferred()), Queued: map[table.ID]int{}}
	for _, q := range g.queue.order {
		t.Queued[q.id] = q.size
	}
	return t
}
