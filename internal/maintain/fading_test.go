package maintain

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

func dueAt(p archive.Periods, removed table.Epoch) (now table.Epoch) {
	for now = removed; !p.Due(removed+1, now); now++ {
	}
	return now
}

func TestAKeyedTablesRowFadesAPeriodAfterItsRemovalAndAPeriodBeforeItsErasure(t *testing.T) {
	for epochs := range 40 {
		m := &Maintainer{Config: Config{EpochLength: time.Second, EraseWithin: time.Duration(MinEraseEpochs+epochs) * time.Second * 5 / 4, Calendar: func() table.Calendar { return nil }}}
		snap := &table.Snapshot{ID: table.ID(epochs), Root: table.Root{Keyed: true}}
		period, round := m.periods(snap.ID).Length, m.periodsOf(snap).Length
		for removed := range 3 * period {
			fades, erased := dueAt(m.Fading(snap.ID), removed), dueAt(m.periodsOf(snap), removed)
			if fades <= removed+period || erased < fades+period || erased+round > removed+1+3*period+3 {
				t.Fatalf("with periods of %d epochs, what is removed in %d fades in %d and is erased in %d", period, removed, fades, erased)
			}
		}
	}
}

func TestARestoreNeitherDelaysNorHurriesAKeyedTablesErasure(t *testing.T) {
	var past table.Calendar
	m := &Maintainer{Config: Config{EpochLength: time.Second, EraseWithin: 200 * time.Second, Calendar: func() table.Calendar { return past }}}
	snap := &table.Snapshot{ID: 1, Root: table.Root{Keyed: true}}
	period := m.periods(snap.ID).Length
	for first := range period {
		for restored := first + 1; restored < first+3*period; restored++ {
			past = table.Calendar{}.Then(table.Era{Until: restored, Length: time.Second})
			periods, last := m.periodsOf(snap), first
			for periods.Of(last+2) == periods.Of(first+1) {
				last++
			}
			fades, erased := dueAt(m.Fading(snap.ID), first), dueAt(periods, first)
			if fades <= last+period || erased < fades+period || erased+periods.Length > first+1+3*period+3 {
				t.Fatalf("with periods of %d epochs and a restore in %d, what is removed from %d to %d fades in %d and is erased in %d", period, restored, first, last, fades, erased)
			}
		}
	}
}
