package scan_test

import (
	"errors"
	"fmt"
	"strings"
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

// A node of 1 GiB is scaled down to 256 KiB, and a billion rows to 250,000.
func TestARemovalWhoseIDsWouldNotFitIntoMemoryIsRefused(t *testing.T) {
	const stretch = 1 << 16 // rows, whose scattered ids take 8 KiB
	w := newWorld(table.Schema{column("n", "long", false)}, scan.Config{Memory: func() int { return 256 << 10 }})
	for range 12 {
		w.write(t, strings.Repeat("{\"n\":0}\n{\"n\":1}\n", stretch/2))
	}
	where := func(conditions ...string) func(*table.Root) ([]string, error) {
		return func(*table.Root) ([]string, error) { return conditions, nil }
	}
	if _, err := w.FindAll(t.Context(), "t", "", table.OfRows, where("n.eq.0")); !errors.Is(err, table.ErrInvalid) {
		t.Errorf("a delete of every other row gets %v", err)
	}
	if found, err := w.FindAll(t.Context(), "t", "", table.OfRows, where("n.ge.0")); err != nil || found.Rows.Len() != 12*stretch {
		t.Errorf("a delete of all rows finds %d: %v", found.Rows.Len(), err)
	}
	for version := 1; version <= 12; version++ {
		found, err := w.Find(t.Context(), "t", "", table.OfRows, where("n.eq.0", fmt.Sprint(table.VersionColumn, ".eq.", version)))
		if errors.Is(err, table.ErrInvalid) && version > 6 {
			if _, err := w.Refresh(t.Context(), "t", found); !errors.Is(err, table.ErrInvalid) {
				t.Errorf("an engine's delete of the same rows gets %v", err)
			}
			return
		}
		must(t, err)
		removal := table.Removal{Rows: found.Rows, Count: found.Rows.Len()}
		w.land(t, table.Record{Kind: table.Delete, Writes: []table.Write{{}}, Change: table.Change{Kind: table.Delete, Removal: &removal}})
	}
	t.Error("the ids of small deletes add up without a bound")
}
