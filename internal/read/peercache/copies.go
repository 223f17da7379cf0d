package peercache

import (
	"maps"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/table"
)

// copies is the rows that a node holds as their tables' owner.
//
// Nothing is evicted to make room, because the oldest copies are the ones that the next
// checkpoint needs. New copies are turned away instead, and those of large tails first, so
// that a table whose checkpoints fail cannot take the room of the others.
type copies struct {
	limit int64

	mu     sync.Mutex
	bytes  int64
	now    uint32 // counts the calls of age
	tables map[table.ID]*shelf
}

func attempt(origin, serial uint64) table.Attempt {
	return table.Attempt{Origin: table.Incarnation(origin), Serial: serial}
}

func (c *copies) add(id table.ID, origins, serials []uint64, rows [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.tables[id]
	if s == nil {
		s = newShelf()
		c.tables[id], c.bytes = s, c.bytes+s.bytes
	}
	c.changeLocked(id, func(s *shelf) {
		others := c.bytes - s.bytes
		s.places.prefetch(len(rows), func(i int) table.Attempt { return attempt(origins[i], serials[i]) })
		for i := range rows {
			room := c.limit - others
			if s.bytes > c.limit/16 {
				room -= c.limit / 8
			}
			if len(rows[i]) > 0 && s.bytes+s.cost(len(rows[i])) <= room {
				s.put(attempt(origins[i], serials[i]), rows[i], c.now)
			}
		}
	})
}

// get returns a list as long as serials, with nil for each copy that is not there.
func (c *copies) get(id table.ID, origins, serials []uint64) [][]byte {
	found := make([][]byte, len(serials))
	c.change(id, func(s *shelf) {
		s.places.prefetch(len(found), func(i int) table.Attempt { return attempt(origins[i], serials[i]) })
		for i := range found {
			found[i] = s.get(attempt(origins[i], serials[i]))
		}
	})
	return found
}

func (c *copies) remove(id table.ID, attempts []table.Attempt) {
	c.change(id, func(s *shelf) {
		s.places.prefetch(len(attempts), func(i int) table.Attempt { return attempts[i] })
		for _, a := range attempts {
			s.drop(a)
		}
	})
}

// age drops the copies that have been here for over so many calls.
func (c *copies) age(most uint32) {
	c.mu.Lock()
	c.now++
	ids, from := slices.Collect(maps.Keys(c.tables)), c.now-min(most, c.now)
	c.mu.Unlock()
	for _, id := range ids {
		c.tidy(id, from)
	}
}

// tidy drops a table's copies from before a tick. It also frees the blocks that only a few copies keep,
// such as those of writes that never landed. It holds the lock for one block at a time, since writes wait for that.
func (c *copies) tidy(id table.ID, from uint32) {
	var numbers []uint32
	c.change(id, func(s *shelf) { numbers = s.untidy(from) })
	for _, number := range numbers {
		c.change(id, func(s *shelf) { s.clear(number, from) })
	}
}

// change gives a table's shelf, if it has one, to f, with mu held.
func (c *copies) change(id table.ID, f func(*shelf)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changeLocked(id, f)
}

func (c *copies) changeLocked(id table.ID, f func(*shelf)) {
	s := c.tables[id]
	if s == nil {
		return
	}
	before := s.bytes
	f(s)
	if c.bytes += s.bytes - before; s.places.count == 0 {
		delete(c.tables, id)
		c.bytes -= s.bytes
	}
}
