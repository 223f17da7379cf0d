package rows

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// maxNewestBytes bounds the rows that a Newest keeps. It holds up to twice as much between two sweeps.
const maxNewestBytes = 1 << 20

// Newest picks one row for each value that a condition seeks: that with the greatest value in another column, and then the last.
// It keeps the rows that lead so far, so one pass is enough. If those are too large it keeps only their ids.
type Newest struct {
	// Selection is what to read. It has the columns of the Selection that it was made from, and then any of the three below that it lacked.
	Selection *Selection

	sought        *condition
	value, id, by int // by is -1 if the last row wins

	kept    *Batch // rows that have led, in the order in which they came
	onlyIDs bool   // kept has values only in the columns id and by
	leaders []int  // for each of sought's values, its row in kept, or -1
}

// Newest needs eq or in on column. by may be empty.
func (s *Selection) Newest(column, by string) (*Newest, error) {
	named := s.source[:s.ids()]
	value := named.Index(column)
	if value < 0 {
		return nil, UnknownColumn(column)
	}
	sought := slices.IndexFunc(s.conditions, func(c condition) bool { return c.column == value && c.op == equal })
	if sought < 0 {
		return nil, table.Invalidf("newest needs a filter that names the values of %q, with eq or in", column)
	}
	columns := slices.Clone(s.columns)
	place := func(column int) int { // No column is decoded twice.
		if !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
		return slices.Index(columns, column)
	}
	n := &Newest{sought: &s.conditions[sought], value: place(value), id: place(s.ids()), by: -1}
	if by != "" {
		rank := named.Index(by)
		if rank < 0 {
			return nil, UnknownColumn(by)
		} else if t := named[rank].Type; t.IsNested() || t.Primitive == table.JSON {
			return nil, table.Invalidf("by can't go by column %q, whose values have no order", by)
		}
		n.by = place(rank)
	}
	n.Selection = (&Selection{source: s.source, fields: s.fields, conditions: s.conditions, columns: columns}).complete()
	n.kept, n.leaders = NewBatch(n.Selection.output), slices.Repeat([]int{-1}, n.sought.count())
	return n, nil
}

// Add takes the next rows of n.Selection.
func (n *Newest) Add(b *Batch) error {
	for row := range b.Rows {
		if leader := &n.leaders[n.sought.nearest(&b.Columns[n.value], row)]; n.overtakes(b, row, *leader) {
			*leader = n.keep(b, row)
		}
	}
	if n.kept.size() <= 2*maxNewestBytes {
		return nil
	}
	if n.sweep(); n.kept.size() > maxNewestBytes {
		n.onlyIDs = true
		n.sweep()
	}
	if n.kept.size() > maxNewestBytes {
		return table.Invalidf("the newest rows have over %d bytes in the column of by: ask for fewer values", maxNewestBytes)
	}
	return nil
}

func (n *Newest) overtakes(b *Batch, row, leader int) bool {
	if leader < 0 || n.by < 0 || n.kept.Columns[n.by].IsNull(leader) {
		return true
	}
	by := &b.Columns[n.by]
	return !by.IsNull(row) && by.compareRows(row, &n.kept.Columns[n.by], leader) >= 0
}

func (n *Newest) keep(b *Batch, row int) (at int) {
	for c := range n.kept.Columns {
		if !n.onlyIDs || c == n.id || c == n.by {
			n.kept.Columns[c].addFrom(&b.Columns[c], row)
		}
	}
	n.kept.Rows++
	return n.kept.Rows - 1
}

// sweep drops the rows that have been overtaken, and the values that are no longer kept.
func (n *Newest) sweep() {
	old := n.kept
	rows := slices.DeleteFunc(slices.Clone(n.leaders), func(row int) bool { return row < 0 })
	if len(rows) == old.Rows && !n.onlyIDs {
		return
	}
	slices.Sort(rows)
	n.kept = NewBatch(old.Schema)
	for _, row := range rows {
		n.keep(old, row)
	}
	for i, row := range n.leaders {
		if row >= 0 {
			n.leaders[i], _ = slices.BinarySearch(rows, row)
		}
	}
}

// Winners returns the winning rows whose ids are at least from. If they were too large to keep it returns nil, and their ids.
func (n *Newest) Winners(from table.RowID) (*Batch, table.RowSet) {
	n.sweep()
	ids := n.kept.Columns[n.id].nums
	lo, _ := slices.BinarySearch(ids, int64(from))
	if !n.onlyIDs {
		return n.kept.Slice(lo, len(ids)), table.RowSet{}
	}
	var set table.RowSetBuilder
	for _, id := range ids[lo:] {
		set.AddRange(table.RowID(id), table.RowID(id+1))
	}
	return nil, set.Finish()
}
