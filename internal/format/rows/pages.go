package rows

import (
	"slices"

	"github.com/parquet-go/parquet-go/bloom"

	"github.com/turntable-db/turntable/internal/table"
)

// PageFilters has a Bloom filter for each page of one column of a row group. It is not stored: a node makes it when it
// first fetches the group for a lookup. Later lookups then decode one page of eight, and seldom fetch the group in vain.
type PageFilters []byte

// pageFilterBlocks gives each row 12 bits, so that about one page in 200 matches by chance.
const (
	pageFilterBlocks = pageRows * 12 / 8 / bloom.BlockSize
	pageFilterSize   = pageFilterBlocks * bloom.BlockSize
)

// Pages returns how many pages each of g's columns has.
func (g *Group) Pages() int { return (g.Rows + pageRows - 1) / pageRows }

// ChunkOf returns where g has a column that is not nested. It is false if no row has a value in it.
func (g *Group) ChunkOf(c table.Column) (table.Extent, bool) {
	f := g.footer.field(c.ID)
	if !g.hasValue(f) {
		return table.Extent{}, false
	}
	return g.Chunks[f.first], true
}

// PageFilters takes a column that ChunkOf has found, and bytes of g.Chunks that include it.
func (g *Group) PageFilters(c table.Column, chunks [][]byte, yield func()) (PageFilters, error) {
	filters, filter := make(PageFilters, 0, g.Pages()*pageFilterSize), make(bloom.SplitBlockFilter, pageFilterBlocks)
	var values Vector
	rows, keys := make([]int32, 0, pageRows), make([]uint64, pageRows)
	for lo := 0; lo < g.Rows; lo += pageRows {
		yield()
		values.reset(c.Type)
		if err := g.appendColumn(&values, g.footer.field(c.ID), chunks, g.appendPageRows(rows[:0], lo)); err != nil {
			return nil, err
		}
		rows = values.appendValued(rows[:0])
		values.fillKeys(keys[:len(rows)], c.ID, rows)
		filter.Reset()
		filter.InsertBulk(keys[:len(rows)])
		filters = append(filters, filter.Bytes()...)
	}
	return filters, nil
}

// appendPageRows appends the numbers of the rows in the page that begins with row lo.
func (g *Group) appendPageRows(rows []int32, lo int) []int32 {
	for row := lo; row < min(lo+pageRows, g.Rows); row++ {
		rows = append(rows, int32(row))
	}
	return rows
}

// RuleOut marks the pages that have none of the keys.
func (f PageFilters) RuleOut(pages []bool, keys []uint64) {
	block := make(bloom.SplitBlockFilter, 1)
	for i := range pages {
		pages[i] = pages[i] || !slices.ContainsFunc(keys, func(key uint64) bool {
			copy(block.Bytes(), f[i*pageFilterSize+place(key, pageFilterBlocks)*bloom.BlockSize:])
			return block.Check(key)
		})
	}
}
