package archive

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// graveHeadBytes of a stored run are enough to have its table.GraveSecret among them.
	graveHeadBytes   = 64
	maxGuardedGraves = 1 << 14
)

// HasBareGraves reports whether m lists a sound run of graves that has its secret beside it. See table.GraveKey.SealRun.
func (a *Archive) HasBareGraves(ctx context.Context, m *Manifest) bool {
	return slices.ContainsFunc(m.Removed.Graves, func(l RowList) bool { return a.ifBare(ctx, &l) != nil })
}

// SealGraves gives m sealed copies in the place of such runs, and reports whether there were any. After an error, it has those that were made.
func (a *Archive) SealGraves(ctx context.Context, m *Manifest, key table.GraveKey, newKey func() string) (sealed bool, _ error) {
	m.Removed.Graves = slices.Clone(m.Removed.Graves)
	for i := range m.Removed.Graves {
		if run := a.ifBare(ctx, &m.Removed.Graves[i]); run != nil {
			var l RowList
			if err := a.saveRowList(ctx, &l, &rowList{graves: key.SealRun(run)}, newKey); err != nil {
				return sealed, err
			}
			m.Removed.Graves[i], sealed = l, true
		}
	}
	return sealed, nil
}

// ifBare returns the run, or nil if it needs a key or can't be read now. It reads only the start of most, and only once.
func (a *Archive) ifBare(ctx context.Context, l *RowList) table.Graves {
	if _, known := a.guardedGraves.Get(l.Object); known {
		return nil
	}
	if l.Object != "" {
		head, err := a.store.Get(ctx, l.Object, 0, min(l.Size, graveHeadBytes))
		if err != nil {
			return nil
		} else if table.HasGuardedSecret(head) {
			a.guardedGraves.Add(l.Object, struct{}{}, 1)
			return nil
		}
	}
	if run, err := a.gravesIn(ctx, l); err == nil && run.Len() > 0 && !table.HasGuardedSecret(run[:len(table.GraveSecret{})]) {
		return run
	}
	return nil
}
