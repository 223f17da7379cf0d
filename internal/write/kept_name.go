package write

import (
	"context"
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// The catalog's mark for forgotten tables is shared by all names of one hash, and so moves on as other tables are renamed.
// A table that has never given up a name knows better: every former table had left before it came.

// hasKeptName reports whether a table is known never to have been renamed or dropped. t must have its whole tail.
func (s *Service) hasKeptName(ctx context.Context, t *table.Snapshot) (bool, error) {
	if slices.ContainsFunc(t.Tail, func(r table.Record) bool { return r.Change.Releases() != "" }) {
		return false, nil
	}
	m, err := s.config.Archive.Manifest(ctx, t.Root)
	if err != nil || m.Generation == 0 {
		return err == nil, err
	}
	names, until, err := s.config.Archive.FormerNames(ctx, t.ID)
	return err == nil && until >= m.Generation && len(names) == 0, err
}

// namedBefore reports whether such a table is known to have got its name before an epoch began.
func (s *Service) namedBefore(ctx context.Context, t *table.Snapshot, epoch table.Epoch) (bool, error) {
	m, err := s.config.Archive.Manifest(ctx, t.Root)
	if err != nil {
		return false, err
	}
	for record, err := range s.config.Archive.History(ctx, *t, m.Trimmed) {
		if errors.Is(err, table.ErrExpired) || archive.IsDamage(err) {
			break
		} else if err != nil || !record.Epoch.ClosedAt(epoch) {
			return false, err
		}
		// An engine may create a table with rows, and it then gets its name after those.
		if mayBeStaged := t.Root.Generation > 0 && (record.Version == 1 || record.Kind == table.Checkpoint); !mayBeStaged {
			return true, nil
		}
	}
	return false, nil
}
