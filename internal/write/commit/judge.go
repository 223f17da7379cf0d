package commit

import (
	"errors"

	"github.com/turntable-db/turntable/internal/table"
)

// ruling is what is to become of a queued entry.
type ruling struct {
	action  action
	outcome Outcome // for answer
	version uint64
	name    table.Name    // for lookUp
	change  *table.Change // for admit, if the version is to record another than the entry's
	replay  inReplay      // for answer and block
	// outOfOrder, for block, says that an earlier write of its stream is missing.
	outOfOrder bool
}

// inReplay is what a replay is certain to do with a write that is not admitted.
type inReplay uint8

const (
	// unsure: it may land the write, or stop there.
	unsure inReplay = iota
	// skippedHere: it skips the write at this place in its table's history.
	skippedHere
	// skippedAlways: it does so at any later place too, and no holder lands the write.
	skippedAlways
)

type action uint8

const (
	// admit: it may land in the table's next version.
	admit action = iota
	// answer: it has an outcome, and must not land.
	answer
	// block: it cannot land until its table has changed.
	block
	// lookUp: the store must be asked about a name first.
	lookUp
	// reload: the table must be loaded first, to learn the epoch with it.
	reload
	// postpone: it cannot be judged until the swap that is being drafted has had its answer.
	postpone
)

func refuse(o Outcome) ruling { return ruling{action: answer, outcome: o} }

// stale is for an append. Neither a table's generation nor its last field ever falls.
var stale = ruling{action: answer, outcome: Stale, replay: skippedAlways}

// judge rules on one table's entries, for one swap. It changes nothing but what the entries
// remember of the archive, and the table's reservation for a removal. Its copy must be usable.
//
// A replay's judge has no env. It goes only by the table and the entry, and so admits all that a holder's does.
// Where a holder's says that a replay skips a write, a replay's does not admit it.
type judge struct {
	*env
	*tableCopy
	readEpoch table.Epoch

	// These sum up the entries that are in the swap already: how far they take their streams,
	// how many writes their removals have, and which rows those remove.
	ends     map[string]table.Place
	removals int
	removing table.RowSet
	// foreseen is how many writes their convoys have.
	foreseen int
	// updating says that one of them is an update, and replacing which rows those remove.
	updating  bool
	replacing table.RowSet
	// highest is the rank of their rows, and resending says that one is an append by conditions.
	highest   rank
	resending bool
}

// rule first makes the checks that all entries need, and then those of the entry's own kind.
func (j *judge) rule(w *waiting) ruling {
	if j.root.Erased {
		return j.onErased(w)
	}
	if r := j.onRepeat(w); r.action != admit {
		return r
	}
	if r := j.onMoment(w); r.action != admit {
		return r
	}
	switch {
	case max(w.Generation, w.Change.Generation) > j.root.Generation || w.Fields > j.root.LastField:
		return ruling{action: block} // Its sender has seen a newer root than ours.
	case j.mayHaveForgotten(w):
		return refuse(Forgotten)
	case w.Inquiry:
		return refuse(Stale)
	case w.Change.Kind == table.Append:
		return j.onAppend(w)
	case w.Change.Removal != nil:
		return j.onRemoval(w)
	}
	return j.onChange(w)
}

func (j *judge) replaying() bool { return j.env == nil }

// onMoment admits an entry that the present view and epoch allow.
func (j *judge) onMoment(w *waiting) ruling {
	switch {
	case j.replaying():
	case w.Epoch+table.NameEpochs/2 <= j.epoch:
		return refuse(Unknown) // It is so old that, had it landed, its name might be forgotten.
	case w.Epoch.ClosedAt(j.readEpoch) || !j.alive(w.Write.Attempt.Origin):
		return refuse(NotWritten)
	case w.Epoch.ClosedAt(j.epoch):
		return ruling{action: reload} // It would get the whole swap refused.
	}
	return ruling{}
}

