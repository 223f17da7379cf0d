package archive

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

const (
	// blocksPerPrefetch make just under 1 MiB, which is the most that store.Hedge asks for twice.
	blocksPerPrefetch = 15
	// prefetchBytes bounds what one Prefetch has asked for on the smallest node. It grows as the summaries may.
	prefetchBytes = 16 << 20
)

// Prefetch loads the summaries, newest first, and the runs' indexes, so that a new name needs no request and a repeat
// only one. It takes at most three quarters of the cache, and leaves what it cannot load to the lookups.
func (n *Names) Prefetch(ctx context.Context) {
	var group contain.Group
	group.SetLimit(maxParallelBlocks)
	room := semaphore.NewWeighted(tuning.Grown[int64](prefetchBytes))
	budget := n.archive.summaries.limit / 4 * 3
	for _, parts := range n.parts {
		for _, p := range slices.Backward(parts) {
			slots, size := p.summary()
			if budget -= size; budget < 0 || p.chain == nil && p.Filter != nil || p.spilled.Load() || n.archive.Damaged(&p.Segment) {
				continue
			}
			if len(slots) > 1 && p.index.get() == nil && ctx.Err() == nil {
				group.Go(func() error { _, err := p.loadIndex(ctx); return err })
			}
			for from := 0; from < len(slots) && ctx.Err() == nil; from += blocksPerPrefetch {
				to := min(from+blocksPerPrefetch, len(slots))
				bytes := int64(to-from) * summaryBlockBytes
				if allLoaded(slots[from:to]) || room.Acquire(ctx, bytes) != nil {
					continue
				}
				group.Go(func() error {
					defer room.Release(bytes)
					return p.loadBlocks(ctx, from, to)
				})
			}
		}
	}
	_ = group.Wait() // A lookup that needs the block tries again, and reports the failure.
}

// summary returns the blocks by which p rules names out, and their size in all.
func (p *part) summary() ([]slot[[]byte], int64) {
	if p.chain != nil {
		return p.spans, p.spanBytes()
	}
	return p.bloom, p.bloomBytes()
}

func allLoaded(slots []slot[[]byte]) bool {
	for i := range slots {
		if slots[i].get() == nil {
			return false
		}
	}
	return true
}

// loadBlocks fetches the blocks from … to-1 of p's summary with one request, once for all who ask meanwhile.
func (p *part) loadBlocks(ctx context.Context, from, to int) error {
	slots, _ := p.summary()
	read, cache := p.readBloom, &p.archive.summaries
	if p.chain != nil {
		read = p.readSpans
	}
	_, err := shareLoad(ctx, &cache.loads, fmt.Sprintf("%p and on", &slots[from]), func(ctx context.Context) (struct{}, error) {
		blocks, err := read(ctx, from, to)
		for i, block := range blocks {
			if p.chain != nil || cache.admits(p.run) { // A copy, since each is dropped by itself.
				slots[from+i].keep(p.run, new(slices.Clone(block)), int64(len(block))+checksumSize)
			}
		}
		return struct{}{}, p.failed(err)
	})
	return err
}
