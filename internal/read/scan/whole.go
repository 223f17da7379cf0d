package scan

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// An earlier version shows the rows that later ones have removed, but only until they are erased.
// Its reader could not see that they are missing, so the read is refused from then on.

// checkWhole returns a table.ErrExpired unless r can show every row that its version had, of those that
// came after r.after and have an id of at least from. Conditions play no part: an erased row may have matched any.
func (r *Result) checkWhole(ctx context.Context, from table.RowID) error {
	src := &r.source
	if trimmed := src.manifest.Trimmed; trimmed > 0 && r.Version <= trimmed {
		return src.manifest.Expired(r.Version)
	}
	if r.after >= r.Version || !src.manifest.Removed.MayLack(&archive.Removed{}, r.Version, max(from, src.firstRowUpTo(r.after))) {
		return nil
	}
	whole, err := r.isWhole(ctx, from)
	if err == nil && !whole {
		err = fmt.Errorf("%w: rows that version %d had have been erased. Read a later version, or ask for the rows that are left with partial=true (--partial)",
			table.ErrExpired, r.Version)
	}
	return err
}

func (r *Result) isWhole(ctx context.Context, from table.RowID) (bool, error) {
	s, src := r.scanner, &r.source
	record, err := s.recordAfter(ctx, src, r.Version-1)
	if err != nil {
		return false, err
	}
	end := record.Head().NextRow
	stored, err := s.countStored(ctx, src, 0, end)
	if err != nil || stored-r.removed.CountWithin(0, end) == record.TableRows {
		return err == nil, err
	}
	if from == 0 && r.after == 0 {
		return false, nil
	}

	// The version has lost rows, but perhaps none in the range that is asked for.
	after := max(r.after, src.manifest.Trimmed)
	if after == r.after {
		if record, err = s.recordAfter(ctx, src, after); err != nil {
			return false, err
		}
		from = max(from, record.FirstRow)
	}
	erased, err := s.erasedWithin(ctx, src, from, end)
	if err != nil || erased.IsEmpty() {
		return err == nil, err
	}
	// It needs none of those that had left the table by then. The record of a large removal does not name its rows, so they count as lost.
	err = s.eachRecord(ctx, src, after, r.Version, func(record *table.Record) (bool, error) {
		if record.RemovedOf(src.content) > 0 && !record.Change.Removal.Large {
			erased = erased.Without(record.Change.Removal.Rows)
		}
		return !erased.IsEmpty(), nil
	})
	return erased.IsEmpty(), err
}

// erasedWithin returns the ids from first to end-1 of the rows that no version shows.
func (s *Scanner) erasedWithin(ctx context.Context, src *source, first, end table.RowID) (table.RowSet, error) {
	if end = min(end, src.manifest.Head.NextRow); first >= end {
		return table.RowSet{}, nil
	}
	hidden, err := s.Removed(ctx, &src.Snapshot, src.manifest, 0)
	if err != nil {
		return table.RowSet{}, err
	}
	stored, err := s.idsIn(ctx, src.manifest.Files, func(f *table.DataFile) bool { return f.FirstRow < end && f.EndRow() > first })
	return table.RowRange(first, end).Without(stored).Or(hidden.Within(first, end)), err
}

// countStored returns how many of the rows from first to end-1 are still in a file or in the tail. It reads the ids of two files at most.
func (s *Scanner) countStored(ctx context.Context, src *source, first, end table.RowID) (int64, error) {
	m := src.manifest
	inside := func(f *table.DataFile) bool { return f.FirstRow >= first && f.EndRow() <= end }
	edges, err := s.idsIn(ctx, m.Files, func(f *table.DataFile) bool { return f.FirstRow < end && f.EndRow() > first && !inside(f) })
	n := edges.Within(first, end).Len() + int64(max(end-max(first, m.Head.NextRow), 0))
	for i := range m.Files {
		if inside(&m.Files[i]) {
			n += m.Files[i].Rows
		}
	}
	return n, err
}

// eachRecord calls f with the records of the versions above after, up to through, for as long as it wants more.
func (s *Scanner) eachRecord(ctx context.Context, src *source, after, through uint64, f func(*table.Record) (more bool, err error)) error {
	for record, err := range s.archive.History(ctx, src.Snapshot, after) {
		if errors.Is(err, table.ErrExpired) {
			return err
		} else if err != nil {
			return unavailable(fmt.Errorf("reading the history after version %d: %w", after, err))
		}
		if more, err := f(&record); err != nil || !more || record.Version >= through {
			return err
		}
	}
	return nil
}

// versionAt returns the newest version whose time is not after t. No version's time is below its parent's. src must have the whole tail.
func (s *Scanner) versionAt(ctx context.Context, src *source, t time.Time) (*uint64, error) {
	trimmed := src.manifest.Trimmed
	found, later := trimmed, src.Head.Version+1
	for found+1 < later {
		middle := found + (later-found)/2
		record, err := s.recordAfter(ctx, src, middle-1)
		if err != nil {
			return nil, err
		} else if record.Time <= t.UnixMicro() {
			found = middle
		} else {
			later = middle
		}
	}
	switch found {
	case 0:
		return nil, table.Invalidf("table %q has no version from %s or before", src.Root.Name, t.Format(time.RFC3339Nano))
	case trimmed:
		return nil, src.manifest.Expired(trimmed)
	}
	return &found, nil
}

// LastWithout returns a table, and its last version that lacked one of some columns and is too old for its retention rule now. That may be 0.
func (s *Scanner) LastWithout(ctx context.Context, name string, columns []string, now time.Time) (_ table.Snapshot, version uint64, _ error) {
	src, err := s.locate(ctx, name, 0)
	if err != nil {
		return src.Snapshot, 0, err
	}
	version = uint64(sort.Search(int(src.Head.Version), func(before int) bool {
		schema := src.schemaAt(uint64(before) + 1)
		return !slices.ContainsFunc(columns, func(column string) bool { return schema.Index(column) < 0 })
	}))
	if version <= src.manifest.Trimmed {
		return src.Snapshot, 0, nil
	}
	old, err := s.versionAt(ctx, &src, now.Add(-src.Root.Retention.Keep))
	if noneIsOld := errors.Is(err, table.ErrInvalid) || errors.Is(err, table.ErrExpired); noneIsOld {
		return src.Snapshot, 0, nil
	} else if err != nil {
		return src.Snapshot, 0, err
	}
	return src.Snapshot, min(version, *old), nil
}

// recordAfter returns the record that follows a version, which must be below the head.
func (s *Scanner) recordAfter(ctx context.Context, src *source, version uint64) (next table.Record, err error) {
	err = s.eachRecord(ctx, src, version, version+1, func(record *table.Record) (bool, error) {
		next = *record
		return false, nil
	})
	return next, err
}
