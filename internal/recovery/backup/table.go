package backup

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// restored is what becomes of one id.
type restored struct {
	Outcome
	id      table.ID
	table   *rolled        // nil if it is erased or left out
	leftOut string         // the reason, if it is
	already bool           // see LeftOut
	changes []table.Change // that it has lost
	saved   []*table.Snapshot
	// former, if set, is the generation that it had before this restore, whose writes may go on. See table.Renewal.
	former *uint64
	// laterManifest says that the store has one which goes further than the table's own.
	laterManifest bool

	releases []catalog.Release // that the newest source may not have noted
	// displacedFrom is the name that it has lost to a newer table in this restore, if any.
	displacedFrom string
}

// survey finds out what one table comes back as, and what it has lost. It only reads.
func (r *roller) survey(ctx context.Context, id table.ID, saved []*table.Snapshot, objects map[string]int64) (restored, error) {
	result := restored{id: id, saved: saved, Outcome: Outcome{Erased: r.drops.erased[id] != nil}}
	for _, note := range r.created[id] {
		result.Table = strings.TrimPrefix(note.Key, table.CreatedPrefixOf(id))
	}
	first := result.Table
	if len(saved) > 0 {
		result.Table, result.Saved = saved[0].Root.Name, &saved[0].Head.Version
	}
	if result.Erased {
		var err error
		result.releases, err = r.releasesOfErased(ctx, id)
		return result, err
	}
	s := &stock{id: id, saved: saved, objects: objects, log: r.log[id]}
	t, err := r.roll(ctx, s)
	if err != nil {
		return result, err
	}
	if neverAcknowledged := r.reliesOnLog() && s.isEmpty() && result.Table == ""; t == nil && neverAcknowledged && id > r.sources.newest().LastTable {
		return result, nil
	}
	if t == nil {
		return result, r.leaveOut(ctx, &result, s)
	}
	if whole := t.mended && r.reliesOnLog(); !whole && slices.Contains(r.sources.newest().Unreadable, id) {
		t.loseEnd("the catalog's copy of the table is damaged, so any version after %d is lost. If a replay has withheld the table, that node's log says why", t.reached)
	}
	if len(saved) == 0 && t.reached == 0 && !r.reliesOnLog() {
		t.loseEnd("only its creation is known, so it comes back empty. That is right unless it had versions, and the store has lost all of its objects")
	}
	// Only an old copy of the store lacks the note of an erasure. A table that an earlier restore has left out looks the same there, so it is kept.
	if _, gone := r.sources.noted(id); gone && t.Root.Dropped == 0 && r.sources.lastMarker().Epoch < r.sources.newest().position().Epoch {
		t.lose("the table itself comes back, although the newest backup or catalog no longer had it. If it had been dropped and erased, drop it again")
	}
	if mayLackRequests := !r.reliesOnLog() || len(t.losses) > 0; mayLackRequests && r.sources.cut == nil { // What follows a cut is sent again.
		if err := r.findUnlanded(ctx, t, &result); err != nil {
			return result, err
		}
	}
	if result.releases, err = r.releases(ctx, t, first, result.Table); err != nil {
		return result, err
	}
	result.table, result.Table, result.Dropped = t, t.Root.Name, t.Root.Dropped != 0
	result.Losses, result.LostIndexes, result.Rescue = t.losses, missing(t.manifest, s), t.Root.RescueColumn()
	if !result.Dropped && r.drops.newest[id] > t.reached {
		result.DroppedIn = r.drops.newest[id]
	}
	for _, m := range s.manifests {
		result.laterManifest = result.laterManifest || m.Through > t.Root.Through
	}
	// All tables are held at once, and only a repair needs any of their manifests again.
	s.manifests = nil
	return result, nil
}

// findUnlanded names the requests that have left something in the store, and that t lacks.
func (r *roller) findUnlanded(ctx context.Context, t *rolled, result *restored) (err error) {
	if err := r.findLostParts(ctx, t); err != nil {
		return err
	}
	if result.changes, err = r.lostChanges(ctx, t); err != nil {
		return err
	}
	for _, c := range result.changes {
		result.LostChanges = append(result.LostChanges, undone(c))
	}
	result.LostDeletes, err = r.lostDeletes(ctx, t)
	return err
}

