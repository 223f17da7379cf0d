package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// scattered returns so many row ids, of which no two are neighbours.
func scattered(first table.RowID, n int) table.RowSet {
	var ids table.RowSetBuilder
	for i := range table.RowID(n) {
		ids.Add(first + 32*i)
	}
	return ids.Finish()
}

// swapOf returns the swap that a holder makes of entries that have waited for another.
func (r *rig) swapOf(entries ...Entry) *table.Swap {
	r.forward(r.write(scans, ofPeer))
	r.submit(entries...)
	r.land()
	return r.land()
}

func TestASwapHasFewEnoughOperationsAndNoTableIsLeftOutTwice(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(scans))
	r.submit(r.writes(800)...)
	served := map[table.ID]bool{}
	for range 3 {
		r.submit(r.writes(800)...)
		s := r.land()
		r.check(len(s.Versions) <= 512, "etcd refuses so many operations")
		for _, v := range s.Versions {
			served[v.Table] = true
		}
	}
	r.check(len(served) == 801, "the same tables are served again while others wait")
}

func TestASwapHasFewEnoughBytes(t *testing.T) {
	wide := scansRoot
	wide.Schema = slices.Repeat(table.Schema{{Name: strings.Repeat("c", 200)}}, 500)
	for name, edit := range map[string]func(*Entry){
		"keys":     func(e *Entry) { e.Write.File.Object = strings.Repeat("k", 16<<10) },
		"roots":    changing(table.Change{Kind: table.Checkpoint, Manifest: "m"}),
		"removals": removing(table.Removal{Rows: scattered(0, 4000), Seen: 1}),
	} {
		r := newHolder(t)
		entries := r.writes(map[bool]int{false: 110, true: 50}[name == "roots"], edit)
		for _, e := range entries {
			r.store(e.Table, wide, appended(table.Write{Rows: 1_000_000}))
		}
		r.check(len(r.swapOf(entries...).Versions) < len(entries), "there is no bound on "+name)
	}
}

func TestASwapIsAsOldAsItsOldestEntry(t *testing.T) {
	r := newHolder(t)
	entries := r.writes(3, func(e *Entry) { e.Epoch = 2 })
	entries[1].Epoch = 1
	r.check(r.swapOf(entries...).Oldest == 1, "garbage collection may take the second table's pack first")
}

func TestASwapChangesOneName(t *testing.T) {
	r := newHolder(t)
	entries := r.writes(2, func(e *Entry) {
		e.Change = table.Change{Kind: table.RenameTable, Alteration: table.Alteration{OldName: "scans", Name: fmt.Sprint("t", e.Table)}}
	})
	r.check(len(r.swapOf(entries...).Versions) == 1, "a refusal would not say which name is taken")
}

func TestAParkedWriteFollowsItsPredecessorIntoASwapUnlessItWasGivenUp(t *testing.T) {
	for givenUp, want := range map[bool]int{false: 2, true: 1} {
		r := newHolder(t)
		second := r.write(scans, atRow(20))
		r.submit(second, r.write(scans, atRow(100)))
		if givenUp {
			r.groups[0].queue.cancel(second.Write.Attempt)
		}
		r.submit(r.write(scans, atRow(0)))
		r.check(len(r.land().Versions[0].Record.Writes) == want, fmt.Sprint("want ", want))
	}
}

func TestAParkedWriteThatStillCannotLandIsParkedOnce(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(scans, atRow(20), func(e *Entry) { e.Generation = 1 }))
	r.submit(r.write(scans, atRow(0)))
	r.check(len(r.groups[0].queue.tables[scans].parked) == 1, "it is in its list twice")
}

// One goroutine serves all tables, so whatever grows with one client's parked writes slows everyone.
func TestASwapCostsNoMoreBesideParkedWrites(t *testing.T) {
	cost := func(parked int32) float64 {
		r := newHolder(t)
		for i := range parked {
			r.submit(r.write(scans, atRow(100+i)))
			r.log = nil
		}
		return testing.AllocsPerRun(20, func() {
			r.submit(r.write(scans))
			r.land()
		})
	}
	if alone, beside := cost(0), cost(5000); beside > alone+5 {
		t.Errorf("a swap takes %v allocations alone, and %v beside parked writes", alone, beside)
	}
}

