package peercache

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A small machine can maintain one very busy table, and falls behind with two. An owner sees all
// of a table's writes, so it keeps telling every node which of its tables are hot, and all then
// give those different owners. A node that has missed a message, or has just joined, disagrees until
// the next, or until the table has cooled. That costs only time.

const (
	heatEvery = time.Second
	// A table becomes hot with hotBytes of rows in that time, and stays hot with half as many.
	hotBytes = 2 << 20
	// hotFor is for how many of those times a table stays hot without being announced again.
	hotFor = 30
	// maxHot bounds the work of finding an owner.
	maxHot = 32
)

type heat struct {
	mu    sync.Mutex
	bytes map[table.ID]int64 // shared with this node since the last tick
	age   map[table.ID]int   // ticks since each hot table was announced
	hot   []table.ID         // the keys of age, in order; never changed in place
}

// Hot returns what decides the tables' owners besides the view. The caller must not change it.
func (c *Cache) Hot() (hot placement.Hot) {
	if c.config.Roles != nil {
		hot.Roles = c.config.Roles()
	}
	c.heat.mu.Lock()
	defer c.heat.mu.Unlock()
	hot.Tables = c.heat.hot
	return hot
}

func (c *Cache) announceHot() {
	tables := c.heat.tick()
	view, self, _ := c.config.Standing()
	if len(tables) == 0 || view == nil {
		return
	}
	c.heat.hear(tables)
	for _, m := range view.Members {
		if m.Incarnation != self {
			c.send(m.Address, &pb.CacheMessage{Kind: &pb.CacheMessage_Hot_{Hot: &pb.CacheMessage_Hot{Tables: tables}}})
		}
	}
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
	}
	maps.DeleteFunc(h.age, func(_ table.ID, age int) bool { return age > hotFor })
	h.list()
	return tables
}

func (h *heat) hear(tables []uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range tables {
		h.age[table.ID(id)] = 0
	}
	h.list()
}

func (h *heat) list() {
	h.hot = slices.Sorted(maps.Keys(h.age))
	h.hot = h.hot[:min(len(h.hot), maxHot)]
}
