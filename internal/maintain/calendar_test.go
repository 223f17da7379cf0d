package maintain

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestADroppedTableIsKeptForAsLongAcrossChangesOfTheEpochLength(t *testing.T) {
	const dropped, day, promised = 7, 24 * time.Hour, DefaultEraseWithin * 3 / 4
	// Each length but the last is used for two days.
	for _, lengths := range [][]time.Duration{
		{30 * time.Second, 2 * time.Minute},
		{2 * time.Minute, 30 * time.Second},
		{30 * time.Second, 5 * time.Minute, time.Minute},
	} {
		var calendar table.Calendar
		now, passed, present := table.Epoch(dropped), time.Duration(0), lengths[len(lengths)-1]
		for _, length := range lengths[:len(lengths)-1] {
			now, passed = now+table.Epoch(2*day/length), passed+2*day
			calendar = calendar.Then(table.Era{Until: now, Length: length})
		}
		m := New(Config{EpochLength: present, Calendar: func() table.Calendar { return calendar }})
		for ; !m.keptLongEnough(dropped, now); now++ {
			passed += present
		}
		if passed < promised || passed > promised+time.Hour {
			t.Errorf("with epochs of %v it is kept for %v, not %v", lengths, passed, promised)
		}
	}
}

// A list of deleted rows knows only when its first was deleted, and other settings divide the epochs into other periods.
func TestDeletedRowsAreKeptForAPeriodAcrossAChangeOfTheSettings(t *testing.T) {
	const within = 4 * time.Hour
	for _, next := range []Config{
		{EpochLength: 2 * time.Minute, EraseWithin: within},
		{EpochLength: 25 * time.Second, EraseWithin: within},
		{EpochLength: table.EpochLength, EraseWithin: within * 9 / 8},
		{EpochLength: table.EpochLength, EraseWithin: within / 2},
	} {
		a := newAging(t)
		a.m.EraseWithin = within
		old := a.m.periods(a.snap.ID)
		first := 2*old.Length - old.Offset - 1
		var last uint64
		for _, a.snap.Epoch = range []table.Epoch{first, first + old.Length - 1} {
			a.appendAndRemove(table.Delete, false)
			last = a.snap.Head.Version
			a.maintain()
		}
		if lists := len(a.manifest().Removed.Deleted); lists != 1 {
			t.Fatalf("the deletes are in %d lists", lists)
		}

		changed := a.snap.Epoch
		a.m.EpochLength, a.m.EraseWithin = next.EpochLength, next.EraseWithin
		a.m.Calendar = func() table.Calendar { return table.Calendar{{Until: changed, Length: table.EpochLength}} }
		period := a.m.periods(a.snap.ID).Length
		a.snap.Epoch = changed + period
		a.appendAndRemove(table.Delete, false)
		if a.maintain(); a.manifest().Removed.Erased != 0 {
			t.Errorf("after the change to %v and %v, a delete can't be undone for a period", next.EpochLength, next.EraseWithin)
		}
		a.snap.Epoch += 2
		a.maintain()
		if erased := a.manifest().Removed.Erased; erased != last {
			t.Errorf("a period after the change to %v and %v, erasure has reached version %d, not %d", next.EpochLength, next.EraseWithin, erased, last)
		}
	}
}

func TestFurtherChangesOfTheSettingsNeitherHoldErasureOffNorHastenIt(t *testing.T) {
	const changed, second = 1000, 1100
	for _, between := range []time.Duration{table.EpochLength, table.EpochLength / 2, 0} {
		calendar := table.Calendar{}.Then(table.Era{Until: changed, Length: table.EpochLength}).Then(table.Era{Until: second + 2, Length: between})
		m := New(Config{EpochLength: table.EpochLength, Calendar: func() table.Calendar { return calendar }})
		p := m.periods(1)
		due := second + 2 + p.Length - table.Epoch((second-changed)*between/table.EpochLength)
		if p.Due(changed, due-1) || !p.Due(changed, due) {
			t.Errorf("after epochs of %v, rows from before the first change do not fall due in epoch %d", between, due)
		}
		if p.Due(changed+2, second+3+p.Length) || !p.Due(changed+2, second+4+p.Length) {
			t.Errorf("after epochs of %v, rows from between the changes do not fall due a period after the second", between)
		}
	}
}
