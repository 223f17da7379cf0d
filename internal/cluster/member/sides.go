package member

import (
	"math/bits"
	"slices"
)

// compareSides returns the members that cannot work with this node's side, if that side should have the view.
// What a member has not said is taken in its favour: a node of an older release says neither whom it
// misses nor whether it has the store.
func (m *Machine) compareSides() (displaced []*peer) {
	if !m.isLockedOut() || m.age(m.hasStore) < storeProvenAfter {
		return nil
	}
	// The nodes are numbered: first the members, then the others outside, and last this one.
	var members []*peer
	var nodes []*contact
	for _, p := range m.peers {
		if m.isMember(p.Address) {
			members, nodes = append(members, p), append(nodes, m.contact(p.Address))
		}
	}
	for _, c := range m.census.contacts {
		if m.runsOutside(c) {
			nodes = append(nodes, c)
		}
	}
	self, links := len(nodes), m.links(nodes, len(members))
	inView, ours, theirs := links.none(), links.none(), links.none()
	for i := range members {
		inView.add(i)
	}
	for i, c := range nodes {
		if m.recordOf(c).NoStore || i < len(members) && members[i].record.standsStill() {
			continue
		}
		if links[self].has(i) {
			ours.add(i)
		}
		// A node outside that hears every member can join them as they are.
		if inView.has(i) || links[i].covers(inView) {
			theirs.add(i)
		}
	}
	side := links.largestSide(ours)
	side.add(self)
	// A few nodes that are cut off from most others stay out, even if no one else has the store.
	// One that answers us, but has no store or keeps failing, counts for neither.
	running := len(nodes) + 1
	for i, c := range nodes {
		if !side.has(i) && m.now-c.heard <= unsteadyFor && (!inView.has(i) || m.recordOf(c).NoStore) {
			running--
		}
	}
	if size := side.size(); 2*size < running && size <= len(members) || size <= links.largestSide(theirs).size() {
		return nil
	}
	for i, p := range members {
		if !side.has(i) && !links[i].covers(side) {
			displaced = append(displaced, p)
		}
	}
	return displaced
}

func (m *Machine) recordOf(c *contact) HeartbeatRecord {
	if m.now-c.changed > m.eased(recordLasts) {
		return HeartbeatRecord{}
	}
	return c.record
}

// links returns who hears whom among nodes, of which the first are members, and this node after them.
// A pong shows that a link works both ways, so one end's word is enough.
func (m *Machine) links(nodes []*contact, members int) graph {
	g, at := newGraph(len(nodes)+1), map[NodeID]int{}
	for i, c := range nodes {
		at[c.id] = i
		g.set(i, len(nodes), m.linked(c))
		for j := 0; j < i && i < members; j++ {
			g.set(i, j, true)
		}
	}
	for i, c := range nodes {
		r := m.recordOf(c)
		for _, id := range r.Hears {
			if j, known := at[id]; known && i >= members {
				g.set(i, j, true)
			}
		}
		for _, id := range r.Misses {
			if j, known := at[id]; known && max(i, j) < members {
				g.set(i, j, false)
			}
		}
	}
	return g
}

// graph has the set of each node's neighbours.
type graph []nodeSet

func newGraph(nodes int) graph {
	g := make(graph, nodes)
	for i := range g {
		g[i] = g.none()
	}
	return g
}

func (g graph) none() nodeSet { return make(nodeSet, (len(g)+63)/64) }

func (g graph) set(i, j int, linked bool) {
	if g[i].remove(j); linked && i != j {
		g[i].add(j)
	}
	if g[j].remove(i); linked && i != j {
		g[j].add(i)
	}
}

// largestSide returns the most of some nodes that are all linked to each other. That is a hard problem
// in general, so the search is bounded. It tries first without the node that has the fewest links,
// which finds the answer at once for a split or a few bad nodes.
func (g graph) largestSide(among nodeSet) nodeSet {
	best, steps := g.none(), len(g)+256
	var search func(nodeSet)
	search = func(s nodeSet) {
		size := s.size()
		if steps--; steps < 0 || size <= best.size() {
			return
		}
		worst, fewest := -1, size-1
		for i := range g {
			if !s.has(i) {
				continue
			}
			if n := g[i].shares(s); n < fewest {
				worst, fewest = i, n
			}
		}
		if worst < 0 {
			best = s
			return
		}
		without, with := slices.Clone(s), slices.Clone(s)
		without.remove(worst)
		search(without)
		for i := range with {
			with[i] &= g[worst][i]
		}
		with.add(worst)
		search(with)
	}
	search(slices.Clone(among))
	return best
}

// nodeSet has a bit for each node of a graph.
type nodeSet []uint64

func (s nodeSet) add(i int)      { s[i/64] |= 1 << (i % 64) }
func (s nodeSet) remove(i int)   { s[i/64] &^= 1 << (i % 64) }
func (s nodeSet) has(i int) bool { return s[i/64]>>(i%64)&1 == 1 }
func (s nodeSet) size() int      { return s.shares(s) }

func (s nodeSet) covers(other nodeSet) bool { return s.shares(other) == other.size() }

func (s nodeSet) shares(other nodeSet) (n int) {
	for i := range s {
		n += bits.OnesCount64(s[i] & other[i])
	}
	return n
}
