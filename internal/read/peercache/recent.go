package peercache

import (
	"sync"

	"github.com/turntable-db/turntable/internal/table"
)

// generations is how many parts the recent copies are in. The oldest part is dropped whole.
const generations = 4

// recent is the copies that a node holds for its readers. Followers, Kafka's consumers and lookups
// all want each new write at about the same time, and only the first of them has to fetch it.
//
// Only a table's owner hears of its checkpoints. So these copies go by their age alone, however often they are used:
// after at most generations calls of age, and sooner if newer ones need the room.
type recent struct {
	limit int64

	mu     sync.Mutex
	parts  [generations]generation // the newest first
	sought []int                   // fill's
}

type generation struct {
	bytes  int64
	tables map[table.ID]*shelf
	// highest has the highest serial of each origin. Most writes that are asked for are newer than that, which spares a search of the shelf.
	highest map[uint64]uint64
}

// add leaves out the empty elements of rows.
func (r *recent) add(id table.ID, origins, serials []uint64, rows [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	g, room := &r.parts[0], r.limit/generations
	if s := g.tables[id]; s != nil {
		s.places.prefetch(len(rows), func(i int) table.Attempt { return attempt(origins[i], serials[i]) })
	}
	for i := range rows {
		if len(rows[i]) == 0 || int64(len(rows[i])) > room/2 {
			continue
		}
		s := g.shelf(id)
		if g.bytes+s.cost(len(rows[i])) > room {
			r.ageLocked()
			s = g.shelf(id)
		}
		before := s.bytes
		s.put(attempt(origins[i], serials[i]), rows[i], 0)
		g.bytes, g.highest[origins[i]] = g.bytes+s.bytes-before, max(g.highest[origins[i]], serials[i])
	}
}

func (g *generation) shelf(id table.ID) *shelf {
	s := g.tables[id]
	if s == nil {
		if g.tables == nil {
			g.tables, g.highest = map[table.ID]*shelf{}, map[uint64]uint64{}
		}
		s = newShelf()
		g.tables[id], g.bytes = s, g.bytes+s.bytes
	}
	return s
}

// fill fills what it can of the nil elements of found.
func (r *recent) fill(id table.ID, origins, serials []uint64, found [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, g := range r.parts {
		s := g.tables[id]
		if s == nil {
			continue
		}
		r.sought = r.sought[:0]
		var highest uint64
		for i := range found {
			if i == 0 || origins[i] != origins[i-1] {
				highest = g.highest[origins[i]]
			}
			if found[i] == nil && serials[i] <= highest {
				r.sought = append(r.sought, i)
			}
		}
		key := func(n int) table.Attempt { return attempt(origins[r.sought[n]], serials[r.sought[n]]) }
		s.places.prefetch(len(r.sought), key)
		for n, i := range r.sought {
			found[i] = s.get(key(n))
		}
	}
}

func (r *recent) age() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ageLocked()
}

func (r *recent) ageLocked() {
	copy(r.parts[1:], r.parts[:])
	r.parts[0] = generation{}
}

func (r *recent) bytes() (n int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, g := range r.parts {
		n += g.bytes
	}
	return n
}
