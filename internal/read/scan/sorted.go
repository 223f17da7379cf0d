package scan

import (
	"context"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// This file makes sorted copies, and says which row is where in one. No read of ours gets rows from them.

// idChunksAtOnce is for how many row groups ids are fetched together. A usual final file has fewer.
const idChunksAtOnce = 32

// sortMemory is how many bytes of decoded rows a sort holds. Maintenance makes one sorted copy at a time.
func sortMemory() int { return int(min(tuning.Memory()/8, 1<<30)) }

// Sort uploads the sorted copy of a data file, with the columns and in the order of root.
func (s *Scanner) Sort(ctx context.Context, id table.ID, root table.Root, key func() string, f table.DataFile) (table.DataFile, error) {
	p := everything(root.Schema, []table.DataFile{f}, nil)
	p.table, p.order = id, root.SortOrder()
	sorted, uploaded, err := s.upload(ctx, root, key, p, f.Rows)
	if err == nil {
		err = uploaded()
	}
	if err == nil && (sorted.SortedBy == "" || sorted.FirstRow != f.FirstRow || sorted.EndRow() != f.EndRow()) {
		err = fmt.Errorf("%s is no sorted copy of %s", sorted.Object, f.Object)
	}
	return sorted, err
}

// SortedIDs calls each with the position and the id of every row in a sorted copy, from the first position to the last.
// This is the only way from one to the other.
func (s *Scanner) SortedIDs(ctx context.Context, key string, each func(position, id table.RowID)) error {
	groups, err := groupsByKey(ctx, s, key, rows.SortedGroupsOf)
	if err != nil {
		return err
	}
	var position table.RowID
	for some := range slices.Chunk(groups, idChunksAtOnce) {
		extents := make([]table.Extent, len(some))
		for i := range some {
			extents[i] = some[i].IDChunk()
		}
		chunks, err := s.fetcher.fetch(ctx, key, extents, true)
		if err != nil {
			return err
		}
		for i := range some {
			limit.Yield(ctx)
			ids, err := some[i].IDs(chunks[i])
			if err != nil {
				return fmt.Errorf("%s: %w", key, err)
			}
			for _, id := range ids {
				each(position, id)
				position++
			}
		}
	}
	return nil
}

// CheckSorted checks the checksums of a sorted copy.
func (s *Scanner) CheckSorted(ctx context.Context, sorted *table.DataFile) error {
	if _, err := s.fetcher.fetch(ctx, sorted.Object, []table.Extent{sorted.Footer}, false); err != nil {
		return err
	}
	groups, err := groupsByKey(ctx, s, sorted.Object, rows.SortedGroupsOf)
	for i := 0; i < len(groups) && err == nil; i++ {
		_, err = s.fetcher.fetch(ctx, sorted.Object, groups[i].Chunks(), false)
	}
	return err
}

// VerifySorted checks the checksums of f's sorted copy, and that it has just the rows of f.
func (s *Scanner) VerifySorted(ctx context.Context, f *table.DataFile) error {
	key := f.Sorted.Object
	if err := s.CheckSorted(ctx, f.Sorted); err != nil {
		return err
	}
	want, err := s.RowIDs(ctx, f)
	if err != nil {
		return err
	}
	var found table.RowSetBuilder
	var count int64
	if err := s.SortedIDs(ctx, key, func(_, id table.RowID) { found.Add(id); count++ }); err != nil {
		return err
	}
	if count != want.Len() || !want.Without(found.Finish()).IsEmpty() {
		return fmt.Errorf("%s: does not have the rows of %s", key, f.Object)
	}
	return nil
}

// UnsortedRows returns how many of a table's rows are in no copy that is sorted by its order. It may count deleted ones too.
func (s *Scanner) UnsortedRows(ctx context.Context, snap *table.Snapshot) (int64, error) {
	m, err := s.archive.Manifest(ctx, snap.Root)
	if err != nil {
		return 0, err
	}
	order, unsorted := snap.Root.SortOrder().String(), int64(snap.Head.NextRow-m.Head.NextRow)
	for i := range m.Files {
		if f := m.Files[i].LiveOrSelf(); !f.IsSortedBy(order) {
			unsorted += f.Rows
		}
	}
	return min(unsorted, snap.Head.Rows), nil
}
