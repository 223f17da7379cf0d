package scan_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

func anyKey(int) bool { return true }

func TestGravesThatCannotBeReadFailTheSettlement(t *testing.T) {
	w := newKeyedWorld(t, scan.Config{})
	w.change(t, 10, 5)
	w.gravesErr = store.ErrDamaged
	if _, err := w.FindUnsettled(t.Context(), scansID, "scans"); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("settling ended with %v", err)
	}
}

func TestAPanicInTheBackgroundFailsOnlyItsReadOrCompaction(t *testing.T) {
	w := newKeyedWorld(t, scan.Config{CacheBytes: 64 << 20})
	w.change(t, 10, 5)
	w.harm.Store(new(func(string, []byte) { panic("bug") }))
	for _, where := range [][]string{nil, {"k.eq.1"}} {
		if _, err := w.query(t, scan.Query{Limit: -1, Where: where}); !errors.Is(err, contain.ErrPanicked) {
			t.Errorf("a read of %v ended with %v", where, err)
		}
	}
	if _, err := w.Compact(t.Context(), scansID, w.snap.Root, w.newKey, nil, w.snap.Tail); !errors.Is(err, contain.ErrPanicked) {
		t.Errorf("a compaction ended with %v", err)
	}
	w.harm.Store(nil)
	w.expect(t, scan.Query{Limit: -1}, w.rowsOf(anyKey))
}

// deleteKey lands a user's delete of the row that a key shows, if it has one.
func (w *keyedWorld) deleteKey(t *testing.T, key int) {
	found, err := w.Find(t.Context(), "scans", "", table.OfRows, func(*table.Root) ([]string, error) { return []string{fmt.Sprint("k.eq.", key)}, nil })
	if must(t, err); !found.Rows.IsEmpty() {
		removal := &table.Removal{Rows: found.Rows, Count: found.Rows.Len()}
		w.land(t, table.Record{Kind: table.Delete, Writes: make([]table.Write, 1), Change: table.Change{Kind: table.Delete, Removal: removal}})
	}
}

// Both tables get the same changes and deletes. One has room for all of them, and is never settled.
func TestChangesThatAreStreamedOrSettledInStepsShowTheSameRows(t *testing.T) {
	for _, keys := range []int{1, 7, 3000} {
		roomy, tight := newKeyedWorld(t, scan.Config{}), newKeyedWorld(t, scan.Config{ShareBytes: 256 << 10})
		change := func(writes int) {
			for _, w := range []*keyedWorld{roomy, tight} {
				for i := range writes {
					w.change(t, 1+w.random.IntN(3000), keys)
					w.deleteKey(t, i%keys)
					w.change(t, 1, keys)
				}
			}
		}
		compare := func() {
			want, err := roomy.query(t, scan.Query{Limit: -1})
			must(t, err)
			tight.expect(t, scan.Query{Limit: -1}, want)
		}
		change(30)
		for steps := 0; ; steps++ {
			compare()
			step, err := tight.FindUnsettled(t.Context(), scansID, "scans")
			if must(t, err); step.Below == 0 && steps < 15 {
				t.Fatalf("%d keys were settled in only %d steps", keys, steps)
			} else if step.Below == 0 {
				break
			} else if steps%8 == 0 {
				change(1)
			}
			tight.settle(t, step)
		}
	}
}

func TestALookupPlaysMoreChangesThanItHasRoomFor(t *testing.T) {
	w := newKeyedWorld(t, scan.Config{CacheBytes: 64 << 20})
	w.change(t, 200_000, 1)
	for range 10 {
		w.expect(t, scan.Query{Limit: -1, Where: []string{"k.eq.0"}}, w.shown[0])
		w.change(t, 1, 1)
	}
}
