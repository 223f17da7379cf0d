package aged_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

func (n *node) delete(t *testing.T, w *world, where ...string) {
	found, err := n.scanner.Find(t.Context(), name, "", table.OfRows, func(*table.Root) ([]string, error) { return where, nil })
	must(t, err)
	if found.Rows.IsEmpty() {
		t.Fatal("no row matches", where)
	}
	_, err = w.land(table.Record{
		Kind: table.Delete, Writes: []table.Write{{Name: table.Name{Kind: table.ByKey, Key: where[0]}}},
		Change: table.Change{Kind: table.Delete, Generation: w.snap.Root.Generation, Removal: &table.Removal{Rows: found.Rows, Count: found.Rows.Len()}},
	})
	must(t, err)
}

// With the default deadline, this table's first round of erasure begins after about 7,700 epochs, and
// waits for indexes for another 2,600.
const untilRound = 8000

// erasing returns a table from which a row of one file, and all of another file, are due to be
// erased, and the indexes that have their hashes.
func erasing(t *testing.T) (w *world, owner *node, stale []string) {
	w = newWorld(t)
	owner = w.grow(t, 300, 0)
	files := w.manifest(t).Files
	owner.delete(t, w, "parcel.eq."+parcel(30, 1))
	from := began.Add(200 * fileTime)
	owner.delete(t, w, "scanned_at.ge."+from.Format(time.RFC3339), "scanned_at.lt."+from.Add(fileTime).Format(time.RFC3339))
	owner.maintain(t, w)
	w.snap.Epoch += untilRound
	return w, owner, []string{files[30].Filter.Object(), files[200].Filter.Object()}
}

func (w *world) checkErased(t *testing.T, stale []string) {
	t.Helper()
	m := w.manifest(t)
	if m.Removed.Since() != 0 || len(m.Files) != 299 {
		t.Fatalf("erasure has not ended: there are %d files, and %+v", len(m.Files), m.Removed)
	}
	for object := range m.Objects() {
		if slices.Contains(stale, object) {
			t.Fatalf("the table still refers to %s, which has the hashes of erased values", object)
		}
	}
	cold := w.node()
	cold.find(t, 30, 2)
	cold.find(t, 31, 1)
	if got := cold.query(t, "parcel.eq."+parcel(30, 1)) + w.problems(t); got != "" {
		t.Error(got)
	}
}

func TestErasureCopiesTheIndexesWithoutTheErasedValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, owner, stale := erasing(t)
		owner.take()
		owner.maintain(t, w)
		w.checkErased(t, stale)
		if opened := len(owner.take().opened); opened > 3 {
			t.Errorf("erasure read %d files", opened)
		}
		if slices.ContainsFunc(w.manifest(t).Files, func(f table.DataFile) bool { return f.Filter.Index == nil }) {
			t.Error("a file is in no index")
		}
	})
}

type failingIndexer struct{}

func (failingIndexer) Index(context.Context, table.ID, func() string, []table.DataFile) ([]table.FilterPlace, error) {
	return nil, errors.New("it always fails")
}

func TestErasureDropsTheIndexesThatItCannotCopyInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, owner, stale := erasing(t)
		owner.maintainer.Indexer = failingIndexer{}
		owner.maintain(t, w)
		if m := w.manifest(t); m.Removed.Since() == 0 || !slices.ContainsFunc(archive.LookupIndexes(m.Files), archive.Indexed.Stale) {
			t.Fatal("the round has not waited for the indexes")
		}
		// The rewritten file has no filter, and the stale one must not speak for it.
		w.node().find(t, 30, 2)
		w.snap.Epoch += untilRound
		owner.maintain(t, w)
		w.checkErased(t, stale)
	})
}

func (w *world) dropColumn(t *testing.T, name string) table.FieldID {
	root := w.snap.Root
	change := table.Change{Kind: table.DropColumn, Generation: root.Generation}
	change.Was = root.Schema[slices.IndexFunc(root.Schema, func(c table.Column) bool { return c.Name == name })]
	_, err := w.land(table.Record{Kind: change.Kind, Change: change, Writes: []table.Write{{Name: table.Name{Kind: table.ByNode, Key: name}}}})
	must(t, err)
	return change.Was.ID
}

func TestADroppedColumnLeavesFinalFilesAndTheirIndexes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		owner := w.grow(t, 100, 0)
		before := slices.Collect(w.manifest(t).Objects())
		field := w.dropColumn(t, "postcode")
		owner.maintain(t, w)
		want := owner.query(t)
		w.snap.Epoch += untilRound
		owner.maintain(t, w)

		m := w.manifest(t)
		if w.snap.Root.Unerased != 0 {
			t.Fatalf("erasure has not ended: %+v", m.Removed)
		}
		for i, f := range m.Files {
			if slices.ContainsFunc(f.Columns, func(c table.ColumnStats) bool { return c.Field == field }) || f.Filter.Index == nil {
				t.Fatalf("file %d still has the column, or is in no index", i)
			}
		}
		for object := range m.Objects() {
			if folder := folderOf(object); folder != "history" && folder != "index" && slices.Contains(before, object) {
				t.Fatalf("the table still refers to %s, which has the column's values, bounds or hashes", object)
			}
		}
		if problems := w.problems(t); problems != "" || w.node().query(t) != want {
			t.Error("the other columns have changed: ", problems)
		}
	})
}
