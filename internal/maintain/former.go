package maintain

import (
	"context"
	"maps"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore must know all the names that a table has had. Otherwise any name may have been its own, and every table
// refuses the first write of a new producer, which could be a repeat. Retention trims the history, so the manifest keeps them.

// maxFormerNames keeps a manifest small. A restore searches the history for the rest.
const maxFormerNames = 256

// noteFormerNames brings next's up to date, if they can be known. next has archived some records on top of base.
func (m *Maintainer) noteFormerNames(ctx context.Context, base, next *archive.Manifest, archived []table.Record) {
	if next.NamedUntil == next.Generation {
		return
	}
	if view, _, _ := m.Node.Standing(); view == nil || !view.Format.Allows(table.FormatFormerNames) {
		return
	}
	names := table.FormerNames{}
	maps.Copy(names, base.FormerNames)
	if base.NamedUntil != base.Generation { // as after an upgrade
		worthAsking := next.Trimmed != base.Trimmed || next.Generation != base.Generation
		if !worthAsking || !m.addNoted(ctx, next.Table, names) {
			return
		}
	}
	for i := range archived {
		r := &archived[i]
		if name := r.Change.Releases(); name != "" {
			names[name] = max(names[name], r.Epoch, r.Change.Epoch)
		}
	}
	if len(names) <= maxFormerNames {
		next.FormerNames, next.NamedUntil = names, next.Generation
	}
}

// addNoted adds the names that the catalog has noted of a table, and reports whether those are all.
func (m *Maintainer) addNoted(ctx context.Context, id table.ID, names table.FormerNames) bool {
	releases, err := m.Catalog.Releases(ctx, id)
	if m.note("checkpoint", id, err) {
		return false
	}
	for _, r := range releases {
		names[r.Name] = max(names[r.Name], r.Epoch)
	}
	all, err := m.Catalog.HasAllReleases(ctx)
	return !m.note("checkpoint", id, err) && all
}
