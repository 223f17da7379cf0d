package commit

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// index is a table's dedup index: the name of every write that has landed in it. The newest
// names are in memory. Of the archived ones it has a summary, which rules most names out
// without a request to the store.
type index struct {
	// recent has the names of every version above from.
	recent recentNames
	from   uint64
	// marks has two versions, table.NameEpochs apart, each with an epoch that had begun before it landed.
	marks [2]mark

	streams streamEnds

	// older has the names up to olderRoot.Through.
	older     table.OlderNames
	olderRoot table.Root

	removals removals
	ranks    ranks
}

type mark struct {
	version uint64
	epoch   table.Epoch
}

// archived is what is known about one name in a table's archive.
type archived struct {
	// notUpTo: the name is in no archived version up to this one, but for the one in found.
	notUpTo uint64
	// found is its landing, if Version is not 0.
	found table.Landing
}

// indexOf returns the index of a snapshot whose tail is whole.
func indexOf(s *table.Snapshot) *index {
	x := &index{from: s.Root.Through, removals: removals{dropped: s.Root.Through}}
	for i := range s.Tail {
		x.remember(&s.Tail[i])
	}
	return x
}

// Prepare does ahead of Step the work that grows with the tails, so that the machine's one goroutine
// need not. It is optional, and changes no outcome.
func (e *Loaded) Prepare() {
	e.indexes = map[table.ID]*index{}
	for i := range e.Tables {
		if s := &e.Tables[i]; len(s.Tail) > 0 && s.Tail[0].Version == s.Root.Through+1 {
			e.indexes[s.ID] = indexOf(s)
		}
	}
}

// complete reports whether older and recent together leave no gap.
func (x *index) complete() bool { return x.olderRoot.Through >= x.from }

func (x *index) remember(r *table.Record) {
	x.removals.remember(r)
	x.ranks.remember(r)
	x.streams.remember(r)
	if last := x.marks[1]; r.MadeIn != 0 && (last.version == 0 || r.MadeIn >= last.epoch+table.NameEpochs) {
		x.marks = [2]mark{last, {r.Version, r.MadeIn}}
	}
	x.recent.add(r)
}

// keeps reports whether the names in a version are certain to be in any manifest by which a pack of an epoch may be judged.
// Unlike mayLapse it says no when in doubt, and does not rely on the manifest that this node has loaded.
func (x *index) keeps(version uint64, epoch table.Epoch) bool {
	const margin = lapseEpochs + table.OpenEpochs // A version may be of an older epoch than its mark.
	return slices.ContainsFunc(x.marks[:], func(m mark) bool {
		return m.version != 0 && m.version <= version && epoch+margin <= m.epoch+table.KeyEpochs
	})
}

// ruleOut notes in a if the summary shows that the archive lacks a name. It returns the landing
// that a then has, and whether that is all that the archive can say.
func (x *index) ruleOut(name table.Name, a *archived) (landing table.Landing, known bool) {
	if a.notUpTo < x.olderRoot.Through && a.found.Version == 0 && !x.older.MayHold(name) {
		a.notUpTo = x.olderRoot.Through
	}
	return a.found, a.notUpTo >= x.olderRoot.Through || a.found.Version != 0
}

// find returns the landing of an entry's name, whose Version is 0 if there is none. If known is false, the
// store has to be asked first.
func (x *index) find(w *waiting) (landing table.Landing, known bool) {
	assert(x.complete(), "only a complete index is searched")
	if landing, ok := x.recent.find(w.Write.Name, w.nameHash()); ok {
		return landing, true
	}
	return x.ruleOut(w.Write.Name, &w.own)
}

// needsNoLookup reports whether it is known already that the archive has nothing to say about an entry.
func (x *index) needsNoLookup(w *waiting) bool {
	return w.own.notUpTo >= x.olderRoot.Through && w.Write.Name.Kind != table.ByStream
}

// adoptOlder takes a newer set of archived names, and forgets the recent ones that it covers.
func (x *index) adoptOlder(root table.Root, names table.OlderNames) {
	x.older, x.olderRoot = names, root
	x.forget(root.Through)
}

// newerThan reports whether at least so many of the recent names landed above a version.
func (x *index) newerThan(version uint64, names int) bool {
	return x.recent.len() >= names && x.recent.versionOf(x.recent.last+1-uint64(names)).version > version
}

// forget drops the recent names up to an archived version.
func (x *index) forget(through uint64) {
	x.from = max(x.from, through)
	x.streams.forget(x.from)
	x.removals.archive(through)
	x.recent.forget(x.from)
}
