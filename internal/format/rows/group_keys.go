package rows

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Span returns the ids from g's first row to its last.
func (g *Group) Span() table.RowSpan { return table.RowSpan{First: g.FirstRow, End: g.EndRow} }

func (g *Group) hasHoles() bool { return g.Span().Len() != int64(g.Rows) }

// ChunksOfKeys returns g.Chunks, with those that EachKey does not need left zero. It is nil if no row has a value in c, which is not nested.
func (g *Group) ChunksOfKeys(c table.Column) []table.Extent {
	f := g.footer.field(c.ID)
	if !g.hasValue(f) {
		return nil
	}
	chunks := make([]table.Extent, len(g.Chunks))
	if chunks[f.first] = g.Chunks[f.first]; g.hasHoles() {
		chunks[g.idChunk()] = g.Chunks[g.idChunk()]
	}
	return chunks
}

// GroupKeys finds the keys of one column in row groups, and keeps its memory from one to the next.
type GroupKeys struct {
	Column  table.Column
	Removed table.RowSets // rows to leave out
	Reserve Reserve       // as in a Reader

	values, ids  Vector
	page, valued []int32
	keys         []uint64
}

// EachKey takes the bytes of ChunksOfKeys. For each page it passes on the keys and the ids of the rows that have a value.
func (k *GroupKeys) EachKey(g *Group, chunks [][]byte, each func(keys []uint64, ids []int64)) error {
	f, removed := g.footer.field(k.Column.ID), k.Removed.Within(g.FirstRow, g.EndRow)
	release, err := k.Reserve.ifLarge(g.decodedSize(f, min(g.Rows, pageRows)))
	if err != nil {
		return err
	}
	defer release()
	for lo := 0; lo < g.Rows; lo += pageRows {
		k.page = g.appendPageRows(k.page[:0], lo)
		k.values.reset(k.Column.Type)
		if err := g.appendColumn(&k.values, f, chunks, k.page); err != nil {
			return err
		}
		if err := g.pageIDs(&k.ids, chunks, k.page); err != nil {
			return err
		}
		ids := k.ids.nums
		if k.valued = k.values.appendValued(k.valued[:0]); !removed.IsEmpty() {
			k.valued = slices.DeleteFunc(k.valued, func(row int32) bool { return removed.Has(table.RowID(ids[row])) })
		}
		k.keys = slices.Grow(k.keys[:0], len(k.valued))[:len(k.valued)]
		k.values.fillKeys(k.keys, k.Column.ID, k.valued)
		for i, row := range k.valued {
			ids[i] = ids[row]
		}
		each(k.keys, ids[:len(k.keys)])
	}
	if k.values.held() > OrdinaryBytes {
		k.values = Vector{}
	}
	return nil
}

// pageIDs sets v to the ids of all rows of a page.
func (g *Group) pageIDs(v *Vector, chunks [][]byte, page []int32) error {
	if v.reset(lineage[1].Type); g.hasHoles() {
		return g.appendChunk(v, g.idChunk(), chunks, page)
	}
	v.addSeries(int64(g.FirstRow)+int64(page[0]), 1, len(page))
	return nil
}

// appendPageRows appends the numbers of the rows in the page that begins with row lo.
func (g *Group) appendPageRows(rows []int32, lo int) []int32 {
	for row := lo; row < min(lo+pageRows, g.Rows); row++ {
		rows = append(rows, int32(row))
	}
	return rows
}

// pageMayMeet is false only if the page that begins with row lo has none of some ids.
func (g *Group) pageMayMeet(lo int, ids table.RowSpans) bool {
	later := max(g.Rows-lo-pageRows, 0)
	return ids.Meet(table.RowSpan{First: g.FirstRow + table.RowID(lo), End: g.EndRow - table.RowID(later)})
}
