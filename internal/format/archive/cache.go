package archive

import (
	"context"

	"golang.org/x/sync/singleflight"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/lru"
)

type weighed interface{ weight() int }

// cache keeps the most recently used values up to a total weight, and always the last one.
type cache[V weighed] struct {
	*lru.Cache[string, V]
	loads singleflight.Group
}

func newCache[V weighed](bytes int64) *cache[V] {
	return &cache[V]{Cache: lru.New[string, V](lru.Config{Bytes: bytes, KeepNewest: true})}
}

func (c *cache[V]) put(key string, v V) { c.Add(key, v, int64(v.weight())) }

// load returns the cached value, or else fetches it once for all who ask meanwhile.
func (c *cache[V]) load(ctx context.Context, key string, fetch func(context.Context) (V, error)) (V, error) {
	if v, ok := c.Get(key); ok {
		return v, nil
	}
	return shareLoad(ctx, &c.loads, key, func(ctx context.Context) (V, error) {
		v, err := fetch(ctx)
		if err == nil {
			c.put(key, v)
		}
		return v, err
	})
}

func shareLoad[V any](ctx context.Context, loads *singleflight.Group, key string, fetch func(context.Context) (V, error)) (v V, err error) {
	done := loads.DoChan(key, func() (any, error) {
		// Others may be waiting for it. The store's client bounds its time.
		return contain.Value(func() (V, error) { return fetch(context.WithoutCancel(ctx)) })
	})
	select {
	case r := <-done:
		v, _ = r.Val.(V)
		return v, r.Err
	case <-ctx.Done():
		return v, ctx.Err()
	}
}
