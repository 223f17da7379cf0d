package rows

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A sorted copy has the rows of one data file in another order: see table.DataFile.Sorted. Its ids do not rise with
// its rows' positions. So its footer has its notes under a key of its own, and whatever takes it for a data file fails.
const sortedNotesKey = "turntable.sorted-groups.v1"

const (
	// An engine makes a request for each row group that it can't skip, and gives each group to one thread.
	// So a copy gets minSortedGroups groups, until those have engineGroupRows rows. They grow further only to keep the footer small.
	engineGroupRows                  = 16 * pageRows
	minSortedGroups, maxSortedGroups = 8, 256
	// A group may take sortedGroupGrowth times the memory of one that is made for lookups.
	sortedGroupGrowth = 6
	// yieldEvery is how many rows are compared or moved between two calls of Compactor.Yield.
	yieldEvery = 1024
)

// Sorter writes the sorted copy of a data file. It sorts each row group as it comes, and merges those that it holds.
// If they outgrow its memory it merges early, and the copy then consists of several sorted runs.
type Sorter struct {
	out    *Compactor
	order  table.SortOrder
	memory int

	groups     sortedGroups
	valued     []int // the columns in which any of groups has a value
	rows, size int   // of groups
}

// NewSorter writes through a new Compactor, and holds about so many bytes of decoded rows.
func NewSorter(out *Compactor, order table.SortOrder, memory int) *Sorter {
	out.sorted = true
	return &Sorter{out: out, order: order, memory: memory}
}

// sortedGroup is a decoded row group.
type sortedGroup struct {
	*Batch
	keys []*Vector // one for each term of the order
	left []int32   // its rows that are yet to be written, in order
}

// AddGroup adds a row group, given the bytes of g.Chunks.
func (s *Sorter) AddGroup(g *Group, chunks [][]byte) error {
	m := s.out
	if err := m.placeGroup(g); err != nil {
		return err
	}
	if !s.takes(g) {
		if err := s.merge(); err != nil {
			return err
		}
	}
	b, err := s.decode(g, chunks)
	if err != nil {
		return err
	}
	var keys []*Vector
	for _, term := range s.order {
		c := m.out.schema.Field(term.Field)
		if c < 0 {
			return errors.New("the schema lacks a column of the sort order")
		}
		keys = append(keys, sortKey(&b.Columns[c], term.Transform, g.Rows))
	}
	s.hold(b, keys)
	return nil
}

// decode takes a group that has just been placed.
func (s *Sorter) decode(g *Group, chunks [][]byte) (*Batch, error) {
	m := s.out
	b := NewBatch(m.out.schema)
	b.Rows = g.Rows
	for _, c := range m.incoming {
		m.Yield()
		if err := g.appendColumn(&b.Columns[c], g.footer.field(m.out.schema[c].ID), chunks, nil); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// hold adds rows of that group to the run.
func (s *Sorter) hold(b *Batch, keys []*Vector) {
	added := &sortedGroup{Batch: b, keys: keys, left: make([]int32, b.Rows)}
	added.sort(s.out.Yield)
	s.groups, s.valued = append(s.groups, added), s.withIncoming()
	s.rows, s.size = s.rows+b.Rows, s.size+added.held()+b.Rows*valueSize*len(keys)
}

func (s *Sorter) withIncoming() []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.valued, s.out.incoming))))
}

// takes reports whether g, which has just been placed, may join the run. In a sparse table, rows with
// different columns would fill each other up with nulls, so those are kept apart as a Compactor does.
func (s *Sorter) takes(g *Group) bool {
	size := s.size + g.Size
	return size <= s.memory && (s.rows+g.Rows)*len(s.withIncoming())*valueSize <= 2*size
}

// sortKey returns what the rows of a column are compared by. The column is empty if it has only nulls.
func sortKey(v *Vector, transform string, rows int) *Vector {
	if v.Len() == 0 {
		nulls := newVector(v.Type)
		nulls.padTo(rows)
		return nulls
	}
	if transform == "" {
		return v
	}
	key := &Vector{Type: v.Type, nulls: v.nulls, nums: make([]int64, rows)}
	for i, n := range v.nums {
		at := time.UnixMicro(n).UTC()
		if v.Type.Primitive == table.Date {
			at = time.Unix(0, 0).UTC().AddDate(0, 0, int(n))
		}
		switch transform {
		case "hour":
			key.nums[i] = at.Truncate(time.Hour).Unix()
		case "day":
			key.nums[i] = at.Truncate(24 * time.Hour).Unix()
		default:
			key.nums[i] = 12*int64(at.Year()) + int64(at.Month())
		}
	}
	return key
}

// compareKeys orders row i of a against row j of b, by as many terms as a has.
func compareKeys(a []*Vector, i int32, b []*Vector, j int32) int {
	for term, key := range a {
		switch other := b[term]; {
		case key.nulls[i] && other.nulls[j]:
		case key.nulls[i]:
			return -1
		case other.nulls[j]:
			return 1
		default:
			if order := key.compareRows(int(i), other, int(j)); order != 0 {
				return order
			}
		}
	}
	return 0
}

