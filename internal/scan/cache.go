package scan

import (
	"bytes"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	maxCachedSize = 256 << 10
	entryOverhead = 256 // about what the key and the list's element take
)

// cacheKey names bytes that never change, so the cache needs no invalidation.
type cacheKey struct {
	object string
	extent table.Extent
}

// cache holds the extents used last, up to a number of bytes.
type cache struct {
	mu      sync.Mutex
	free    int64
	entries *simplelru.LRU[cacheKey, []byte]
}

func newCache(size int64) *cache {
	entries, _ := simplelru.NewLRU[cacheKey, []byte](math.MaxInt, nil) // fails only for a size below 1
	return &cache{free: size, entries: entries}
}

func (c *cache) get(key cacheKey) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	data, _ := c.entries.Get(key)
	return data
}

func (c *cache) remove(key cacheKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if data, ok := c.entries.Peek(key); ok {
		c.entries.Remove(key)
		c.free += int64(cap(data)) + entryOverhead
	}
}

// add keeps a copy of data, which may be a small part of a large buffer.
func (c *cache) add(key cacheKey, data []byte) {
	if len(data) > maxCachedSize || c.get(key) != nil {
		return
	}
	data = bytes.Clone(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries.Contains(key) {
		return
	}
	c.entries.Add(key, data)
	for c.free -= int64(cap(data)) + entryOverhead; c.free < 0 && c.entries.Len() > 0; {
		_, old, _ := c.entries.RemoveOldest()
		c.free += int64(cap(old)) + entryOverhead
	}
}
