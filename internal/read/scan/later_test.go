package scan_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// restoredWorld is a keyed table without newest_by. Its first version is from before a restore, and has the keys 0 to 9.
type restoredWorld struct {
	*world
	keys *scan.LaterKeys
	// ranks has, for each key, the last lost version that has been sent again, or table.AfterAll.
	ranks map[int]uint64
}

func newRestoredWorld(t tester) *restoredWorld {
	schema, err := table.Schema{{Name: "k", Type: table.Type{Primitive: table.Long}, Required: true}}.WithKey([]string{"k"}, "")
	must(t, err)
	w := &restoredWorld{newWorld(schema, scan.Config{CacheBytes: 64 << 20}), scan.NewLaterKeys(scansID, 0), map[int]uint64{}}
	w.write(t, keysFrom(0, 10))
	return w
}

func keysFrom(first, end int) string {
	var body strings.Builder
	for k := first; k < end; k++ {
		fmt.Fprintf(&body, "{\"k\":%d}\n", k)
	}
	return body.String()
}

// writeAfter lands a write after the restore. It is a new one if version is 0.
func (w *restoredWorld) writeAfter(t tester, first, end int, version uint64) {
	w.write(t, keysFrom(first, end))
	r, rank := &w.snap.Tail[len(w.snap.Tail)-1], uint64(table.AfterAll)
	r.Ticket.Incarnation = 5*table.IncarnationsPerEpoch + 1
	if r.Writes[0].Attempt.Origin = r.Ticket.Incarnation; version != 0 {
		r.Writes[0].First, rank = table.FirstLanding{Version: version}, version
	}
	for k := first; k < end; k++ {
		w.ranks[k] = max(w.ranks[k], rank)
	}
}

func (w *restoredWorld) check(t tester, first, end int, version uint64) {
	file, err := rows.FromNDJSON(w.snap.Root.Schema, []byte(keysFrom(first, end)))
	must(t, err)
	keys, err := scan.KeysOf(w.snap.Root.Schema.Key(), file.Bytes)
	must(t, err)
	got, err := w.HasLaterRow(t.Context(), "scans", w.keys, keys, version)
	want := false
	for k := first; k < end; k++ {
		want = want || w.ranks[k] > version
	}
	if must(t, err); got.Found != want || got.SearchedBelow != w.snap.Head.NextRow {
		t.Fatal("the keys ", first, " to ", end-1, " of version ", version, " have a later row: ", got)
	}
}

func TestLaterKeysAgreeWithAModel(t *testing.T) {
	w, random := newRestoredWorld(t), rand.New(rand.NewPCG(1, 2))
	for range 500 {
		first := random.IntN(300)
		w.check(t, first, first+1+random.IntN(3), 2+random.Uint64N(20))
		w.writeAfter(t, first, first+1+random.IntN(3), random.Uint64N(20))
	}
}

func TestLaterKeysThatDoNotFitAreStillFound(t *testing.T) {
	w := newRestoredWorld(t)
	w.writeAfter(t, 100, scan.MaxLaterKeys, 5)
	w.check(t, 0, 1, 2)
	w.writeAfter(t, scan.MaxLaterKeys, scan.MaxLaterKeys+1000, 7)
	w.writeAfter(t, 200, 201, 9)
	for _, key := range []int{0, 100, 200, scan.MaxLaterKeys, scan.MaxLaterKeys + 999} {
		for _, version := range []uint64{4, 6, 8, 9} {
			w.check(t, key, key+1, version)
		}
	}
	if most := int64(scan.MaxLaterKeys+1) * scan.LaterKeyBytes; w.keys.Bytes() > most {
		t.Errorf("it holds %d bytes", w.keys.Bytes())
	}
}

// Each check follows one new write, in a table that has had a thousand since its restore.
func BenchmarkHasLaterRow(b *testing.B) {
	w := newRestoredWorld(b)
	for n := range 1000 {
		w.writeAfter(b, 5*n, 5*n+5, uint64(n+2))
	}
	for n := 1000; b.Loop(); n++ {
		w.writeAfter(b, 5*n, 5*n+5, uint64(n+2))
		w.check(b, 5*n, 5*n+5, uint64(n+3))
	}
}
