package archive

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/table"
)

// IDRoom bounds the memory in which a node fetches, parses and encodes the stored ids of removed rows, for all its tables together.
// Reads and caches never say when they have done with a set of ids, so it goes by the heap as it is measured. A nil IDRoom has no bounds.
type IDRoom struct {
	memory   int64
	inUse    func(collect bool) int64
	promised atomic.Int64 // to work that is under way
	fetching *semaphore.Weighted
	encoding *semaphore.Weighted
}

const (
	// Fetches of up to smallIDs bytes never wait.
	smallIDs = 2 * FullListBytes
	// The larger ones share one of so many parts of the memory. One that needs more has that part to itself.
	fetchingParts = 8
	// Likewise for ids that are being encoded, which takes several copies of them.
	encodingParts = 32
	// Stored ids are in memory at least so often while they are parsed. No removal that a node has had a say in comes near its memory by that.
	copiesOfFetched = 2
	// Besides the set itself, so many copies are in memory at once while it is encoded and stored.
	copiesOfEncoded = 5
	// Work that needs up to unmeasured bytes is never refused. The rest must leave one of spareParts of the memory free.
	unmeasured, spareParts = 1 << 20, 8
)

// NewIDRoom is for a node with so many bytes. inUse returns the size of its heap, which has no garbage if collect is set.
func NewIDRoom(memory int64, inUse func(collect bool) int64) *IDRoom {
	return &IDRoom{memory: memory, inUse: inUse, fetching: semaphore.NewWeighted(memory / fetchingParts), encoding: semaphore.NewWeighted(memory / encodingParts)}
}

// Take waits for a turn to fetch so many bytes. It refuses more than the node can hold, as larger nodes may have removed before it joined.
func (r *IDRoom) Take(ctx context.Context, stored int64) (release func(), _ error) {
	if r == nil {
		return func() {}, nil
	}
	if copiesOfFetched*stored > r.memory {
		return nil, fmt.Errorf("%w: its %d MiB of memory are too few for the ids of this table's removed rows, which take %d MiB in the store. "+
			"Until they are erased, ask a larger node, or give this one more --memory", table.ErrUnavailable, r.memory>>20, stored>>20)
	}
	return r.takeTurn(ctx, r.fetching, stored, r.memory/fetchingParts, copiesOfFetched)
}

// takeToEncode waits for a turn to make a list of some removals. Its holder may go on to Take.
func (r *IDRoom) takeToEncode(ctx context.Context, removals []Removal) (release func(), _ error) {
	if r == nil {
		return func() {}, nil
	}
	var size int64
	for i := range removals {
		size += int64(removals[i].Rows.Size())
	}
	return r.takeTurn(ctx, r.encoding, size, r.memory/encodingParts, copiesOfEncoded)
}

// TakeToSend finds room to store a new removal's ids.
func (r *IDRoom) TakeToSend(ids table.RowSet) (release func(), _ error) {
	if r == nil {
		return func() {}, nil
	}
	return r.promise(copiesOfEncoded * int64(ids.Size()))
}

func (r *IDRoom) takeTurn(ctx context.Context, room *semaphore.Weighted, size, whole, copies int64) (release func(), _ error) {
	if size <= smallIDs {
		return r.promise(copies * size)
	}
	weight := min(size, whole)
	if err := room.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	free, err := r.promise(copies * size)
	if err != nil {
		room.Release(weight)
		return nil, err
	}
	return func() { free(); room.Release(weight) }, nil
}

// promise fails unless so many bytes fit beside the heap and the other promises. What those have allocated so far counts twice.
func (r *IDRoom) promise(bytes int64) (release func(), _ error) {
	if bytes <= unmeasured {
		return func() {}, nil
	}
	left := r.memory - r.memory/spareParts - r.promised.Add(bytes)
	if left < 0 || r.inUse(false) > left && r.inUse(true) > left {
		r.promised.Add(-bytes)
		return nil, fmt.Errorf("%w: it has too little memory free for the ids of removed rows, which need %d MiB. "+
			"Try again later, or give it more --memory", table.ErrUnavailable, bytes>>20)
	}
	return func() { r.promised.Add(-bytes) }, nil
}
