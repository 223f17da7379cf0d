package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Each part of the version log names the one before it, and rollback markers name the last. So a part that the store has lost leaves a hole.
// Garbage collection leaves holes too, but first says up to which epoch (table.CollectedKey).

// extent is the revisions that a part covers. A marker covers none.
type extent struct {
	restoredIn table.Epoch
	after      table.Position
	through    int64
	// landed is the Time of one of its records, or 0.
	landed int64
}

// addExtent passes over a part that is damaged, fills a gap or is a saved tail.
func (l *logReader) addExtent(key string, log table.Log) {
	if log.Through == 0 || log.Through != table.StampOf(key) {
		return
	}
	part := extent{restoredIn: log.RestoredIn, after: log.After, through: log.Through}
	for i := len(log.Entries) - 1; i >= 0 && part.landed == 0; i-- {
		if record, err := table.Unmarshal(log.Entries[i].Record, table.RecordFromProto); err == nil {
			part.landed = record.Time
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.extents = append(l.extents, part)
}

// describeHole names a pack without which the log is not whole, if there is one. All that the log lacks has landed after the time wholeUntil.
func (r *roller) describeHole(parts []extent) (hole string, wholeUntil int64) {
	if !r.logWasOn {
		return "", unknownTime
	}
	stamp, wholeUntil := r.sources.findHole(parts, r.scanned.collected)
	if key := r.scanned.damaged.Load(); key != nil {
		return *key, wholeUntil
	} else if stamp != 0 {
		return fmt.Sprintf("a pack whose name has the stamp .%x", stamp), wholeUntil
	}
	return "", wholeUntil
}

// findHole returns the stamp of a lost part that may have had anything which the newest source lacks, or 0, and the Time
// of a late version before it. Garbage collection may have taken those that are closed at the epoch collected.
func (s *sources) findHole(parts []extent, collected table.Epoch) (stamp, wholeUntil int64) {
	for _, m := range s.markers {
		restored := m.History.RestoredIn
		if m.History == (table.History{}) { // which does not say
			restored = s.lastRestoreBy(m.Epoch)
		}
		if m.Logged.Revision != 0 && !s.forgot(restored, m.History, m.Logged.Revision) {
			parts = append(parts, extent{restoredIn: restored, after: m.Logged})
		}
	}
	newest := s.newest()
	restored, reached := newest.RestoredIn, cmp.Or(newest.LastSwap, newest.Position.Revision)
	for _, t := range newest.Tables {
		wholeUntil = max(wholeUntil, t.Head.Time)
	}
	for _, p := range parts {
		if p.restoredIn > restored {
			restored, reached = p.restoredIn, 0
		}
	}
	parts = slices.DeleteFunc(parts, func(p extent) bool { return p.restoredIn != restored })
	slices.SortFunc(parts, func(a, b extent) int { return cmp.Compare(a.after.Revision, b.after.Revision) })
	for _, p := range parts {
		// A part from before format 5 is named without its epoch.
		if p.after.Revision > reached && p.after.Epoch != 0 && !p.after.Epoch.ClosedAt(collected) {
			return p.after.Revision, wholeUntil
		}
		reached, wholeUntil = max(reached, p.through), max(wholeUntil, p.landed)
	}
	return 0, wholeUntil
}

// lastRestoreBy returns the epoch of the last restore up to an epoch, or 0.
func (s *sources) lastRestoreBy(epoch table.Epoch) (last table.Epoch) {
	for name := range s.restores {
		if began, _, _ := parseRestore(name); began <= epoch {
			last = max(last, began)
		}
	}
	return last
}

// reliesOnLog reports whether all that a client was told of is in the version log, or foreseen. Whatever else a request
// has left in the store is then no loss. Before format 5 the log may have been off, and a store that has lost a whole folder may have lost more.
func (r *roller) reliesOnLog() bool {
	return r.logWasOn && r.hole == "" && !r.sources.lostSettingsLog
}
