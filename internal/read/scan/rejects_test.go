package scan_test

import (
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAReadOfRejectsCarriesOnWhenItsPacksHaveGone(t *testing.T) {
	t.Parallel()
	w := newWorld(scans, scan.Config{})
	w.options = []rows.Option{rows.Divert("depot", time.Now())}
	// More parts than a read fetches ahead.
	for v := range 60 {
		bodies := make([]string, 200)
		for i := range bodies {
			bodies[i] = lines(i, i+1) + parcel(v*200+i)
		}
		w.write(t, bodies...)
	}
	q := scan.Query{Content: table.OfRejects, Limit: -1}
	want, err := w.query(t, q)
	must(t, err)
	r, err := w.Open(t.Context(), "scans", q)
	must(t, err)
	got, err := drain(t.Context(), r, func() {
		if len(w.snap.Tail) == 0 {
			return
		}
		of, next := w.snap.Of(table.OfRejects), w.manifest.Clone()
		f, err := w.Compact(t.Context(), scansID, of.Root, w.newKey, nil, of.Tail)
		must(t, err)
		next.Extend(&w.snap, len(of.Tail), nil, archive.Addition{})
		next.Of(table.OfRejects).Files = []table.DataFile{f}
		w.manifest = next
		w.checkpoint(t, 0, len(of.Tail))
	})
	if err != nil || got != want || strings.Count(got, "\n") != 60*200 {
		t.Fatalf("read %d bytes of %d: %v", len(got), len(want), err)
	}
}