// mayHaveForgotten reports whether the dedup index may have lost the entry's name since its request began.
// Only a checkpoint forgets names. The last one did so no later than in its manifest's epoch, and if the
// entry is to land, then also before the entry's own epoch closed.
func (j *judge) mayHaveForgotten(w *waiting) bool {
	if w.Write.Name.Kind != table.ByKey || !(table.Start{Epoch: w.Began}).TooLongBefore(w.Epoch+table.OpenEpochs) {
		return false
	}
	checkpointed, _ := table.EpochOf(j.root.Manifest)
	return table.Start{Epoch: w.Began}.TooLongBefore(checkpointed)
}

// onErased does without the table's dedup index, which may have been deleted.
func (j *judge) onErased(w *waiting) ruling {
	// A drop lands while its epoch is open, and after it only maintenance makes versions.
	afterDrop := w.Epoch >= j.root.Dropped+2*table.OpenEpochs
	if afterDrop && (w.Change.Kind == table.Append || w.Change.Kind == table.UndropTable) {
		return refuse(Stale)
	}
	return refuse(Unknown)
}

// onRepeat admits an entry whose name is not taken.
func (j *judge) onRepeat(w *waiting) ruling {
	name := w.Write.Name
	if w.Change.Kind == table.Checkpoint && j.onChange(w).action == admit {
		// Had it landed, its base would have been replaced. So it needs no lookup, and can bring
		// in the repair of an index that cannot be read.
		w.own.notUpTo = max(w.own.notUpTo, j.index.olderRoot.Through)
	}
	var end table.Landing
	if name.Kind == table.ByStream {
		var known bool
		if end, known = j.index.findEnd(name.End(), &w.end); !known {
			return ruling{action: lookUp, name: name.End()}
		}
		if end.Version < max(w.ResumesBefore, 1) || name.Place().Ahead(end.End()) {
			return ruling{}
		}
	}
	landing, known := j.findUnlapsed(w)
	switch {
	case !known:
		return ruling{action: lookUp, name: name}
	case landing.Version == 0 && name.Kind != table.ByStream:
		return ruling{}
	}
	r := j.onTaken(w, landing, end)
	switch {
	case w.Change.Kind != table.Append || w.Inquiry:
	case name.Kind == table.ByStream && name.Place().Generation() != end.End().Generation(): // It may be one that is still to come.
		r.replay = j.earlyInReplay(w)
	case j.replaying():
		r.replay = skippedAlways
	case j.index.removals.isAt(landing.Version): // A replay may have a placeholder there, and so lack the name.
	case !name.Kind.Expires() || j.index.keeps(landing.Version, w.Epoch):
		r.replay = skippedAlways
	}
	return r
}

// onTaken answers an entry whose name has a landing, or whose stream has got as far as end without it.
func (j *judge) onTaken(w *waiting, landing, end table.Landing) ruling {
	key, hasKey := j.digestKey()
	switch name := w.Write.Name; {
	case landing.Attempt == w.Write.Attempt:
		return ruling{action: answer, outcome: Landed, version: landing.Version}
	case w.Change.Kind == table.Append && !w.Inquiry && w.Generation < j.root.Generation:
		return refuse(Stale) // The table's name may have passed to another, for which the write is new.
	case j.mayYetLand(w, landing):
		return refuse(Forgotten)
	case landing.Version != 0 && key.Repeats(w.Write, landing, end.End()):
		return ruling{action: answer, outcome: Duplicate, version: landing.Version}
	case landing.Version != 0 && hasKey && !key.CanJudge(landing):
		return refuse(Forgotten)
	case name.Kind == table.ByStream && name.Place().Generation() != end.End().Generation():
		return ruling{action: answer, outcome: Superseded, version: end.Version}
	case j.mayLapse(w, landing):
		return refuse(Forgotten)
	}
	return refuse(NameReused) // or else other writes have taken its place in its stream
}

