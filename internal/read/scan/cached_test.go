package scan_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

func lookupOf(n int) scan.Query {
	return scan.Query{Where: []string{"parcel.eq." + parcel(n)}, Limit: -1}
}

// untilCached repeats a read until it fetches nothing.
func (w *world) untilCached(t *testing.T, q scan.Query, want string) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(time.Millisecond) {
		w.gets.Store(0)
		if w.expect(t, q, want); w.gets.Load() == 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%+v still makes %d requests", q, w.gets.Load())
		}
	}
}

func TestLookupsFetchEachWriteOnceIntoWhateverFilesItMoves(t *testing.T) {
	t.Parallel()
	w := newWorld(scans, scan.Config{CacheBytes: 64 << 20})
	for round := range 12 {
		total := w.fill(t, 100, 50)
		w.gets.Store(0)
		var readers sync.WaitGroup
		for n := round; n < total; n += total / 20 {
			readers.Go(func() {
				if got, err := w.query(t, lookupOf(n)); err != nil || got != lines(n, n+1) {
					t.Errorf("row %d is %q: %v", n, got, err)
				}
			})
		}
		if readers.Wait(); w.gets.Load() != 100 {
			t.Fatalf("after 100 more writes, lookups in %d rows made %d requests", total, w.gets.Load())
		}
		w.checkpoint(t, min(round%3, len(w.manifest.Files)), len(w.snap.Tail)-10)
	}
}

func TestAnErasedRowDoesNotComeBackFromTheCache(t *testing.T) {
	t.Parallel()
	// Rows at a file's ends leave no hole in it.
	for _, erased := range [][2]int{{0, 1}, {0, 15}, {55, 56}, {40, 80}, {199, 200}} {
		for _, group := range []int{1 << 10, 1 << 20} {
			w := newWorld(scans, scan.Config{CacheBytes: 1 << 20, GroupBytes: group})
			total := w.fill(t, 20, 10)
			w.untilCached(t, lookupOf(0), lines(0, 1))
			w.checkpoint(t, 0, 20)
			f, err := w.Rewrite(t.Context(), w.snap.ID, w.snap.Root, w.newKey, w.manifest.Files, table.RowRange(table.RowID(erased[0]), table.RowID(erased[1])))
			must(t, err)
			w.manifest.Files[0] = f
			for n := range total {
				if erased[0] <= n && n < erased[1] {
					w.expect(t, lookupOf(n), "")
				} else {
					w.expect(t, lookupOf(n), lines(n, n+1))
				}
			}
		}
	}
}

func TestARowGroupThatIsOftenWantedIsCachedWithinTheBound(t *testing.T) {
	t.Parallel()
	const bound = 8 << 20
	w := newWorld(scans, scan.Config{CacheBytes: bound, IndexBytes: bound, GroupBytes: 3 << 19})
	total := w.fill(t, 150, 2000)
	w.checkpoint(t, 0, 150)
	for n := 0; n < total; n += total / 12 {
		w.untilCached(t, lookupOf(n), lines(n, n+1))
		w.expect(t, scan.Query{Where: []string{fmt.Sprintf("n.in.[%d,%d]", n, n+9000)}, Limit: -1}, lines(n, n+1)+lines(n+9000, n+9001))
		if w.CachedBytes() > bound {
			t.Fatalf("the caches hold %d bytes", w.CachedBytes())
		}
	}
	if w.CachedBytes() < bound/4 {
		t.Errorf("the caches hold only %d bytes", w.CachedBytes())
	}
	if got, err := w.query(t, scan.Query{Where: []string{"note.eq.late"}, Limit: -1}); err != nil || strings.Count(got, "\n") != total/3 {
		t.Errorf("a third of %d rows should match, and %d did: %v", total, strings.Count(got, "\n"), err)
	}
}

func TestALookupFindsRowsBesideAWriteThatIsTooLargeToCache(t *testing.T) {
	t.Parallel()
	w := newWorld(scans, scan.Config{CacheBytes: 64 << 20})
	w.fill(t, 50, 10)
	w.fill(t, 1, 80_000)
	total := w.fill(t, 50, 10)
	w.expect(t, lookupOf(total), "")
	for _, n := range []int{0, 499, 500, 80_499, 80_500, total - 1} {
		w.gets.Store(0)
		if w.expect(t, lookupOf(n), lines(n, n+1)); w.gets.Load() > 2 {
			t.Errorf("row %d took %d requests", n, w.gets.Load())
		}
	}
}

func TestCachedRowsKeepValuesOfEveryKind(t *testing.T) {
	t.Parallel()
	kinds := maps.Clone(values)
	kinds["json"] = []string{`{"a":[1.10]}`, `7`}
	kinds["struct<a:int,b:list<string>>"] = []string{`{"a":1,"b":["x",null]}`, `{"a":null,"b":[]}`}
	kinds["map<long,list<boolean>>"] = []string{`{"2":[true],"1":[]}`, `{}`}
	kinds["list<int>"] = nil // It has only nulls.
	for kind, some := range kinds {
		w := newWorld(table.Schema{column("v", kind, false), column("n", "long", true)}, scan.Config{CacheBytes: 1 << 20})
		var all string
		for n := range 300 {
			all += fmt.Sprintf(`{"v":%s,"n":7}`+"\n", append(slices.Clip(some), "null")[n%(len(some)+1)])
		}
		w.write(t, all)
		q := scan.Query{Where: []string{"n.eq.7"}, Limit: -1}
		w.expect(t, q, all)
		// Only the row cache can answer for a new file without a request.
		w.checkpoint(t, 0, 1)
		w.gets.Store(0)
		if w.expect(t, q, all); w.gets.Load() > 0 {
			t.Errorf("a write with a column of %s is not cached", kind)
		}
	}
}

func TestALookupDoesNotWaitForRowsThatItDoesNotNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, hung := newWorld(scans, scan.Config{CacheBytes: 64 << 20}), make(chan struct{})
		total := w.fill(t, 50, 1000)
		first := w.snap.Tail[0].Writes[0].File.Object
		w.harm.Store(new(func(key string, _ []byte) {
			if key == first {
				<-hung
			}
		}))
		var readers sync.WaitGroup
		readers.Go(func() { w.expect(t, lookupOf(0), lines(0, 1)) })
		synctest.Wait()
		began, q := time.Now(), lookupOf(total-1)
		q.After = w.snap.Head.Version - 1
		w.expect(t, q, lines(total-1, total))

		// Later rows are fetched beside the hung ones, and no lookup fetches what another is fetching.
		w.gets.Store(0)
		for range 20 {
			total = w.fill(t, 1, 10)
			n := total - 1
			readers.Go(func() { w.expect(t, lookupOf(n), lines(n, n+1)) })
			synctest.Wait()
		}
		if gets := w.gets.Load(); gets < 2 || gets > 10 || time.Since(began) > 0 {
			t.Errorf("%d of 20 later writes were fetched meanwhile, and %v passed", gets, time.Since(began))
		}
		close(hung)
		if readers.Wait(); w.gets.Load() != 20 {
			t.Errorf("20 writes took %d requests", w.gets.Load())
		}
	})
}
