package sim

import (
	"math/rand/v2"
	"slices"
	"sort"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// After each answer, this file works out what would be left if every node crashed and the catalog went back.
// The catalog may go back to any revision from the last stamp on: before that, the guard refuses it and the version log brings it there.

// noteConvoys takes a pack that is on its way to the store.
func (w *world) noteConvoys(o *object) {
	convoys, err := table.ParseIndex(o.key, o.bytes)
	if err != nil {
		w.violate(Protocol, "%v", err)
	}
	if w.Bug == NoIndex {
		return
	}
	if len(convoys) > 0 {
		o.position, _ = table.ParsePosition(strings.TrimPrefix(o.key, table.PackPrefix))
	}
	for _, c := range convoys {
		if w.Bug == LostPlaceholder && holdsAPlace(c) {
			continue
		}
		t := w.catalog.table(c.Table)
		t.convoys = append(t.convoys, c)
	}
}

// isKept says of every other version that the store keeps it by itself.
func (w *world) isKept(t *history, version uint64) bool {
	return (w.Seed/4+uint64(t.id)+version)%2 == 0
}

// checkParentIsKept takes a version that is about to land. The log keeps no version 0, nor a checkpoint whose epoch has closed.
func (w *world) checkParentIsKept(t *history, r *table.Record) {
	n := t.head.Version
	if r.Anchor == 0 || w.isKept(t, n) {
		return
	}
	if n == 0 || t.records[n-1].Kind == table.Checkpoint && t.records[n-1].MadeIn.ClosedAt(w.catalog.epoch) {
		w.violate(Outlives, "version %d of %s is foreseen, and the store may lack its parent", r.Version, t.name)
	}
}

// asOf returns a table as a catalog at a revision has it.
func (w *world) asOf(t *history, revision int64) table.Snapshot {
	landed := w.stamps.ofTable[t.id]
	n := sort.Search(len(landed), func(i int) bool { return landed[i] > revision })
	if n == 0 {
		return table.Snapshot{ID: t.id, Root: t.first}
	}
	root := t.roots[n-1]
	return table.Snapshot{ID: t.id, Head: t.records[n-1].Head(), Root: root, Tail: t.records[root.Through:n:n]}
}

// replay returns the versions that the shipped replay adds to a table, from the packs that a node would read in a catalog at a revision.
func (w *world) replay(t *history, s *table.Snapshot, revision int64) []table.Version {
	head := new(table.Record)
	if len(s.Tail) > 0 {
		head = &s.Tail[len(s.Tail)-1]
	} else if !w.isKept(t, 0) {
		return nil
	}
	var found []table.Convoy
	for i := range t.convoys {
		if c := &t.convoys[i]; c.Cursor.Compare(head.Cursor) > 0 {
			if o := w.store.objects[c.Object]; o.durable && o.position.Revision >= revision-table.ReplayReach(w.catalog.groupsAt(revision)) {
				found = append(found, *c)
			}
		}
	}
	r := commit.Replay{Table: s, Convoys: commit.NextConvoys(head, s.Epoch, found), Ticket: head.Ticket}
	r.Names = func(root table.Root) (table.OlderNames, commit.LookupFunc, error) {
		names := w.store.manifests[root.Manifest]
		return names, func(name table.Name) (table.Landing, error) {
			landing, _ := names.find(name)
			return landing, nil
		}, nil
	}
	versions, _ := r.Versions()
	return versions
}

// needsPlaceholder reports whether the version before told is a delete for which a replay has only a placeholder.
func (w *world) needsPlaceholder(t *history, told uint64) bool {
	return told > 1 && w.stamps.of(t.id, told-1) > w.stamps.durable && w.standsIn(t, told-1)
}

// checkOutlives demands that a replay gives a table's versions up to told again, and does not land an attempt that was refused.
func (w *world) checkOutlives(t *history, told uint64, refused table.Attempt) {
	if w.stamps.of(t.id, told) <= w.stamps.durable && refused == (table.Attempt{}) {
		return
	}
	// It draws by itself, so that a seed's run does not depend on this check. Long tails are costly, and checked less often, unless a placeholder is at stake.
	dice := rand.New(rand.NewPCG(w.Seed, w.fingerprint))
	if dice.Uint64N(t.head.Version-t.root.Through+1) > 16 && !w.needsPlaceholder(t, told) {
		return
	}
	again := w.replayOnce(t, w.stamps.durable+dice.Int64N(2)*dice.Int64N(w.stamps.revision-w.stamps.durable+1))
	w.counts[Replayed] += len(again.versions)
	if reached := again.from + uint64(len(again.versions)); reached < told {
		w.violate(Outlives, "version %d of %s was told, and a replay from revision %d ends at version %d", told, t.name, again.revision, reached)
	}
	for _, v := range again.versions {
		r := v.Record
		if r.Version > again.compared && r.Version <= told && !again.matches(w, *r) {
			w.violate(Outlives, "a replay from revision %d makes %+v in place of %+v", again.revision, r, t.records[r.Version-1])
		}
		if slices.ContainsFunc(r.Writes, func(landed table.Write) bool { return landed.Attempt == refused }) {
			w.violate(Outlives, "attempt %v was refused, and a replay from revision %d lands it", refused, again.revision)
		}
	}
	again.compared = max(again.compared, told)
}

// replayed is what a replay from some revision adds to a table.
type replayed struct {
	table    *history
	revision int64
	from     uint64 // the table's version at that revision
	versions []table.Version
	compared uint64 // the versions up to this one are known to be the true ones
	kept     int64  // the rows of the deletes among those, for which it has placeholders
}

// matches takes its versions in order. A delete whose stamp is not stored has been told to no one, so its placeholder will do.
func (again *replayed) matches(w *world, r table.Record) bool {
	t, was := again.table, &again.table.records[r.Version-1]
	if r.TableRows -= again.kept; isPlaceholder(&r) && w.standsIn(t, r.Version) && w.stamps.of(t.id, r.Version) > w.stamps.durable {
		w.counts[Placeholders]++
		again.kept += was.Removed()
		return r.Time == was.Time && r.FirstRow == was.FirstRow
	}
	return sameVersion(&r, was)
}

// replayOnce shares a replay among the answers of one step of a machine, which may be hundreds. Neither the catalog nor the store changes meanwhile.
func (w *world) replayOnce(t *history, revision int64) *replayed {
	for _, r := range w.lastReplays {
		if r.table == t && r.revision == revision {
			return r
		}
	}
	if stamped := w.asOf(t, w.stamps.durable).Tail; len(stamped) > 0 {
		last := stamped[len(stamped)-1].Cursor
		t.convoys = slices.DeleteFunc(t.convoys, func(c table.Convoy) bool { return c.Cursor.Compare(last) <= 0 })
	}
	s := w.asOf(t, revision)
	r := &replayed{table: t, revision: revision, from: s.Head.Version, versions: w.replay(t, &s, revision)}
	w.lastReplays = append(w.lastReplays, r)
	return r
}

// sameVersion allows for other tickets, nodes and copies of the rows.
func sameVersion(a, b *table.Record) bool {
	first, second := a.Head(), b.Head()
	first.Ticket = second.Ticket
	return first == second && a.FirstRow == b.FirstRow && a.Change == b.Change && slices.EqualFunc(a.Writes, b.Writes, func(v, w table.Write) bool {
		v.File.Object, v.File.Offset = w.File.Object, w.File.Offset
		return v == w
	})
}

// checkAnswerOutlives follows the checks that an answer is true.
func (w *world) checkAnswerOutlives(t *attempt, r commit.Result) {
	switch {
	case t.write.change.Kind != 0 || t.mayLandDespite(r.Outcome):
	case r.Outcome == commit.Landed:
		w.checkOutlives(t.write.table, r.Version, table.Attempt{})
	case r.Outcome == commit.Duplicate:
		w.checkOutlives(t.write.table, r.Version, t.id)
	default:
		w.checkOutlives(t.write.table, 0, t.id)
	}
}
