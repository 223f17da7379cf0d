package maintain

import "github.com/turntable-db/turntable/internal/table"

// overdue returns the tables that still have removed values after the deadline, or should themselves have gone by then.
// It counts each epoch at its least length, so it is never early.
func (m *Maintainer) overdue(snaps []table.Snapshot) (names []string) {
	past := m.Calendar()
	for i := range snaps {
		s := &snaps[i]
		missed := func(since table.Epoch) bool {
			return since != 0 && past.Lasted(since+1, s.Epoch, m.EpochLength) > m.EraseWithin
		}
		if missed(s.Root.Unerased) || missed(s.Root.Dropped) {
			names = append(names, s.Root.Name)
		}
	}
	return names
}

// reportOverdue takes the heads of all tables.
func (m *Maintainer) reportOverdue(snaps []table.Snapshot) {
	const maxNamed = 10
	names := m.overdue(snaps)
	if m.metrics.overdue.Set(float64(len(names))); len(names) > 0 {
		m.Log.Warn("erasure has missed --erase-within", "count", len(names), "tables", names[:min(len(names), maxNamed)])
	}
}
