package scan

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A reader that is behind, or that comes back, may want rows that retention or erasure has taken since.
// It must be told so, because it cannot see that they are missing.

// startAtRow makes r the rest of an earlier read of its version.
func (r *Result) startAtRow(from table.RowID) error {
	from = min(from, r.source.Head.NextRow)
	if r.after < r.Version && r.source.manifest.Removed.MayLack(&archive.Removed{}, r.Version, max(from, r.source.firstRowUpTo(r.after))) {
		return fmt.Errorf("%w: rows that version %d had may have expired or been erased since the read began; read the table again", table.ErrExpired, r.Version)
	}
	r.removed = append(r.removed, from.Earlier())
	return nil
}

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
	// A manifest keeps expired rows from before their rule among the deleted ones. If there may be such rows, all count.
	var asOf uint64
	rule := src.Root.Retention
	if src.manifest.Removed.ExpiredAt > r.after && (rule.Keep == 0 || rule.NextRow[src.content] > src.firstRowUpTo(r.after)) {
		asOf = src.Root.Through
	}
	if src.manifest.Removed.Rows() > 0 {
		archived, err := r.scanner.archive.RemovedAt(ctx, src.manifest, asOf)
		if err != nil {
			return unavailable(err)
		}
		lost = append(lost, archived...)
	}
	return r.scanner.checkNoGap(ctx, src, r.after, lost)
}

// checkNoGap returns a table.ErrExpired unless every row that was appended after a version is still stored, and not among lost.
func (s *Scanner) checkNoGap(ctx context.Context, src *source, after uint64, lost table.RowSets) error {
	m := src.manifest
	if after >= src.Head.Version || !m.Removed.MayLack(&archive.Removed{}, after, src.firstRowUpTo(after)) &&
		lost.CountWithin(src.firstRowUpTo(after), src.Head.NextRow) == 0 {
		return nil
	}
	from := src.firstRowAfter(after)
	if after < src.Root.Through {
		// The files can't tell where the version ends, since its neighbours' rows may have gone.
		for record, err := range s.archive.History(ctx, src.Snapshot, after) {
			if err != nil {
				return fmt.Errorf("finding the rows after version %d: %w", after, err)
			}
			from = record.FirstRow
			break
		}
	}
	missing := lost.CountWithin(from, src.Head.NextRow)
	if end := m.Head.NextRow; from < end {
		stored, err := s.idsIn(ctx, m.Files, func(f *table.DataFile) bool { return f.FirstRow < from && f.EndRow() > from })
		if err != nil {
			return err
		}
		missing += int64(end-from) - stored.Within(from, end).Len()
		for i := range m.Files {
			if m.Files[i].FirstRow >= from {
				missing -= m.Files[i].Rows
			}
		}
	}
	if missing > 0 {
		return fmt.Errorf("%w: rows that were appended after version %d have expired or been erased. To go on without them, read the table again, and follow it from there",
			table.ErrExpired, after)
	}
	return nil
}
