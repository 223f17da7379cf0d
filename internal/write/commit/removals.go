package commit

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A delete's origin finds its rows at some version, outside the turn. Other removals may land
// between that version and its own, and take some of the same rows. The holder leaves those out,
// from the records that it has anyway. So a delete need not be tried again because of another,
// and each row is counted once. A row that an update has taken is not gone, though, so
// a delete never leaves that out.

// maxRemovalsKept bounds the bytes of row ids that a holder keeps for one table.
const maxRemovalsKept = 4 * table.MaxRemovalBytes

// removals is the rows that a table's newest versions have removed.
type removals struct {
	list  []landedRemoval // oldest first
	bytes int
	// versions has that of every removal which is not archived yet, in order.
	versions []uint64
	// The list has every removal above dropped, which is the newest that has left it, or else the version at which it began.
	dropped uint64
	// No removal but the one with this name is admitted, until it lands or the time has come.
	reservedFor   table.Name
	reservedUntil time.Duration
}

// reservation is time enough to bring a coarse removal up to date and upload it again. Those that wait outlast it.
const reservation = blockedDeadline * 4 / 5

// reserve reports whether a removal may go ahead. A coarse one keeps the others back. In its own swap they
// could not tell which rows it takes, and a stream of small deletes would outdate it every time.
// Its time counts from its arrival, so the waits of one that is queued behind several do not add up.
func (x *removals) reserve(w *waiting, now time.Duration) bool {
	if now < x.reservedUntil && x.reservedFor != w.Write.Name {
		return false
	}
	if w.Change.Removal.Coarse {
		x.reservedFor, x.reservedUntil = w.Write.Name, max(w.arrived+reservation, now+1)
	}
	return true
}

type landedRemoval struct {
	version uint64
	rows    table.RowSet
	// known is false for a large one that another holder landed, since its ids are in the store.
	known bool
	// replaced says that it was an update, so its rows live on under other ids.
	replaced bool
	// It has brought so many tombstones, from the id firstRow on.
	tombstones int64
	firstRow   table.RowID
}

func (x *removals) remember(r *table.Record) {
	if x.reservedUntil != 0 && r.Writes[0].Name == x.reservedFor {
		x.reservedUntil = 0
	}
	if r.Change.Removal != nil {
		x.versions = append(x.versions, r.Version)
	}
	if d := r.Change.Removal; d != nil && d.Count > 0 {
		x.list = append(x.list, landedRemoval{r.Version, d.Rows, !d.Large, r.Kind == table.Update, r.Tombstones(), r.FirstRow})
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

// archive forgets all about the removals up to a version.
func (x *removals) archive(through uint64) {
	x.forget(through)
	x.versions = slices.DeleteFunc(x.versions, func(v uint64) bool { return v <= through })
}

func (x *removals) isAt(version uint64) bool {
	_, found := slices.BinarySearch(x.versions, version)
	return found
}

// replaced reports whether an update above seen is known to have removed any of rows.
func (x *removals) replaced(rows table.RowSet, seen uint64) bool {
	return slices.ContainsFunc(x.list, func(r landedRemoval) bool { return r.replaced && r.version > seen && !rows.And(r.rows).IsEmpty() })
}

// onlyTombstones reports whether the ids from first to end-1 are known to be those of other removals' tombstones, if there are any.
// No removal needs to have searched those, so deletes in a keyed table do not outdate each other.
func (x *removals) onlyTombstones(first, end table.RowID) bool {
	for i := len(x.list) - 1; i >= 0 && first < end && x.list[i].firstRow >= first; i-- {
		end -= table.RowID(x.list[i].tombstones)
	}
	return first == end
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