// digestKey reports false for a replay, which skips a write whose name is taken whatever its body.
func (j *judge) digestKey() (_ *table.DigestKey, hasOne bool) {
	if j.replaying() || j.DigestKey == nil {
		return nil, false
	}
	return j.DigestKey(), true
}

// ruleAfter is rule for an entry of a convoy, given the names that are in the swap already.
func (j *judge) ruleAfter(names *nameSet, w *waiting) ruling {
	switch {
	case !names.has(w):
		return j.rule(w)
	case w.Change.Kind != table.Append:
		return ruling{action: postpone}
	case w.Write.Name.Kind == table.ByStream:
		return ruling{action: postpone, replay: j.earlyInReplay(w)}
	}
	return ruling{action: postpone, replay: skippedHere}
}

func (j *judge) onAppend(w *waiting) ruling {
	switch {
	case w.Generation < j.root.Generation || w.LastField != 0 && w.LastField < j.root.LastField:
		return stale
	case w.ByConditions && j.index.ranks.mayHaveLater(w.SearchedBelow, j.head.NextRow, rankOf(&w.Write)):
		return refuse(Outdated)
	case w.ByConditions && j.highest.after(rankOf(&w.Write)):
		return ruling{action: postpone}
	case w.Write.Name.Kind == table.ByStream && !j.inOrder(w):
		return ruling{action: block, outOfOrder: true, replay: j.earlyInReplay(w)}
	case !j.replaying() && j.tailIsFull(j.MaxTail, j.foreseen):
		return ruling{action: block}
	}
	return ruling{}
}

// inOrder reports whether a stream's write may land next. onRepeat has found the stream's end,
// and that the write is ahead of it.
func (j *judge) inOrder(w *waiting) bool {
	first := w.Write.Name.Place()
	if end, chosen := j.ends[w.Write.Name.Key]; chosen {
		return first.Follows(end)
	}
	end, _ := j.index.findEnd(w.Write.Name.End(), &w.end)
	return end.Version < w.ResumesBefore || first.Follows(end.End()) || end.Version == 0 && first.Row() == 0
}

// earlyInReplay is for a stream's write that does not fit. If this swap moves the stream on, a replay judges it by the new end.
func (j *judge) earlyInReplay(w *waiting) inReplay {
	end, moved := j.ends[w.Write.Name.Key]
	if moved && !j.replaying() && (w.Write.Name.Place().Follows(end) || w.ResumesBefore > j.head.Version+1) {
		return unsure
	}
	return skippedHere
}

func (j *judge) onChange(w *waiting) ruling {
	switch _, err := j.root.Apply(w.Change); {
	case w.Change.Rules != 0 && w.Change.Rules != j.root.Rules+1:
		return refuse(Stale) // Another rule has landed since it was planned.
	case errors.Is(err, table.ErrStale):
		return refuse(Stale)
	case errors.Is(err, table.ErrSuperseded):
		return refuse(Superseded)
	case errors.Is(err, table.ErrExists):
		return refuse(ColumnExists)
	case err != nil || w.Change.Through > j.head.Version:
		return refuse(Invalid)
	}
	return ruling{}
}

