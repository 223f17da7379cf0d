package maintain

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAKeyedTablesRowFadesAPeriodAfterItsRemovalAndAPeriodBeforeItsErasure(t *testing.T) {
	dueAt := func(p archive.Periods, removed table.Epoch) (now table.Epoch) {
		for now = removed; !p.Due(removed+1, now); now++ {
		}
		return now
	}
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
