package iceberg

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A reader keeps its place as a snapshot's id, and finds its table by name. Two tables can have snapshots with the same version
// as their ids. So when a table takes a name that another has had, it gives up such ids, and its chain begins anew with a base.
//
// Snapshots that are meant to last stay listed, *detached* from the chain, and under drawn ids. Their manifests still have the old ids, so an
// incremental read would find no file in them. Their only ancestor is therefore an append that cannot be read.

// hasInheritedName reports whether another table is known to have had snap's name, and whether one may have.
func (s *Server) hasInheritedName(ctx context.Context, snap *table.Snapshot) (known, possible bool, err error) {
	if s.cfg.Statements.FormerTables == nil {
		return false, false, nil
	}
	former, err := s.cfg.Statements.FormerTables(ctx, snap.Root.Name)
	for id := range former {
		if id != 0 && id != snap.ID { // 0 stands for a restore.
			return true, true, nil
		}
	}
	if err == nil && s.cfg.MayHaveForgotten != nil {
		possible, err = s.cfg.MayHaveForgotten(ctx, snap.Root.Name)
	}
	return false, possible, err
}

func (s snapshot) hasVersionAsID() bool { return s.ID < firstDrawnID }

func (d *draft) mayDetach() bool { return d.Lasting != nil }

// detach detaches the snapshots before the newest base.
func (p *publication) detach() {
	for i := range len(p.Snapshots) - len(p.sinceBase()) {
		v := &p.Snapshots[i]
		if v.Detached = true; v.hasVersionAsID() {
			v.ID = drawID()
		}
	}
}

// followsDetached reports whether the chain begins anew with the i-th snapshot.
func (p *publication) followsDetached(i int) bool {
	return i > 0 && p.Snapshots[i-1].Detached && !p.Snapshots[i].Detached
}

// addDeadEnd lists the ancestor of p's detached snapshots, and returns its id. That is nil if there are none.
func (m *tableMetadata) addDeadEnd(p *publication) *int64 {
	if len(p.Snapshots) == 0 || !p.Snapshots[0].Detached {
		return nil
	}
	oldest := &p.Snapshots[0]
	end := snapshotMetadata{
		snapshotLogEntry: snapshotLogEntry{ID: beforeID(oldest.ID), Time: beginningOfTime / 1000}, SequenceNumber: oldest.Version, SchemaID: oldest.schemaID(),
		ManifestList: m.Location + "/" + gapList, Summary: map[string]string{"operation": "append", gapKey: "true"},
	}
	m.Snapshots = slices.Insert(m.Snapshots, 0, end)
	return &end.ID
}
