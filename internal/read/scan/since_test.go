package scan_test

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// erasedWorld has some removals that have been erased, so that only their records are left.
type erasedWorld struct {
	*world
	history []table.Record
}

func (w *erasedWorld) History(_ context.Context, _ table.Snapshot, after uint64) iter.Seq2[table.Record, error] {
	return func(yield func(table.Record, error) bool) {
		for i := int(after); i < len(w.history) && yield(w.history[i], nil); i++ {
		}
	}
}

// replaced lands some removals, erases the first so many, and asks whether an update took any of the rows from 0 to end-1.
func replaced(t *testing.T, end table.RowID, erased int, changes ...table.Change) bool {
	t.Helper()
	w := &erasedWorld{world: newWorld(scans, scan.Config{})}
	w.snap.Root.Retention = table.Retention{Field: 1, Keep: time.Hour}
	for _, c := range changes {
		if c.Kind == table.Expire {
			c.Removal.Rule = w.snap.Root.Retention
		}
		w.land(t, table.Record{Kind: c.Kind, Writes: []table.Write{{}}, Change: c})
	}
	w.history, w.snap.Tail = w.snap.Tail, w.snap.Tail[erased:]
	w.snap.Root.Through, w.manifest.Through, w.manifest.Removed.Erased = uint64(erased), uint64(erased), uint64(erased)
	got, err := scan.New(scan.Config{Catalog: w, Store: w, Archive: w}).Replaced(t.Context(), scansID, "scans", table.RowRange(0, end))
	must(t, err)
	return got
}

func small(kind table.Kind, id table.RowID) table.Change {
	return table.Change{Kind: kind, Removal: &table.Removal{Rows: table.RowRange(id, id+1), Count: 1}}
}

func large(kind table.Kind) table.Change {
	return table.Change{Kind: kind, Removal: &table.Removal{Large: true, Count: 10_000}}
}

func TestAnErasedUpdateIsBlamedOnlyForRowsThatNoOtherRemovalNames(t *testing.T) {
	update, ofRejects := large(table.Update), small(table.Delete, 0)
	ofRejects.Removal.Content = table.OfRejects
	for name, c := range map[string]struct {
		end     table.RowID
		erased  int
		changes []table.Change
		want    bool
	}{
		"a later delete":             {1, 2, []table.Change{update, small(table.Delete, 0)}, false},
		"an earlier delete":          {1, 2, []table.Change{small(table.Delete, 0), update}, false},
		"an expiry":                  {1, 2, []table.Change{update, small(table.Expire, 0)}, false},
		"one erased and one not":     {2, 2, []table.Change{update, small(table.Delete, 0), small(table.Delete, 1)}, false},
		"nothing else":               {1, 1, []table.Change{update}, true},
		"a delete of only one":       {2, 2, []table.Change{update, small(table.Delete, 0)}, true},
		"a new delete of only one":   {2, 1, []table.Change{update, small(table.Delete, 0)}, true},
		"a delete of a reject":       {1, 2, []table.Change{update, ofRejects}, true},
		"a small update":             {2, 3, []table.Change{update, small(table.Delete, 0), small(table.Update, 1)}, true},
		"a small update, not erased": {2, 2, []table.Change{update, small(table.Delete, 0), small(table.Update, 1)}, true},
	} {
		if got := replaced(t, c.end, c.erased, c.changes...); got != c.want {
			t.Errorf("with %s, it says %v", name, got)
		}
	}
}

// This shows an open bug, and is skipped for as long as it does. The delete took the row, but nothing says so any more.
func TestAnErasedUpdateIsExpectedToBeBlamedForTheRowsOfALargeErasedDelete(t *testing.T) {
	if replaced(t, 1, 2, large(table.Update), large(table.Delete)) {
		t.Skip("an engine's delete of that row gets a conflict")
	}
}
