package commit

import (
	"cmp"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A keyed write that is sent again after a restore must not replace a later row (see table.FirstLanding), and only its origin has the keys.
// So it goes by conditions, like a delete: it lands only if its origin has searched all the rows that rank after it, and is otherwise
// sent back under a hold. Rows that rank no later need no search, so one sender's writes do not outdate each other.
// No replay could judge that, so such a write stays out of the lanes.

// maxRanks bounds the stretches that a holder tells apart. Beyond it the oldest count as later than they are, which costs a write another try.
const maxRanks = 64

// rank orders the rows that have landed since the last restore.
type rank table.FirstLanding

var afterAll = rank{table.AfterAll, table.AfterAll}

func rankOf(w *table.Write) rank {
	if w.First == (table.FirstLanding{}) {
		return afterAll
	}
	return rank(w.First)
}

func (r rank) after(s rank) bool {
	return cmp.Or(cmp.Compare(r.Restore, s.Restore), cmp.Compare(r.Version, s.Version)) > 0
}

func (r rank) or(s rank) rank {
	if s.after(r) {
		return s
	}
	return r
}

// stretch is the rows from the end of the one before it. None of them, and no later row, ranks after highest.
type stretch struct {
	end     table.RowID
	highest rank
}

// ranks has a table's rows in stretches of falling rank. The first also has all rows of which nothing is known.
type ranks []stretch

func (x *ranks) remember(r *table.Record) {
	end := r.Head().NextRow
	if end == r.FirstRow {
		return
	}
	if x.end() != r.FirstRow {
		x.push(stretch{r.FirstRow, afterAll})
	}
	var highest rank
	for i := 0; i < len(r.Writes) && highest != afterAll; i++ {
		highest = highest.or(rankOf(&r.Writes[r.NamedBy(i)]))
	}
	x.push(stretch{end, highest})
}

func (x *ranks) end() table.RowID {
	if n := len(*x); n > 0 {
		return (*x)[n-1].end
	}
	return 0
}

func (x *ranks) push(s stretch) {
	list := *x
	for len(list) > 0 && !list[len(list)-1].highest.after(s.highest) {
		list = list[:len(list)-1]
	}
	if len(list) == maxRanks {
		list[0].end = list[1].end
		list = slices.Delete(list, 1, 2)
	}
	*x = append(list, s)
}

// mayHaveLater reports whether any row from first to end-1 may rank after r. end is that of the table.
func (x *ranks) mayHaveLater(first, end table.RowID, r rank) bool {
	if first == end {
		return false
	}
	return first > end || x.end() != end || slices.ContainsFunc(*x, func(s stretch) bool { return s.end > first && s.highest.after(r) })
}
