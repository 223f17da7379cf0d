// Package lru is a least-recently-used cache that is bounded in bytes.
package lru

import (
	"math"
	"sync"
	"time"
	"weak"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Config bounds a Cache.
type Config struct {
	Bytes int64
	// MaxIdle, if set, lets an addition evict values that have not been used for this long.
	MaxIdle time.Duration
	// Sweeps evicts those values even if nothing is added, before they have been idle for twice as long.
	Sweeps bool
	// KeepNewest keeps the value added last even if it alone is over the bound.
	KeepNewest bool
}

// Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	config Config

	mu         sync.Mutex
	bytes      int64
	entries    *simplelru.LRU[K, *entry[V]]
	sweepIsDue bool
}

type entry[V any] struct {
	value V
	bytes int64
	used  time.Time
}

// New returns an empty cache.
func New[K comparable, V any](config Config) *Cache[K, V] {
	c := &Cache[K, V]{config: config}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, e *entry[V]) { c.bytes -= e.bytes })
	return c
}

// Get returns the value of key, if it is cached.
func (c *Cache[K, V]) Get(key K) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(key)
	if !ok {
		return value, false
	}
	if c.config.MaxIdle > 0 {
		e.used = time.Now()
	}
	return e.value, true
}

// Add sets the value of key, which takes about so many bytes of memory.
func (c *Cache[K, V]) Add(key K, value V, bytes int64) {
	added := &entry[V]{value, bytes, time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
	c.entries.Add(key, added)
	c.bytes += bytes
	c.evict(added.used, added)
}

func (c *Cache[K, V]) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sweepIsDue = false
	c.evict(time.Now(), nil)
}

func (c *Cache[K, V]) evict(now time.Time, added *entry[V]) {
	if c.config.Sweeps && !c.sweepIsDue && c.entries.Len() > 0 {
		c.sweepIsDue = true
		// The timer must not keep a cache that has been given up.
		cache := weak.Make(c)
		time.AfterFunc(c.config.MaxIdle, func() {
			if c := cache.Value(); c != nil {
				c.sweep()
			}
		})
	}
	for {
		_, oldest, ok := c.entries.GetOldest()
		if !ok || oldest == added && c.config.KeepNewest {
			return
		}
		if idle := c.config.MaxIdle > 0 && now.Sub(oldest.used) >= c.config.MaxIdle; !idle && c.bytes <= c.config.Bytes {
			return
		}
		c.entries.RemoveOldest()
	}
}

// Remove forgets key.
func (c *Cache[K, V]) Remove(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
}

// Bytes returns the size of all that is cached.
func (c *Cache[K, V]) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
