package scan

import (
	"context"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A change event may land late, as when its producer has died. One whose source precedes that of its key's last event has lost.
// If that last event was a removal and has been settled, it is found among the rows that are not yet erased.
// A grave would outlast erasure, and count towards the table's keys for ever.

// sourceBytes is what a change takes besides, if it has a source.
const sourceBytes = 48

// orderedSource returns nil for a row that goes by the order of landing alone.
func orderedSource(k *rows.KeyRows, row int) *table.Source {
	if source := k.Source(row); source.IsOrdered() {
		return new(source)
	}
	return nil
}

// isLate reports whether an event precedes the one that has last counted for its key.
func (k *standing) isLate(source *table.Source) bool {
	return source != nil && k.last != nil && source.Precedes(*k.last)
}

// noteEvent is told the source of each unsettled row that has one.
func (s *share) noteEvent(source table.Source) {
	if earliest := source.Earliest(); s.earliest == "" || earliest < s.earliest {
		s.earliest = earliest
	}
}

// findSettledRemovals gives each key that has no settled row the source of the removal that took it, if an unsettled event may precede that.
func (s *share) findSettledRemovals(ctx context.Context) error {
	if s.earliest == "" || s.Through == 0 {
		return nil
	}
	known := len(s.from.keys)
	hasRow, sought := make([]bool, len(s.standings)), len(s.standings)-known
	for i := range s.changes {
		if c := &s.changes[i]; c.id < s.Below && int(c.slot) >= known {
			hasRow[c.slot], sought = true, sought-1
		}
	}
	if sought == 0 {
		return nil
	}
	r := s.reading(s.keys.RemovalsFrom(s.earliest))
	r.after, r.Version = s.Through-min(s.Through, table.RecentVersions), s.Through
	if err := r.withSuperseded(ctx, true); err != nil {
		return err
	}
	err := s.eachSlot(ctx, r, func(k *rows.KeyRows, row, slot int) {
		if slot < known || hasRow[slot] {
			return
		}
		if key, source := &s.standings[slot], orderedSource(k, row); !key.isLate(source) {
			key.last = source
		}
	})
	if archive.IsDamage(err) { // Removed rows that are lost must not make the others unreadable.
		return nil
	}
	return err
}
