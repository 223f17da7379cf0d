package rowcache

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
)

const (
	// maxFoundBytes bounds what a Found holds. A read that matches more is no lookup, and must stream.
	maxFoundBytes = 1 << 20
	pieceOverhead = 64
)

// Found is what the cache has said about some rows. The zero value says nothing about any.
type Found struct {
	searched []Range      // in order, and apart from each other
	pieces   []rows.Piece // all of those rows that may match, and their neighbours
}

// In returns the pieces with all of the rows r that may match, and with no rows outside r. It is false if the cache can't tell.
func (f *Found) In(r Range) (pieces []rows.Piece, ok bool) {
	i := sort.Search(len(f.searched), func(i int) bool { return f.searched[i].End >= r.End })
	if i == len(f.searched) || f.searched[i].First > r.First {
		return nil, false
	}
	pieces = f.pieces[:sort.Search(len(f.pieces), func(i int) bool { return f.pieces[i].FirstRow >= r.End })]
	pieces = pieces[sort.Search(len(pieces), func(i int) bool { return pieces[i].EndRow() > r.First }):]
	if len(pieces) == 0 {
		return nil, true
	}
	return pieces, pieces[0].FirstRow >= r.First && pieces[len(pieces)-1].EndRow() <= r.End
}

// Find searches what is cached of the rows r for those that have one of the keys of every Sought. There must be at least one.
// Once it has had to index so many rows, it passes over the stretches that would need more.
func (c *Cache) Find(ctx context.Context, key Key, r Range, sought []rows.Sought, mayIndex int) (f Found) {
	size := 0
	for _, s := range c.within(key, r) {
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
			if p := in.piece(i); p.EndRow() > r.First && p.FirstRow < r.End {
				if size += len(p.File) + pieceOverhead; size > maxFoundBytes {
					return f
				}
				p.File = bytes.Clone(p.File) // or a slow client would keep all of an evicted stretch
				f.pieces = append(f.pieces, p)
			}
		}
		if n := len(f.searched); n > 0 && f.searched[n-1].End == in.first {
			f.searched[n-1].End = in.end()
		} else {
			f.searched = append(f.searched, Range{in.first, in.end()})
		}
	}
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
	if only := &sought[0]; only.End != 0 && (in.end() <= only.First || in.first >= only.End) {
		return in, nil, true
	}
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
