package scan_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

var (
	scans   = table.Schema{column("parcel", "string", true), column("n", "long", true), column("note", "string", false)}
	allRows = scan.Query{Limit: -1}
)

func parcel(n int) string { return fmt.Sprintf("P%016x", uint64(n)*0x9e3779b97f4a7c15) }

// lines returns the rows numbered from lo up to hi, as a read spells them.
func lines(lo, hi int) string {
	var b strings.Builder
	for n := lo; n < hi; n++ {
		note := []string{`null`, `"fragile"`, `"late"`}[n%3]
		fmt.Fprintf(&b, `{"parcel":%q,"n":%d,"note":%s}`+"\n", parcel(n), n, note)
	}
	return b.String()
}

// fill writes so many versions of so many rows each, and returns how many rows the table then has.
func (w *world) fill(t tester, versions, each int) int {
	for range versions {
		n := int(w.snap.Head.Rows)
		w.write(t, lines(n, n+each))
	}
	return int(w.snap.Head.Rows)
}

func (w *world) expect(t *testing.T, q scan.Query, want string) {
	t.Helper()
	if got, err := w.query(t, q); err != nil || got != want {
		t.Fatalf("%+v gave %d bytes, not the %d wanted: %v\n%.300s", q, len(got), len(want), err, got)
	}
}

func TestALookupFetchesLittle(t *testing.T) {
	t.Parallel()
	peers := newPeers(nil)
	w := newWorld(scans, scan.Config{GroupBytes: 1 << 20, Peers: peers.owner}) // groups of several pages
	for range 3 {
		w.fill(t, 20, 2000)
		w.checkpoint(t, 0, 20)
	}
	w.checkpoint(t, 3, 0) // copies groups, and their filters into other stripes
	f, total := w.manifest.Files[0], w.fill(t, 200, 20)
	w.share(t, peers.owner, w.snap.Tail)
	w.expect(t, allRows, lines(0, total))

	w.expect(t, scan.Query{After: 3, Version: new(uint64(15)), Where: []string{"n.ge.7000"}, Limit: -1}, lines(7000, 30_000))

	const lookups = 100
	w.gets.Store(0)
	w.bytesGot.Store(0)
	for i := range lookups {
		n := i * (total - 1) / (lookups - 1)
		w.expect(t, scan.Query{Where: []string{"parcel.eq." + parcel(n)}, Limit: -1}, lines(n, n+1))
	}
	// A stripe, the footer, the group with the row, and a few false matches. The tail is in the peer cache.
	if gets, bytes := w.gets.Load()/lookups, w.bytesGot.Load()/lookups; gets > 4 || bytes > f.Size/4 {
		t.Errorf("a lookup took %d requests and %d bytes, in a file of %d and 200 writes", gets, bytes, f.Size)
	}
}

func TestAReadCarriesOnWhenItsFilesAreReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(scans, scan.Config{GroupBytes: 100 << 10})
	// Versions that span parts, and more parts than a read fetches ahead.
	for v := range 8 {
		bodies := make([]string, 100)
		for i := range bodies {
			bodies[i] = lines((v*100+i)*20, (v*100+i+1)*20)
		}
		w.write(t, bodies...)
	}
	r, err := w.Open(t.Context(), "scans", allRows)
	must(t, err)
	got, err := drain(t.Context(), r, func() {
		w.fill(t, 1, 1)
		w.checkpoint(t, len(w.manifest.Files), len(w.snap.Tail))
	})
	if want := lines(0, 8*100*20); err != nil || got != want {
		t.Fatalf("read %d bytes of %d: %v", len(got), len(want), err)
	}
}

func TestAReadDoesNotCarryOnInAnotherTableOfTheSameName(t *testing.T) {
	w := newWorld(scans, scan.Config{})
	w.fill(t, 2, 2)
	r, err := w.Open(t.Context(), "scans", allRows)
	must(t, err)
	w.checkpoint(t, 0, 2)
	w.snap.ID++
	if got, err := drain(t.Context(), r, func() {}); !errors.Is(err, table.ErrNotFound) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestACompactionRefusesToDropAColumn(t *testing.T) {
	w := newWorld(scans, scan.Config{})
	w.fill(t, 2, 2)
	w.checkpoint(t, 0, 1)
	if _, err := w.Compact(t.Context(), scansID, table.Root{Schema: scans[:2]}, w.newKey, nil, w.snap.Tail); err == nil {
		t.Error("compacted a write under an older schema")
	}
	if _, err := w.Compact(t.Context(), scansID, table.Root{Schema: scans[:2]}, w.newKey, w.manifest.Files, nil); err == nil {
		t.Error("compacted a file under an older schema")
	}
}

func TestALostFileFailsTheRead(t *testing.T) {
	w := newWorld(scans, scan.Config{})
	w.fill(t, 100, 2)
	must(t, w.Delete(t.Context(), []string{w.snap.Tail[90].Writes[0].File.Object}))
	if _, err := w.query(t, allRows); !errors.Is(err, store.ErrNotFound) || errors.Is(err, table.ErrNotFound) {
		t.Errorf("a read gave the error %v", err)
	}
	if _, err := w.Compact(t.Context(), scansID, table.Root{Schema: scans}, w.newKey, nil, w.snap.Tail); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a compaction gave the error %v", err)
	}
}

