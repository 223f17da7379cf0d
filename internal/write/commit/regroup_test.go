package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func (r *rig) raiseGroups(groups int) {
	r.raisedTo = groups
	r.do(ViewChanged{ID: r.view.ID + 1, Members: r.view.Members, Groups: groups})
}

// The head of a table's former group stands still while the table goes on, and may have landed the very write.
func TestAHolderThatHasNotHeardOfMoreGroupsRefusesNothing(t *testing.T) {
	inquiry := func(e *Entry) { e.Inquiry = true }
	r := newHolder(t)
	r.raisedTo = 8
	checkedByALoad := r.write(scans, inquiry)
	r.submit(checkedByALoad)
	r.check(r.outcome(checkedByALoad) == 0, "a load has passed for a check")

	r = newHolder(t)
	r.submit(r.write(scans))
	checkedByASwap := r.write(scans, inquiry)
	r.submit(r.write(scans), checkedByASwap)
	r.land()
	r.raisedTo = 8
	r.do(Swapped{Swap: flying(r.Machine), Refusal: table.ViewMoved, Head: r.catalog})
	r.check(r.outcome(checkedByASwap) == 0, "a refused swap has passed for a check")
}

// With five groups in between, which this node never saw, the table was in another.
func TestATableThatSeemsToStayInItsGroupIsLoadedAgain(t *testing.T) {
	r := newHolder(t)
	r.submit(r.write(2 * scans))
	r.land()
	r.raiseGroups(8)
	r.log = nil
	r.submit(r.write(2 * scans))
	r.check(len(take[Load](r)) == 1, "its old copy is used")
}

func TestABacklogMovesWithItsTable(t *testing.T) {
	r := newRig(t, Shared)
	r.do(Message{From: 1, Kind: Backlog, Tables: []table.ID{scans, 2 * scans}})
	r.raiseGroups(8)
	r.check(r.Backlogged(scans) && r.Backlogged(2*scans) && len(r.groups[0].backlog.tables) == 1, "it does not")
}
