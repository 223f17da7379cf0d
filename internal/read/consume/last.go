package consume

import (
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A partition's end can lie beyond the last record that a consumer gets: after a jump, an erased tombstone, or an expiry's untold ones.
// A client that gets no control batch never comes to that end, and a stream processor reads its changelog until it has.
// This file finds the end that such a client can reach.

// lastWait bounds the search. A partition that it has not finished keeps its ordinary end, which is never too low.
const lastWait = 10 * time.Second

// ReachableEnds is Ends, but each of some partitions ends after the last record that a consumer gets, or else where it starts. arrived is as in a Table.
func (all *Logs) ReachableEnds(ctx context.Context, name string, arrived int64, partitions table.PartitionSet) (Offsets, error) {
	l := all.log(name)
	v, err := l.newestView(ctx)
	if err != nil {
		return Offsets{}, err
	}
	ends := offsetsOf(&v.Snapshot, v.end)
	for partition := range partitions.All {
		if end := v.ends.Positions[partition]; end == 0 {
			ends.Found[partition].Offset, partitions = 0, partitions&^(1<<partition)
		} else if v.onlyAppendsFrom(end - 1) {
			ends.Found[partition].Offset, partitions = v.Root.Jumps.Offset(end-1)+1, partitions&^(1<<partition)
		}
	}
	if partitions == 0 {
		return ends, nil
	}
	searching, cancel := context.WithTimeout(ctx, lastWait)
	defer cancel()
	if err := l.lowerEnds(searching, v, arrived, partitions, &ends); err != nil && (searching.Err() == nil || ctx.Err() != nil) {
		return Offsets{}, err
	}
	return ends, nil
}

// onlyAppendsFrom reports whether a position is recent, and nothing but appends have landed from it on. Its record is then still there.
func (v *view) onlyAppendsFrom(position int64) bool {
	return position >= v.tailFrom() && !slices.ContainsFunc(v.Tail, func(r table.Record) bool { return r.Kind != table.Append && r.Head().Position() > position })
}

func (l *log) lowerEnds(ctx context.Context, v *view, arrived int64, partitions table.PartitionSet, ends *Offsets) error {
	return l.read(ctx, func(s *source) error {
		if s.ID != v.ID || s.Root.Generation != v.Root.Generation {
			return table.ErrStale
		}
		now, begins := viewOf(&s.Snapshot, s.manifest), new(start) // A record of v may have been replaced by a later one since.
		if now.expiredBelow > 0 {
			if err := s.findStart(ctx, begins); err != nil {
				return err
			}
		}
		for partition := range partitions.All {
			last, found, err := s.lastRecord(ctx, partition, max(begins.positions[partition], begins.skipTo), now.ends.Positions[partition])
			if err != nil {
				return err
			} else if ends.Found[partition].Offset = begins.offset(s.Root.Jumps, partition, arrived); found {
				ends.Found[partition].Offset = s.Root.Jumps.Offset(last) + 1
			}
		}
		return nil
	})
}

// lastRecord returns the position of a partition's last record between two. It goes by the same plans as a fetch, in growing steps from the end.
func (s *source) lastRecord(ctx context.Context, partition int32, from, to int64) (last int64, found bool, _ error) {
	for span := int64(16); from < to; span = min(8*span, maxPieces/2) {
		p, err := s.plan(ctx, max(from, to-span), to, func(table.Placed) table.PartitionSet { return 1 << partition })
		if err != nil {
			return 0, false, err
		}
		p.asDelivered = true
		for b, err := range s.rows(ctx, &p, s.Root.Schema.Key()) {
			if err != nil {
				return 0, false, err
			}
			for _, at := range b.places {
				if at.partition == partition && p.from <= at.position && at.position < to {
					last, found = max(last, at.position), true
				}
			}
		}
		if to = p.from; found || to == from {
			break
		}
		r, err := first(s.fromPosition(ctx, to-1))
		if err != nil {
			return 0, false, err
		} else if _, _, after := s.manifest.EndsAround(r.Version); after != nil { // This passes over other partitions' segments of the history.
			to = min(to, after.Positions[partition])
		}
	}
	return last, found, nil
}
