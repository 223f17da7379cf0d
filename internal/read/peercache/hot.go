package peercache

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A small machine can maintain one very busy table, and falls behind with two. An owner sees all
// of a table's writes, so it keeps telling every node which of its tables are hot, and all then
// give those different owners. A node that has missed a message, or has just joined, disagrees until
// the next, or until the table has cooled. That costs only time.
//
// The owner of a table that is hot already also says that it keeps it, whoever joins. It lets go once a member with
// a lesser role has been there to take the table for betterFor, by when a backlog from that member's absence is over.

const (
	heatEvery = time.Second
	// A table becomes hot with hotBytes of rows in that time, and stays hot with half as many.
	hotBytes = 2 << 20
	// hotFor is for how many of those times a table stays hot without being announced again.
	hotFor = 30
	// maxHot bounds the work of finding an owner.
	maxHot = 32
	// Of two members that both say that they keep a table, the older wins, unless it has not said so for keptFor times.
	keptFor, betterFor = 3, 60
)

type heat struct {
	mu    sync.Mutex
	bytes map[table.ID]int64 // shared with this node since the last tick
	age   map[table.ID]int   // ticks since each hot table was announced
	hot   []table.ID         // the keys of age, in order; never changed in place
	// keepers is never changed in place either. unsaid has the ticks since each of them last spoke.
	keepers map[table.ID]table.Incarnation
	unsaid  map[table.ID]int
	// better has for how many ticks each of this node's tables has had a better owner. Only announceHot uses it.
	better map[table.ID]int
}

// Hot returns what decides the tables' owners besides the view. The caller must not change it.
func (c *Cache) Hot() (hot placement.Hot) {
	if c.config.Roles != nil {
		hot.Roles = c.config.Roles()
	}
	c.heat.mu.Lock()
	defer c.heat.mu.Unlock()
	hot.Tables, hot.Keepers = c.heat.hot, c.heat.keepers
	return hot
}

func (c *Cache) announceHot() {
	tables := c.heat.tick()
	view, self, _ := c.config.Standing()
	if len(tables) == 0 || view == nil {
		return
	}
	said := &pb.CacheMessage_Hot{Tables: tables, Kept: c.toKeep(tables, view, self)}
	c.heat.hear(self, said)
	for _, m := range view.Members {
		if m.Incarnation != self {
			c.send(m.Address, &pb.CacheMessage{Kind: &pb.CacheMessage_Hot_{Hot: said}})
		}
	}
}

// toKeep returns those of the tables that this node is to go on owning.
func (c *Cache) toKeep(tables []uint64, view *member.View, self table.Incarnation) (kept []uint64) {
	hot, better := c.Hot(), map[table.ID]int{}
	for _, id := range hot.Tables {
		if !view.Format.Allows(placement.FormatKeepers) || !slices.Contains(tables, uint64(id)) || hot.Owner(view, id).Incarnation != self {
			continue
		}
		if hot.HasBetterOwner(view, id) {
			better[id] = c.heat.better[id] + 1
		}
		if better[id] <= betterFor {
			kept = append(kept, uint64(id))
		}
	}
	c.heat.better = better
	return kept
}

// hearHot takes a peer's announcement.
func (c *Cache) hearHot(from string, said *pb.CacheMessage_Hot) {
	var sender table.Incarnation
	if view, _, _ := c.config.Standing(); view != nil {
		for _, m := range view.Members {
			if m.Address == from {
				sender = m.Incarnation
			}
		}
	}
	c.heat.hear(sender, said)
}

func (h *heat) count(id table.ID, bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.bytes[id] += bytes
}

// tick returns the tables to announce.
func (h *heat) tick() (tables []uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, bytes := range h.bytes {
		if _, wasHot := h.age[id]; bytes >= hotBytes || wasHot && bytes >= hotBytes/2 {
			tables = append(tables, uint64(id))
		}
	}
	clear(h.bytes)
	for id := range h.age {
		h.age[id]++
		h.unsaid[id]++
	}
	maps.DeleteFunc(h.age, func(_ table.ID, age int) bool { return age > hotFor })
	h.list()
	return tables
}

// hear takes 0 for a sender that is not known.
func (h *heat) hear(sender table.Incarnation, said *pb.CacheMessage_Hot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	keepers := map[table.ID]table.Incarnation{}
	maps.Copy(keepers, h.keepers)
	for _, number := range said.Tables {
		id, keeps := table.ID(number), sender != 0 && slices.Contains(said.Kept, number)
		keeper, isKept := keepers[id]
		switch h.age[id] = 0; {
		case keeps && (!isKept || sender <= keeper || h.unsaid[id] >= keptFor):
			keepers[id], h.unsaid[id] = sender, 0
		case !keeps && sender == keeper:
			delete(keepers, id)
		}
	}
	h.keepers = keepers
	h.list()
}

func (h *heat) list() {
	h.hot = slices.Sorted(maps.Keys(h.age))
	h.hot = h.hot[:min(len(h.hot), maxHot)]
	hasCooled := func(id table.ID) bool { _, isHot := h.age[id]; return !isHot }
	h.keepers = maps.Clone(h.keepers)
	maps.DeleteFunc(h.keepers, func(id table.ID, _ table.Incarnation) bool { return hasCooled(id) })
	maps.DeleteFunc(h.unsaid, func(id table.ID, _ int) bool { return hasCooled(id) })
}
