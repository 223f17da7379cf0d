package httpapi

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A keyed write that is sent again may need several tries. Its sender's next write of that key must not pass it meanwhile, or it would
// be refused for a later row. So such writes of one key go one at a time, in the order in which they came to this node.

const (
	// maxOrderWait bounds a write's wait for those before it, however many writes of one key a bundle has.
	maxOrderWait = 10 * time.Second
	// After maxTieWait, the writes that had first landed in one version go together. They can't refuse each other, and a busy key has hundreds.
	maxTieWait = 2 * time.Second
)

// keyOrder has the last write under way of each key. Its zero value is empty.
type keyOrder struct {
	mu   sync.Mutex
	last map[keyInTable]lastOfKey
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
	// started is closed once it has made its first try, and cleared once it and all before it have ended.
	started, cleared chan struct{}
	start            func()
	// earlier has cleared of its keys' last writes of an earlier version. The other two are of the last ones of its own.
	earlier, tiesStarted, tiesCleared []chan struct{}
}

// lastOfKey is a key's last write, and cleared of its last one of an earlier version, if any.
type lastOfKey struct {
	place   *orderPlace
	earlier chan struct{}
}

// enter puts a write behind those of its keys that had first landed no later.
func (o *keyOrder) enter(id table.ID, keys []uint64, version uint64) *orderPlace {
	p := &orderPlace{order: o, table: id, keys: keys, version: version, started: make(chan struct{}), cleared: make(chan struct{})}
	p.start = sync.OnceFunc(func() { close(p.started) })
	seen := map[chan struct{}]bool{nil: true}
	add := func(list *[]chan struct{}, c chan struct{}) {
		if !seen[c] {
			seen[c], *list = true, append(*list, c)
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.last == nil {
		o.last = map[keyInTable]lastOfKey{}
	}
	for _, digest := range keys {
		key := keyInTable{id, digest}
		last := o.last[key]
		switch before := last.place; {
		case before == nil:
		case before == p || before.version > version:
			continue
		case before.version < version:
			last.earlier = before.cleared
		default:
			add(&p.tiesStarted, before.started)
			add(&p.tiesCleared, before.cleared)
		}
		add(&p.earlier, last.earlier)
		o.last[key] = lastOfKey{p, last.earlier}
	}
	return p
}

func (p *orderPlace) isFirst() bool { return len(p.earlier)+len(p.tiesCleared) == 0 }

// await returns when the write may make its first try.
func (p *orderPlace) await() {
	began := time.Now()
	awaitClosed(maxTieWait, p.tiesCleared)
	awaitClosed(maxOrderWait-time.Since(began), slices.Concat(p.earlier, p.tiesStarted))
}

// leave is for a write that has ended. It returns once those before it have too, since the next ones wait only for this one.
func (p *orderPlace) leave() {
	p.start()
	for _, c := range slices.Concat(p.earlier, p.tiesCleared) {
		<-c
	}
	o := p.order
	o.mu.Lock()
	defer o.mu.Unlock()
	close(p.cleared)
	for _, digest := range p.keys {
		if key := (keyInTable{p.table, digest}); o.last[key].place == p {
			delete(o.last, key)
		}
	}
	if len(o.last) == 0 {
		o.last = nil // A map never shrinks.
	}
}

// awaitClosed returns once all are closed, or the time is up.
func awaitClosed(patience time.Duration, before []chan struct{}) {
	if len(before) == 0 {
		return
	}
	timer := time.NewTimer(patience)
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
		awaitClosed(maxOrderWait, e.before)
	}
}

// pass is for a write that has entered, or never will.
func (e *entrance) pass() {
	if e != nil {
		e.once.Do(func() { close(e.passed) })
	}
}
