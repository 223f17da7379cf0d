package scan

import (
	"context"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A reader that is behind, or that comes back, may want rows that retention or erasure has taken since.
// It must be told so, because it cannot see that they are missing.

// firstRowUpTo returns an id that is no higher than that of any row of a later version, even one that has gone.
func (src *source) firstRowUpTo(version uint64) (from table.RowID) {
	for i := range src.manifest.Files {
		if f := &src.manifest.Files[i]; f.Last <= version {
			from = f.EndRow()
		} else if f.First <= version {
			from = f.FirstRow
		}
	}
	return from
}

// CheckNoneExpired returns a table.ErrExpired if r leaves out a row that has expired or been erased.
func (r *Result) CheckNoneExpired(ctx context.Context) error {
	src := &r.source
	var expiries []table.Record
	for i := range src.Tail {
		if src.Tail[i].Kind == table.Expire {
			expiries = append(expiries, src.Tail[i])
		}
	}
	lost, err := r.scanner.removedIn(ctx, src.ID, expiries)
	if err != nil {
		return err
	}
	hidden, err := r.scanner.Removed(ctx, &src.Snapshot, src.manifest, 0)
	if err != nil {
		return err
	}
	expired, err := r.firstArchivedExpiry(ctx)
	if err != nil {
		return err
	}
	return r.scanner.checkNoGap(ctx, src, r.after, slices.Concat(lost, hidden, table.RowSets{expired}))
}

// firstArchivedExpiry returns the rows of versions above r.after that went in the first archived expiry which took any.
// A manifest lists expired rows among the deleted ones, so only the history tells them apart.
func (r *Result) firstArchivedExpiry(ctx context.Context) (expired table.RowSet, _ error) {
	s, src := r.scanner, &r.source
	last, end := src.manifest.Removed.ExpiredAt, src.Head.NextRow
	if last <= r.after || r.removed.CountWithin(src.firstRowUpTo(r.after), end) == 0 {
		return expired, nil
	}
	next, err := s.recordAfter(ctx, src, r.after)
	if err != nil {
		return expired, err
	}
	err = s.eachRecord(ctx, src, r.after, last, func(record *table.Record) (bool, error) {
		if record.Kind != table.Expire || record.RemovedOf(src.content) == 0 {
			return true, nil
		}
		if removal := record.Change.Removal; !removal.Large {
			expired = removal.Rows.Within(next.FirstRow, end)
			return expired.IsEmpty(), nil
		}
		before, err := s.Removed(ctx, &src.Snapshot, src.manifest, record.Version-1)
		if err != nil {
			return false, err
		}
		with, err := s.Removed(ctx, &src.Snapshot, src.manifest, record.Version)
		expired = with.Within(next.FirstRow, end).Without(before.Within(next.FirstRow, end))
		return expired.IsEmpty(), err
	})
	return expired, err
}

// checkNoGap returns a table.ErrExpired unless every row that was appended after a version is still stored, and not among lost.
func (s *Scanner) checkNoGap(ctx context.Context, src *source, after uint64, lost table.RowSets) error {
	return s.checkNoGapUpTo(ctx, src, after, src.Head.Version, lost)
}

// checkNoGapUpTo leaves out the rows that came after a last version.
func (s *Scanner) checkNoGapUpTo(ctx context.Context, src *source, after, last uint64, lost table.RowSets) error {
	m := src.manifest
	if after >= src.Head.Version || !m.Removed.MayLack(&archive.Removed{}, after, src.firstRowUpTo(after)) &&
		lost.CountWithin(src.firstRowUpTo(after), src.Head.NextRow) == 0 {
		return nil
	}
	from, err := s.endOfVersion(ctx, src, after)
	if err != nil {
		return err
	}
	end, err := s.endOfVersion(ctx, src, last)
	if err != nil {
		return err
	}
	stored, err := s.countStored(ctx, src, from, end)
	if err != nil {
		return err
	}
	if stored-lost.CountWithin(from, end) < int64(end-from) {
		return fmt.Errorf("%w: rows that were appended after version %d have expired or been erased. To go on without them, read the table again, and follow it from there",
			table.ErrExpired, after)
	}
	return nil
}

// endOfVersion returns the id of the first row after a version.
func (s *Scanner) endOfVersion(ctx context.Context, src *source, version uint64) (table.RowID, error) {
	switch {
	case version >= src.Head.Version:
		return src.Head.NextRow, nil
	case version >= src.Root.Through:
		return src.firstRowAfter(version), nil
	}
	// The files can't tell where the version ends, since its neighbours' rows may have gone.
	next, err := s.recordAfter(ctx, src, version)
	if err != nil {
		return 0, err
	}
	return next.FirstRow, nil
}
