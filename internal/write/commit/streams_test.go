package commit

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// librdkafka's producer epoch goes from 32,767 back to 0, and its batches then get names that have landed before.
func TestAStreamGoesOnWhenItsGenerationWrapsAround(t *testing.T) {
	lands := func(generation int32, landed ...int32) bool {
		e := sampleEntry(table.Attempt{Origin: 1, Serial: 1})
		e.Change, e.Write.Name = table.Change{Kind: table.Append}, table.StreamName("s", table.PlaceOf(generation, 0))
		old := table.Record{Version: 1, Kind: table.Append}
		for _, g := range landed {
			old.Writes = append(old.Writes, table.Write{Name: table.StreamName("s", table.PlaceOf(g, 0)), Digest: e.Write.Digest, Rows: 1})
		}
		m := New(Config{Self: 1, Mode: Shared})
		m.Step(Now{}, ViewChanged{ID: 1, Members: []table.Incarnation{1}})
		load := effectOf[Load](t, m.Step(Now{}, Submit{[]Entry{e}}))
		effects := m.Step(Now{}, loadedWith(load, table.GroupHead{Sequence: 1}, table.Snapshot{Head: old.Head(), Root: scansRoot, Tail: []table.Record{old}}))
		return slices.ContainsFunc(effects, func(e Effect) bool { s, ok := e.(Swap); return ok && len(s.Swap.Versions) > 0 })
	}
	if !lands(0, 0, 12_000, 24_000, 32_767) {
		t.Error("generation 0 does not follow the last one")
	}
	if lands(0, 32_767, 0) {
		t.Error("a repeat lands again")
	}
	if lands(32_767, 32_766, 0) {
		t.Error("a write from before the wrap lands late")
	}
}

func TestTheStoresAnswerAboutAnEndHoldsUntilANewerEndIsDropped(t *testing.T) {
	name, end := table.StreamName("s", 0).End(), table.Landing{Version: 3}
	x := indexOf(&table.Snapshot{Root: archivedRoot(5)})
	x.adoptOlder(archivedRoot(5), anyName{})
	holds := func(asOf uint64) bool {
		found, known := x.findEnd(name, &archived{asOf, end})
		return known && found == end
	}
	archive := func(version uint64, epoch table.Epoch, stream string) {
		x.remember(&table.Record{Version: version, Epoch: epoch, Writes: []table.Write{{Name: table.StreamName(stream, 0), Rows: 1}}})
		x.adoptOlder(archivedRoot(version), anyName{})
	}
	if holds(4) {
		t.Error("it holds although this copy has never seen version 5")
	}
	if archive(6, 1, "other"); !holds(5) {
		t.Error("a checkpoint has the store asked again")
	}
	if archive(7, 1, "s"); holds(5) {
		t.Error("it holds although the stream has gone on")
	}
	if archive(8, 1+table.NameEpochs, "other"); len(x.streams.ends) != 1 || holds(6) {
		t.Error("it holds although the stream has gone on, and that end has been dropped")
	}
}

func TestLargerNodesHaveMoreLookupsInFlight(t *testing.T) {
	for memory, want := range map[int64]int{1 << 30: maxLookups / 2, 8 << 30: 4 * maxLookups} {
		r := newRig(t, Shared)
		r.do(ViewChanged{ID: 2, Members: []table.Incarnation{1, 2, 3}, Memory: memory})
		r.names = anyName{}
		r.store(scans, archivedRoot(1))
		var entries []Entry
		for range 8 * maxLookups {
			entries = append(entries, r.write(scans))
		}
		r.submit(entries...)
		if got := len(take[Lookup](r)); got != want {
			t.Errorf("%d are in flight with %d bytes, want %d", got, memory, want)
		}
	}
}