// finish gives a table the restore's own versions. lostWrites says that some table has lost writes, and it is not known which.
func (r *roller) finish(ctx context.Context, result *restored, lostWrites bool) error {
	t := result.table
	if t == nil {
		return nil
	}
	unconfirmed := t.unconfirmedRule(r.sources)
	if t.needsRepair {
		if err := r.repair(ctx, t); err != nil {
			return err
		}
	}
	r.land(&t.Snapshot)
	result.Retention = r.settleRetention(&t.Snapshot, result.changes)
	mayDiffer := lostWrites || len(result.allLosses()) > 0 || result.displacedFrom != ""
	// No stamp follows maintenance for its own sake, so a reader may have seen versions that the log lacks, and will go on
	// after them. A checkpoint has left its manifest, but nothing tells how many expiries there were.
	switch unlogged := r.sources.mayLackVersions(); {
	case !result.Dropped && (mayDiffer || unlogged && result.Retention != nil):
		// A repeat with a key looks in the history for the name that the table had. It does not ask one that was dropped.
		name := t.Root.Name
		if result.DroppedIn == 0 {
			name = cmp.Or(result.displacedFrom, name)
		}
		if len(result.Losses)+len(result.LostChanges) == 0 && result.DroppedIn == 0 && result.displacedFrom == "" {
			result.former = new(t.Root.Generation)
		}
		var jump *table.Renumbering
		if mayDiffer { // A lost expiry has given out no offset.
			jump = r.jumpOffsets(&t.Snapshot, r.firstUnsurePosition(t))
		}
		r.renew(&t.Snapshot, name, jump)
	case result.Dropped && !t.Root.Erased && slices.ContainsFunc(result.changes, mayUndrop):
		r.dropAgain(&t.Snapshot, r.epoch)
	case result.Dropped && !t.Root.Erased && (len(result.Losses) > 0 || r.endsEarly):
		r.dropAgain(&t.Snapshot, t.Root.Dropped)
	case unlogged && result.laterManifest && t.Root.Manifest != "":
		r.skipVersion(&t.Snapshot)
	}
	result.Retention = cmp.Or(result.Retention, unconfirmed)
	result.Version, result.Rows = t.Head.Version, t.Head.Rows
	if r.hole != "" && len(t.replayed) > 0 {
		result.RenumberedFrom = t.replayed[0].Version
	}
	return nil
}

// renew gives t a generation that it has never had, by an edit that changes nothing. A reader that goes on
// from a lost version names a generation of the lost history, and is then told that the table is no longer the same.
func (r *roller) renew(t *table.Snapshot, oldName string, jump *table.Renumbering) {
	unused := r.unusedGeneration(t)
	change := table.Change{Kind: table.EditTable, Generation: unused, Edit: &table.Edit{Annotations: t.Root.Annotations, Former: t.Root.Annotations}}
	change.OldName, t.Root.Generation = oldName, unused+1
	change.Renumbering = jump
	r.extend(t, change)
}

// firstUnsurePosition returns the first at which a Kafka consumer may have had another record than t has now.
// After a hole in the log, a replay may have passed over a lost version, and so moved the records that follow it.
func (r *roller) firstUnsurePosition(t *rolled) int64 {
	if r.hole != "" && len(t.replayed) > 0 {
		return t.replayed[0].Position()
	}
	return t.Head.Position()
}

// jumpOffsets takes t's Kafka offsets, from a position on, past all that its lost versions may have given out.
func (r *roller) jumpOffsets(t *table.Snapshot, from int64) *table.Renumbering {
	if !r.hasLanes { // They came in the same format as consumers.
		return nil
	}
	former := t.Root.Jumps
	t.Root.Jumps = former.AfterLoss(from, r.epoch)
	t.Root.Jumps[len(t.Root.Jumps)-1].Offset += r.lostTime.offsets
	return &table.Renumbering{Jumps: t.Root.Jumps, Former: former}
}

