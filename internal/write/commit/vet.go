package commit

import (
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A swap stays within etcd's default limits of 128 operations and 1.5 MiB.
const (
	maxSwapOperations = 120
	maxSwapBytes      = 768 << 10
	// bytesPerWrite is what a write takes in a record at most, besides its name and its pack's key.
	bytesPerWrite = 80
)

// vetting is the choice of what goes into one swap.
type vetting struct {
	*group
	operations, bytes int
	results           []Result
	// postponed: the table being vetted has an entry that waits only for the next swap.
	postponed bool
	named     bool // the swap has a version that changes where a name leads
	// names is those that have been chosen for the table at hand. removing is the rows of its
	// removals among them, and ahead counts those.
	names    map[table.Name]bool
	removing table.RowSet
	ahead    int
	// ends is how far its next version takes its streams. early is the streams' writes that have been
	// passed over, so that one that overtook the write before it still gets into the same version.
	ends  map[string]table.Place
	early map[table.Name]*waiting
}

// vet answers the queued entries that must not land, and takes out of the queue those that go
// into the next swap: for each table its removals, as many writes as fit, and then one change.
// An entry or a table that has to wait holds up no other.
func (g *group) vet() (versions []version) {
	v, reached := vetting{group: g}, 0
	for ; reached < len(g.active) && v.operations < maxSwapOperations && v.bytes < maxSwapBytes; reached++ {
		t := g.active[reached]
		if t.idle || !g.current(t) || !t.index.complete() {
			continue
		}
		clear(v.names)
		removals := v.chooseRemovals(t)
		for i := range removals {
			versions = append(versions, version{t, removals[i : i+1 : i+1]})
		}
		// The change is chosen first, so that writes cannot crowd it out. It lands last, because the
		// writes were judged against the root from before it.
		change := v.choose(t, &t.changes, 1)
		if len(change) > 0 {
			v.operations, v.bytes = v.operations+1, v.bytes+rootBytes(&t.root)
		}
		writes := v.choose(t, &t.writes, maxQueuedForTable)
		t.idle, v.postponed = len(removals)+len(writes)+len(change) == 0 && !v.postponed, false
		for _, entries := range [][]*waiting{writes, change} {
			if len(entries) > 0 {
				versions, v.operations = append(versions, version{t, entries}), v.operations+1
			}
		}
	}
	if reached < len(g.active) {
		g.active = slices.Concat(g.active[reached:], g.active[:reached]) // those left out go first next time
	}
	g.delist()
	g.conclude(v.results)
	return versions
}

func rootBytes(r *table.Root) (n int) {
	for i := range r.Schema {
		n += 32 + len(r.Schema[i].Name)
	}
	return n
}

// choose takes up to most entries out of one of a table's lists.
func (v *vetting) choose(t *tableState, list *[]*waiting, most int) (chosen []*waiting) {
	if v.names == nil {
		v.names, v.ends, v.early = map[table.Name]bool{}, map[string]table.Place{}, map[table.Name]*waiting{}
	}
	clear(v.ends)
	clear(v.early)
	lastObject := ""
	for _, w := range *list {
		for w != nil && len(chosen) < most && v.bytes < maxSwapBytes && v.accept(t, w) {
			name := w.Write.Name
			chosen, v.names[name], w.state = append(chosen, w), true, swapping
			if v.bytes += bytesPerWrite + len(name.Key); w.Write.File.Object != lastObject {
				v.bytes, lastObject = v.bytes+len(w.Write.File.Object), w.Write.File.Object
			}
			if name.Kind != table.ByStream {
				break
			}
			v.ends[name.Key] = w.Write.End()
			w = v.early[table.StreamName(name.Key, w.Write.End())]
		}
	}
	*list = slices.DeleteFunc(*list, func(w *waiting) bool { return w.state == dropped || w.state == swapping })
	return chosen
}

// accept reports whether an entry may go into the version. If it has a result instead, it is dropped.
func (v *vetting) accept(t *tableState, w *waiting) bool {
	if w.state != unjudged || v.names[w.Write.Name] {
		return false
	}
	result, wait := v.judge(t, w)
	switch {
	case wait && w.Write.Name.Kind == table.ByStream:
		v.early[w.Write.Name] = w
	case !wait && result.Outcome != 0:
		v.results = append(v.results, result)
		v.drop(w)
	}
	return !wait && result.Outcome == 0
}

// judge returns an entry's result if it has one, or says that it must wait. With neither, the
// entry may land in the table's next version.
func (v *vetting) judge(t *tableState, w *waiting) (result Result, wait bool) {
	m, write := v.m, &w.Write
	if t.root.Erased {
		return t.judgeErased(w), false
	}
	if w.Change.Kind == table.Checkpoint && t.misfit(w.Change) == 0 {
		// Had it landed, its base would have been replaced. So it needs no lookup, and can bring
		// in the repair of an index that cannot be read.
		w.own.notUpTo = max(w.own.notUpTo, t.index.olderRoot.Through)
	}
	if result, wait = v.judgeRepeat(t, w); wait || result.Outcome != 0 {
		return result, wait
	}
	result.Attempt = write.Attempt
	switch {
	case w.Epoch+table.NameEpochs/2 <= m.epoch:
		result.Outcome = Unknown // so old that, had it landed, its name might be forgotten
	case w.Epoch.ClosedAt(t.epoch) || !m.alive(write.Attempt.Origin):
		result.Outcome = NotWritten
	case w.Epoch.ClosedAt(m.epoch):
		t.distrust() // It would get the whole swap refused. A new load proves that it never lands.
		return result, true
	case w.generation() > t.root.Generation:
		t.distrust() // Its sender has seen a newer root than ours.
		return result, true
	case w.Change.Kind == table.Append && (w.Generation < t.root.Generation || w.Inquiry):
		result.Outcome = Stale
	case w.LastField != 0 && w.LastField < t.root.LastField:
		result.Outcome = Stale
	case w.namesTable() && t.misfit(w.Change) == 0:
		return result, !v.admitNaming()
	case w.Change.Kind != table.Append && (w.Change.Removal == nil || !v.tailIsFull(t)):
		if result.Outcome = t.misfit(w.Change); result.Outcome != 0 && !w.doubted {
			// Its sender may have seen a newer root than ours.
			w.doubted = true
			t.distrust()
			return result, true
		}
		if result.Outcome == 0 && w.Change.Removal != nil {
			result.Outcome, wait = v.judgeRemoval(t, w)
			return result, wait
		}
	case v.tailIsFull(t):
		v.checkBacklog(t)
		a := v.find(write.Attempt)
		result.Outcome = Backlogged
		return result, a == nil || a.state == exposed
	case write.Name.Kind == table.ByStream:
		return result, !v.inOrder(t, w)
	}
	return result, false
}

// judgeRepeat returns the result of an entry whose name is taken, or says that it must wait for a lookup.
func (v *vetting) judgeRepeat(t *tableState, w *waiting) (result Result, wait bool) {
	name := w.Write.Name
	if name.Kind == table.ByStream {
		end, known := v.search(t, w, name.End(), &w.end)
		if !known || end.Version < max(w.ResumesBefore, 1) || !name.Place().Before(end.End()) {
			return Result{}, !known
		}
		// Unless it has landed, other writes have taken its rows' places, or its generation is over.
		result = Result{Attempt: w.Write.Attempt, Outcome: NameReused}
		if name.Place().Generation() != end.End().Generation() {
			result.Outcome, result.Version = Superseded, end.Version
		}
	}
	landing, known := v.search(t, w, name, &w.own)
	if !known {
		return Result{}, true
	}
	if found := verdict(&w.Write, landing); landing.Version != 0 && (found.Outcome != NameReused || result.Outcome == 0) {
		return found, false
	}
	return result, false
}

// search is index.find, and asks the store if it has to.
func (v *vetting) search(t *tableState, w *waiting, name table.Name, a *archived) (table.Landing, bool) {
	landing, known := t.index.find(name, a)
	if !known && v.now() >= t.restUntil {
		w.state = lookingUp
		v.m.emit(Lookup{Table: t.id, Attempt: w.Write.Attempt, Name: name, In: t.index.older, Through: t.index.olderRoot.Through})
	}
	return landing, known
}

func (t *tableState) misfit(c table.Change) Outcome {
	_, err := t.root.Apply(c)
	switch {
	case errors.Is(err, table.ErrStale):
		return Stale
	case errors.Is(err, table.ErrSuperseded):
		return Superseded
	case errors.Is(err, table.ErrExists):
		return ColumnExists
	case err != nil || c.Through > t.head.Version:
		return Invalid
	}
	return 0
}
