package commit

import (
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// busy returns a holder that has landed one convoy of scans, and has been sent a delete of a row in it.
func busy(t *testing.T, edits ...func(*Entry)) (*rig, Entry) {
	r := inLane(t)
	r.relay(convoyOf(5, 1, r.write(scans, ofPeer)))
	r.expectVersions("1@10 ")
	var ids table.RowSetBuilder
	ids.Add(25)
	e := r.write(scans, ofPeer, func(e *Entry) {
		e.Write.Rows, e.Write.File = 0, table.File{}
		e.Change = table.Change{Kind: table.Delete, Removal: &table.Removal{Rows: ids.Finish(), Seen: 2}}
	})
	for _, edit := range edits {
		edit(&e)
	}
	r.forward(e)
	r.expectVersions("")
	if !slices.ContainsFunc(r.log, is[PlaceWanted]) {
		t.Fatal("it asks for no placeholder")
	}
	return r, e
}

func (r *rig) placeholder(number uint64) table.Convoy {
	wanted := PlaceWanted{Table: scans}
	if i := slices.IndexFunc(r.log, is[PlaceWanted]); i >= 0 {
		wanted = r.log[i].(PlaceWanted)
	}
	e, named := wanted.Placeholder(), r.write(scans)
	e.Write.Name, e.Write.Attempt, e.Epoch = named.Write.Name, named.Write.Attempt, 1
	c := convoyOf(5, number, e)
	c.Entries[0], c.Pointer = e.Point(1), true
	return c
}

// anchorTold returns the anchor in the last result that a peer was sent.
func (r *rig) anchorTold() int64 {
	for _, e := range slices.Backward(r.log) {
		if m, ok := e.(Message); ok && len(m.Results) > 0 {
			return m.Results[0].Anchor
		}
	}
	return 0
}

func (r *rig) expectTold(versions string, anchor int64) {
	r.t.Helper()
	if r.expectVersions(versions); r.anchorTold() != anchor {
		r.t.Errorf("its client waits for the stamp of %d, and not of %d", r.anchorTold(), anchor)
	}
}

func TestOnlyReadersAndItsOwnClientWaitForADeleteThatHasAPlace(t *testing.T) {
	r, _ := busy(t)
	r.relay(convoyOf(5, 2, r.write(scans, ofPeer)), r.placeholder(3), convoyOf(5, 4, r.write(scans, ofPeer)))
	r.expectTold("1@10 ", 10)
	r.expectTold("1@0 ", 40)
	r.expectTold("1@40 ", 10)
}

func TestADeleteByConditionsKeepsItsPlaceDuringItsHold(t *testing.T) {
	r, e := busy(t, func(e *Entry) { e.ByConditions, e.SearchedBelow, e.Hold = true, 40, time.Second })
	r.relay(convoyOf(5, 2, r.write(scans, ofPeer)), r.placeholder(3), convoyOf(5, 4, r.write(scans, ofPeer)))
	r.expectVersions("1@10 ")
	r.expectVersions("")
	e = r.again(e)
	e.SearchedBelow = 60
	r.forward(e)
	r.expectTold("1@0 ", 40)
	r.expectTold("1@40 ", 10)
}

func TestADeleteWhosePlaceholderIsLateIsAnAnchorForAll(t *testing.T) {
	r, _ := busy(t)
	r.clock += placePatience * convoyPatience
	r.do(Wake{})
	r.expectTold("1@0 ", 30)
	r.relay(r.placeholder(2), convoyOf(5, 3, r.write(scans, ofPeer)))
	r.expectTold("1@0 ", 40)
	if n := r.groups[0].queue.entries.len(); n > 0 {
		t.Errorf("%d entries are left", n)
	}
}

func TestAWriteThatHasTheNameOfADeleteIsNotSkipped(t *testing.T) {
	r, e := busy(t)
	r.relay(r.placeholder(2))
	r.expectVersions("1@0 ")
	r.relay(convoyOf(5, 3, r.write(scans, ofPeer), r.write(scans, ofPeer, func(w *Entry) { w.Write.Name = e.Write.Name })))
	r.expectVersions("1@0 ")
}

func TestAReplayLandsAPlaceholderAsAnEmptyVersion(t *testing.T) {
	r := newRig(t, Shared)
	if got := replayed(t, r.placeholder(1), convoyOf(5, 2, r.write(scans))); len(got) != 2 {
		t.Errorf("it makes %v", got)
	}
}

func TestADeleteWaitsForNoPlaceholderOnASlowStore(t *testing.T) {
	r, e := busy(t)
	r.relay(r.placeholder(2))
	r.expectVersions("1@0 ")
	r.do(Message{From: 1, Kind: Convoys, Relay: Relay{Convoys: []table.Convoy{convoyOf(5, 3, r.write(scans, ofPeer))}, Patience: mostPlaceWait}})
	r.expectVersions("1@30 ")
	r.forward(r.write(scans, ofPeer, func(next *Entry) { next.Write.Rows, next.Write.File, next.Change = 0, table.File{}, e.Change }))
	r.expectVersions("1@0 ")
}

// Its version would have the placeholder's time, at which some of its rows may have been too young.
func TestAnExpiryTakesNoPlace(t *testing.T) {
	for kind, want := range map[table.Kind]bool{table.Delete: true, table.Expire: false, table.Update: false} {
		if e := (Entry{Change: table.Change{Kind: kind}}); new(e.terms()).mayTakePlace() != want {
			t.Errorf("%v may take a place: %v", kind, !want)
		}
	}
}

// Its version would have a time from before it was sent, so a read as of that time would lack rows that were still there.
func TestADeleteDoesNotTakeThePlaceThatAnEarlierOneAskedFor(t *testing.T) {
	r, e := busy(t)
	late := r.placeholder(2)
	r.clock += placePatience * convoyPatience
	r.do(Wake{})
	r.forward(r.write(scans, ofPeer, func(next *Entry) { next.Write.Rows, next.Write.File, next.Change = 0, table.File{}, e.Change }))
	late.Time = 77
	r.relay(late)
	r.expectVersions("1@0 ")
	r.clock += placePatience * convoyPatience
	r.do(Wake{})
	r.check(flying(r.Machine).Versions[0].Record.Time != late.Time, "it does")
}
