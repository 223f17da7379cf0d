package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// A holder may have been replaced without knowing it. Its copy then lacks what has landed since,
// so an epoch that it hears of later says nothing about which writes never will.
func TestAWriteIsDeniedOnlyByAnEpochThatWasReadWithTheCopy(t *testing.T) {
	m := New(Config{Self: 1, Mode: Shared})
	m.Step(Now{}, ViewChanged{ID: 1, Members: []table.Incarnation{1}})
	load := effectOf[Load](t, m.Step(Now{}, Submit{[]Entry{sampleEntry(table.Attempt{Origin: 1, Serial: 1})}}))
	first := effectOf[Swap](t, m.Step(Now{}, loadedWith(load, table.GroupHead{}, table.Snapshot{Root: scansRoot})))
	m.Step(Now{}, Swapped{Swap: flying(m)})

	m.Step(Now{}, EpochSeen{Epoch: 1 + table.OpenEpochs})
	repeat := sampleEntry(table.Attempt{Origin: 1, Serial: 2})
	load = effectOf[Load](t, m.Step(Now{}, Submit{[]Entry{repeat}}))

	elsewhere := table.Record{Kind: table.Append, Writes: []table.Write{repeat.Write}}
	elsewhere.Writes[0].Attempt.Origin = 2
	elsewhere.Follow(first.Versions[0].Record.Head())
	snapshot := table.Snapshot{Head: elsewhere.Head(), Root: scansRoot, Tail: []table.Record{elsewhere}}
	got := effectOf[Answer](t, m.Step(Now{}, loadedWith(load, table.GroupHead{Sequence: 2}, snapshot))).Results[0]
	if got.Outcome != Duplicate || got.Version != 2 {
		t.Errorf("got %+v, want a duplicate of version 2", got)
	}
}