// sort leaves equal rows in the order of landing.
func (g *sortedGroup) sort(yield func()) {
	for i := range g.left {
		g.left[i] = int32(i)
	}
	compared := 0
	slices.SortFunc(g.left, func(i, j int32) int {
		if compared++; compared%yieldEvery == 0 {
			yield()
		}
		return cmp.Or(compareKeys(g.keys, i, g.keys, j), int(i-j))
	})
}

// sortedGroups is a heap, with the group that has the next row on top.
type sortedGroups []*sortedGroup

func (h *sortedGroups) Len() int      { return len(*h) }
func (h *sortedGroups) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *sortedGroups) Push(g any)    { *h = append(*h, g.(*sortedGroup)) }

func (h *sortedGroups) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

func (h *sortedGroups) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	ids := len(a.Columns) - 1
	return cmp.Or(compareKeys(a.keys, a.left[0], b.keys, b.left[0]), cmp.Compare(a.Columns[ids].Int(0), b.Columns[ids].Int(0))) < 0
}

// stretch counts the rows that agree with the next one in the order's first term.
func (h *sortedGroups) stretch() (rows int) {
	first, next := (*h)[0].keys[:1], (*h)[0].left[0]
	for _, g := range *h {
		if differs := func(i int) bool { return compareKeys(first, next, g.keys, g.left[i]) != 0 }; !differs(0) {
			rows += sort.Search(len(g.left), differs)
		}
	}
	return rows
}

// merge writes the groups that s holds as one run.
//
// A long stretch of one value of the first term gets row groups of its own. With ["day(at)", "depot"], a group that
// had the end of one day and the start of the next would span all depots, and no query for a depot could skip it.
func (s *Sorter) merge() error {
	total := int(s.out.expected)
	groupRows := min(max(total/minSortedGroups, pageRows), max(engineGroupRows, total/maxSortedGroups))
	heap.Init(&s.groups)
	for len(s.groups) > 0 {
		var err error
		if rows := s.groups.stretch(); rows < groupRows/4 {
			err = s.write(rows, groupRows)
		} else if err = s.out.flush(); err == nil {
			groups := (rows + groupRows - 1) / groupRows
			err = cmp.Or(s.write(rows, (rows+groups-1)/groups), s.out.flush())
		}
		if err != nil {
			return err
		}
	}
	return s.endRun()
}

func (s *Sorter) endRun() error {
	s.valued, s.rows, s.size = nil, 0, 0
	return s.out.flush()
}

// write moves the next so many rows to the output, and ends a row group whenever it has groupRows.
func (s *Sorter) write(rows, groupRows int) error {
	pending, full := s.out.pending, s.out.full(len(s.valued))
	if s.out.sorted {
		full *= sortedGroupGrowth
	}
	for range rows {
		g := s.groups[0]
		for _, c := range s.valued {
			if from := &g.Columns[c]; from.Len() > 0 {
				pending.Columns[c].addFrom(from, int(g.left[0]))
			} else {
				pending.Columns[c].addNull()
			}
		}
		if g.left = g.left[1:]; len(g.left) > 0 {
			heap.Fix(&s.groups, 0)
		} else {
			heap.Pop(&s.groups)
		}
		if pending.Rows++; pending.Rows%yieldEvery == 0 {
			s.out.Yield()
		}
		if pending.Rows >= groupRows || pending.size() >= full {
			if err := s.out.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close is that of the Compactor.
func (s *Sorter) Close() (table.DataFile, error) {
	if err := s.merge(); err != nil {
		return table.DataFile{}, err
	}
	f, err := s.out.Close()
	f.SortedBy = s.order.String()
	return f, err
}

// SortedGroup is a row group of a sorted copy. It is no Group, so that it can't be given to a Reader.
type SortedGroup struct{ group Group }

// SortedGroupsOf is GroupsOf for a sorted copy.
func SortedGroupsOf(size int64, get func(offset, length int64) ([]byte, error)) (groups []SortedGroup, _ error) {
	footer, _, err := findFooter(size, sortedNotesKey, get)
	if err != nil {
		return nil, err
	}
	for _, g := range footer.Groups {
		groups = append(groups, SortedGroup{g})
	}
	return groups, nil
}

// Chunks returns all of the group's bytes.
func (g *SortedGroup) Chunks() []table.Extent { return g.group.Chunks }

// IDChunk returns the bytes that IDs must be given.
func (g *SortedGroup) IDChunk() table.Extent { return g.group.IDChunk() }

// IDs returns the id of the row at each of the group's positions.
func (g *SortedGroup) IDs(pages []byte) ([]table.RowID, error) {
	column := newVector(lineage[1].Type)
	if err := g.group.appendPages(column, g.group.idChunk(), pages, nil); err != nil {
		return nil, err
	}
	ids := make([]table.RowID, len(column.nums))
	for i, id := range column.nums {
		ids[i] = table.RowID(id)
	}
	return ids, nil
}
