package backup

import (
	"cmp"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Each part of the version log says after which revision it begins. So a part that the store has lost leaves a hole between others.
// Garbage collection leaves holes too, but only among the oldest parts. The loss of the very last part leaves none.

// extent is the revisions that a part covers, with the epoch of its pack.
type extent struct {
	restoredIn     table.Epoch
	after, through int64
	epoch          table.Epoch
	key            string
}

// addExtent passes over a part that is damaged, fills a gap or is a saved tail.
func (l *logReader) addExtent(key string, log table.Log) {
	if log.Through != 0 && log.Through == table.StampOf(key) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.extents = append(l.extents, extent{log.RestoredIn, log.After, log.Through, epochOf(key), key})
	}
}

// findHole returns the key of a part that follows a lost one, if that may have had anything which the newest source lacks.
func (s *sources) findHole(parts []extent) string {
	newest := s.newest()
	last := extent{restoredIn: newest.RestoredIn, through: cmp.Or(newest.LastSwap, newest.Position.Revision), epoch: max(newest.position().Epoch, 1)}
	for _, p := range parts {
		if p.restoredIn > last.restoredIn {
			last = extent{restoredIn: p.restoredIn, epoch: p.restoredIn}
		}
	}
	slices.SortFunc(parts, func(a, b extent) int { return cmp.Compare(a.after, b.after) })
	unbrokenSince := last.epoch
	for _, p := range parts {
		if p.restoredIn != last.restoredIn {
			continue
		}
		if p.after > last.through {
			if uncollected := !last.epoch.ClosedAt(s.lastMarker().Epoch) || unbrokenSince.ClosedAt(last.epoch); uncollected {
				return p.key
			}
			unbrokenSince = p.epoch
		}
		if p.through > last.through {
			last = p
		}
	}
	return ""
}

// reliesOnLog reports whether all that a client was told of is in the version log, or foreseen. Whatever else a request
// has left in the store is then no loss. Before format 5 the log may have been off.
func (r *roller) reliesOnLog() bool { return r.logWasOn && r.hole == "" }
