package peercache

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/table"
)

const maxRequestWrites = 4096

// HasCopies reports whether a write is one of those that the peer cache is for. A removal's parts have no attempt, and so no copies.
func HasCopies(w *table.Write) bool {
	return w.File.Length <= MaxCopyBytes && w.Attempt != table.Attempt{}
}

func isCopy(rows []byte, w *table.Write) bool {
	return len(rows) > 0 && int64(len(rows)) == w.File.Length && table.Checksum(rows) == w.File.Checksum
}

// wanted is the writes that a fetch still lacks.
type wanted struct {
	table  table.ID
	writes []*table.Write // all of the fetch's
	data   [][]byte       // likewise

	gaps             []int // positions in those
	origins, serials []uint64
}

// newWanted returns one with room for so many gaps.
func newWanted(id table.ID, writes []*table.Write, data [][]byte, gaps int) *wanted {
	return &wanted{id, writes, data, make([]int, 0, gaps), make([]uint64, 0, gaps), make([]uint64, 0, gaps)}
}

func (w *wanted) add(i int) {
	a := w.writes[i].Attempt
	w.gaps, w.origins, w.serials = append(w.gaps, i), append(w.origins, uint64(a.Origin)), append(w.serials, a.Serial)
}

// take takes those of found that are right, and clears the others. found has an element for each of the first gaps. If keep is not nil, it gets them too.
func (w *wanted) take(found [][]byte, keep *recent) {
	right := found[:min(len(found), len(w.gaps))]
	for n := range right {
		if isCopy(right[n], w.writes[w.gaps[n]]) {
			w.data[w.gaps[n]] = right[n]
		} else {
			right[n] = nil
		}
	}
	if keep != nil {
		keep.add(w.table, w.origins, w.serials, right)
	}
	gaps := w.gaps
	w.gaps, w.origins, w.serials = gaps[:0], w.origins[:0], w.serials[:0]
	for _, i := range gaps {
		if w.data[i] == nil {
			w.add(i)
		}
	}
}

// Fetch fills what it can of the nil elements of data with the rows of the same elements of
// writes, from this node's memory and then from other nodes'. An exchange with another node brings up to
// 2 MiB. The bytes have been checked. They must not be changed, and may be a small part of a large buffer.
func (c *Cache) Fetch(ctx context.Context, id table.ID, writes []*table.Write, data [][]byte) {
	w := newWanted(id, writes, data, min(len(writes), maxRequestWrites))
	var bytes int64
	for i := range writes {
		if data[i] == nil && HasCopies(writes[i]) && len(w.gaps) < maxRequestWrites {
			w.add(i)
			bytes += writes[i].File.Length
		}
	}
	c.readers.count(id, bytes)
	landings := c.flights.landings.Load()
	if w.take(c.find(id, w.origins, w.serials), nil); len(w.gaps) == 0 {
		return
	}
	own, others, land := c.flights.join(w)
	func() {
		defer land()
		if c.flights.landings.Load() != landings { // since the first look
			own.take(c.find(id, own.origins, own.serials), nil)
		}
		c.askPeers(ctx, own)
	}()
	if len(others) > 0 {
		await(ctx, patienceOf(ctx, len(w.gaps)), others)
		// It asks for what the others have not brought, since they may have been less patient.
		w.leaveOut(own)
		w.take(c.find(id, w.origins, w.serials), nil)
		c.askPeers(ctx, w)
	}
}

// leaveOut drops the gaps that a part of w has filled, or has asked for in vain.
func (w *wanted) leaveOut(part *wanted) {
	gaps, inVain := w.gaps, part.gaps
	w.gaps, w.origins, w.serials = gaps[:0], w.origins[:0], w.serials[:0]
	for _, i := range gaps {
		if len(inVain) > 0 && inVain[0] == i {
			inVain = inVain[1:]
		} else if w.data[i] == nil {
			w.add(i)
		}
	}
}

// find returns a list as long as serials, with nil for each write of which this node has no copy.
func (c *Cache) find(id table.ID, origins, serials []uint64) [][]byte {
	found := c.copies.get(id, origins, serials)
	c.recent.fill(id, origins, serials, found)
	return found
}

// Keep takes the checked rows of writes that had to be read from the store, for this node's other readers.
func (c *Cache) Keep(id table.ID, writes []*table.Write, data [][]byte) {
	w := newWanted(id, writes, nil, len(writes))
	var rows [][]byte
	for i := range writes {
		if HasCopies(writes[i]) {
			w.add(i)
			rows = append(rows, data[i])
		}
	}
	c.recent.add(id, w.origins, w.serials, rows)
}

// flights is the writes that this node is asking other nodes for.
type flights struct {
	landings atomic.Uint64

	mu     sync.Mutex
	landed map[table.Attempt]chan struct{} // closed once the answer is among the recent copies, or has failed to come
}

// join returns the part of w that no other fetch is asking for, and the flights that bring the rest.
// The caller must ask for that part, and then call land.
func (f *flights) join(w *wanted) (own *wanted, others map[chan struct{}]bool, land func()) {
	own, others = newWanted(w.table, w.writes, w.data, len(w.gaps)), map[chan struct{}]bool{}
	landed := make(chan struct{})
	asked := make([]table.Attempt, 0, len(w.gaps))
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, i := range w.gaps {
		key := w.writes[i].Attempt
		if other := f.landed[key]; other != nil {
			others[other] = true
			continue
		}
		f.landed[key], asked = landed, append(asked, key)
		own.add(i)
	}
	return own, others, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.landings.Add(1)
		for _, key := range asked {
			delete(f.landed, key)
		}
		close(landed)
	}
}
