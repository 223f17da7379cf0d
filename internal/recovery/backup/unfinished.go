package backup

import (
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore may be cut short at any step, and the nodes may then go on with their old catalog. So a restore counts only once it has finished:
//
//  1. It leaves a note whose name ends in begunSuffix, and fills the catalog.
//  2. It leaves its marker, which ends the old catalog, and makes sure that no node has used that meanwhile.
//  3. It leaves its real note (lineage.go).
//  4. It records the marker in the catalog. Until then no node starts on that: see rollback.Unfinished.
//
// The catalog of an unfinished restore is a source like any other while the store stands still. Once the store has gone on, it is
// passed over. That is no loss, since no client has used it.

const begunSuffix = ".begun"

// unfinishedRestore returns the name of the restore that has made b, if that has not finished. b may be nil.
// The present catalog says so itself, whichever store the restore was begun on. Of a backup, only that store can tell.
func (s *sources) unfinishedRestore(b *Backup) (name string, unfinished bool) {
	if b == nil || len(b.Restores()) == 0 {
		return "", false
	}
	names := b.Restores()
	name = names[len(names)-1]
	if b == s.present {
		return name, s.presentUnfinished
	}
	// This store may be a copy from the middle of a restore that did finish.
	epoch, _, _ := parseRestore(name)
	return name, s.begun[name] && !s.restores[name] && !b.changedSince(epoch) && b.SettingsRevision == 0
}

// hasOutrun reports whether the store has gone further than a restore saw.
func (s *sources) hasOutrun(restore string) bool {
	_, seen, marker := parseRestore(restore)
	return marker.Less(s.lastMarkerThatCounts()) || seen.Less(s.lastOwnPack)
}

// lastMarkerThatCounts is lastMarker without the markers of unfinished restores.
func (s *sources) lastMarkerThatCounts() table.Position {
	for _, m := range slices.Backward(s.markers) {
		if !s.isOfUnfinished(m) {
			return m.Position
		}
	}
	return table.Position{}
}

// isOfUnfinished reports whether a marker is that of an unfinished restore. Two restores of one epoch may have the same marker.
func (s *sources) isOfUnfinished(m rollback.Marker) bool {
	own, unfinished := s.unfinishedRestore(s.present)
	left := func(restore string) bool {
		epoch, _, _ := parseRestore(restore)
		return m.Position == table.Position{Epoch: epoch}
	}
	for name := range s.restores {
		if finished := name != own || !unfinished; finished && left(name) {
			return false
		}
	}
	if unfinished && left(own) {
		return true
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.begun)), left)
}

// nodesRanSince reports whether a node has left a marker since the restore of an epoch. A restore's own has no revision.
func (s *sources) nodesRanSince(restore table.Epoch) bool {
	return slices.ContainsFunc(s.markers, func(m rollback.Marker) bool { return m.Epoch >= restore && m.Revision != 0 })
}
