package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

const (
	// blocksPerPrefetch make 2 MiB, which take a store about as long to send as its answer takes to begin.
	blocksPerPrefetch = 32
	// maxParallelPrefetch grows with the node's memory, as the summaries that it may have to load do.
	maxParallelPrefetch = 4
)

// Prefetch loads the summaries, newest first, and the runs' indexes, so that a new name needs no request and a repeat
// only one. It takes at most three quarters of the cache, and leaves what it cannot load to the lookups.
func (n *Names) Prefetch(ctx context.Context) {
	var group contain.Group
	group.SetLimit(max(tuning.Grown(maxParallelPrefetch), 2*maxParallelPrefetch))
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
				if to := min(from+blocksPerPrefetch, len(slots)); !allLoaded(slots[from:to]) {
					group.Go(func() error { return p.loadBlocks(ctx, from, to) })
				}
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
