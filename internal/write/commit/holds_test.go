package commit

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// newTenRows returns a rig whose table has ten rows at version 1.
func newTenRows(t *testing.T, mode Mode) *rig {
	r := newRig(t, mode)
	r.store(scans, scansRoot, appended(table.Write{Rows: 10}))
	return r
}

// byConditions returns a delete of row 0 whose origin has searched the rows below an id.
func (r *rig) byConditions(key string, searchedBelow table.RowID) Entry {
	return r.write(scans, removing(table.Removal{Rows: table.RowRange(0, 1), Seen: 1}), func(e *Entry) {
		e.Write.Name = table.Name{Kind: table.ByKey, Key: key}
		e.ByConditions, e.SearchedBelow, e.Hold = true, searchedBelow, time.Second
	})
}

func TestADeleteLandsOnlyWhenItHasSearchedEveryRowAndWritesWaitForThat(t *testing.T) {
	for _, mode := range []Mode{Shared, Classic} {
		r := newTenRows(t, mode)
		first := r.byConditions("a", 9)
		r.submit(first)
		r.check(r.outcome(first) == Outdated, "it has not searched row 9")

		write, update := r.write(scans), r.write(scans, updating(table.RowRange(5, 6)))
		r.submit(write, update)
		r.check(len(take[Swap](r)) == 0, "new rows outdate it again")
		r.submit(r.byConditions("a", 10))
		r.check(len(r.land().Versions) == 1, "it does not land alone")
		r.land()
		r.check(r.outcome(write) == Landed && r.outcome(update) == Landed, "the hold outlives its delete")
	}
}

func TestAHoldEndsIfItsDeleteNeverReturns(t *testing.T) {
	r := newTenRows(t, Shared)
	r.submit(r.byConditions("a", 9))
	r.submit(r.write(scans))
	r.wait(time.Second)
	r.land()
}

func TestAHoldKeepsNoOtherTableBack(t *testing.T) {
	r := newTenRows(t, Shared)
	r.submit(r.byConditions("a", 9))
	r.submit(r.writes(1)...)
	r.land()
}

func TestWritesLandBetweenTwoHolds(t *testing.T) {
	r := newTenRows(t, Shared)
	r.submit(r.byConditions("a", 9))
	write, second := r.write(scans), r.byConditions("b", 9)
	r.submit(write, second)
	r.check(r.outcome(second) == 0, "it is sent back without a hold of its own")
	r.submit(r.byConditions("a", 10))
	r.land()
	r.wait(2 * time.Second) // The catalog is slow, which must not use up the next hold.
	r.log = append(r.log[:0], Swap{flying(r.Machine)})
	r.land()
	r.check(r.outcome(write) == Landed && r.outcome(second) == Outdated, "deletes starve a write, or the other way round")
	r.submit(r.write(scans))
	r.check(len(take[Swap](r)) == 0, "the second has no hold")
}

func TestAClassicTurnIsKeptForAHoldAndNoLonger(t *testing.T) {
	r := newTenRows(t, Classic)
	r.submit(r.byConditions("a", 9))
	r.claimBy(3, scans.Group(table.DefaultGroups), 100)
	r.check(len(r.sent(Ack)) == 0, "the next in line knows nothing of the hold")
	r.wait(time.Second)
	r.check(len(r.sent(Ack)) == 1, "the turn is never given up")
}

func TestADeleteNeverLeavesOutARowThatWasUpdated(t *testing.T) {
	r := newTenRows(t, Shared)
	update, updated, untouched := r.write(scans, updating(table.RowRange(2, 3))), r.removeRow(2, 1), r.removeRow(3, 1)
	r.submit(update, updated, untouched)
	r.land()
	r.wait(member.TickInterval)
	r.check(r.outcome(update) == Landed && r.outcome(updated) == Outdated && r.outcome(untouched) == Landed, "the updated row stays")
}

func TestADeleteByConditionsSharesNoSwapWithAnEarlierUpdate(t *testing.T) {
	r := newTenRows(t, Shared)
	update, byConditions := r.write(scans, updating(table.RowRange(5, 6))), r.byConditions("a", 10)
	r.submit(update, byConditions)
	r.land()
	r.check(r.outcome(byConditions) == Outdated, "the update's new row may match")
}

func TestAnUpdateThatWatchesKeysLandsOnlyWhenItHasSearchedEveryRow(t *testing.T) {
	r := newTenRows(t, Shared)
	update := func(row, searchedBelow table.RowID) Entry {
		return r.write(scans, updating(table.RowRange(row, row+1)), func(e *Entry) { e.ByConditions, e.SearchedBelow = true, searchedBelow })
	}
	behind, first, second := update(1, 9), update(2, 10), update(3, 10)
	r.submit(behind, first, second)
	r.land()
	r.check(r.outcome(behind) == Outdated && r.outcome(first) == Landed, "row 9 may have one of its keys")
	r.check(r.outcome(second) == Outdated, "so may the new row of an update in the same swap")
}

func TestOnlyAHoldForAnEnginesRetryOutlastsAnInquiry(t *testing.T) {
	for searchedBelow, outlasts := range map[table.RowID]bool{9: false, OnlyHolds: true} {
		r := newTenRows(t, Shared)
		first := r.byConditions("a", searchedBelow)
		r.submit(first)
		r.check(r.outcome(first) == Outdated, "it is not sent back")
		r.submit(r.write(scans, func(e *Entry) { e.Write.Name, e.Inquiry = first.Write.Name, true }))
		r.submit(r.write(scans))
		r.check(len(take[Swap](r)) == 0 == outlasts, "the hold has the wrong length")
	}
}
