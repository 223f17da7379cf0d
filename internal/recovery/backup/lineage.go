package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore ends the history that it finds, so whatever follows it outranks all that came before. But that is true only of the
// history that it has seen. One that was made on a copy of the store, as a rehearsal is, says nothing of what this store has taken since.
//
// So each restore leaves a note in its store, which says how far it has seen, and the catalog lists the notes of all the restores
// that it comes from. If this store lacks one of a source's notes and has nothing later than that restore saw, it is merely an
// old copy. If it has gone further, the two histories have parted. The source is then foreign, and is passed over.
// But a store cannot go further while its nodes are down, so one that seems old may be the real one beside a rehearsal: see doubt.

const (
	// restoresPrefix holds an empty object for each restore, named EPOCH-SEEN-MARKER-RANDOM, and a spare of it.
	// SEEN counts packs, and MARKER does not: pack stores outlive a main store, and say nothing of how old that is.
	restoresPrefix = "restores/"
	spareSuffix    = ".spare"
	// lossySuffix ends the name if that restore has given something up, which another copy of the store may still have.
	lossySuffix = "-lossy"
	// wholeSuffix ends it if that restore has named no loss at all, not even a doubt about the age of the stores.
	wholeSuffix = "-whole"
	// restoresSetting has those names, with spaces between them. A restore by an earlier release adds none.
	restoresSetting = "restores"
)

// Restores returns the names in restoresSetting. An earlier release puts every note's name there, even one that ends in begunSuffix.
func (b *Backup) Restores() []string {
	return slices.DeleteFunc(strings.Fields(string(b.Settings[restoresSetting])), func(name string) bool { return strings.HasSuffix(name, begunSuffix) })
}

// parseRestore takes a note's name apart.
func parseRestore(name string) (epoch table.Epoch, seen, marker table.Position) {
	first, rest, _ := strings.Cut(name, "-")
	began, _ := table.ParsePosition(first)
	seen, _ = table.ParsePosition(rest)
	_, rest, _ = strings.Cut(rest, "-")
	marker, ok := table.ParsePosition(rest)
	if !ok {
		marker = seen
	}
	return began.Epoch, seen, marker
}

// listRestores fills in s.restores, s.begun and s.lastOwnPack. The store must not lead to the pack stores yet.
func (s *sources) listRestores(ctx context.Context, objects store.Store, state catalog.State) (err error) {
	s.restores, s.begun = map[string]bool{}, map[string]bool{}
	for o, err := range objects.List(ctx, restoresPrefix, "") {
		if err != nil {
			return err
		}
		if name, begun := strings.CutSuffix(strings.TrimSuffix(strings.TrimPrefix(o.Key, restoresPrefix), spareSuffix), begunSuffix); begun {
			s.begun[name] = true
		} else {
			s.restores[name] = true
		}
	}
	if s.cut != nil { // A mirror shares the history of the store that it has copied.
		for _, name := range s.given.Restores() {
			s.restores[name] = true
		}
	}
	// The store in which the catalog's nodes have left their last marker is the catalog's own, even if it has lost notes.
	recorded := slices.ContainsFunc(s.markers, func(m rollback.Marker) bool { return m.Count > 0 && m.Key() == state.Marker })
	if s.present != nil && recorded && !rollback.Behind(state, s.markers) {
		for _, name := range s.present.Restores() {
			s.restores[name] = true
		}
	}
	s.lastOwnPack, err = lastPack(ctx, objects, s.lastMarkerThatCounts(), math.MaxUint32)
	return err
}

// forgot reports whether nodes have gone on from a snapshot that lacked what a history did at a revision. No client was told of that.
func (s *sources) forgot(restoredIn table.Epoch, h table.History, revision int64) bool {
	h.RestoredIn = restoredIn // which the zero History does not say
	later := s.forks[sort.Search(len(s.forks), func(i int) bool { return h.Before(s.forks[i].History) }):]
	return slices.ContainsFunc(later, func(f table.Fork) bool { return f.History.RestoredIn == restoredIn && f.Revision < revision })
}

// passOverForgotten takes the tables out of each source that has seen what was then forgotten. The store has all that it says rightly of them.
func (s *sources) passOverForgotten() {
	for i, b := range s.all {
		if s.forgot(b.RestoredIn, b.History, b.LastSwap) {
			s.all[i] = &Backup{Cluster: b.Cluster, Time: b.Time, Format: b.Format, Settings: b.Settings, RestoredIn: b.RestoredIn, Groups: b.Groups, Traces: b.Traces}
		}
	}
}

