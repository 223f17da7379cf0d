package commit

import (
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// alone is a node without peers. It has loaded some tables, and has been given one write for each.
type alone struct {
	*Machine
	serial uint64
}

func newAlone(t *testing.T, snapshots ...table.Snapshot) *alone {
	a := &alone{Machine: New(Config{Self: 1, Mode: Shared})}
	a.Step(Now{}, ViewChanged{ID: 1, Members: []table.Incarnation{1}})
	for _, s := range snapshots {
		loaded := Loaded{Load: effectOf[Load](t, a.submit(a.entry(s.ID))), GroupSnapshot: table.GroupSnapshot{Head: a.groups[0].copies.head}}
		loaded.Tables = []table.Snapshot{s}
		if effects := a.Step(Now{}, loaded); s.Root.Manifest != "" {
			a.Step(Now{}, NamesLoaded{Table: s.ID, Root: effectOf[LoadNames](t, effects).Root, Names: anyName{}})
		} else {
			a.Step(Now{}, Swapped{Swap: flying(a.Machine)})
		}
	}
	return a
}

func (a *alone) entry(id table.ID) Entry {
	a.serial++
	e := sampleEntry(table.Attempt{Origin: 1, Serial: a.serial})
	e.Table = id
	return e
}

func (a *alone) submit(entries ...Entry) []Effect { return a.Step(Now{}, Submit{entries}) }

func all[E Effect](effects []Effect) (found []E) {
	for _, effect := range effects {
		if e, ok := effect.(E); ok {
			found = append(found, e)
		}
	}
	return found
}

func (a *alone) repeatOfTheFirst() Entry {
	e := a.entry(scans)
	e.Write.Name = table.Attempt{Origin: 1, Serial: 1}.Name()
	return e
}

// A holder that has slept through a drop still finds the old table's write names.
func TestARepeatIsNotAnsweredFromATableThatHasLostTheName(t *testing.T) {
	for digest, kept := range []Outcome{Duplicate, NameReused} {
		for dropped, want := range map[bool]Outcome{false: kept, true: Stale} {
			a := newAlone(t, table.Snapshot{ID: scans, Root: scansRoot, Epoch: 1})
			c, repeat := &a.groups[0].copies, a.repeatOfTheFirst()
			repeat.Write.Digest = uint64(digest)
			effects := a.submit(repeat)
			if len(all[Answer](effects)) > 0 {
				t.Fatal("it is answered from a copy that may be old")
			}
			head, check := c.head, effectOf[Load](t, effects)
			if dropped {
				head.Sequence++
			}
			effects = a.Step(Now{}, Loaded{Load: check, GroupSnapshot: table.GroupSnapshot{Head: head}})
			if dropped {
				drop := table.Record{Kind: table.DropTable, Change: table.Change{Kind: table.DropTable, Alteration: table.Alteration{OldName: "scans", Epoch: 1}}}
				drop.Follow(c.tables[scans].head)
				effects = a.Step(Now{}, loadedWith(effectOf[Load](t, effects), head, table.Snapshot{Head: drop.Head(), Root: scansRoot, Tail: []table.Record{drop}}))
			}
			if got := effectOf[Answer](t, effects).Results[0].Outcome; got != want {
				t.Errorf("dropped is %v, and the outcome %d, want %d", dropped, got, want)
			}
		}
	}
}

func TestRepeatsBesideNewWritesCostTheCatalogNothing(t *testing.T) {
	a := newAlone(t, table.Snapshot{ID: scans, Root: scansRoot, Epoch: 1})
	if sent := a.submit(a.repeatOfTheFirst(), a.repeatOfTheFirst(), a.entry(scans)); len(all[Swap](sent)) != 1 || len(sent) != 1 {
		t.Errorf("got %v", sent)
	}
	if answered := a.Step(Now{}, Swapped{Swap: flying(a.Machine)}); len(effectOf[Answer](t, answered).Results) != 3 || len(answered) != 1 {
		t.Errorf("got %v", answered)
	}
}

func TestRefusedRenamesCostOtherWritesAtMostEveryOtherSwap(t *testing.T) {
	const other = 2 * scans
	a := newAlone(t, table.Snapshot{ID: scans, Root: scansRoot, Epoch: 1}, table.Snapshot{ID: other, Root: table.NewRoot("other", scansRoot.Schema), Epoch: 1})
	swap := effectOf[Swap](t, a.submit(a.entry(scans)))
	for i := range 17 {
		e := a.entry(other)
		e.Change = table.Change{Kind: table.RenameTable, Alteration: table.Alteration{OldName: "other", Name: fmt.Sprint("taken", i)}}
		a.submit(e)
	}
	for i := range 2 * 17 {
		a.submit(a.entry(scans))
		reply, renames := Swapped{Swap: swap.Swap}, swap.Versions[0].Record.Kind == table.RenameTable
		if len(swap.Versions) != 1 || i > 1 && renames != (i%2 == 0) {
			t.Fatalf("swap %d has %d versions, of which the first is a %s", i, len(swap.Versions), swap.Versions[0].Record.Kind)
		}
		if renames {
			reply = Swapped{Swap: swap.Swap, Refusal: table.NameTaken, Head: swap.Parent}
		}
		swap = effectOf[Swap](t, a.Step(Now{}, reply))
	}
}

func TestLookupsAreBoundedAndHangingOnesStopNoOtherTable(t *testing.T) {
	const tables, each = 10, maxLookups
	var snapshots []table.Snapshot
	for i := range table.ID(tables) {
		s := table.Snapshot{ID: (i + 1) * scans, Head: table.Head{Version: 1}, Root: scansRoot, Epoch: 1}
		s.Root.Manifest, s.Root.Through = "m", 1
		snapshots = append(snapshots, s)
	}
	a := newAlone(t, snapshots...) // Each table's first write has a lookup.
	var began []Lookup
	for _, s := range snapshots {
		began = append(began, Lookup{Table: s.ID})
		for range each {
			began = append(began, all[Lookup](a.submit(a.entry(s.ID)))...)
		}
		if own := a.groups[0].lookups.tables[s.ID].inFlight; own == 0 || own > maxLookups/2 || s.ID == scans && own < maxLookups/2-tables {
			t.Errorf("one table has %d in flight", own)
		}
	}
	if len(began) < maxLookups/2 || len(began) > maxLookups+tables {
		t.Errorf("%d are in flight", len(began))
	}
	for i := 0; i < len(began); i++ {
		began = append(began, all[Lookup](a.Step(Now{}, LookedUp{Lookup: began[i], Failed: true}))...)
	}
	if l := &a.groups[0].lookups; len(began) != tables*(each+1) || l.inFlight != 0 || len(l.tables) != 0 {
		t.Errorf("%d ran, leaving %d in flight and %d tables", len(began), l.inFlight, len(l.tables))
	}
}

func TestOnlyTheEntriesWhoseObjectsAreMissingAreGivenUp(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(scans))
	in := func(pack string) func(*Entry) { return func(e *Entry) { e.Write.File.Object = pack } }
	inPart := func(e *Entry) {
		e.Parts = []table.Write{{Name: e.Write.Name.Part(0), Rows: 1, File: table.File{Object: "part"}}}
	}
	lost, lostPart, kept := r.write(scans, in("lost")), r.write(scans, inPart), r.write(scans, in("kept"))
	r.submit(lost, lostPart, kept)
	r.land()
	refused := effectOf[Swap](t, take[Swap](r)).Swap
	r.do(Swapped{Swap: refused, Refusal: table.StoreRestarted, Head: refused.Parent, Missing: []string{"lost", "part"}})
	r.check(len(r.land().Versions[0].Record.Writes) == 1, "the next swap has other writes than the one whose pack is there")
	r.check(r.outcome(lost) == Unknown && r.outcome(lostPart) == Unknown && r.outcome(kept) == Landed, "the outcomes are wrong")
}
