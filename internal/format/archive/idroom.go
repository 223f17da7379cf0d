package archive

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/table"
)

// IDRoom bounds the memory in which a node fetches, parses and encodes the stored ids of removed rows, for all its tables together.
// A nil IDRoom has no bounds.
type IDRoom struct {
	memory   int64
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
)

// NewIDRoom is for a node with so many bytes.
func NewIDRoom(memory int64) *IDRoom {
	return &IDRoom{memory, semaphore.NewWeighted(memory / fetchingParts), semaphore.NewWeighted(memory / encodingParts)}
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
	return takeTurn(ctx, r.fetching, stored, r.memory/fetchingParts)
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
	return takeTurn(ctx, r.encoding, size, r.memory/encodingParts)
}

func takeTurn(ctx context.Context, room *semaphore.Weighted, size, whole int64) (release func(), _ error) {
	if size <= smallIDs {
		return func() {}, nil
	}
	weight := min(size, whole)
	if err := room.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { room.Release(weight) }, nil
}
