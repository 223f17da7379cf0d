package commit

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// A table's tail is what a new holder and every reader must fetch from the catalog, so it has
// to stay bounded even when the table's checkpoints fail. Once it is too long, the holder keeps
// telling every node so, and they refuse new writes to that table. Writes that were already on
// their way still land, since only their origin could refuse them for certain. At a quarter
// above the bound even those wait.
//
// Every node remembers what it was last told. So a new holder goes on announcing its
// predecessor's backlog, until it has loaded those tables and can see for itself.
//
// A node that has just joined has been told nothing. So the older members brief it, and its writes wait for that.

// TailSize is the length of a table's tail.
type TailSize struct{ Writes, Versions int }

// DefaultMaxTail is a few seconds of the busiest table that one holder can serve.
var DefaultMaxTail = TailSize{Writes: 1 << 18, Versions: 1 << 15}

// grownFor returns the bound for a cluster whose smallest member has so much memory, since any member may have to load any tail.
// The number of versions stays: it goes by the rate of swaps, which no load raises, and each costs the catalog.
func (s TailSize) grownFor(memory int64) TailSize {
	const mostGrowth = 3 // A node of the least size may join at any time.
	return TailSize{min(tuning.GrownFor(memory, s.Writes), mostGrowth*s.Writes), s.Versions}
}

// backlogLasts outlasts the replacement of a holder that has gone silent, on a starved machine too.
// It also bounds how long a node refuses writes if it has missed the end of a backlog.
// Under classic turns no one holds the turn of a refused table, so only the lapse has it looked at again.
const backlogLasts, classicBacklogLasts = 10 * time.Second, 3 * time.Second

func (t *tableCopy) tailReaches(s TailSize) bool {
	return t.head.Version-t.root.Through >= uint64(s.Versions) || t.index.newerThan(t.root.Through, s.Writes)
}

// tailIsFull reports whether the tail has no room left for one more version, after so many of one write each.
func (t *tableCopy) tailIsFull(bound TailSize, ahead int) bool {
	room := TailSize{bound.Writes*5/4 - ahead, bound.Versions*5/4 - ahead}
	return min(room.Writes, room.Versions) <= 0 || t.tailReaches(room)
}

// backlog is the group's tables whose tails are too long. Messages share the list, so it is never changed in place.
type backlog struct {
	tables    []table.ID // in order
	announced time.Duration
}

// set notes whether a table's tail is too long, and reports whether that is news.
func (b *backlog) set(id table.ID, long bool) bool {
	i, found := slices.BinarySearch(b.tables, id)
	switch {
	case long && !found:
		b.tables = slices.Concat(b.tables[:i], []table.ID{id}, b.tables[i:])
	case !long && found:
		b.tables = slices.Concat(b.tables[:i], b.tables[i+1:])
	}
	return long != found
}

// lapse forgets an announcement that has not been repeated.
func (b *backlog) lapse(now time.Duration, mode Mode) {
	if now >= b.announced+backlogLasts || mode == Classic && now >= b.announced+classicBacklogLasts {
		b.tables = nil
	}
}

// briefing is how a node learns of the backlogs that began before it joined.
type briefing struct {
	joined  time.Duration
	heard   [table.MaxGroups]bool
	done    bool              // this is final
	held    []Entry           // submitted before it was done
	briefed table.Incarnation // the youngest peer that this node has briefed in turn
}

// awaitsBriefing reports whether an older member should still speak.
func (m *Machine) awaitsBriefing() bool {
	b := &m.briefing
	return m.view.ID == 0 || m.membership == active &&
		m.view.Members[0] != m.Self && slices.Contains(b.heard[:m.Groups], false) && m.since(b.joined) < patience
}

// brief lets this node's writes go once it knows the backlogs, and passes those on to younger members.
func (m *Machine) brief() {
	b := &m.briefing
	if !b.done {
		if m.awaitsBriefing() {
			return
		}
		m.submit(b.held)
		b.done, b.held = true, nil
	}
	youngest := len(m.peers) - 1
	for i := youngest; i >= 0 && m.peers[i] > max(m.Self, b.briefed); i-- {
		if m.membership == active {
			m.each(func(g *group) { g.brief(m.peers[i]) })
		}
	}
	if youngest >= 0 {
		b.briefed = max(b.briefed, m.peers[youngest])
	}
}

// brief passes on no word that the holder has stopped repeating. This node may
// have missed the backlog's end, and the joiner would count its time anew.
func (g *group) brief(joiner table.Incarnation) {
	if len(g.backlog.tables) == 0 || g.since(g.backlog.announced) < patience {
		g.send(joiner, Message{Kind: Backlog, Tables: g.backlog.tables})
	}
}

// Backlogged reports whether new writes to a table are refused, because its checkpoints are too far behind.
func (m *Machine) Backlogged(id table.ID) bool {
	return slices.Contains(m.groups[id.Group(m.Groups)].backlog.tables, id)
}
