package scan

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A round of erasure can take a deleted row of a keyed table, and leave the rows that it had beaten for the next round, since their
// settlement came a moment later. A contest then finds those unbeaten. This file keeps them out of the few versions that this touches.

// chooseRowsLeft is chooseRows for a read that may go back to where rows have been erased.
func (r *Result) chooseRowsLeft(ctx context.Context, q *Query) (err error) {
	var doubtful table.RowSet
	switch {
	case !q.Changes && q.After == 0:
		doubtful, err = r.doubtfulRows(ctx, q.Partial)
	case q.Partial:
		doubtful, err = r.doubtfulChanges(ctx)
	}
	if err == nil {
		err = r.chooseRows(ctx, q)
	}
	r.leaveOut(doubtful)
	return err
}

// lacksRemoval reports whether rows have been erased that a contest after s goes by.
func (r *Result) lacksRemoval(s *table.Settlement) bool {
	return len(s.Removals) > 0 && s.Removals[0].Version <= r.source.manifest.Removed.Erased
}

func (r *Result) errWinnersErased() error {
	return fmt.Errorf("%w: rows that had superseded others by version %d have been erased. Read a later version", table.ErrExpired, r.Version)
}

// doubtfulRows returns those that may have lost to an erased row by r's version. Unless partial, it fails if there are any.
func (r *Result) doubtfulRows(ctx context.Context, partial bool) (doubtful table.RowSet, _ error) {
	m := r.source.manifest
	if r.Version >= r.source.Root.Through || r.Version <= m.Trimmed || m.Removed.Erased == 0 || r.left == 0 {
		return doubtful, nil
	}
	r.lenient = true
	s, err := r.Settlement(ctx)
	if err != nil {
		return doubtful, err
	}
	if !r.lacksRemoval(&s) {
		if m.Removed.Erased <= r.Version {
			return doubtful, nil
		} else if whole, err := r.isWhole(ctx, 0); whole || err != nil {
			return doubtful, err
		}
	} else if r.lacksRemoval(&m.Removed.Settlement) { // Only lost rows go before their settlement.
		return doubtful, r.errWinnersErased()
	}
	doubtful, err = r.settledAfter(ctx, min(r.Version, m.Removed.Erased))
	if err == nil && !partial && !doubtful.IsEmpty() {
		err = r.errWinnersErased()
	}
	return doubtful, err
}

// doubtfulChanges returns those that may be earlier rows of a key whose deleted row has been erased.
func (r *Result) doubtfulChanges(ctx context.Context) (doubtful table.RowSet, _ error) {
	at := *r
	if at.Version, at.lenient = r.source.manifest.Removed.Erased, true; at.Version <= max(r.after, r.source.manifest.Trimmed) {
		return doubtful, nil
	}
	s, err := at.Settlement(ctx)
	if err != nil || !r.lacksRemoval(&s) {
		return doubtful, err
	}
	if doubtful, err = r.settledAfter(ctx, at.Version); err != nil || doubtful.IsEmpty() {
		return doubtful, err
	}
	return r.withoutRemovals(ctx, doubtful)
}

// withoutRemovals returns those of some changes that do not remove their keys. A removal can bring no deleted key back, and a copy that missed it would keep its key.
func (r *Result) withoutRemovals(ctx context.Context, changes table.RowSet) (table.RowSet, error) {
	all, err := rows.NewSelection(r.source.Root.Schema, nil, nil)
	if err != nil {
		return changes, err
	}
	var removals table.RowSetBuilder
	err = r.reading(all.Keys(false, false)).only(changes, r.source.manifest.Removed.Erased).eachKey(ctx, func(k *rows.KeyRows) bool {
		for row := range k.Rows {
			if k.Removes(row) {
				removals.Add(k.ID(row))
			}
		}
		return true
	})
	return changes.Without(removals.Finish()), err
}

// settledAfter returns those of a version's rows that the next settlements have removed, up to the one that has settled them all.
// They include all that were dead at that version, and are not yet erased.
func (r *Result) settledAfter(ctx context.Context, version uint64) (table.RowSet, error) {
	var (
		dead table.RowSetBuilder
		end  table.RowID
	)
	err := r.scanner.eachRecord(ctx, &r.source, version-1, r.source.Head.Version, func(record *table.Record) (bool, error) {
		if record.Version == version {
			end = record.Head().NextRow
		}
		if !record.Settles() {
			return true, nil
		}
		settled := record.Change.Removal.SettledBelow >= end
		if record.Version == version {
			return !settled, nil
		}
		ids, err := r.removedAt(ctx, record.Version)
		dead.AddSet(ids.Within(0, end))
		return !settled, err
	})
	return dead.Finish(), err
}
