package rows

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Selection is a read's conditions and columns. It tells which bytes the read can do
// without, and picks its rows out of the rest. It is safe for concurrent use.
//
// The batches that it makes have one column more than Schema: the row's version comes last.
type Selection struct {
	source     table.Schema // the table's columns and table.VersionColumn
	conditions []condition
	columns    []int // of source
	output     table.Schema
}

// maxConditions bounds what one read fetches of each file's index.
const maxConditions = 64

// NewSelection takes conditions as COLUMN.OP.VALUE, which must all hold. No columns means
// all of s. Both may name table.VersionColumn. Errors are table.ErrInvalid.
func NewSelection(s table.Schema, where, columns []string) (*Selection, error) {
	if len(where) > maxConditions {
		return nil, table.Invalidf("a read may have %d conditions, not %d", maxConditions, len(where))
	}
	sel := &Selection{source: WithVersion(s)}
	for _, text := range where {
		c, err := parseCondition(sel.source, text)
		if err != nil {
			return nil, err
		}
		sel.conditions = append(sel.conditions, c)
	}
	for _, name := range columns {
		c := sel.source.Index(name)
		if c < 0 {
			return nil, UnknownColumn(name)
		}
		if slices.Contains(sel.columns, c) {
			return nil, table.Invalidf("column %q is asked for twice", name)
		}
		sel.columns = append(sel.columns, c)
	}
	if len(columns) == 0 {
		for c := range s {
			sel.columns = append(sel.columns, c)
		}
	}
	sel.columns = append(sel.columns, len(s))
	for _, c := range sel.columns {
		sel.output = append(sel.output, sel.source[c])
	}
	return sel, nil
}

// Schema returns the columns that were asked for.
func (s *Selection) Schema() table.Schema { return slices.Clip(s.output[:len(s.output)-1]) }

// NeedsWrite is false only if no row of a write's file can match.
func (s *Selection) NeedsWrite(f *table.File) bool {
	return !slices.ContainsFunc(s.conditions, func(c condition) bool {
		return c.keyed && !filterMayHold(f.Filter, c.column, c.key)
	})
}

// NeedsFile is false only if no row of a merged file can match.
func (s *Selection) NeedsFile(f *table.MergedFile) bool {
	return !slices.ContainsFunc(s.conditions, func(c condition) bool {
		column := s.source[c.column]
		return column.Name != table.VersionColumn &&
			(c.column >= len(f.Columns) || !c.mayHold(column.Type, f.Columns[c.column], f.Rows))
	})
}

// Stripes returns the parts of a merged file's index that NeedsGroup must be given.
func (s *Selection) Stripes(f *table.MergedFile) (stripes []table.Extent) {
	for _, c := range s.conditions {
		if c.keyed {
			stripes = append(stripes, stripeOf(f, place(c.key, f.Stripes)))
		}
	}
	return stripes
}

// NeedsGroup is false only if no row of g can match.
func (s *Selection) NeedsGroup(g *Group, stripes [][]byte) bool {
	for _, c := range s.conditions {
		if c.keyed {
			if !g.mayHold(c.key, stripes[0]) {
				return false
			}
			stripes = stripes[1:]
		}
		t, i := s.source[c.column].Type, g.chunkOf(s.source, c.column)
		if i < 0 || !c.mayHold(t, statsOf(t, &g.chunkMeta(i).Statistics), int64(g.Rows)) {
			return false
		}
	}
	return true
}

// Chunks returns g.Chunks, with those that FromGroup does not need left zero.
func (s *Selection) Chunks(g *Group) []table.Extent {
	chunks := make([]table.Extent, len(g.Chunks))
	need := func(column int) {
		if i := g.chunkOf(s.source, column); i >= 0 {
			chunks[i] = g.Chunks[i]
		}
	}
	for _, c := range s.columns {
		need(c)
	}
	for _, c := range s.conditions {
		need(c.column)
	}
	return chunks
}

// Reader returns a Reader of the rows in the versions above after, up to through.
func (s *Selection) Reader(after, through uint64) *Reader {
	return &Reader{Selection: s, after: after, through: through, in: NewBatch(s.source), out: NewBatch(s.output)}
}

// Reader decodes what a Selection picks. Each batch is valid until the next is made.
type Reader struct {
	*Selection
	after, through uint64
	in, out        *Batch
	tested         Vector
	wanted         []int32 // rows of a group
}

// FromGroup passes on the matching rows of g, given the bytes of Chunks(g). It goes a page's
// rows at a time, so that a slow client holds up little memory.
func (r *Reader) FromGroup(g *Group, chunks [][]byte, each func(*Batch) error) error {
	conditions := slices.Concat(r.conditions, r.versionConditions(g))
	for lo := 0; lo < g.Rows; lo += pageRows {
		r.wanted = r.wanted[:0]
		for row := lo; row < min(lo+pageRows, g.Rows); row++ {
			r.wanted = append(r.wanted, int32(row))
		}
		if err := r.pickWanted(g, chunks, conditions); err != nil {
			return err
		}
		if err := each(r.out); err != nil {
			return err
		}
	}
	return nil
}

// pickWanted fills r.out with the wanted rows that match. Each condition is tested only on
// the rows that are left, and once none is, nothing more is decoded.
func (r *Reader) pickWanted(g *Group, chunks [][]byte, conditions []condition) error {
	r.out.reset(r.output)
	for _, c := range conditions {
		r.tested.reset(r.source[c.column].Type)
		if err := g.appendColumn(&r.tested, r.source, c.column, chunks, r.wanted); err != nil {
			return err
		}
		kept := r.wanted[:0]
		for i, row := range r.wanted {
			if c.holds(&r.tested, i) {
				kept = append(kept, row)
			}
		}
		if r.wanted = kept; len(kept) == 0 {
			return nil
		}
	}
	for i, c := range r.columns {
		if err := g.appendColumn(&r.out.Columns[i], r.source, c, chunks, r.wanted); err != nil {
			return err
		}
	}
	r.out.Rows = len(r.wanted)
	return nil
}

// versionConditions returns what it takes to leave out g's rows of other versions.
func (r *Reader) versionConditions(g *Group) (conditions []condition) {
	add := func(op operator, version uint64) {
		c := condition{column: len(r.source) - 1, op: op, value: newVector(table.Type{Primitive: table.Long})}
		c.value.addInt(int64(version))
		conditions = append(conditions, c)
	}
	if g.First <= r.after {
		add(greater, r.after)
	}
	if g.Last > r.through {
		add(less|equal, r.through)
	}
	return conditions
}

// FromFiles passes on the matching rows of some writes' files, in batches of a bounded size.
func (r *Reader) FromFiles(versions []uint64, files [][]byte, each func(*Batch) error) error {
	r.out.reset(r.output)
	pick := func(int) error {
		r.pickMatching()
		if r.out.size() < smallFile {
			return nil
		}
		defer r.out.reset(r.output)
		return each(r.out)
	}
	for i, file := range files {
		if err := r.in.appendFile(file, versions[i], pick); err != nil {
			return err
		}
	}
	return each(r.out)
}

// pickMatching empties r.in, and keeps its matching rows in r.out.
func (r *Reader) pickMatching() {
	for row := range r.in.Rows {
		if slices.ContainsFunc(r.conditions, func(c condition) bool { return !c.holds(&r.in.Columns[c.column], row) }) {
			continue
		}
		for i, c := range r.columns {
			r.out.Columns[i].addFrom(&r.in.Columns[c], row)
		}
		r.out.Rows++
	}
	r.in.reset(r.source)
}
