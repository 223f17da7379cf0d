package archive

import (
	"context"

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
		if held, ok := s.inUse.Get(key); ok {
			if set := held(); !set.IsEmpty() {
				return weighedSet{set}, nil
			}
		}
		set, err := fetch(ctx)
		if err == nil {
			s.inUse.Add(key, set.Weak(), setEntryBytes)
		}
		return weighedSet{set}, err
	})
	return set.RowSet, err
}
