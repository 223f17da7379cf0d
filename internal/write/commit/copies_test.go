package commit

import (
	"fmt"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestLoadsAreBoundedAndDoNotWaitForASwap(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(scans))
	r.holds = is[Load]
	r.forward(r.writes(1000, ofPeer)...)
	loads := all[Load](r.log)
	r.check(len(loads) == maxLoads && len(loads[0].Tables) == maxLoadTables, fmt.Sprint(len(loads), " loads"))
}

func TestALoadThatShowsTheSwapInFlightHasNothingLoadedAgain(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(scans))
	r.catalog.Sequence++
	r.submit(r.write(2 * scans))
	r.check(len(take[Load](r)) == 1, "it loads more than the new table")
}

func TestOneCheckIsInFlightAndAFailedOneRests(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	for range 3 {
		r.submit(r.write(scans, func(e *Entry) { e.Inquiry = true }))
	}
	checks := all[Load](take[Load](r))
	r.check(len(checks) == 1, "each has a check of its own")
	r.do(Loaded{Load: checks[0], Failed: true})
	r.check(len(take[Load](r)) == 0, "it asks again at once")
}

func TestAHolderWhoseLoadsHangSaysSoAndAnswersNoOne(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	entries := r.writes(2, ofPeer)
	r.forward(entries[0])
	r.forward(entries[1])
	loads := all[Load](take[Load](r))
	r.do(Loaded{Load: loads[0], Failed: true})
	r.wait(member.StuckAfter)
	r.do(Loaded{Load: loads[1], Failed: true})
	r.submit(r.write(scans))
	r.check(r.Health().CatalogWait >= member.StuckAfter, "it does not seem stuck")
	r.forward(entries...)
	r.check(len(r.sent(Results)) == 0, "it keeps the origin from taking the turn")
}

func TestALoadIsTimedFromTheLastAnswer(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	r.submit(r.writes(maxLoadTables + 1)...)
	r.do(Loaded{Load: effectOf[Load](t, r.log), Failed: true})
	r.clock += time.Second
	r.do(EpochSeen{})
	r.check(r.Health().CatalogWait == time.Second, "the other load is not timed")
}

func TestALongLoadIsNotCountedAmongTheOthers(t *testing.T) {
	r := newHolder(t)
	r.groups[0].copies.get(2 * scans).long = true
	r.submit(r.write(2 * scans))
	r.check(effectOf[Load](t, r.log).Whole && r.groups[0].copies.loads == 0, "the count is wrong")
}

func TestTheCopyOfAForgottenTableIsReplaced(t *testing.T) {
	r := newHolder(t)
	r.stored[scans] = table.Forgotten(scans, 1)
	r.groups[0].copies.doubt()
	r.submit(r.write(scans))
	r.check(len(take[Swap](r)) == 0, "it writes to a table that is gone")
}

func TestATableWhoseNamesCannotBeLoadedIsLoadedAgainAndItsOriginsAreTold(t *testing.T) {
	r := newHolder(t)
	r.names = nil
	r.store(2*scans, archivedRoot(1))
	e := r.write(2*scans, ofPeer)
	r.forward(e)
	r.forward(e)
	told := r.sent(Results)[0].Results
	r.check(len(told) == 1 && told[0].Outcome == Blocked, "the origin will wait 20 s")
	take[Load](r)
	r.wait(member.TickInterval)
	r.check(len(take[Load](r)) > 0, "it never learns that the manifest has been replaced")
}

func TestUnusedCopiesAreForgottenButByAHolderOnlyLate(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	r.submit(r.write(2 * scans))
	copies := r.groups[0].copies.tables
	r.wait(holdersCopyKept - time.Minute)
	r.check(copies[scans] != nil, "a quiet table's next write needs a load")
	r.wait(3 * time.Minute)
	r.check(copies[scans] == nil && copies[2*scans] != nil, "only the copy that is being loaded should be left")
}

type countedNames struct{ asked *int }

func (c countedNames) MayHold(table.Name) bool { *c.asked++; return false }

func TestNamesAreRuledOutWhileTheSwapBeforeIsInFlight(t *testing.T) {
	r, asked := newRig(t, Shared), 0
	r.names = countedNames{&asked}
	r.store(scans, archivedRoot(1))
	r.submit(r.write(scans))
	r.submit(r.write(scans))
	r.check(asked == 2, "that is left for the time between two swaps")
}

func TestEveryTableGetsALookupAndNoDroppedEntryDoes(t *testing.T) {
	r := newRig(t, Shared)
	r.names = anyName{}
	entries := append(r.writes(2*maxLookups), r.write(2*maxLookups*scans))
	for _, e := range entries {
		r.store(e.Table, archivedRoot(1))
	}
	r.submit(entries...)
	r.check(len(take[Lookup](r)) == 2*maxLookups, "a table waits for the lookups of others")
	last := entries[len(entries)-1]
	r.groups[0].queue.cancel(last.Write.Attempt)
	r.do(LookedUp{Lookup: Lookup{Table: last.Table}})
	r.check(len(take[Lookup](r)) == 0, "the store is asked in vain")
}

