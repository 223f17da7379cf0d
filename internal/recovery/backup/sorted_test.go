package backup

import (
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

func withSortedCopy(t *testing.T) (*ledger, table.DataFile) {
	l := &ledger{site: newSite(t, openCatalog(t)), random: rand.New(rand.NewPCG(1, 1)), versions: map[table.RowID]uint64{}}
	l.add()
	ctx, root, m := t.Context(), l.snap.Root, new(archive.Manifest)
	root.Annotations = root.Annotations.WithSortOrder(table.SortOrder{{Field: root.Schema[0].ID}})
	f, err := l.scanner.Compact(ctx, scans, root, l.namer(scans, table.DataFolder, "parquet"), nil, l.snap.Tail)
	must(t, err)
	sorted, err := l.scanner.Sort(ctx, scans, root, l.namer(scans, table.DataFolder, table.SortedExtension), f)
	must(t, err)
	f.Sorted = &sorted
	m.Extend(&l.snap, len(l.snap.Tail), []table.DataFile{f}, archive.NewAddition(l.snap.Tail))
	key, err := l.archive.Save(ctx, m, l.namer(scans, "manifests", "manifest"))
	must(t, err)
	l.snap.Tail = nil
	l.land(table.Change{Kind: table.Checkpoint, Manifest: key, Through: m.Through})
	l.ticket()
	return l, f
}

func TestARestoreTakesALostFilesRowsFromItsSortedCopy(t *testing.T) {
	l, f := withSortedCopy(t)
	must(t, l.store.Delete(t.Context(), []string{f.Object}))
	if l.restoreAndCompare(); int64(len(l.versions)) != f.Rows {
		t.Errorf("%d of %d rows are left", len(l.versions), f.Rows)
	}
}

func TestADamagedSortedCopyKeepsNoLostFileFromBeingGivenUp(t *testing.T) {
	l, f := withSortedCopy(t)
	body, err := l.store.Get(t.Context(), f.Sorted.Object, 0, -1)
	must(t, err)
	body[10] ^= 1
	must(t, l.store.Put(t.Context(), f.Sorted.Object, body))
	must(t, l.store.Delete(t.Context(), []string{f.Object}))
	if l.restoreAndCompare(); len(l.versions) != 0 {
		t.Errorf("%d rows are left", len(l.versions))
	}
}

func TestARestoreDoesWithoutALostSortedCopy(t *testing.T) {
	l, f := withSortedCopy(t)
	must(t, l.store.Delete(t.Context(), []string{f.Sorted.Object}))
	l.restoreAndCompare()
	m, err := l.archive.Manifest(t.Context(), l.snap.Root)
	if must(t, err); int64(len(l.versions)) != f.Rows || m.Files[0].Sorted != nil {
		t.Errorf("%d of %d rows are left, in %+v", len(l.versions), f.Rows, m.Files)
	}
}
