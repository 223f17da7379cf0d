package commit

import (
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/turn"
)

// A view may raise the number of groups, which moves tables from one group to another. Every swap names its
// view, so none that goes by the old number lands afterwards. The groups keep their lines and their heads.
//
// But a table's former group no longer shows that the table has changed. So every copy is loaded again, and only an
// answer that the catalog gave under this node's number counts as a load or a check. See journal/r5-more-groups.md.

func (m *Machine) addGroups() {
	for id := table.Group(len(m.groups)); int(id) < m.Groups; id++ {
		m.roles.lines[id] = turn.NewLine(m.Self)
		m.groups = append(m.groups, newGroup(&m.env, id, &m.roles, &m.trial))
	}
}

// regroup takes the number of groups of a new view. This node's attempts must then be forwarded again.
func (m *Machine) regroup(groups int) {
	assert(groups > m.Groups, "only a restore lowers the number of groups")
	for id := m.Groups; id < groups; id++ {
		m.briefing.heard[id] = m.view.ID != 0 // No one briefs a member on a group that is younger than it.
	}
	m.Groups = groups
	m.addGroups()
	m.each(func(g *group) {
		for _, a := range g.outbox.remove(func(a *attempt) bool { return !g.has(a.Table) }) {
			m.groups[a.Table.Group(groups)].outbox.insert(a)
		}
		for _, id := range g.backlog.tables {
			if next := &m.groups[id.Group(groups)].backlog; next.set(id, true) {
				next.announced = max(next.announced, g.backlog.announced)
				g.backlog.set(id, false)
			}
		}
		for _, t := range g.copies.tables {
			t.valid = false // Even one that stays may have been away, in a view that this node has skipped.
		}
		g.halfFull.tables, g.relays.sent = nil, nil
		g.dropMoved()
	})
}

func (g *group) has(id table.ID) bool { return id.Group(g.Groups) == g.id }

// dropMoved drops the queued entries of the tables that have left, but for those in the swap in flight.
func (g *group) dropMoved() {
	maps.DeleteFunc(g.holds, func(id table.ID, _ *hold) bool { return !g.has(id) })
	if !slices.ContainsFunc(g.queue.order, func(q *tableQueue) bool { return !g.has(q.id) }) {
		return
	}
	for w := range g.queue.entries.all() {
		if !g.has(w.Table) {
			g.queue.cancel(w.Write.Attempt)
		}
	}
	g.queue.tidy()
}

func (g *group) forwardAgain() {
	if !g.follow() {
		g.forward(g.outbox.attempts, g.outbox.to)
	}
}
