package archive

import (
	"context"
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// LastSequence returns the highest of a producer's sequence numbers that has landed, or 0. snap must
// have its whole tail. It reads one block of spans from each chain of runs, however old the table is.
func (a *Archive) LastSequence(ctx context.Context, snap table.Snapshot, producer string) (uint64, error) {
	return a.LastSequenceUpTo(ctx, snap, producer, math.MaxUint64)
}

// LastSequenceUpTo is LastSequence among the numbers that are at most limit.
func (a *Archive) LastSequenceUpTo(ctx context.Context, snap table.Snapshot, producer string, limit uint64) (uint64, error) {
	m, err := a.Manifest(ctx, snap.Root)
	if err != nil {
		return 0, err
	}
	ctx = a.forLookup(ctx, m)
	runs := m.Segments[Producers]
	found := make([]uint64, len(runs), len(runs)+1)
	end := spanOf(table.Name{Kind: table.ByProducer, Key: producer, Sequence: limit})
	var group contain.Group
	group.SetLimit(maxParallelBlocks)
	for i := range runs {
		if i+1 < len(runs) && runs[i+1].Chained {
			continue
		}
		group.Go(func() error {
			block, err := a.run(m.Table, &runs[i]).spansAround(ctx, end)
			if at := block.before(end); at >= 0 && block.at(at).producer == end.producer {
				found[i] = min(block.at(at).last, limit)
			}
			return err
		})
	}
	var inTail uint64
	for i := range snap.Tail {
		for j := range snap.Tail[i].Writes {
			if name := &snap.Tail[i].Writes[j].Name; name.Kind == table.ByProducer && name.Key == producer && name.Sequence <= limit {
				inTail = max(inTail, name.Sequence)
			}
		}
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return slices.Max(append(found, inTail)), nil
}
