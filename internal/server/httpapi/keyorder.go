package httpapi

import (
	"strings"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A keyed write that is sent again may need several tries. Its sender's next write of that key must not pass it meanwhile, or it would
// be refused for a later row. So such writes of one key go one at a time, in the order in which they came to this node.

// maxOrderWait bounds a write's wait for those before it, however many writes of one key a bundle has.
const maxOrderWait = 10 * time.Second

// keyOrder has the last write under way of each key. Its zero value is empty.
type keyOrder struct {
	mu   sync.Mutex
	last map[keyInTable]*orderPlace
}

type keyInTable struct {
	table  table.ID
	digest uint64
}

// orderPlace is one write's place in a keyOrder. It must be left.
type orderPlace struct {
	order   *keyOrder
	table   table.ID
	keys    []uint64
	version uint64 // in which it had first landed
	// cleared is closed once it and all before it have ended, and before has that of the last ones before it.
	cleared chan struct{}
	before  []chan struct{}
}

// enter puts a write behind those of its keys that had first landed no later.
func (o *keyOrder) enter(id table.ID, keys []uint64, version uint64) *orderPlace {
	p := &orderPlace{order: o, table: id, keys: keys, version: version, cleared: make(chan struct{})}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.last == nil {
		o.last = map[keyInTable]*orderPlace{}
	}
	seen := map[*orderPlace]bool{nil: true, p: true}
	for _, digest := range keys {
		key := keyInTable{id, digest}
		last := o.last[key]
		if last != nil && last.version > version {
			continue
		}
		if o.last[key] = p; !seen[last] {
			seen[last], p.before = true, append(p.before, last.cleared)
		}
	}
	return p
}

// leave is for a write that has ended. It returns once those before it have too, since the next ones wait only for this one.
func (p *orderPlace) leave() {
	for _, c := range p.before {
		<-c
	}
	o := p.order
	o.mu.Lock()
	defer o.mu.Unlock()
	close(p.cleared)
	for _, digest := range p.keys {
		if key := (keyInTable{p.table, digest}); o.last[key] == p {
			delete(o.last, key)
		}
	}
	if len(o.last) == 0 {
		o.last = nil // A map never shrinks.
	}
}

// awaitInOrder returns once all are closed, or after maxOrderWait.
func awaitInOrder(before ...chan struct{}) {
	if len(before) == 0 {
		return
	}
	timer := time.NewTimer(maxOrderWait)
	defer timer.Stop()
	for _, c := range before {
		select {
		case <-c:
		case <-timer.C:
			return
		}
	}
}

// entrance lets a bundle's writes enter a keyOrder in the bundle's order, though they may be parsed side by side. It is nil for any other write.
type entrance struct {
	before []chan struct{}
	passed chan struct{}
	once   sync.Once
}

// nextEntrance returns that of a bundle's next write to a table, or nil if that is not sent again.
func (q *tableQueue) nextEntrance(generation string) *entrance {
	if !strings.Contains(generation, resendMark) {
		return nil
	}
	e := &entrance{passed: make(chan struct{})}
	if q.lastEntrance != nil {
		e.before = []chan struct{}{q.lastEntrance.passed}
	}
	q.lastEntrance = e
	return e
}

func (e *entrance) await() {
	if e != nil {
		awaitInOrder(e.before...)
	}
}

// pass is for a write that has entered, or never will.
func (e *entrance) pass() {
	if e != nil {
		e.once.Do(func() { close(e.passed) })
	}
}
