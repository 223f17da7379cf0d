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
