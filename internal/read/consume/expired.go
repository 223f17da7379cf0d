package consume

import (
	"cmp"
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// This file works out a table.Expired. There is one rule: a partition starts after the last of its own expired records that
// came before all those that it has left. Other partitions' records, rejects, and deleted or superseded rows have no part in it.

// Expiring returns what will hold once some rows that a search has found have expired, for that expiry to store.
func (all *Logs) Expiring(ctx context.Context, name string, found *scan.Found) (*table.Expired, error) {
	s, err := all.source(catalog.NotShowing(ctx), name)
	if err != nil {
		return nil, err
	} else if s.ID != found.Table {
		return nil, table.ErrStale
	}
	e, err := s.expired(ctx, found.Rows)
	return e.Bounded(), err
}

// expired returns what holds at the source's head, if some more rows are taken to have expired.
func (s *source) expired(ctx context.Context, more table.RowSet) (e table.Expired, err error) {
	stored, unnoted := s.manifest.LastExpiry, []table.Record(nil)
	for i := range s.Tail {
		if r := &s.Tail[i]; r.Expires() && r.Change.Removal.Expired == nil {
			unnoted = append(unnoted, *r)
		} else {
			stored = stored.After(r)
		}
	}
	recent, err := s.Scanner.Removals(ctx, s.ID, unnoted)
	if more = more.Or(archive.UnionOf(recent)); stored != nil {
		e = *stored
	}
	isKnown := stored != nil || s.manifest.Removed.ExpiredAt == 0
	if err != nil || isKnown && more.IsEmpty() && e.Starts == e.Ends {
		return e, err
	}
	oldest, err := first(s.Archive.History(ctx, s.Snapshot, s.manifest.Trimmed))
	if err != nil {
		return e, err
	}
	if !isKnown {
		e = s.expiredByTrimming(&oldest)
		archived, err := s.expiredUnnoted(ctx)
		if err != nil {
			return e, err
		}
		more = more.Or(archived)
	}
	earlier := e
	e.Below = max(e.Below, oldest.FirstRow)
	more = more.Within(oldest.FirstRow, s.Head.NextRow)
	e.Ahead = e.Ahead.Within(e.Below, s.Head.NextRow).Or(more)
	if err := s.raiseEnds(ctx, &e, more); err != nil {
		return e, err
	}
	err = s.raiseStarts(ctx, &e, &earlier)
	return e, err
}

func (s *source) raiseEnds(ctx context.Context, e *table.Expired, expired table.RowSet) error {
	used := viewOf(&s.Snapshot, s.manifest).ends.Used() // A walk for any other would go through all the rows.
	if !table.IsManaged(s.Root.Name) {
		used &= table.KeyPartitions
	}
	_, err := s.walk(ctx, expired, backward, used, func(of *edges, wanted table.PartitionSet) table.PartitionSet {
		for partition := range wanted.All {
			if e.Ends[partition] = max(e.Ends[partition], of.unplacedEnd); of.found.Has(partition) {
				e.Ends[partition] = max(e.Ends[partition], of.last[partition].position+1)
			}
		}
		if of.unplacedEnd > 0 {
			return 0
		}
		return wanted &^ of.found
	})
	return err
}

// raiseStarts also raises e.Below. A start may have been given out at one of the earlier ends, whose row e.Ahead need not have.
func (s *source) raiseStarts(ctx context.Context, e *table.Expired, earlier *table.Expired) error {
	left, err := s.firstLeft(ctx, e)
	if err != nil {
		return err
	}
	var held []int32 // the partitions in which a record is left before one that has expired
	for partition := range table.AllPartitions.All {
		if left.found.Has(partition) && left.first[partition].position < e.Ends[partition] {
			if held = append(held, partition); left.first[partition].position >= earlier.Ends[partition] {
				e.Starts[partition] = max(e.Starts[partition], earlier.Ends[partition])
			}
		} else {
			e.Starts[partition] = e.Ends[partition]
		}
	}
	// One walk goes back through the expired rows. Each partition joins it at its first record that is left.
	slices.SortFunc(held, func(a, b int32) int { return cmp.Compare(left.first[b].id, left.first[a].id) })
	var wanted, passed table.PartitionSet
	var unplacedEnds [table.MaxPartitions]int64
	for i, joins := range held {
		var until table.RowID
		if i+1 < len(held) {
			until = left.first[held[i+1]].id
		}
		wanted, err = s.walk(ctx, e.Ahead.Within(until, left.first[joins].id), backward, wanted|1<<joins, func(of *edges, wanted table.PartitionSet) table.PartitionSet {
			for partition := range of.found.All { // A record of several lines may have lost only some.
				e.Starts[partition] = max(e.Starts[partition], min(of.last[partition].position+1, left.first[partition].position))
			}
			if of.unplacedEnd > 0 {
				for partition := range (wanted & table.KeyPartitions).All {
					unplacedEnds[partition], passed = max(unplacedEnds[partition], of.unplacedEnd), passed|1<<partition
				}
			}
			return wanted &^ of.found
		})
		if err != nil {
			return err
		}
	}
	// An erased row may have been any partition's. If a row before it has gone that held the start down, a higher start may have been given out.
	if passed != 0 {
		gone, err := s.firstGone(ctx, earlier.Below, earlier.Ahead.Or(e.Ahead))
		if err != nil {
			return err
		}
		for partition := range passed.All {
			if next := left.first[partition]; gone < next.id {
				e.Starts[partition] = max(e.Starts[partition], min(unplacedEnds[partition], next.position))
			}
		}
	}
	e.Ahead = e.Ahead.Within(e.Below, s.Head.NextRow)
	return nil
}

// firstLeft finds the first record that is left of each partition whose start could rise, unless that comes after all its expired ones.
func (s *source) firstLeft(ctx context.Context, e *table.Expired) (left edges, _ error) {
	var wanted table.PartitionSet
	for partition := range table.AllPartitions.All {
		if e.Starts[partition] < e.Ends[partition] {
			wanted |= 1 << partition
		}
	}
	gone, err := s.undelivered(ctx, false)
	if err != nil {
		return left, err
	}
	from := e.Below
	e.Below = s.Head.NextRow
	err = s.eachStored(ctx, from, append(gone, e.Ahead), func(ids table.RowSet) (more bool, err error) {
		e.Below = min(e.Below, ids.At(0))
		wanted, err = s.walk(ctx, ids, forward, wanted, func(of *edges, wanted table.PartitionSet) table.PartitionSet {
			for partition := range wanted.All {
				// Rows below a start are left only in a keyed table, if Ahead has had no room for them.
				if of.found.Has(partition) && of.last[partition].position >= e.Starts[partition] {
					left.note(partition, of.first[partition], of.first[partition])
				}
				if left.found.Has(partition) || of.from >= e.Ends[partition] {
					wanted &^= 1 << partition
				}
			}
			return wanted
		})
		return wanted != 0, err
	})
	return left, err
}

// firstGone returns the first id from one on whose row no version shows, although it is not among the expired ones. If there is none, that is the head's next.
func (s *source) firstGone(ctx context.Context, from table.RowID, expired table.RowSet) (table.RowID, error) {
	hidden, err := s.undelivered(ctx, false)
	if err != nil {
		return 0, err
	}
	gone := table.RowRange(from, s.Head.NextRow).Without(expired)
	err = s.eachStored(ctx, from, hidden, func(ids table.RowSet) (bool, error) {
		gone = gone.Without(ids)
		_, end := ids.Bounds()
		return gone.Within(0, end).IsEmpty(), nil
	})
	if gone.IsEmpty() {
		return s.Head.NextRow, err
	}
	return gone.At(0), err
}

// eachStored calls f with the ids in each file and in the tail, from one on and but for some, until it has had enough. It skips empty sets.
func (s *source) eachStored(ctx context.Context, from table.RowID, without table.RowSets, f func(table.RowSet) (more bool, _ error)) (err error) {
	files := s.manifest.Files
	for i, more := 0, true; i <= len(files) && more && err == nil; i++ {
		var ids table.RowSet
		if i == len(files) {
			ids = table.RowRange(s.manifest.Head.NextRow, s.Head.NextRow)
		} else if files[i].EndRow() > from {
			ids, err = s.Scanner.RowIDs(ctx, &files[i])
		}
		if ids = ids.Within(from, s.Head.NextRow).Without(without.Within(ids.Bounds())); err == nil && !ids.IsEmpty() {
			more, err = f(ids)
		}
	}
	return err
}

// The rest is for a manifest whose last expiry has no table.Expired, as before table.FormatExpired.

// maxUnnotedWrites bounds how much of the history expiredByHistory reads.
const maxUnnotedWrites = 50_000

// expiredByTrimming takes all records to have expired that came before the oldest version in the history.
func (s *source) expiredByTrimming(oldest *table.Record) table.Expired {
	_, ends, _ := s.manifest.EndsAround(oldest.Version)
	if ends == nil {
		ends = new(table.Ends)
		ends.Skip(s.manifest.Trimmed, oldest.Position())
	}
	return table.Expired{Starts: ends.Positions, Ends: ends.Positions}
}

// expiredUnnoted returns the rows of the archived expiries. If the history can't tell, those are all that have gone, up to the last that has expired.
func (s *source) expiredUnnoted(ctx context.Context) (table.RowSet, error) {
	if ids, whole, err := s.expiredByHistory(ctx); whole || err != nil {
		return ids, err
	}
	gone, err := s.undelivered(ctx, false)
	if err != nil {
		return table.RowSet{}, err
	}
	end := s.manifest.ExpiredEnd(nil)
	ids := end.Earlier()
	err = s.eachStored(ctx, 0, gone, func(left table.RowSet) (bool, error) {
		ids = ids.Without(left)
		return left.At(0) < end, nil
	})
	return ids, err
}

// expiredByHistory returns the rows of the archived expiries, unless there are too many versions or a record lacks its ids.
func (s *source) expiredByHistory(ctx context.Context) (_ table.RowSet, whole bool, _ error) {
	var ids table.RowSetBuilder
	m, left := s.manifest, maxUnnotedWrites
	for r, err := range s.Archive.History(ctx, s.Snapshot, m.Trimmed) {
		if limit.Yield(ctx); err != nil || r.Version > m.Removed.ExpiredAt {
			return ids.Finish(), true, err
		} else if left -= len(r.Writes); left < 0 || r.Expires() && r.Change.Removal.Large {
			break
		} else if r.Expires() {
			ids.AddSet(r.Change.Removal.Rows)
		}
	}
	return table.RowSet{}, false, nil
}