// mayUndrop is also true of a lost change whose note can't be read.
func mayUndrop(c table.Change) bool { return c.Kind == table.UndropTable || c.Kind == 0 }

// dropAgain is renew for a dropped table, which then counts as dropped in an epoch. The restore's own gives the user the whole time to repeat a lost undrop.
func (r *roller) dropAgain(t *table.Snapshot, in table.Epoch) {
	unused, name := r.unusedGeneration(t), t.Root.Name
	r.extend(t, table.Change{Kind: table.UndropTable, Generation: unused, Alteration: table.Alteration{OldName: name, Name: name, Epoch: t.Root.Dropped}})
	r.extend(t, table.Change{Kind: table.DropTable, Generation: unused + 1, Alteration: table.Alteration{OldName: name, Epoch: in}})
	t.Root.Generation, t.Root.Dropped = unused+2, in
}

func (r *roller) unusedGeneration(t *table.Snapshot) uint64 {
	return max(uint64(r.epoch)*table.RestoredGenerations+r.lostTime.generations, t.Root.Generation)
}

// settleRetention turns t's rule off, unless the operator has confirmed rules and no lost change is
// known to have ended this one. It does so by a version, so that a later restore finds it off too.
func (r *roller) settleRetention(t *table.Snapshot, lost []table.Change) *Rule {
	rule := t.Root.Retention
	i := t.Root.Schema.Field(rule.Field)
	if i < 0 {
		return nil
	}
	// Nodes would give a managed topic's table the topic's rule, and a gap in the settings log may have left that out of date.
	topics, isManaged := r.topicKeeps[t.Root.Name]
	on := r.keepRetention && (!isManaged || topics == rule.Keep) && !slices.ContainsFunc(lost, func(c table.Change) bool {
		return slices.ContainsFunc(c.Steps(), func(c table.Change) bool {
			return c.Kind == table.SetRetention || c.Kind == table.DropColumn && c.Was.ID == rule.Field
		})
	})
	if !on {
		t.Root.Retention = table.Retention{}
		r.extend(t, table.Change{Kind: table.SetRetention, Generation: t.Root.Generation})
	}
	return &Rule{Column: t.Root.Schema[i].Name, Keep: rule.Keep.String(), On: on}
}

// unconfirmedRule returns the rule that an earlier restore has turned off, if no node has run since.
// That restore may have been cut short before it printed the rule.
func (t *rolled) unconfirmedRule(from *sources) *Rule {
	rule, off := t.manifest.Retention, table.Retention{}
	for _, record := range t.Tail {
		byRestore := isRestore(record.Ticket.Incarnation)
		if !byRestore {
			off = table.Retention{}
		}
		for _, step := range record.Change.Steps() {
			if step.Kind != table.SetRetention {
				continue
			}
			if byRestore && !from.nodesRanSince(record.Epoch) {
				off = rule
			}
			rule = step.Retention
		}
	}
	if i := t.Root.Schema.Field(off.Field); i >= 0 {
		return &Rule{Column: t.Root.Schema[i].Name, Keep: off.Keep.String()}
	}
	return nil
}

// leaveOut says why a table can't be had, and finds its last name.
func (r *roller) leaveOut(ctx context.Context, result *restored, s *stock) error {
	newest := r.sources.newest()
	result.leftOut = "the store has no checkpoint of it"
	// A source also has the id alone of a table that was just being made. Unlike one that a restore has left out, that has been in use since the last restore.
	inUse := newest.Position != (table.Position{}) && s.hasArchiveSince(newest.RestoredIn)
	result.already = s.id <= newest.LastTable && len(s.saved) == 0 && !slices.Contains(newest.Unreadable, s.id) && !inUse
	switch {
	case result.Table == "" && len(s.objects) == 0:
		result.leftOut = "the store has nothing of it, and its creation may have failed"
	case len(s.unreadable) > 0:
		result.leftOut = slices.Max(s.unreadable) + " is damaged"
	}
	changes, err := r.lostChanges(ctx, &rolled{stock: s, manifest: &archive.Manifest{}})
	for _, c := range changes {
		result.Table = cmp.Or(c.Name, result.Table)
	}
	return err
}