// onRemoval leaves out of a delete or an expiry the rows that others have taken since its origin looked.
// An update takes all its rows or none, so it goes back to its origin, which finds that they are gone. So does a removal with tombstones.
func (j *judge) onRemoval(w *waiting) ruling {
	if r := j.onChange(w); r.action != admit {
		return r
	}
	asked := w.Change.Removal
	switch _, end := asked.Rows.Bounds(); {
	case asked.Seen > j.head.Version || end > j.head.Of(asked.Content).NextRow || asked.Large != (w.Write.File.Length > 0):
		return refuse(Invalid)
	case j.resending:
		return ruling{action: postpone} // Its version would come before that write, whose origin has not seen it.
	case j.tailIsFull(j.MaxTail, j.foreseen+j.removals+1+len(w.Parts)):
		return ruling{action: block} // The table's writes have been promised the last place in its tail.
	case !j.index.removals.reserve(w, j.now):
		return ruling{action: block}
	}
	if r := j.onNewRows(w); r.action != admit {
		return r
	}
	taken, known := j.index.removals.taken(asked.Rows, asked.Seen)
	pending, whole := asked.Rows.And(j.removing), w.Change.Kind == table.Update || asked.Coarse || len(w.Parts) > 0
	switch {
	case !asked.Rows.IsEmpty() && !known || whole && !taken.IsEmpty():
		return refuse(Outdated)
	case whole && !pending.IsEmpty():
		return ruling{action: block} // The removal ahead of it may yet fail to land.
	}
	left, taken := *asked, taken.Or(pending)
	left.Rows = asked.Rows.Without(taken)
	if !left.Coarse {
		left.Count = left.Rows.Len()
	}
	if left.Count > 0 && j.lacksTombstones(w) {
		return refuse(Stale)
	}
	if left.Large {
		left.Rows, left.Except, left.Coarse = table.RowSet{}, taken, false
	}
	switch change := w.Change; {
	case removalBytes(&left) <= 2*table.MaxInlineRows:
		change.Removal = &left
		return ruling{change: &change}
	case j.removals > 0:
		return ruling{action: block} // Its origin cannot see what has yet to land.
	}
	return refuse(Outdated)
}

// lacksTombstones reports whether a delete or an expiry would take keys in silence, as one does that was prepared before an upgrade was finished.
// Under earlier formats that can't be told from one which gives up lost rows.
func (j *judge) lacksTombstones(w *waiting) bool {
	r := w.Change.Removal
	takesKeys := j.root.Keyed && r.Content == table.OfRows && r.SettledBelow == 0
	return takesKeys && len(w.Parts) == 0 && r.GivenUp == nil && !j.replaying() && j.view.Format.Allows(table.FormatGivenUp)
}

// onNewRows admits a removal, unless it has not seen rows that may matter to it:
// any new row if it goes by conditions, and for any other delete the new form of one of its own.
func (j *judge) onNewRows(w *waiting) ruling {
	switch asked := w.Change.Removal; {
	case w.Change.Kind != table.Delete && !w.ByConditions:
	case w.ByConditions && !j.hasSearchedAll(w) || j.index.removals.replaced(asked.Rows, asked.Seen):
		return refuse(Outdated)
	case w.ByConditions && j.updating || !asked.Rows.And(j.replacing).IsEmpty():
		return ruling{action: postpone}
	}
	return ruling{}
}

func (j *judge) hasSearchedAll(w *waiting) bool {
	if content := w.Change.Removal.Content; content != table.OfRows {
		return w.SearchedBelow == j.head.Of(content).NextRow
	}
	return j.index.removals.onlyTombstones(w.SearchedBelow, j.head.NextRow)
}

func removalBytes(r *table.Removal) int { return len(r.Rows.Bytes()) + len(r.Except.Bytes()) }

// note takes an entry that has been put into the swap.
func (j *judge) note(w *waiting) {
	if j.highest != afterAll && (w.Write.Rows > 0 || len(w.Parts) > 0) {
		j.highest = j.highest.or(rankOf(&w.Write))
	}
	j.resending = j.resending || w.ByConditions && w.Change.Kind == table.Append
	if r := w.Change.Removal; r != nil {
		j.removals, j.removing = j.removals+1+len(w.Parts), j.removing.Or(r.Rows)
	}
	if w.Change.Kind == table.Update {
		j.updating, j.replacing = true, j.replacing.Or(w.Change.Removal.Rows)
	}
	if w.Write.Name.Kind == table.ByStream {
		if j.ends == nil {
			j.ends = map[string]table.Place{}
		}
		j.ends[w.Write.Name.Key] = w.Write.End()
	}
}
