package commit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/turn"
)

// roles works out who should hold each turn. Any node may claim at any time. So that not all of
// them do, each derives the same choice from the view, the claims that it has heard, and who is
// unfit. Nothing depends on their agreeing: claims are served in ticket order.
type roles struct {
	*env
	lines         [table.MaxGroups]turn.Line
	unfit, owners []table.Incarnation // as in FitnessChanged
	// balanced is when this node last took a turn only because its holder had too many.
	balanced time.Duration
	// formerZones is where each group's latest holder was before this view.
	formerZones [table.MaxGroups]string
}

// holders has a node for each group, or 0.
type holders [table.MaxGroups]table.Incarnation

func (h *holders) count(node table.Incarnation) (n int) {
	for _, holder := range h {
		if holder == node {
			n++
		}
	}
	return n
}

func (r *roles) fit(p table.Incarnation) bool { return !slices.Contains(r.unfit, p) }

// holder returns the live node at the end of a group's line, or 0. It will be the last to get the
// turn, and keeps it until a higher ticket appears.
func (r *roles) holder(g table.Group) table.Incarnation {
	if last := r.lines[g].Last().Incarnation; r.alive(last) {
		return last
	}
	return 0
}

// staying returns the holders that need no successor.
func (r *roles) staying() (h holders) {
	for g := range r.Groups {
		if holder := r.holder(table.Group(g)); r.Mode == Shared && r.fit(holder) {
			h[g] = holder
		}
	}
	return h
}

// rank returns a node's place in the order in which roles are given out: the fit before the
// unfit, and those with few turns before those with many.
func (r *roles) rank(h *holders, p table.Incarnation) int {
	if !r.fit(p) {
		return len(h) + 1
	}
	return h.count(p)
}

// candidate returns who should take one more turn. Among equals it is the oldest, because an old
// member has shown that it works, while one that keeps being evicted is always young. The very
// oldest comes last, because it is the first choice of uploader.
func (r *roles) candidate(h *holders, shunnedZone string) table.Incarnation {
	members := r.view.Members
	return slices.MinFunc(slices.Concat(members[1:], members[:1]), func(a, b table.Incarnation) int {
		return cmp.Or(cmp.Compare(r.rank(h, a), r.rank(h, b)), cmp.Compare(r.zoneRank(h, a, shunnedZone), r.zoneRank(h, b, shunnedZone)),
			cmp.Compare(r.owned(a), r.owned(b)))
	})
}

// owned is 1 for the owner of a hot table, and otherwise 0.
func (r *roles) owned(p table.Incarnation) int { return min(slices.Index(r.owners, p)+1, 1) }

// successor returns who should hold a group's turn. Those that have no fit holder are dealt out
// in order, so that they go to different nodes.
func (r *roles) successor(g table.Group) table.Incarnation {
	h := r.staying()
	for i := range h[:g+1] {
		if h[i] == 0 {
			h[i] = r.candidate(&h, r.lastZone(table.Group(i)))
		}
	}
	return h[g]
}

// succeeds reports whether this node would be a group's successor if another failed.
func (r *roles) succeeds(g table.Group, failed table.Incarnation) bool {
	then := *r
	then.unfit = append(slices.Clip(r.unfit), failed)
	return then.successor(g) == r.Self
}

// relieves reports whether this node should take a turn from a holder that is alive but unfit.
func (r *roles) relieves(g table.Group) bool {
	return !r.fit(r.holder(g)) && r.successor(g) == r.Self
}

// balances reports whether this node should take a turn from a holder that has too many. It takes
// one at a time, since the count changes only once its claim has gone out.
func (r *roles) balances(holder table.Incarnation) bool {
	h := r.staying()
	uneven := h.count(holder) >= r.rank(&h, r.Self)+2 || r.evensZones(&h, holder)
	if !uneven || r.candidate(&h, "") != r.Self || r.since(r.balanced) < r.TurnLength/2 {
		return false
	}
	r.balanced = r.now
	return true
}

// ByRank returns the members in the order in which they should be given other work.
func (m *Machine) ByRank() []table.Incarnation {
	h, members := m.roles.staying(), slices.Clone(m.view.Members)
	slices.SortStableFunc(members, func(a, b table.Incarnation) int {
		return cmp.Or(cmp.Compare(m.roles.rank(&h, a), m.roles.rank(&h, b)), cmp.Compare(m.roles.owned(a), m.roles.owned(b)))
	})
	m.view.Zones.Alternate(members[:sort.Search(len(members), func(i int) bool { return !m.roles.fit(members[i]) })])
	return members
}
