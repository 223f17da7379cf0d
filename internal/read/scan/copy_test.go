package scan_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The cut falls inside row groups and between them, in a file that lacks the table's last column.
func TestCopyAfterTakesExactlyTheLaterRows(t *testing.T) {
	t.Parallel()
	const versions, each = 12, 700
	w := newWorld(scans, scan.Config{GroupBytes: 100 << 10})
	total := w.fill(t, versions, each)
	w.checkpoint(t, 0, versions)
	w.addColumn(t, column("late", "long", false))
	whole := w.manifest.Files[0]
	for after := 1; after < versions; after++ {
		f, uploaded, err := w.CopyAfter(t.Context(), w.snap.ID, w.snap.Root, w.newKey, whole, uint64(after))
		must(t, err)
		must(t, uploaded())
		must(t, w.Verify(t.Context(), w.snap.Root.Schema, f))
		ids, err := w.PublishedIDs(t.Context(), f.Object)
		if first, end := ids.Bounds(); err != nil || int(first) != after*each || int(end) != total || ids.Len() != f.Rows || f.FirstRow != first {
			t.Errorf("the copy after version %d has %d ids from %d to %d: %v", after, ids.Len(), first, end, err)
		}
		w.manifest = &archive.Manifest{Files: []table.DataFile{f}}
		w.expect(t, scan.Query{Limit: -1, Columns: []string{"parcel", "n", "note"}}, lines(after*each, total))
	}
}

// Some row groups lose no row, some every third, and one all of its rows. The footer is longer than the first guess.
func TestARewrittenFileKnowsTheIDOfEachRow(t *testing.T) {
	t.Parallel()
	w := newWorld(scans, scan.Config{GroupBytes: 2 << 10})
	total := table.RowID(w.fill(t, 300, 40))
	w.checkpoint(t, 0, 300)
	var gone table.RowSetBuilder
	gone.AddRange(5000, 5200)
	for id := table.RowID(0); id < 3000; id += 3 {
		gone.Add(id)
	}
	without := gone.Finish()
	want := table.RowRange(0, total).Without(without)
	f, err := w.Rewrite(t.Context(), w.snap.ID, w.snap.Root, w.newKey, w.manifest.Files, without)
	must(t, err)
	must(t, w.Verify(t.Context(), w.snap.Root.Schema, f))
	listed, err := w.RowIDs(t.Context(), &f)
	must(t, err)
	published, err := w.PublishedIDs(t.Context(), f.Object)
	must(t, err)
	if !bytes.Equal(listed.Bytes(), want.Bytes()) || !bytes.Equal(published.Bytes(), want.Bytes()) || f.Footer.Length < 64<<10 {
		t.Errorf("%d and %d ids, want %d, with a footer of %d bytes", listed.Len(), published.Len(), want.Len(), f.Footer.Length)
	}
	if _, err := w.PublishedIDs(t.Context(), f.Object[:len(f.Object)-1]); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a key that names no file gave the error %v", err)
	}
}

// Each of these compactions may hold about 128 MiB, so three fit. They are held up at their uploads.
func TestFewCompactionsOfAWideTableRunAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wide table.Schema
		for i := range 1000 {
			wide = append(wide, column(fmt.Sprint("c", i), "boolean", false))
		}
		w := newWorld(wide, scan.Config{})
		w.write(t, strings.Repeat("{}\n", 4000))
		w.write(t, "{}\n")
		var started atomic.Int32
		var compactions sync.WaitGroup
		resume := make(chan struct{})
		for i := range 6 {
			compactions.Go(func() {
				key := func() string { started.Add(1); <-resume; return fmt.Sprint("wide-", i) }
				if _, err := w.Compact(t.Context(), w.snap.ID, w.snap.Root, key, nil, w.snap.Tail); err != nil {
					t.Error(err)
				}
			})
		}
		if synctest.Wait(); started.Load() != 3 {
			t.Errorf("%d compactions ran at once", started.Load())
		}
		if _, err := w.Compact(t.Context(), w.snap.ID, w.snap.Root, w.newKey, nil, w.snap.Tail[1:]); err != nil {
			t.Errorf("a small compaction beside them: %v", err)
		}
		close(resume)
		compactions.Wait()
	})
}
