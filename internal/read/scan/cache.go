package scan

import (
	"bytes"
	"time"

	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// Config.CacheBytes is divided among the row cache, stored bytes such as the stripes of indexes, and parsed footers.
const (
	rowShares, extentShares, footerShares = 10, 5, 1
	cacheShares                           = rowShares + extentShares + footerShares
)

const (
	maxCachedSize = 256 << 10
	entryOverhead = 256 // about what the key and the list's element take
	// Most objects are replaced within minutes. Kept until the cache was full, their bytes
	// would make a node's memory creep up for an hour.
	idleLife = 3 * time.Minute
)

// cacheKey names bytes that never change, so the cache needs no invalidation.
type cacheKey struct {
	object string
	extent table.Extent
}

// cache holds the extents used last, up to a number of bytes.
type cache struct{ entries *lru.Cache[cacheKey, []byte] }

func newCache(size int64) *cache {
	return &cache{lru.New[cacheKey, []byte](lru.Config{Bytes: size, MaxIdle: idleLife, Sweeps: true})}
}

func (c *cache) get(key cacheKey) []byte {
	data, _ := c.entries.Get(key)
	return data
}

// add keeps a copy of data, which may be a small part of a large buffer.
func (c *cache) add(key cacheKey, data []byte) {
	if len(data) <= maxCachedSize && c.get(key) == nil {
		c.keep(key, bytes.Clone(data))
	}
}

func (c *cache) keep(key cacheKey, data []byte) {
	c.entries.Add(key, data, int64(cap(data))+entryOverhead)
}

// CachedBytes returns about how much memory the caches take.
func (s *Scanner) CachedBytes() int64 {
	return s.rows.Bytes() + s.fetcher.cache.entries.Bytes() + s.parsed.Bytes()
}
