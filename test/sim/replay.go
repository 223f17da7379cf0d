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
	for _, c := range convoys {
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
		return table.Snapshot{ID: t.id, Root: firstRoot(t.name)}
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
			at, _ := table.ParsePosition(strings.TrimPrefix(c.Object, table.PackPrefix))
			if o := w.store.objects[c.Object]; o.durable && at.Revision >= revision-table.ReplayReach(w.groupCount) {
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

// checkOutlives demands that a replay gives a table's versions up to told again, and does not land an attempt that was refused.
func (w *world) checkOutlives(t *history, told uint64, refused table.Attempt) {
	if w.stamps.of(t.id, told) <= w.stamps.durable && refused == (table.Attempt{}) {
		return
	}
	// It draws by itself, so that a seed's run does not depend on this check. Long tails are costly, and checked less often.
	dice := rand.New(rand.NewPCG(w.Seed, w.fingerprint))
	if dice.Uint64N(t.head.Version-t.root.Through+1) > 16 {
		return
	}
	if stamped := w.asOf(t, w.stamps.durable).Tail; len(stamped) > 0 {
		t.convoys = slices.DeleteFunc(t.convoys, func(c table.Convoy) bool { return c.Cursor.Compare(stamped[len(stamped)-1].Cursor) <= 0 })
	}
	revision := w.stamps.durable + dice.Int64N(2)*dice.Int64N(w.stamps.revision-w.stamps.durable+1)
	s := w.asOf(t, revision)
	again := table.RecordsOf(w.replay(t, &s, revision))
	w.counts[Replayed] += len(again)
	if reached := s.Head.Version + uint64(len(again)); reached < told {
		w.violate(Outlives, "version %d of %s was told, and a replay from revision %d ends at version %d", told, t.name, revision, reached)
	}
	var kept int64 // the rows of the deletes for which the replay has placeholders
	for i := range again {
		r := &again[i]
		if r.TableRows -= kept; r.Version <= told && isPlaceholder(r) && w.standsIn(t, r.Version) {
			kept += t.records[r.Version-1].Removed()
			w.counts[Placeholders]++
		} else if r.Version <= told && !sameVersion(r, &t.records[r.Version-1]) {
			w.violate(Outlives, "a replay from revision %d makes %+v in place of %+v", revision, r, t.records[r.Version-1])
		}
		if slices.ContainsFunc(r.Writes, func(landed table.Write) bool { return landed.Attempt == refused }) {
			w.violate(Outlives, "attempt %v was refused, and a replay from revision %d lands it", refused, revision)
		}
	}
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
