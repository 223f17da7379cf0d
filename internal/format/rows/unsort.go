package rows

import (
	"cmp"
	"container/heap"
	"math"

	"github.com/turntable-db/turntable/internal/table"
)

// Unsort makes a data file again from the groups of its sorted copy, through a new Compactor. Any group may have any id, and they may
// not all fit in so many bytes of memory. So it may read them several times, and keeps only one range of ids in each pass.
func Unsort(out *Compactor, groups []SortedGroup, memory int, fetch func([]table.Extent) ([][]byte, error)) (table.DataFile, error) {
	s, size, first, end := &Sorter{out: out}, 0, table.RowID(math.MaxInt64), table.RowID(0)
	for _, g := range groups {
		size, first, end = size+g.group.Size, min(first, g.group.FirstRow), max(end, g.group.EndRow)
	}
	for step := (end-first)/table.RowID(size/memory+1) + 1; first < end; first += step {
		for i := range groups {
			chunks, err := fetch(groups[i].Chunks())
			if err == nil {
				err = s.addWithin(&groups[i], chunks, first, first+step)
			}
			if err != nil {
				return table.DataFile{}, err
			}
		}
		heap.Init(&s.groups)
		if err := cmp.Or(s.write(s.rows, math.MaxInt), s.endRun()); err != nil {
			return table.DataFile{}, err
		}
	}
	return out.Close()
}

// addWithin adds those rows of a group whose ids are from first to end-1, to be ordered by their ids.
func (s *Sorter) addWithin(g *SortedGroup, chunks [][]byte, first, end table.RowID) error {
	if err := s.out.placeGroup(&g.group); err != nil {
		return err
	}
	all, err := s.decode(&g.group, chunks)
	if err != nil {
		return err
	}
	kept, ids := NewBatch(all.Schema), len(all.Columns)-1
	for i, id := range all.Columns[ids].nums {
		if table.RowID(id) < first || table.RowID(id) >= end {
			continue
		}
		for _, c := range s.out.incoming {
			kept.Columns[c].addFrom(&all.Columns[c], i)
		}
		kept.Rows++
	}
	if kept.Rows > 0 {
		s.hold(kept, []*Vector{&kept.Columns[ids]})
	}
	return nil
}
