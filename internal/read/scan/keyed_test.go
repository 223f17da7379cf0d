package scan_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

func (w *world) RemovedBy(context.Context, *archive.Manifest, uint64) (table.RowSet, error) {
	return table.RowSet{}, nil
}

func (w *world) EachRunOfGraves(context.Context, *archive.Manifest, func(int, table.Graves)) error {
	return w.gravesErr
}

// keyedWorld is a table with the key k and the newest_by at, beside what it should show.
type keyedWorld struct {
	*world
	random  *rand.Rand
	highest map[int]int
	shown   map[int]string
	changes []string
}

func newKeyedWorld(t *testing.T, c scan.Config) *keyedWorld {
	long := table.Type{Primitive: table.Long}
	schema, err := table.Schema{{Name: "k", Type: long, Required: true}, {Name: "at", Type: long, Required: true}, {Name: "n", Type: long}}.WithKey([]string{"k"}, "at")
	must(t, err)
	return &keyedWorld{world: newWorld(schema, c), random: rand.New(rand.NewPCG(1, 2)), highest: map[int]int{}, shown: map[int]string{}}
}

func (w *keyedWorld) change(t *testing.T, rows, keys int) {
	first := len(w.changes)
	for n := first; n < first+rows; n++ {
		k, at := w.random.IntN(keys), n/keys+w.random.IntN(10)
		line := fmt.Sprintf(`{"k":%d,"at":%d,"n":%d}`+"\n", k, at, n)
		shown := line
		if w.random.IntN(4) == 0 {
			line, shown = fmt.Sprintf(`{"k":%d,"at":%d,"_turntable_deleted":true}`+"\n", k, at), ""
		}
		if w.changes = append(w.changes, line); at >= w.highest[k] {
			w.highest[k], w.shown[k] = at, shown
		}
	}
	w.write(t, strings.Join(w.changes[first:], ""))
}

func (w *keyedWorld) rowsOf(wanted func(k int) bool) string {
	lines := map[string]bool{}
	for k, line := range w.shown {
		lines[line] = wanted(k)
	}
	return strings.Join(slices.DeleteFunc(slices.Clone(w.changes), func(line string) bool { return !lines[line] }), "")
}

func TestKeysThatDoNotFitInMemoryAreTakenInShares(t *testing.T) {
	w := newKeyedWorld(t, scan.Config{ShareBytes: 1 << 20})
	for range 5 {
		w.change(t, 12_000, 20_000)
	}
	w.expect(t, scan.Query{Limit: -1}, w.rowsOf(func(int) bool { return true }))
	w.change(t, 100_000, 200_000) // With a condition on the key, the number of shares is found by trying.
	w.expect(t, scan.Query{Limit: -1, Where: []string{"k.ge.5"}}, w.rowsOf(func(k int) bool { return k >= 5 }))
}

func TestAReadThatMustBeALookupReadsNoKeysIfItIsNone(t *testing.T) {
	w := newKeyedWorld(t, scan.Config{CacheBytes: 64 << 20})
	w.change(t, 1000, 100)
	w.gets.Store(0)
	many := "k.in." + strings.ReplaceAll(fmt.Sprint(w.random.Perm(300)), " ", ",")
	if _, err := w.Open(t.Context(), "scans", scan.Query{Limit: -1, Where: []string{many}, LookupOnly: true}); !errors.Is(err, scan.ErrNoLookup) || w.gets.Load() > 0 {
		t.Errorf("it made %d requests, and gave %v", w.gets.Load(), err)
	}
	w.expect(t, scan.Query{Limit: -1, Where: []string{"k.eq.1"}, LookupOnly: true}, w.rowsOf(func(k int) bool { return k == 1 }))
}

func TestALookupThatGoesOnFromTheLastSeesEveryChange(t *testing.T) {
	w := newKeyedWorld(t, scan.Config{CacheBytes: 64 << 20})
	for i := range 300 {
		w.change(t, 1+w.random.IntN(8), min(2+i/30, 6))
		w.expect(t, scan.Query{Limit: -1, Where: []string{"k.eq.1"}}, w.rowsOf(func(k int) bool { return k == 1 }))
		w.expect(t, scan.Query{Limit: -1, Where: []string{"k.in.[1,3,5]"}}, w.rowsOf(func(k int) bool { return k%2 == 1 }))
		if i%40 == 39 {
			found, err := w.FindUnsettled(t.Context(), scansID, "scans")
			must(t, err)
			w.change(t, 3, 2) // These land before the settlement does.
			w.settle(t, found)
		}
	}
}