func TestTheQueueIsBoundedButTakesACheckpointAndAnswers(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	entries := make([]Entry, maxQueued/2+1)
	for i := range entries {
		entries[i] = r.write(2*scans, ofPeer)
	}
	r.forward(entries...)
	r.check(r.Turn(0).Queued[2*scans] == maxQueued/2, "one table has more than half")
	r.check(len(r.sent(Results)) == 1, "the origin will take the turn, which would not help")
	r.submit(r.write(2*scans, changing(table.Change{Kind: table.Checkpoint})))
	r.check(r.Turn(0).Queued[2*scans] == maxQueued/2+1, "the checkpoint is dropped")
}

func TestEntriesOfATableThatCannotBeLoadedDoNotPileUp(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	r.forward(r.write(2*scans, ofPeer))
	r.wait(member.TickInterval)
	r.forward(r.write(2*scans, ofPeer))
	r.wait(writeDeadline - member.TickInterval)
	r.check(len(r.groups[0].queue.tables[2*scans].ready) == 1, "the first is still kept")
}

func TestASwapHasFewEnoughEdits(t *testing.T) {
	noted := table.Annotations{Properties: map[string]string{"k": strings.Repeat("v", 16_000)}}
	r := newHolder(t)
	entries := r.writes(50, changing(table.Change{Kind: table.EditTable, Edit: &table.Edit{Annotations: noted, Former: noted}}))
	for _, e := range entries {
		r.store(e.Table, scansRoot)
	}
	r.check(len(r.swapOf(entries...).Versions) < len(entries), "the catalog would refuse a swap of this size")
}

func TestWritesBehindAMissingOneLeaveRoomForOthersAndForThatOne(t *testing.T) {
	r := newHolder(t)
	const many, atOnce = maxQueued/2 + 1000, 1000
	for first := 0; first < many; first += atOnce {
		var entries []Entry
		for i := first; i < min(first+atOnce, many); i++ {
			entries = append(entries, r.write(scans, ofPeer, atRow(int32(20+20*i))))
		}
		r.forward(entries...)
	}
	var blocked int
	for _, m := range r.sent(Results) {
		for _, result := range m.Results {
			r.check(result.Outcome == Blocked, "one that found no room got a final answer")
			blocked++
		}
	}
	r.check(r.Turn(0).Queued[scans] == maxQueued/2 && blocked == many-maxQueued/2, "they have no bound, or their origin was not told")
	r.submit(r.write(scans))
	r.check(len(r.land().Versions[0].Record.Writes) == 1, "another client's write was kept out")
	r.submit(r.write(scans, atRow(0)))
	r.check(len(r.land().Versions[0].Record.Writes) > 1000, "the missing write was kept out, or those behind it were left")
	r.wait(writeDeadline + time.Second)
	r.check(r.groups[0].queue.stranded <= r.groups[0].queue.entries.len(), "writes that have gone are still counted")
}

func TestManyParkedWritesAreJudgedLessOften(t *testing.T) {
	for parked, want := range map[int]int{1: 1, wokenPerTick: 1, 3 * wokenPerTick: 3} {
		q := queue{tables: map[table.ID]*tableQueue{}}
		own := &tableQueue{id: scans}
		q.tables[scans], q.order = own, []*tableQueue{own}
		for range parked {
			own.park(&waiting{})
		}
		ticks := 0
		for ; len(own.parked) > 0 && ticks < 10; ticks++ {
			q.tick()
		}
		if ticks != want || len(own.ready) != parked {
			t.Errorf("%d of %d were woken after %d ticks, want all after %d", len(own.ready), parked, ticks, want)
		}
	}
}

func TestABacklogThatCannotBeSwappedIsNotJudgedForEachEvent(t *testing.T) {
	r := newRig(t, Shared)
	r.holds = isClaim
	var entries []Entry
	for range 2 * longDraft {
		entries = append(entries, r.write(scans))
	}
	r.submit(entries...)
	rest := r.Next() - r.clock
	r.check(rest == 2*longDraft*restPerEntry, fmt.Sprint("it rests for ", rest))
	r.clock += rest / 2
	for _, claim := range r.takeIf(isClaim) {
		r.do(r.reply(claim))
	}
	r.check(len(take[Swap](r)) == 0, "it judged them again at once")
	r.clock = r.Next()
	r.do(Wake{})
	r.check(len(r.land().Versions[0].Record.Writes) > longDraft, "they do not land after the rest")
}