// lastLossyRestore returns the epoch of the last restore on this store that has given something up, or 0.
func (s *sources) lastLossyRestore() (last table.Epoch) {
	for name := range s.restores {
		if epoch, _, _ := parseRestore(name); strings.HasSuffix(name, lossySuffix) {
			last = max(last, epoch)
		}
	}
	return last
}

// lastLoss returns the epoch of the last restore that is not known to have lost nothing, or 0. names are those of all restores.
func (s *sources) lastLoss(names []string) (last table.Epoch) {
	unnamed := s.newest().RestoredIn // if it was by a release without notes
	for _, name := range names {
		epoch, _, _ := parseRestore(name)
		if !strings.HasSuffix(name, wholeSuffix) {
			last = max(last, epoch)
		}
		if epoch == unnamed {
			unnamed = 0
		}
	}
	return max(last, unnamed)
}

// elsewhere returns those of b's restores that were made on another copy of the store, or have not finished.
func (s *sources) elsewhere(b *Backup) []string {
	return slices.DeleteFunc(b.Restores(), func(name string) bool { return s.restores[name] })
}

func (s *sources) isForeign(b *Backup) bool {
	if name, unfinished := s.unfinishedRestore(b); unfinished && s.hasOutrun(name) {
		return true
	}
	return b != nil && slices.ContainsFunc(s.elsewhere(b), s.hasOutrun)
}

// usedElsewhere reports whether a restore on another copy of the store has given up some of b's history, or nodes have added to it since.
func (s *sources) usedElsewhere(b *Backup) bool {
	if name, unfinished := s.unfinishedRestore(b); unfinished && s.begun[name] { // That restore has asked already, and about this store.
		return false
	}
	return slices.ContainsFunc(s.elsewhere(b), func(name string) bool {
		epoch, _, _ := parseRestore(name)
		return strings.HasSuffix(name, lossySuffix) || b.changedSince(epoch)
	})
}

// changedSince reports whether nodes may have added to b's tables since the restore of an epoch.
func (b *Backup) changedSince(restore table.Epoch) bool {
	// A later restore has hidden whose the last versions were, and an erased table has left none.
	hidden := restore < b.RestoredIn || restore < b.Position.Epoch
	return hidden || slices.ContainsFunc(b.Tables, func(t table.Snapshot) bool {
		by := t.Head.Ticket.Incarnation
		return !isRestore(by) && restoredIn(by) >= restore
	})
}

// doubt reports whether a source that is not foreign has been used with another copy of the store. Either this store is old, or
// that was a rehearsal while the real nodes were down, and nothing tells which. So it is a loss to follow that source,
// and the restore is refused if the operator has given a backup that speaks for the other history. given may be nil.
func (s *sources) doubt(given *Backup) (bool, error) {
	if given != nil && slices.Contains(s.all, s.present) && s.usedElsewhere(s.present) && len(s.elsewhere(given)) == 0 {
		return true, errors.New("nothing has been changed: the catalog comes from a restore on another copy of the store, and may not have this store's history. " +
			"If that was a rehearsal, restore into an empty catalog. If the catalog is the real one and this store is an old copy, run this again without the backup")
	}
	return slices.ContainsFunc(s.all, s.usedElsewhere), nil
}

// passOverForeign takes the foreign sources out of s.all. unused says that no node has joined the present catalog since its last restore.
// It returns what stands in for them if there is no other.
func (s *sources) passOverForeign(cluster string, unused bool) *Backup {
	rest := &Backup{Cluster: cluster, Settings: map[string][]byte{}}
	s.all = slices.DeleteFunc(s.all, func(b *Backup) bool {
		if !s.isForeign(b) {
			return false
		}
		foreign := Foreign{Source: "a backup", Used: true}
		if b == s.present {
			foreign = Foreign{Source: "the catalog", Used: !unused || len(s.elsewhere(b)) > 1}
		}
		if _, foreign.Unfinished = s.unfinishedRestore(b); foreign.Unfinished {
			foreign.Used = false
		}
		if !foreign.Used { // So its tokens are from this store's history, and it may be all that is left of them.
			catalog.AddOlderSettings(rest.Settings, b.Settings)
			rest.Groups = b.Groups
		}
		s.foreign = append(s.foreign, foreign)
		return true
	})
	return rest
}

