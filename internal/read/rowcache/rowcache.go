// Package rowcache keeps the newest rows of the tables that lookups want in a node's memory, and finds them by the value of a column.
//
// It knows rows by their ids, which no checkpoint or compaction changes. So a row that has come in from the tail
// is never fetched or indexed again, into whatever files it moves.
//
// It says only what a row contains. The catalog and the manifest say which rows a table has, and a reader must
// ask for no others: the cache may still have a row that has been erased, for up to MaxAge.
package rowcache

import (
	"container/list"
	"slices"
	"sort"
	"sync"
	"time"
	"weak"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// MaxAge is the longest that a row stays, however often its neighbours are wanted.
	MaxAge = 30 * time.Minute
	// IdleLife is how long a stretch stays in which no lookup finds anything.
	IdleLife   = time.Minute
	sweepEvery = IdleLife / 8
)

// Key names a table. A write's file has its columns' ids and types, so it stays good through alterations.
type Key = table.RowSpace

// Range is the rows with the ids from First to End-1.
type Range = table.RowSpan

// Cache is safe for concurrent use.
type Cache struct {
	limit int64

	mu         sync.Mutex
	bytes      int64
	tables     map[Key][]*stretch // in order, without overlaps; a list is replaced and never changed
	byUse      list.List          // of all stretches, the one used last in front
	sweepIsDue bool
}

// New returns a cache of so many bytes.
func New(bytes int64) *Cache { return &Cache{limit: bytes, tables: map[Key][]*stretch{}} }

// Limit returns the bytes that it was made with.
func (c *Cache) Limit() int64 { return c.limit }

// Bytes returns about how much memory it takes.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// within returns the stretches that have any of the rows r.
func (c *Cache) within(key Key, r Range) []*stretch {
	c.mu.Lock()
	all := c.tables[key]
	c.mu.Unlock()
	all = all[:sort.Search(len(all), func(i int) bool { return all[i].first >= r.End })]
	return all[sort.Search(len(all), func(i int) bool { return all[i].now().end() > r.First }):]
}

// Missing returns the parts of r that are not cached, in order.
func (c *Cache) Missing(key Key, r Range) (missing table.RowSpans) {
	for _, s := range c.within(key, r) {
		if s.first > r.First {
			missing = append(missing, Range{First: r.First, End: s.first})
		}
		r.First = s.now().end()
	}
	if r.First < r.End {
		missing = append(missing, r)
	}
	return missing
}

// Touch counts the rows r as just used.
func (c *Cache) Touch(key Key, r Range) {
	stretches := c.within(key, r)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range stretches {
		c.use(s)
	}
}

// Add keeps copies of pieces, which are in order. It leaves out any of which it has a row already.
func (c *Cache) Add(key Key, pieces []rows.Piece) {
	for len(pieces) > 0 {
		pieces = pieces[c.addSome(key, pieces):]
	}
}

// addSome deals with as many of the first pieces as go into one stretch, and returns their number.
func (c *Cache) addSome(key Key, pieces []rows.Piece) (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	all, first := c.tables[key], pieces[0].FirstRow
	i := sort.Search(len(all), func(i int) bool { return all[i].first > first })
	if i < len(all) {
		pieces = pieces[:sort.Search(len(pieces), func(n int) bool { return pieces[n].EndRow() > all[i].first })]
	}
	var s *stretch
	if i > 0 && all[i-1].now().end() >= first {
		s = all[i-1]
	}
	if overlaps := len(pieces) == 0 || s != nil && s.now().end() > first; overlaps {
		return 1
	}
	if s == nil || s.now().isFull() {
		s = newStretch(key, first, s)
		s.element, c.tables[key] = c.byUse.PushFront(s), slices.Concat(all[:i], []*stretch{s}, all[i:])
	}
	n = s.extend(pieces)
	c.use(s)
	c.charge(s)
	c.sweepLater()
	return n
}

func (c *Cache) use(s *stretch) {
	if s.element != nil {
		s.used = time.Now()
		c.byUse.MoveToFront(s.element)
	}
}

// charge follows any growth of s.
func (c *Cache) charge(s *stretch) {
	if s.element == nil {
		return
	}
	bytes := s.bytes()
	c.bytes, s.charged = c.bytes+bytes-s.charged, bytes
	for c.bytes > c.limit {
		c.evict(c.byUse.Back().Value.(*stretch))
	}
}

func (c *Cache) evict(s *stretch) {
	c.byUse.Remove(s.element)
	c.bytes, s.element = c.bytes-s.charged, nil
	all := c.tables[s.key]
	if i := slices.Index(all, s); len(all) > 1 {
		c.tables[s.key] = slices.Concat(all[:i], all[i+1:])
	} else {
		delete(c.tables, s.key)
	}
}

func (c *Cache) sweepLater() {
	if c.sweepIsDue || c.byUse.Len() == 0 {
		return
	}
	c.sweepIsDue = true
	cache := weak.Make(c) // The timer must not keep a cache that has been given up.
	time.AfterFunc(sweepEvery, func() {
		if c := cache.Value(); c != nil {
			c.sweep()
		}
	})
}

func (c *Cache) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for now, e := time.Now(), c.byUse.Front(); e != nil; {
		s := e.Value.(*stretch)
		if e = e.Next(); now.Sub(s.used) >= IdleLife || now.Add(sweepEvery).After(s.expires) {
			c.evict(s)
		}
	}
	c.sweepIsDue = false
	c.sweepLater()
}
