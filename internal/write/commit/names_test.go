package commit

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

type noNames struct{}

func (noNames) MayHold(table.Name) bool { return false }

// A holder that has lost the store can still swap its peers' files. It must not do so for
// ever: it would keep every name, and the turn, which makes it the one to checkpoint.
func TestAHolderThatCannotLoadNamesStopsInTheEnd(t *testing.T) {
	// The checkpoint and the write after it add two names.
	for archived, goesOn := range map[int]bool{maxRecentNames - 3: true, maxRecentNames - 2: false} {
		// The tail's own bound must not be what stops it.
		m, serial := New(Config{Self: 1, Mode: Shared, MaxTail: TailSize{2 * maxRecentNames, maxRecentNames}}), uint64(0)
		submit := func(c table.Change) []Effect {
			serial++
			e := sampleEntry(table.Attempt{Origin: 1, Serial: serial})
			e.Change = c
			return m.Step(Now{}, Submit{[]Entry{e}})
		}
		swaps := func(effects []Effect) bool {
			return slices.ContainsFunc(effects, func(e Effect) bool { _, ok := e.(Swap); return ok })
		}
		old := table.Record{Version: 1, Kind: table.Append}
		for i := range archived {
			old.Writes = append(old.Writes, table.Write{Name: table.Name{Kind: table.ByProducer, Key: "depot", Sequence: uint64(i)}})
		}
		m.Step(Now{}, ViewChanged{ID: 1, Members: []table.Incarnation{1}})
		load := effectOf[Load](t, submit(table.Change{Kind: table.Checkpoint, Manifest: "m", Through: 1}))
		m.Step(Now{}, loadedWith(load, table.GroupHead{Sequence: 1}, table.Snapshot{Head: old.Head(), Root: scansRoot, Tail: []table.Record{old}}))
		m.Step(Now{}, Swapped{Swap: flying(m)})

		root := effectOf[LoadNames](t, submit(table.Change{Kind: table.Append})).Root
		m.Step(Now{}, Swapped{Swap: flying(m)})
		m.Step(Now{}, NamesLoaded{Table: scans, Root: root})
		if got := swaps(submit(table.Change{Kind: table.Append})); got != goesOn {
			t.Errorf("with %d names that it could not load, swapping is %v", archived, got)
		}
		if goesOn {
			continue
		}
		later := Now{Monotonic: member.TickInterval}
		retry := m.Step(later, Tick{})
		if effectOf[LoadNames](t, retry); swaps(retry) {
			t.Error("it goes on without the names")
		}
		if !swaps(m.Step(later, NamesLoaded{Table: scans, Root: root, Names: noNames{}})) {
			t.Error("it does not go on once it has the names")
		}
	}
}