// checkNoneIsForeign finds a history that has parted from a source's so shortly before its end that only the pack stores show it.
// The store must lead to the cluster's packs by now, and since the sources have chosen those, it is too late to pass one over.
func (s *sources) checkNoneIsForeign(ctx context.Context, objects store.Store) error {
	for _, b := range s.all {
		for _, name := range s.elsewhere(b) {
			// Pack stores outlive a main store that is put back, and then have that restore's own packs, from its epoch on.
			epoch, seen, _ := parseRestore(name)
			if last, err := lastPack(ctx, objects, seen, epoch); err != nil {
				return err
			} else if last != seen {
				return fmt.Errorf("nothing has been changed: the catalog or the backup comes from a restore on another copy of the store, or one that was cut short, "+
					"in epoch %d, and this store has writes which that restore never saw. Check --store. If it is right, "+
					"restore into an empty catalog, from a backup that was taken with this store or from none", epoch)
			}
		}
	}
	return nil
}

// lastPack returns the highest position of a pack above from and before an epoch, or else from.
func lastPack(ctx context.Context, s store.Store, from table.Position, before table.Epoch) (table.Position, error) {
	for _, folder := range []string{table.PackPrefix, table.StampPrefix} {
		for o, err := range s.List(ctx, folder, folder+from.String()+"~") {
			if err != nil {
				return from, err
			}
			if at, ok := table.ParsePosition(strings.TrimPrefix(o.Key, folder)); ok && at.Epoch < before && from.Less(at) {
				from = at
			}
		}
	}
	return from, nil
}

// noteBegun tells the store that this restore has begun, and returns the names for restoresSetting, which end in its own.
func (s *sources) noteBegun(ctx context.Context, objects store.Store, epoch table.Epoch, report *Report) ([]string, error) {
	losses := len(report.Losses())
	// Unless this restore keeps all that the sources have, a better copy of the store may have more of it.
	lossless := losses == len(report.doubts()) && !report.Promoted
	seen, marker, newest := s.lastPack, s.lastMarker(), s.newest().position()
	if lossless && seen.Less(newest) {
		seen = newest
	}
	if lossless && marker.Less(newest) {
		marker = newest
	}
	names := slices.Collect(maps.Keys(s.restores))
	for _, b := range s.all {
		names = append(names, b.Restores()...)
	}
	slices.Sort(names)
	names = append(slices.Compact(names), fmt.Sprintf("%s-%s-%s-%s", table.Position{Epoch: epoch}, seen, marker, rand.Text()[:12]))
	if !lossless {
		names[len(names)-1] += lossySuffix
	} else if losses == 0 {
		names[len(names)-1] += wholeSuffix
	}
	if err := objects.Put(ctx, restoresPrefix+names[len(names)-1]+begunSuffix, nil); err != nil {
		return nil, fmt.Errorf("noting the restore in the store: %w", err)
	}
	return names, nil
}

// noteFinished leaves this restore's note. The store also gets the notes that only the sources have, since their history is now its own.
func noteFinished(ctx context.Context, objects store.Store, names []string) error {
	for _, name := range names {
		for _, suffix := range []string{"", spareSuffix} {
			if err := objects.Put(ctx, restoresPrefix+name+suffix, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// findFork notes a loss if a backup, a manifest or the log has a version that t has differently, with no restore
// between the two. Nodes have then run on copies of both the catalog and the store, which leaves no note.
func (r *roller) findFork(ctx context.Context, t *rolled) error {
	heads := map[table.Head]bool{}
	for _, saved := range t.saved {
		heads[saved.Head] = true
	}
	for _, m := range t.manifests {
		heads[m.Head] = true
	}
	for _, run := range t.log.runs {
		heads[run.head()] = true
	}
	for _, other := range slices.SortedFunc(maps.Keys(heads), func(a, b table.Head) int { return cmp.Compare(b.Version, a.Version) }) {
		if other.Version <= t.manifest.Trimmed || other.Version > t.reached || other == t.manifest.Head || isRestore(other.Ticket.Incarnation) {
			continue
		}
		for record, err := range r.history(ctx, t, other.Version-1) {
			if err != nil {
				return err
			}
			own := record.Head()
			sameTicket := own.Ticket == other.Ticket || record.Node == table.Replayer
			same := sameTicket && sameVersion(own, other)
			if !same && own.Version == other.Version && restoredIn(own.Ticket.Incarnation) == restoredIn(other.Ticket.Incarnation) {
				t.lose("there are two versions %d, as when nodes have run on copies of both the catalog and the store. Only the longer history is kept", own.Version)
				t.lacksWritesFrom(unknownTime)
				return nil
			}
			break
		}
	}
	return nil
}
