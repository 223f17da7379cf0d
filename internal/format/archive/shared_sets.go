package archive

import (
	"context"
	"crypto/sha256"

	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// SharedSets gives all who read a stored set of row ids the same copy. A read holds its table's
// removed rows for as long as it lasts, and they take up to a bit for each row of the table. A
// plain cache would not do: once they had outgrown it, each read would hold a copy of its own.
type SharedSets struct {
	recent *cache[weighedSet]
	inUse  *lru.Cache[string, func() table.RowSet] // see table.RowSet.Weak
}

const (
	recentSetBytes = 32 << 20
	// An entry of inUse takes about setEntryBytes, whether or not its set is still there.
	inUseBytes, setEntryBytes = 8 << 20, 256
)

type weighedSet struct{ table.RowSet }

func (s weighedSet) weight() int { return setEntryBytes + s.Size() }

// NewSharedSets returns a SharedSets that is safe for concurrent use.
func NewSharedSets() *SharedSets {
	return &SharedSets{newCache[weighedSet](recentSetBytes), lru.New[string, func() table.RowSet](lru.Config{Bytes: inUseBytes})}
}

// Load calls fetch only if the set is nowhere in memory. A key must always name the same set.
func (s *SharedSets) Load(ctx context.Context, key string, fetch func(context.Context) (table.RowSet, error)) (table.RowSet, error) {
	set, err := s.recent.load(ctx, key, func(ctx context.Context) (weighedSet, error) {
		if set := s.held(key); !set.IsEmpty() {
			return weighedSet{set}, nil
		}
		set, err := fetch(ctx)
		if err == nil {
			s.inUse.Add(key, set.Weak(), setEntryBytes)
		}
		return weighedSet{set}, err
	})
	return set.RowSet, err
}

// held returns a set if it is in memory, and otherwise the empty one.
func (s *SharedSets) held(key string) table.RowSet {
	if set, ok := s.inUse.Get(key); ok {
		return set()
	}
	return table.RowSet{}
}

// Union returns the union of the sets that keys name. Each of them can take a bit for each row of the table, and
// so does the union, so it fetches them one at a time and keeps none. If the union of the first
// few is in memory, it goes on from there, which is what a read finds after one more delete.
func (s *SharedSets) Union(ctx context.Context, keys []string, fetch func(ctx context.Context, i int) (table.RowSet, error)) (table.RowSet, error) {
	prefixes, digest := make([]string, len(keys)), sha256.New()
	for i, key := range keys {
		digest.Write(append([]byte(key), 0))
		prefixes[i] = string(digest.Sum(nil))
	}
	var union table.RowSet
	for done := 0; done < len(keys); done++ {
		// This is asked at every step, since another read may have got further meanwhile.
		for i := len(keys) - 1; i > done; i-- {
			if further := s.held(prefixes[i]); !further.IsEmpty() {
				union, done = further, i
			}
		}
		before, i := union, done
		var err error
		union, err = s.Load(ctx, prefixes[i], func(ctx context.Context) (table.RowSet, error) {
			set, err := fetch(ctx, i)
			return before.Or(set), err
		})
		if err != nil {
			return table.RowSet{}, err
		}
	}
	return union, nil
}
