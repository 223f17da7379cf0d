package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The catalog notes which tables have had a name, so that a repeat finds its first attempt in any of them. A backup lacks
// the notes that came after it, so a restore makes those anew from the tables' histories, and from what erased tables leave
// behind. Where it cannot tell which names a table has had, it says so, and nodes then refuse the batches that could be repeats.

// releaseVersions is how far back a history is searched, once that has passed the keys which are still remembered. Tests make it less.
var releaseVersions uint64 = 1 << 20

// noted returns a table as the newest source has it, if that source also has the notes of its names until then.
// erased says that it has those notes, although the table was gone already.
func (s *sources) noted(id table.ID) (t *table.Snapshot, erased bool) {
	newest := s.newest()
	if len(newest.Traces) == 0 { // It is of an earlier release, or has never had a table.
		return nil, false
	}
	i, has := slices.BinarySearchFunc(newest.Tables, id, func(t table.Snapshot, id table.ID) int { return cmp.Compare(t.ID, id) })
	if has {
		return &newest.Tables[i], newest.Tables[i].Root.Erased
	}
	return nil, id <= newest.LastTable && !slices.Contains(newest.Unreadable, id)
}

// releases returns the names that t has given up since the newest source. had is names that it is known to have had, or empty ones.
//
// Each release is an alteration. So it searches from the head back, until it has found the first alteration after that source.
func (r *roller) releases(ctx context.Context, t *rolled, had ...string) (releases []catalog.Release, _ error) {
	var known table.Snapshot
	if saved, _ := r.sources.noted(t.ID); saved != nil && saved.Root.Generation <= t.Root.Generation {
		known = *saved
	}
	// The versions up to end are still to be searched. They came before a version of this epoch and time.
	end, epoch, at := t.Head.Version, r.epoch, time.Now()
	complete := t.Root.Generation == known.Root.Generation
	unsearched := t.Root.Generation // the alterations up to end came before this generation
	for n := uint64(64); !complete && end > t.manifest.Trimmed; n = min(2*n, releaseVersions) {
		if t.Head.Version-end >= releaseVersions && epoch+table.KeyEpochs+table.OpenEpochs < r.epoch {
			break
		}
		after := max(end-min(end, n), t.manifest.Trimmed)
		var oldest, last table.Record
		beforeSearch := unsearched
		for record, err := range r.history(ctx, t, after) {
			if err != nil {
				return nil, err
			}
			if name := record.Change.Releases(); name != "" {
				releases = append(releases, catalog.Release{Name: name, Table: t.ID, Epoch: max(record.Epoch, record.Change.Epoch)})
			}
			complete = complete || record.Head() == known.Head || record.Kind.Alters() && record.Change.Generation <= known.Root.Generation
			if record.Kind.Alters() {
				unsearched = min(unsearched, record.Change.Generation)
			}
			if record.Version <= t.manifest.Through+1 { // A restore's alteration skips generations.
				unsearched = min(unsearched, t.manifest.Generation)
			}
			if last = record; record.Version == after+1 {
				oldest = record
			}
			if record.Version == end {
				break
			}
		}
		if last.Version != end { // A part is damaged.
			complete, unsearched = false, beforeSearch
			break
		}
		// A record's epoch may be that of its oldest object.
		end, epoch, at = after, min(oldest.Epoch+table.OpenEpochs, r.epoch), time.UnixMicro(oldest.Time)
	}
	if complete || end == 0 || unsearched == 0 {
		return releases, nil
	}
	names, until, err := r.archive.FormerNames(ctx, t.ID)
	for name, epoch := range names {
		releases = append(releases, catalog.Release{Name: name, Table: t.ID, Epoch: epoch})
	}
	if err != nil || until >= unsearched {
		return releases, err
	}
	for _, name := range had {
		if name != "" && name != t.Root.Name {
			releases = append(releases, catalog.Release{Name: name, Table: t.ID, Epoch: epoch})
		}
	}
	return append(releases, catalog.Release{Table: t.ID, Epoch: epoch, At: at}), nil
}

// predatesErasure reports whether the newest source was begun before the table that had these names could be erased.
// It may then have only that table's id, which is given out a moment before the table is made.
func (s *sources) predatesErasure(names table.FormerNames) bool {
	for _, released := range names {
		if released+table.NameEpochs > s.newest().position().Epoch {
			return true
		}
	}
	return false
}

// predatesNote is predatesErasure for a table whose note is empty or damaged. Earlier releases left all notes empty,
// and a source may have forgotten a table, so it also asks whether the note is younger than the source.
func (s *sources) predatesNote(id table.ID, note *store.Object) bool {
	newest := s.newest()
	oldDisk := newest == s.present && s.wentOn() // Its Time is only when it was read.
	return (oldDisk || note.Age < time.Since(newest.Time)) && !catalog.HasRelease(newest.Traces, id)
}

// releasesOfErased is releases for a table that is erased.
func (r *roller) releasesOfErased(ctx context.Context, id table.ID) (releases []catalog.Release, _ error) {
	note := r.drops.erased[id]
	names, ok, err := archive.ReadFormerNames(ctx, r.store, note.Key)
	if err != nil {
		return nil, err
	}
	predates := r.sources.predatesErasure(names)
	if !ok {
		predates = r.sources.predatesNote(id, note)
	}
	if _, erased := r.sources.noted(id); erased && !predates {
		return nil, nil
	}
	if !ok {
		names = table.FormerNames{table.UnknownNames: r.epoch - min(r.epoch, table.NameEpochs)} // No table is erased sooner after its drop.
	}
	for name, epoch := range names {
		release := catalog.Release{Name: name, Table: id, Epoch: epoch}
		if name == table.UnknownNames {
			release.Name, release.At = "", time.Now().Add(time.Second-note.Age) // An age is in whole seconds.
		}
		releases = append(releases, release)
	}
	return releases, nil
}
