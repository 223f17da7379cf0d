package archive

import (
	"bytes"
	"errors"
	"slices"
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

func TestAnErasedTableLeavesItsStreamsNewestEndsOrSaysThatItHasNot(t *testing.T) {
	at := func(stream string, row int32) table.Name { return table.StreamName(stream, table.PlaceOf(0, row)) }
	for _, damaged := range []bool{false, true} {
		f := newFixture(t)
		f.add([]table.Name{at("idle", 3), at("busy", 1)})
		f.compact(Producers, 0, 1, true)
		f.add([]table.Name{at("busy", 5), at("latest", 1)})
		f.add([]table.Name{{Kind: table.ByProducer, Key: "depot", Sequence: 1}})
		snap := f.save()
		snap.Tail = []table.Record{{Writes: []table.Write{{Name: at("latest", 2)}, {Name: at("latest", 7), Rows: 2}}}}
		if damaged {
			must(0, f.spy.Delete(t.Context(), []string{f.m.Segments[Producers][0].Object}))
		}
		if _, _, err := f.ErasedEnd(t.Context(), snap.ID, at("busy", 0)); !errors.Is(err, ErrEndUnknown) {
			t.Errorf("before the ends were saved, the error is %v", err)
		}
		must(0, f.SaveErasedEnds(t.Context(), &snap))
		must(0, f.spy.Delete(t.Context(), slices.Collect(f.m.Objects())))
		f.restart()
		must(0, f.SaveErasedEnds(t.Context(), &snap)) // as by a node that takes the erasure up again
		for stream, want := range map[string]table.Place{"idle": 3, "busy": 5, "latest": 9, "other": 0} {
			end, found, err := f.ErasedEnd(t.Context(), snap.ID, at(stream, 0))
			if unknown := damaged && want <= 3; errors.Is(err, ErrEndUnknown) != unknown || !unknown && (err != nil || end != want || found != (want != 0)) {
				t.Errorf("with damage %v, %s ends at %v (%v, %v)", damaged, stream, end, found, err)
			}
		}
	}
}