// A tombstone would take the newer row too. One that has lost counts as well, since only the new rows are read.
func TestAnExpiryLeavesTheKeysThatAreWrittenAfterItsSearch(t *testing.T) {
	w := newKeyedWorld(t, scan.Config{})
	w.write(t, `{"k":0,"at":5}`, `{"k":1,"at":5}`, `{"k":2,"at":5}`, `{"k":3,"at":9}`)
	found, err := w.Find(t.Context(), "scans", "", table.OfRows, func(*table.Root) ([]string, error) { return []string{"at.lt.9"}, nil })
	must(t, err)
	found, err = w.FirstKeys(t.Context(), "scans", found, 1<<20)
	must(t, err)
	var made int64
	must(t, w.Tombstones(t.Context(), "scans", scan.TombstoneRequest{Found: found, Cause: table.Expire, Room: allRoom}, func(f rows.File, _ table.RowSet) error {
		made += f.Rows
		return nil
	}))
	w.write(t, `{"k":0,"at":6}`, `{"k":2,"at":1}`, `{"k":3,"at":9}`)
	left, err := w.FindUnwritten(t.Context(), "scans", found)
	if must(t, err); !found.Winners || made != 3 || left.Rows.Len() != 1 || !left.Rows.Has(1) || left.NextRow != 7 {
		t.Errorf("of %d rows with %d tombstones, %d are left below the id %d", found.Rows.Len(), made, left.Rows.Len(), left.NextRow)
	}
}

func allRoom(wanted int64) (int64, error) { return wanted, nil }

func (w *keyedWorld) settle(t *testing.T, found scan.Unsettled) {
	body := append(found.Rows.Bytes(), found.Graves...)
	file := table.File{Object: w.newKey(), Length: int64(len(body)), Checksum: table.Checksum(body)}
	must(t, w.Put(t.Context(), file.Object, body))
	w.land(t, table.Record{Kind: table.Delete, Writes: []table.Write{{File: file}}, Change: table.Change{Kind: table.Delete, Removal: &table.Removal{
		Large: true, Count: found.Rows.Len(), SettledBelow: found.Below, SettledThrough: found.Through, GravesSize: int64(len(found.Graves)),
	}}})
}

// BenchmarkContest finds the dead rows among four million settled keys and 400,000 changes, on one core.
func BenchmarkContest(b *testing.B) {
	const keys, each = 4_000_000, 100_000
	schema, err := table.Schema{{Name: "k", Type: table.Type{Primitive: table.String}, Required: true},
		{Name: "at", Type: table.Type{Primitive: table.Long}, Required: true}}.WithKey([]string{"k"}, "at")
	must(b, err)
	w := newWorld(schema, scan.Config{})
	write := func(key func(int) int) {
		var body []byte
		for i := range each {
			body = fmt.Appendf(body, `{"k":%q,"at":%d}`+"\n", parcel(key(i)), w.snap.Head.Version)
		}
		w.write(b, string(body))
	}
	for first := 0; first < keys; first += each {
		write(func(i int) int { return first + i })
	}
	w.checkpoint(b, 0, len(w.snap.Tail))
	w.manifest.Removed.Settlement = table.Settlement{Below: keys, Through: w.snap.Head.Version}
	for range keys / each / 10 {
		write(func(int) int { return rand.IntN(keys) })
	}
	for b.Loop() {
		_, err := w.FindUnsettled(b.Context(), scansID, "scans")
		must(b, err)
	}
}

// That happens when two nodes settle a table at once.
func TestASettlementMayHaveGravesAndNoRows(t *testing.T) {
	schema, err := table.Schema{{Name: "k", Type: table.Type{Primitive: table.String}, Required: true}}.WithKey([]string{"k"}, "")
	must(t, err)
	w, secret := newWorld(schema, scan.Config{}), table.NewGraveSecret()
	w.write(t, `{"k":"a"}`+"\n")
	graves := secret.Run([]table.Grave{secret.Grave([]byte("b"), 1, 1)})
	file := table.File{Object: w.newKey(), Length: int64(len(graves)), Checksum: table.Checksum(graves)}
	must(t, w.Put(t.Context(), file.Object, graves))
	w.land(t, table.Record{Kind: table.Delete, Writes: []table.Write{{File: file}}, Change: table.Change{Kind: table.Delete, Removal: &table.Removal{
		Large: true, SettledBelow: 1, SettledThrough: 1, GravesSize: file.Length,
	}}})
	removals, err := w.Removals(t.Context(), w.snap.ID, w.snap.Tail)
	if must(t, err); len(removals) != 1 || !removals[0].Rows.IsEmpty() || removals[0].Graves.Len() != 1 {
		t.Errorf("got %+v, want one grave and no rows", removals)
	}
}

func TestARemovalIsCutWhereItsKeysEndAndNoKeyIsDropped(t *testing.T) {
	w := newKeyedWorld(t, scan.Config{})
	w.write(t, `{"k":0,"at":5}`, `{"k":1,"at":5}`, `{"k":2,"at":5}`, `{"k":3,"at":5}`)
	all, err := w.Find(t.Context(), "scans", "", table.OfRows, func(*table.Root) ([]string, error) { return []string{"at.lt.9"}, nil })
	must(t, err)
	w.write(t, `{"k":0,"at":6}`, `{"k":1,"at":6}`, `{"k":2,"at":6}`, `{"k":3,"at":6}`)
	for bytes, want := range map[int]int64{0: 1, 8: 1, 23: 2, 24: 3, 1000: 4} {
		step, err := w.FirstKeys(t.Context(), "scans", all, bytes)
		must(t, err)
		left, err := w.FindUnwritten(t.Context(), "scans", step)
		if must(t, err); step.Rows.Len() != want || !step.Rows.Has(0) || !left.Rows.IsEmpty() {
			t.Errorf("%d bytes have room for %d keys, of which %d are not seen to be written", bytes, step.Rows.Len(), left.Rows.Len())
		}
	}
}
