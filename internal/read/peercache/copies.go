package peercache

import (
	"maps"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/table"
)

// About what the maps take for each copy, and for each table.
const (
	copyOverhead  = 96
	tableOverhead = 512
)

// copies is the rows that one node holds. Each copy is one allocation without pointers, so
// Go's collector marks it and never scans it.
//
// Nothing is evicted to make room, because the oldest copies are the ones that the next
// checkpoint needs. New copies are turned away instead, and those of large tails first, so
// that a table whose checkpoints fail cannot take the room of the others.
type copies struct {
	limit int64

	mu     sync.Mutex
	bytes  int64
	now    int // counts the calls of age
	tables map[table.ID]*tableCopies
}

type tableCopies struct {
	bytes   int64
	entries map[table.Attempt]entry
}

type entry struct {
	rows  []byte
	added int
}

func (e entry) bytes() int64 { return int64(cap(e.rows)) + copyOverhead }

func attempt(origin, serial uint64) table.Attempt {
	return table.Attempt{Origin: table.Incarnation(origin), Serial: serial}
}

func (c *copies) add(id table.ID, origins, serials []uint64, rows [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.tables[id]
	for i := range rows {
		e, key, room := entry{rows[i], c.now}, attempt(origins[i], serials[i]), c.limit-tableOverhead
		if t != nil && t.bytes > c.limit/16 {
			room -= c.limit / 8
		}
		if len(e.rows) == 0 || c.bytes+e.bytes() > room {
			continue
		}
		if t == nil {
			t = &tableCopies{entries: map[table.Attempt]entry{}}
			c.tables[id] = t
			c.bytes += tableOverhead
		}
		if _, ok := t.entries[key]; !ok {
			t.entries[key] = e
			t.bytes, c.bytes = t.bytes+e.bytes(), c.bytes+e.bytes()
		}
	}
}

// get returns a list as long as serials, with nil for each copy that is not there.
func (c *copies) get(id table.ID, origins, serials []uint64) [][]byte {
	found := make([][]byte, len(serials))
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.tables[id]; t != nil {
		for i := range found {
			found[i] = t.entries[attempt(origins[i], serials[i])].rows
		}
	}
	return found
}

func (c *copies) remove(id table.ID, writes []table.Write) {
	c.change(id, func(t *tableCopies) {
		for i := range writes {
			if e, ok := t.entries[writes[i].Attempt]; ok {
				t.drop(writes[i].Attempt, e)
			}
		}
	})
}

// age drops the copies that have been here for over so many calls.
func (c *copies) age(most int) {
	c.mu.Lock()
	c.now++
	ids := slices.Collect(maps.Keys(c.tables))
	c.mu.Unlock()
	for _, id := range ids {
		c.change(id, func(t *tableCopies) {
			for key, e := range t.entries {
				if c.now-e.added > most {
					t.drop(key, e)
				}
			}
		})
	}
}

func (t *tableCopies) drop(key table.Attempt, e entry) {
	delete(t.entries, key)
	t.bytes -= e.bytes()
}

// change lets f drop some of a table's copies, with mu held.
func (c *copies) change(id table.ID, f func(*tableCopies)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.tables[id]
	if t == nil {
		return
	}
	before := t.bytes
	f(t)
	if c.bytes -= before - t.bytes; len(t.entries) == 0 {
		delete(c.tables, id)
		c.bytes -= tableOverhead
	}
}
