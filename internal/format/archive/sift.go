package archive

import (
	"context"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// When a table's filters don't all fit into memory, every new name must be tried against some that are only in the store.
// A request for each name and filter would all but stop the table. So the names that are waiting are tried together,
// in one pass over those filters. A pass costs the same for any number of names, so writes wait longer but are no fewer.

const (
	maxFiltersAtOnce = 32
	// siftingBytes bounds the filters that the passes of the smallest node hold.
	siftingBytes = 32 << 20
	// maxCandidates bounds what a pass notes for one name. It has more only if filters can't be read.
	maxCandidates = 8
)

var _ table.Sieve = (*Names)(nil)

// Overflows reports whether the cache has no room for some of the filters.
func (n *Names) Overflows() bool {
	return slices.ContainsFunc(n.parts[:], func(parts []part) bool {
		return slices.ContainsFunc(parts, func(p part) bool { return p.spilled.Load() })
	})
}

// Sift returns, for each name, the part of n in which to look for it, or nil if no archived write has that name.
// It can't fail: what it can't read is left to the lookups.
func (n *Names) Sift(ctx context.Context, names []table.Name) []table.OlderNames {
	queries := make([]query, len(names))
	for i, name := range names {
		queries[i] = newQuery(name)
		if seriesOf(name) == Producers {
			queries[i].asSpan() // so that the passes only read it
		}
	}
	var mu sync.Mutex
	candidates := make([][]int, len(names))
	group, ctx := contain.WithContext(n.archive.forLookup(ctx, n.manifest))
	group.SetLimit(maxFiltersAtOnce)
	for _, s := range []Series{Keys, Producers} {
		for at := range n.parts[s] {
			group.Go(func() error {
				held, err := n.parts[s][at].sift(ctx, s, queries)
				mu.Lock()
				defer mu.Unlock()
				for _, i := range held {
					if len(candidates[i]) <= maxCandidates {
						candidates[i] = append(candidates[i], at)
					}
				}
				if IsDamage(err) {
					return nil
				}
				return err // The other reads would wait just as long, and now fail at once.
			})
		}
	}
	_ = group.Wait()
	narrowed := make([]table.OlderNames, len(names))
	for i, places := range candidates {
		if places != nil {
			narrowed[i] = n.only(seriesOf(names[i]), places)
		}
	}
	return narrowed
}

// only returns n with just some of its parts, unless their list has been cut short.
func (n *Names) only(s Series, places []int) *Names {
	if len(places) > maxCandidates {
		return n
	}
	some := &Names{archive: n.archive, manifest: n.manifest}
	for _, at := range slices.Sorted(slices.Values(places)) {
		some.parts[s] = append(some.parts[s], n.parts[s][at])
	}
	return some
}

// sift returns the places of the queries that p, which is of series s, may hold. It does so even after an error.
func (p *part) sift(ctx context.Context, s Series, queries []query) (held []int, _ error) {
	blockOf := func(i int) int { return scale(queries[i].hash.hi, len(p.bloom)) }
	from, to := len(p.bloom), 0 // the blocks that are needed and not loaded
	for i := range queries {
		if seriesOf(queries[i].name) != s || p.rulesOut(&queries[i]) {
			continue
		}
		if held = append(held, i); p.chain == nil && p.Filter == nil && p.bloom[blockOf(i)].get() == nil {
			from, to = min(from, blockOf(i)), max(to, blockOf(i)+1)
		}
	}
	if from >= to {
		return held, nil
	}
	weight := min(max(int64(to-from)*summaryBlockBytes, siftingBytes/maxFiltersAtOnce), siftingBytes)
	if err := p.archive.sifting.Acquire(ctx, weight); err != nil {
		return held, err
	}
	defer p.archive.sifting.Release(weight)
	blocks, err := p.readBloom(ctx, from, to)
	if err != nil {
		return held, p.failed(err)
	}
	for i, block := range blocks {
		if size := int64(len(block)) + checksumSize; p.archive.summaries.admits(p.run) {
			p.bloom[from+i].keep(p.run, new(slices.Clone(block)), size)
		}
	}
	return slices.DeleteFunc(held, func(i int) bool {
		at := blockOf(i)
		return at >= from && at < to && !bloom(blocks[at-from]).mayHold(queries[i].probes.in(&p.Segment))
	}), nil
}