func TestAnIndexForgetsOnlyWhatIsArchived(t *testing.T) {
	once, twice := table.Write{Name: table.Name{Kind: table.ByKey, Key: "once"}}, table.Write{Name: table.Name{Kind: table.ByKey, Key: "twice"}}
	var x index
	x.remember(&table.Record{Version: 1, Writes: []table.Write{once, twice}})
	x.remember(&table.Record{Version: 2, Writes: []table.Write{twice}})
	x.adoptOlder(archivedRoot(1), noNames{})
	if landing, _ := x.recent.find(twice.Name, hashOf(twice.Name)); x.recent.len() != 1 || landing.Version != 2 {
		t.Errorf("it keeps %v", x.recent)
	}
}

func TestTheEndsOfStreamsAreForgottenOnceArchivedIfOldOrMany(t *testing.T) {
	for streams, epoch := range map[int]table.Epoch{1: table.NameEpochs, maxStreamEnds + 1: 1} {
		first := table.Record{Version: 1, Epoch: 1}
		for i := range streams {
			first.Writes = append(first.Writes, table.Write{Name: table.StreamName(fmt.Sprint(i), 0)})
		}
		var s streamEnds
		s.remember(&first)
		s.remember(&table.Record{Version: 2, Epoch: epoch, Writes: []table.Write{{Name: table.StreamName("new", 0)}}})
		s.forget(1)
		if len(s.ends) != 1 {
			t.Errorf("of %d streams and a new one, %d are left", streams, len(s.ends))
		}
	}
}

func TestAStreamsEndIsLookedUpAgainInANewerArchive(t *testing.T) {
	var x index
	x.adoptOlder(archivedRoot(2), anyName{})
	if _, known := x.findEnd(table.StreamName("s", 0).End(), &archived{1, table.Landing{Version: 1}}); known {
		t.Error("it is taken from the older one")
	}
}

func TestRemovedRowsAreKeptWithinABound(t *testing.T) {
	var x removals
	rows := scattered(0, 1<<20)
	for version := range uint64(100) {
		x.remember(&table.Record{Version: version + 1, Change: table.Change{Removal: &table.Removal{Rows: rows, Count: 1}}})
	}
	if _, known := x.taken(rows, 0); known || x.bytes > maxRemovalsKept {
		t.Errorf("it keeps %d bytes", x.bytes)
	}
}

func TestAForwardDuringASwapTouchesNoOtherTable(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(2 * scans))
	r.clock += time.Millisecond
	r.forward(r.write(scans, ofPeer))
	r.check(r.groups[0].copies.tables[2*scans].used < r.clock, "each message costs as much as there are tables")
}

func TestAWriteThatGotPastItsLookupIsNoLongerCalledBlocked(t *testing.T) {
	r := newRig(t, Shared)
	r.names = anyName{}
	r.store(scans, archivedRoot(1))
	e := r.write(scans, ofPeer)
	r.forward(e)
	r.do(LookedUp{Lookup: effectOf[Lookup](t, r.log)})
	r.do(Swapped{Swap: flying(r.Machine), Refusal: table.ViewMoved})
	r.forward(e)
	r.check(len(r.sent(Results)[0].Results) == 0, "its origin will give up before a peer's failure is over")
}

// The erasure takes the manifest out of the root, so the archived names will never come.
func TestATableThatIsErasedBeforeItsNamesAreLoadedHoldsUpNothing(t *testing.T) {
	r, root := newRig(t, Classic), archivedRoot(1)
	root.Dropped, r.names = 1, nil
	r.store(scans, root)
	e := r.write(scans)
	r.submit(e)
	r.store(scans, root, table.Record{Kind: table.EraseTable, Change: table.Change{Kind: table.EraseTable, Alteration: table.Alteration{OldName: "scans", Epoch: 1000}}})
	r.wait(time.Second)
	r.check(r.groups[0].copies.tables[scans].root.Erased, "the test has not erased it")
	r.check(r.outcome(e) == Unknown && r.Turn(0).Held.IsZero(), "the node keeps the turn for as long as the write waits")
}

func TestANodeThatNoLongerNeedsItsLoadIsNotStuck(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	r.forward(r.write(2*scans, ofPeer))
	r.wait(member.StuckAfter)
	r.claimBy(3, 0, 9)
	r.do(Loaded{Load: effectOf[Load](t, r.log), Failed: true})
	r.wait(member.TickInterval)
	r.check(r.Health().CatalogWait == 0, "it will be evicted for a load that no one waits for")
}

func TestALoadThatIsNotSentAgainIsNotTimed(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	r.submit(r.write(scans, func(e *Entry) { e.Generation = 9 })) // It waits for a read of the group's head.
	r.wait(member.StuckAfter)
	r.submit(r.write(scans))
	r.land() // which shows that head as well
	r.do(Loaded{Load: effectOf[Load](t, r.log), Failed: true})
	r.wait(member.TickInterval)
	r.check(r.Health().Unanswered == 1 && r.Health().CatalogWait == 0, "it will be evicted while its write waits for its own table")
}

func TestLargerNodesKeepMoreEndsAndACrowdLosesOnlyItsOldest(t *testing.T) {
	const most, versions = 4 * maxStreamEnds, 5
	s := streamEnds{most: most}
	for v := range uint64(versions) {
		r := table.Record{Version: v + 1, Epoch: 1}
		for i := range maxStreamEnds {
			r.Writes = append(r.Writes, table.Write{Name: table.StreamName(fmt.Sprint(v, "-", i), 0)})
		}
		s.remember(&r)
	}
	s.forget(versions)
	if _, oldest := s.ends["0-0"]; len(s.ends) != most || oldest {
		t.Errorf("%d ends are left, want the newest %d", len(s.ends), most)
	}
}
