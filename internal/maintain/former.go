package maintain

import (
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore must know all the names that a table has had. Otherwise any name may have been its own, and every table
// refuses the first write of a new producer, which could be a repeat. A history may be trimmed or too long to search,
// so checkpoints keep the names under table.FormerNamesKey. A late copy that replaces a newer one is still true.

// maxFormerNames keeps that object small. A restore searches the history for the rest.
const maxFormerNames = 4096

// noteFormerNames brings it up to a snapshot's generation, if the names can be known. archived is the generation before its tail.
func (m *Maintainer) noteFormerNames(ctx context.Context, snap *table.Snapshot, archived uint64) (err error) {
	generation := snap.Root.Generation
	if seen, _ := m.named.Load(snap.ID); generation == 0 || seen == generation {
		return nil
	}
	defer func() {
		if err == nil {
			m.named.Store(snap.ID, generation)
		}
	}()
	names, until, err := m.Archive.FormerNames(ctx, snap.ID)
	if err != nil || until >= generation {
		return err
	}
	if until < archived { // as after an upgrade
		all, err := m.addNoted(ctx, snap.ID, names)
		if !all && err == nil {
			all, err = m.addArchived(ctx, snap, names)
		}
		if !all {
			return err
		}
	}
	for i := range snap.Tail {
		addReleased(names, &snap.Tail[i])
	}
	if len(names) > maxFormerNames {
		return nil
	}
	return m.Archive.SaveFormerNames(ctx, snap.ID, names, generation)
}

func addReleased(names table.FormerNames, r *table.Record) {
	if name := r.Change.Releases(); name != "" {
		names[name] = max(names[name], r.Epoch, r.Change.Epoch)
	}
}

// maxVersionsForNames bounds the history that is searched, since a checkpoint waits for that.
const maxVersionsForNames = 1 << 16

// addArchived adds the names that a table's history shows, and reports whether those are all.
func (m *Maintainer) addArchived(ctx context.Context, snap *table.Snapshot, names table.FormerNames) (bool, error) {
	if snap.Root.Through > maxVersionsForNames {
		return false, nil
	}
	for r, err := range m.Archive.History(ctx, *snap, 0) {
		if errors.Is(err, table.ErrExpired) || archive.IsDamage(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if addReleased(names, &r); r.Version >= snap.Root.Through {
			break
		}
	}
	return true, nil
}

// addAllInHistory is addArchived for the tail too.
func (m *Maintainer) addAllInHistory(ctx context.Context, id table.ID, names table.FormerNames) (bool, error) {
	snap, err := m.Catalog.ReadID(ctx, id, 0)
	if errors.Is(err, catalog.ErrUnreadable) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for i := range snap.Tail {
		addReleased(names, &snap.Tail[i])
	}
	return m.addArchived(ctx, &snap, names)
}

// addNoted adds the names that the catalog has noted of a table, and reports whether those are all.
func (m *Maintainer) addNoted(ctx context.Context, id table.ID, names table.FormerNames) (bool, error) {
	releases, err := m.Catalog.Releases(ctx, id)
	if err != nil {
		return false, err
	}
	for _, r := range releases {
		names[r.Name] = max(names[r.Name], r.Epoch)
	}
	return m.Catalog.HasAllReleases(ctx)
}
