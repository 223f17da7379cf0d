package scan_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// Each large delete takes one row in 16, all over the table, so its set is as large as the union of them all.
func TestATailOfScatteredDeletesIsReadInAboutABitARow(t *testing.T) {
	const deletes, rows = 7, 8 * archive.FullListBytes / 2
	w := newWorld(table.Schema{column("n", "long", false)}, scan.Config{})
	remove := func(removal table.Removal, file table.File) {
		w.land(t, table.Record{Kind: table.Delete, Writes: []table.Write{{File: file}}, Change: table.Change{Kind: table.Delete, Removal: &removal}})
	}
	for v := range table.RowID(deletes) {
		var b table.RowSetBuilder
		for id := v; id < rows; id += 16 {
			b.Add(id)
		}
		ids, key := b.Finish().Bytes(), w.newKey()
		must(t, w.Put(t.Context(), key, ids))
		remove(table.Removal{Large: true, Count: rows / 16}, table.File{Object: key, Length: int64(len(ids)), Checksum: table.Checksum(ids)})
		remove(table.Removal{Rows: table.RowRange(rows+v, rows+v+1), Count: 1}, table.File{})
	}
	for _, landed := range []int64{deletes, 2, 5, deletes} {
		sets, err := w.Removed(t.Context(), &w.snap, w.manifest, uint64(2*landed))
		size := 0
		for _, set := range sets {
			size += set.Size()
		}
		if n := sets.CountWithin(0, 2*rows); err != nil || n != landed*(rows/16+1) || size > 3*rows/8 {
			t.Errorf("after %d deletes, %d rows are removed, in %d bytes: %v", landed, n, size, err)
		}
	}
}
