package archive

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAStreamsNewestEndSurvivesCompactionsAndRebuilding(t *testing.T) {
	f := newFixture(t)
	at := func(row int32) []table.Name { return []table.Name{table.StreamName("s", table.PlaceOf(1, row))} }
	end := at(0)[0].End()
	for row := range int32(40) {
		f.add(at(2*row), at(2*row+1))
	}
	expect := func(when string) {
		snap := f.save()
		landing, _, err := must(f.Names(t.Context(), snap.Root)).Lookup(t.Context(), end)
		if err != nil || landing.Version != 80 || landing.End() != table.PlaceOf(1, 79) { // the fixture's writes have no rows
			t.Errorf("%s: the stream ends at %v in version %d (%v)", when, landing.End(), landing.Version, err)
		}
		for i := range f.m.Segments[Producers] {
			must(0, f.CheckRun(t.Context(), snap, Producers, &f.m.Segments[Producers][i]))
		}
	}
	expect("in many runs")
	f.compact(Producers, 10, 40, false)
	expect("after a compaction")

	compacted := f.m.Segments[Producers][10]
	stored := func(p Segment) []byte { return must(f.spy.Get(t.Context(), p.Object, p.Offset, p.Size)) }
	if !bytes.Equal(stored(must(f.Rebuild(t.Context(), f.m, Producers, 10, newKey))), stored(compacted)) {
		t.Error("the rebuilt run differs")
	}
	must(0, f.spy.Delete(t.Context(), []string{compacted.Object}))
	root := f.save().Root
	f.restart()
	if landing, _, err := must(f.Names(t.Context(), root)).Lookup(t.Context(), end); err == nil {
		t.Errorf("with the newest run lost, the stream is said to end at %v", landing.End())
	}
}

func TestAStreamsNamesAreFoundInAChainAndTheNewestLandingCounts(t *testing.T) {
	f := newFixture(t)
	at := func(stream string, row int32) table.Name { return table.StreamName(stream, table.PlaceOf(0, row)) }
	for run := range 4 {
		var names []table.Name
		for row := range int32(500) {
			names = append(names, at("busy", int32(run%3)*500+row)) // the last run has the first one's names
		}
		f.add(names, []table.Name{at(strconv.Itoa(run), 0)})
		f.compact(Producers, run, run+1, true)
	}
	names := must(f.Names(t.Context(), f.save().Root))
	if parts := names.parts[Producers]; len(parts) != 1 || len(parts[0].chain) != 4 {
		t.Fatalf("the runs make %d parts, not one chain", len(parts))
	}
	for name, version := range map[table.Name]uint64{
		at("busy", 0): 7, at("busy", 500): 3, at("busy", 0).End(): 7, at("busy", 9999): 0, at("0", 0).End(): 2, at("new", 0).End(): 0,
	} {
		if landing, _, err := names.Lookup(t.Context(), name); err != nil || landing.Version != version {
			t.Errorf("%v landed in version %d, not %d (%v)", name, landing.Version, version, err)
		}
	}
}
