package rowcache

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// maxFoundBytes bounds what a Found holds. A read that matches more is no lookup, and must stream.
	maxFoundBytes = 1 << 20
	pieceOverhead = 64
)

// Found is what the cache has said about some rows. The zero value says nothing about any.
type Found struct {
	asked    bool
	uncached table.RowSpans // the rows that may match, and that it could not search
	pieces   []rows.Piece   // all of the others that may match, and their neighbours
}

// Lacks reports whether any of some rows may match, and could not be searched.
func (f *Found) Lacks(r Range) bool { return !f.asked || f.uncached.Meet(r) }

// In returns the pieces with all of the rows r that may match, and with no rows outside r. It is false if the cache can't tell.
func (f *Found) In(r Range) (pieces []rows.Piece, ok bool) {
	if f.Lacks(r) {
		return nil, false
	}
	pieces = f.pieces[:sort.Search(len(f.pieces), func(i int) bool { return f.pieces[i].FirstRow >= r.End })]
	pieces = pieces[sort.Search(len(pieces), func(i int) bool { return pieces[i].EndRow() > r.First }):]
	if len(pieces) == 0 {
		return nil, true
	}
	return pieces, pieces[0].FirstRow >= r.First && pieces[len(pieces)-1].EndRow() <= r.End
}

// Find searches what is cached for the rows that have one of the keys of every Sought, of which there must be at least one.
// The caller knows that only the rows among some may match, or wants no others.
// Once it has had to index so many rows, it passes over the stretches that would need more.
func (c *Cache) Find(ctx context.Context, key Key, among table.RowSpans, sought []rows.Sought, mayIndex int) Found {
	f, size := Found{asked: true}, 0
	if len(among) == 0 {
		return f
	}
	var searched table.RowSpans
stretches:
	for _, s := range c.within(key, Range{First: among[0].First, End: among[len(among)-1].End}) {
		if !among.Meet(Range{First: s.first, End: s.now().end()}) {
			continue
		}
		before := mayIndex
		in, numbers, ok := s.search(sought, &mayIndex)
		if indexed := mayIndex < before; indexed || len(numbers) > 0 {
			c.searched(s, len(numbers) > 0)
			limit.Yield(ctx)
		}
		if !ok {
			continue
		}
		for _, i := range numbers {
			if p := in.piece(i); among.Meet(Range{First: p.FirstRow, End: p.EndRow()}) {
				if size += len(p.File) + pieceOverhead; size > maxFoundBytes {
					break stretches
				}
				p.File = bytes.Clone(p.File) // or a slow client would keep all of an evicted stretch
				f.pieces = append(f.pieces, p)
			}
		}
		searched = searched.Append(Range{First: in.first, End: in.end()})
	}
	f.uncached = among.Without(searched)
	return f
}

func (c *Cache) searched(s *stretch, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if found {
		c.use(s)
	}
	c.charge(s)
}

// search returns the contents that it has gone through, and the numbers of the pieces there that may match.
// If it can't read a piece, it leaves that error to the reader who gets the rows elsewhere.
func (s *stretch) search(sought []rows.Sought, mayIndex *int) (in *contents, numbers []int, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	in = s.now()
	for i := range sought {
		x := s.indexOf(sought[i].Column.ID)
		if behind := in.rows - x.rows(); behind > 0 {
			if *mayIndex <= 0 {
				return nil, nil, false
			}
			*mayIndex -= behind
			before := x.bytes()
			err := x.catchUp(in, sought[i].Column)
			if s.indexBytes.Add(x.bytes() - before); err != nil {
				return nil, nil, false
			}
		}
		found := x.find(in, sought[i].Keys, sought[i].Without)
		if i > 0 {
			found = slices.DeleteFunc(found, func(n int) bool { _, both := slices.BinarySearch(numbers, n); return !both })
		}
		if numbers = found; len(numbers) == 0 {
			break
		}
	}
	return in, numbers, true
}
