package archive

import (
	"cmp"
	"context"
	"crypto/sha256"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// SharedSets gives all who read a stored set of row ids the same copy. A read holds its table's
// removed rows for as long as it lasts, and they take up to a bit for each row of the table. A
// plain cache would not do: once they had outgrown it, each read would hold a copy of its own.
type SharedSets struct {
	recent *cache[weighedSet]
	inUse  *lru.Cache[string, loadedSet]
	loads  limit.Shared[string, table.RowSet]
}

// loadedSet is what is remembered of a set, which may have left memory since.
type loadedSet struct {
	held       func() table.RowSet // see table.RowSet.Weak
	first, end table.RowID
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
	return &SharedSets{recent: newCache[weighedSet](recentSetBytes), inUse: lru.New[string, loadedSet](lru.Config{Bytes: inUseBytes})}
}

// Load calls fetch only if the set is nowhere in memory. A key must always name the same set.
func (s *SharedSets) Load(ctx context.Context, key string, fetch func(context.Context) (table.RowSet, error)) (table.RowSet, error) {
	if set, ok := s.recent.Get(key); ok {
		return set.RowSet, nil
	}
	return s.loads.Do(ctx, key, func(ctx context.Context) (set table.RowSet, err error) {
		if set = s.held(key); set.IsEmpty() {
			if set, err = fetch(ctx); err != nil {
				return table.RowSet{}, err
			}
			first, end := set.Bounds()
			s.inUse.Add(key, loadedSet{set.Weak(), first, end}, setEntryBytes)
		}
		s.recent.put(key, weighedSet{set})
		return set, nil
	})
}

// held returns a set if it is in memory, and otherwise the empty one.
func (s *SharedSets) held(key string) table.RowSet {
	if set, ok := s.inUse.Get(key); ok {
		return set.held()
	}
	return table.RowSet{}
}

// Union returns the union of the sets that keys name. Each of them can take a bit for each row of the table, and
// so does the union, so it fetches them one at a time and keeps none. If the union of the first
// few is in memory, it goes on from there, which is what a read finds after one more delete.
func (s *SharedSets) Union(ctx context.Context, keys []string, fetch func(ctx context.Context, i int) (table.RowSet, error)) (table.RowSet, error) {
	prefixes := prefixKeys(keys)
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

// prefixKeys names the unions of the first one, two and so on of some sets.
func prefixKeys(keys []string) []string {
	prefixes, digest := make([]string, len(keys)), sha256.New()
	for i, key := range keys {
		digest.Write(append([]byte(key), 0))
		prefixes[i] = string(digest.Sum(nil))
	}
	return prefixes
}

// Gather is Union, but leaves the first sets apart for as long as each ends before the next begins, as those of deletes by age do.
// Their union would be no smaller, and readers of different versions could not share it.
func (s *SharedSets) Gather(ctx context.Context, keys []string, fetch func(ctx context.Context, i int) (table.RowSet, error)) (sets table.RowSets, _ error) {
	union := func(from, to int) (table.RowSet, error) {
		return s.Union(ctx, keys[from:to], func(ctx context.Context, i int) (table.RowSet, error) { return fetch(ctx, from+i) })
	}
	bounds := func(i int) (first, end table.RowID, _ error) {
		if known, ok := s.inUse.Get(prefixKeys(keys[i : i+1])[0]); ok {
			return known.first, known.end, nil
		}
		set, err := union(i, i+1)
		first, end = set.Bounds()
		return first, end, err
	}
	for i := 0; i < len(keys); {
		to := i + 1
		if to < len(keys) {
			_, end, err := bounds(i)
			next, _, errOfNext := bounds(to)
			if err = cmp.Or(err, errOfNext); err != nil {
				return nil, err
			} else if next < end {
				to = len(keys)
			}
		}
		set, err := union(i, to)
		if err != nil {
			return nil, err
		}
		sets, i = append(sets, set), to
	}
	return sets, nil
}
