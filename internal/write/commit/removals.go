package commit

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A delete's origin finds its rows at some version, outside the turn. Other removals may land
// between that version and its own, and take some of the same rows. The holder leaves those out,
// from the records that it has anyway. So a delete need not be tried again because of another,
// and each row is counted once.

// maxRemovalsKept bounds the bytes of row ids that a holder keeps for one table.
const maxRemovalsKept = 4 * table.MaxRemovalBytes

// removals is the rows that a table's newest versions have removed.
type removals struct {
	list  []landedRemoval // oldest first
	bytes int
	// dropped is the newest removal that has left the list.
	dropped uint64
}

type landedRemoval struct {
	version uint64
	rows    table.RowSet
	// known is false for a large one that another holder landed, since its ids are in the store.
	known bool
}

func (x *removals) remember(r *table.Record) {
	if d := r.Change.Removal; d != nil && d.Count > 0 {
		x.list = append(x.list, landedRemoval{r.Version, d.Rows, !d.Large})
		x.grow(d.Rows)
	}
}

// supply gives the ids of a large removal that this node has just landed.
func (x *removals) supply(version uint64, rows table.RowSet) {
	if i := slices.IndexFunc(x.list, func(r landedRemoval) bool { return r.version == version }); i >= 0 && !x.list[i].known {
		x.list[i].rows, x.list[i].known = rows, true
		x.grow(rows)
	}
}

func (x *removals) grow(by table.RowSet) {
	for x.bytes += by.Size(); x.bytes > maxRemovalsKept && len(x.list) > 0; {
		x.forget(x.list[0].version)
	}
}

func (x *removals) forget(through uint64) {
	for len(x.list) > 0 && x.list[0].version <= through {
		x.dropped, x.bytes = x.list[0].version, x.bytes-x.list[0].rows.Size()
		x.list[0], x.list = landedRemoval{}, x.list[1:]
	}
}

// taken returns those of rows that versions above seen have removed, if it can tell.
func (x *removals) taken(rows table.RowSet, seen uint64) (taken table.RowSet, known bool) {
	for _, earlier := range slices.Backward(x.list) {
		if earlier.version <= seen {
			break
		}
		if !earlier.known {
			return taken, false
		}
		taken = taken.Or(rows.And(earlier.rows))
	}
	return taken, x.dropped <= seen
}

// maxRemovalsInSwap is for one table.
const maxRemovalsInSwap = 32

// chooseRemovals takes those that go into the next swap, each as a version of its own. One to a
// swap, they would queue up whenever the catalog is slow, and take every other swap from the writes.
func (v *vetting) chooseRemovals(t *tableState) []*waiting {
	v.removing, v.ahead = table.RowSet{}, 0
	chosen := v.choose(t, &t.removals, min(maxRemovalsInSwap, maxSwapOperations-v.operations))
	v.operations += len(chosen)
	return chosen
}

// judgeRemoval is judge for a delete or an expiry whose name is new and which fits the root.
// If it may land, it leaves in w what the next version must record.
func (v *vetting) judgeRemoval(t *tableState, w *waiting) (outcome Outcome, wait bool) {
	asked := w.Change.Removal
	room := TailSize{v.m.MaxTail.Writes*5/4 - v.ahead - 1, v.m.MaxTail.Versions*5/4 - v.ahead - 1}
	switch _, end := asked.Rows.Bounds(); {
	case asked.Seen > t.head.Version && !w.doubted:
		w.doubted = true // Its sender may have seen a newer head than ours.
		t.distrust()
		return 0, true
	case asked.Seen > t.head.Version || end > t.head.Of(asked.Content).NextRow || asked.Large != (w.Write.File.Length > 0):
		return Invalid, false
	case asked.Due > v.m.now.Wall:
		return 0, true // Rows expire only when the holder's clock agrees with the sender's.
	case min(room.Writes, room.Versions) <= 0 || t.tailReaches(room):
		return 0, true // The table's writes have been promised the last place in its tail.
	}
	taken, known := t.index.removals.taken(asked.Rows, asked.Seen)
	if !asked.Rows.IsEmpty() && (!known || asked.Seen < t.index.since) {
		return Outdated, false
	}
	landing, taken := *asked, taken.Or(asked.Rows.And(v.removing))
	landing.Rows = asked.Rows.Without(taken)
	if landing.Count = landing.Rows.Len(); landing.Large {
		landing.Rows, landing.Except = table.RowSet{}, taken
	}
	size := len(landing.Rows.Bytes()) + len(landing.Except.Bytes())
	if size > 2*table.MaxInlineRows {
		return Outdated, v.ahead > 0 // its origin cannot see what has yet to land
	}
	v.removing, v.ahead = v.removing.Or(asked.Rows), v.ahead+1
	w.landing, v.bytes = &landing, v.bytes+size+len(landing.Marker)
	return 0, false
}

// change returns what the version that takes w records.
func (w *waiting) change() table.Change {
	c := w.Change
	if c.Removal != nil {
		c.Removal = w.landing
	}
	return c
}
