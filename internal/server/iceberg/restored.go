package iceberg

import (
	"context"
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A restore that loses versions gives their numbers, their rows' ids and their columns' ids out again. So a commit
// that was made for a view from before a restore may land only if the ids that it uses still mean the same.

// checkNotRestored fails with errLapsed if a restore may have lost anything of a view. The last one is noted as the former table 0.
// Versions that it may have lost after the view's are no reason: without them the commit means just what it meant.
func (s *Server) checkNotRestored(ctx context.Context, t *table.Snapshot, view string) error {
	former, err := s.cfg.Statements.FormerTables(ctx, t.Root.Name)
	switch viewed, _ := epochOfView(view); {
	case err != nil || horizon(former[0]).admits(viewed):
		return err
	case t.Root.HasLostSince(viewed):
		// A restore that gives up a lost object leaves the table as if all its versions until then had been erased.
		m, err := s.cfg.Archive.Manifest(ctx, t.Root)
		if err != nil {
			return err
		} else if version, _ := versionOf(view); m.Removed.Erased >= max(version, 1) {
			return errLapsed
		}
	}
	return s.checkVersionKept(ctx, t, view)
}

// checkVersionKept fails with errLapsed unless the table's version with the view's number is the one that it showed.
// Any that has taken its place was made by an incarnation from a later restore. Or else the view was of a version that
// had itself taken the place of one which a second restore has brought back, and then their times differ.
func (s *Server) checkVersionKept(ctx context.Context, t *table.Snapshot, view string) error {
	viewed, _ := epochOfView(view)
	version, _ := versionOf(view)
	if version > t.Head.Version {
		return errLapsed
	} else if version == 0 {
		return nil
	}
	snap, err := s.cfg.Catalog.ReadID(ctx, t.ID, version-1)
	if err != nil {
		return err
	}
	for r, err := range s.cfg.Archive.History(ctx, snap, version-1) {
		if errors.Is(err, table.ErrExpired) || err == nil && r.Ticket.Incarnation.RestoredIn() > viewed {
			break
		} else if err != nil {
			return err
		}
		p, err := s.fetch(ctx, t.ID, table.IcebergPrefix(t.ID)+view)
		if p != nil && p.Time != r.Time {
			break
		}
		return err
	}
	return errLapsed
}

// checkColumnsKept is checkNotRestored for a plain append, which uses only the ids of columns.
func (s *Server) checkColumnsKept(ctx context.Context, t *table.Snapshot, view string) error {
	if err := s.checkVersionKept(ctx, t, view); !errors.Is(err, errLapsed) {
		return err
	}
	p, err := s.fetch(ctx, t.ID, table.IcebergPrefix(t.ID)+view)
	if err == nil && (p == nil || slices.ContainsFunc(p.Schema, func(c column) bool {
		i := t.Root.Schema.Field(c.ID)
		return i < 0 || t.Root.Schema[i].Name != c.Name || t.Root.Schema[i].Type != c.Type
	})) {
		return errLapsed
	}
	return err
}