func TestDamagedBytesAreNeverServedCachedOrCompacted(t *testing.T) {
	lookup := scan.Query{Where: []string{"parcel.eq." + parcel(7)}, Limit: -1}
	// A lookup's first request is for the index and the footer, and its second for the rows.
	for _, c := range []struct {
		name      string
		compacted bool
		spared    int64
		at        func(body []byte) int
	}{
		{"a write's file", false, 0, func(b []byte) int { return 40 }},
		{"the index", true, 0, func([]byte) int { return 0 }},
		{"the footer", true, 0, func(b []byte) int { return len(b) - 1 }},
		{"a row group", true, 1, func(b []byte) int { return len(b) / 2 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(scans, scan.Config{CacheBytes: 1 << 20})
			if w.fill(t, 1, 20); c.compacted {
				w.checkpoint(t, 0, 1)
			}
			damage := func(spared, damaged int64) {
				var n atomic.Int64
				w.harm.Store(new(func(_ string, body []byte) {
					if i := n.Add(1); i > spared && i <= spared+damaged {
						body[c.at(body)] ^= 1
					}
				}))
			}
			damage(c.spared, 100)
			if _, err := w.Compact(t.Context(), scansID, table.Root{Schema: scans}, w.newKey, w.manifest.Files, w.snap.Tail); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("a compaction gave the error %v", err)
			}
			damage(c.spared, 100)
			if got, err := w.query(t, lookup); got != "" || !errors.Is(err, store.ErrDamaged) {
				t.Errorf("a read gave %q and the error %v", got, err)
			}
			damage(0, 1)
			w.expect(t, lookup, lines(7, 8))
			w.gets.Store(0)
			if w.expect(t, lookup, lines(7, 8)); w.gets.Load() > 0 {
				t.Error("good bytes were not cached")
			}
		})
	}
}

func TestBadQueries(t *testing.T) {
	w := newWorld(scans, scan.Config{})
	w.fill(t, 1, 1)
	for want, q := range map[string]scan.Query{
		"is at version 1":               {Version: new(uint64(2))},
		`no column "weight"`:            {Columns: []string{"weight"}},
		`no column "depot"`:             {Where: []string{"depot.eq.1"}},
		"asked for twice":               {Columns: []string{"n", "n"}},
		"COLUMN.OP.VALUE":               {Where: []string{"n.like.1"}},
		`column "n" (long) n`:           {Where: []string{"n.eq.one"}},
		"followed by null":              {Where: []string{"n.is.1"}},
		"can't hold a null":             {Where: []string{"n.in.[1,null]"}},
		`not "null"`:                    {Where: []string{"n.in.null"}},
		`not "[1]"`:                     {Where: []string{"n.in.[[1]]"}},
		`the JSON "7"`:                  {Where: []string{"parcel.in.[7]"}},
		"needs a string of valid UTF-8": {Where: []string{`parcel.in.["\ud800"]`}},
		"up to 1000 values":             {Where: []string{"n.in.[1" + strings.Repeat(",1", 1000) + "]"}},
	} {
		if _, err := w.query(t, q); !errors.Is(err, table.ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave the error %v, want %q", q, err, want)
		}
	}
}

func TestAReadDoesNotCarryOnInFilesThatLackADroppedColumn(t *testing.T) {
	w := newWorld(scans, scan.Config{})
	w.fill(t, 2, 2)
	r, err := w.Open(t.Context(), "scans", allRows)
	must(t, err)
	drop := table.Change{Kind: table.DropColumn}
	drop.Was = w.snap.Root.Schema[len(scans)-1]
	w.land(t, table.Record{Kind: drop.Kind, Change: drop, Writes: make([]table.Write, 1)})
	w.checkpoint(t, 0, 3)
	if got, err := drain(t.Context(), r, func() {}); !errors.Is(err, scan.ErrAltered) {
		t.Errorf("got %q, %v", got, err)
	}
}
