package rows

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Parquet stores a nested column as its leaves. Each value of a leaf, and each gap where something around it is null or
// empty, has two levels: how much of its path is there (definition), and in which list it starts an entry (repetition).
// The library encodes and decodes them. This file and levels_decode.go only turn offsets into levels and back, which
// Arrow's pqarrow can do too, but for whole chunks and at a higher cost (journal/r5-nested-types.md). Tests compare the two.

// levels is the greatest of each kind at some place in a schema.
type levels struct{ repetition, definition byte }

// of returns the levels of c's values that are not null, if l is those of the entries that c is in.
func (l levels) of(c *table.Column) levels {
	if !c.Required {
		l.definition++
	}
	return l
}

// inside returns the levels of a nested column's own entries.
func (l levels) inside(c *table.Column) levels {
	if l = l.of(c); c.Type.Repeats() {
		l.repetition++
		l.definition++
	}
	return l
}

// step is one vector on the way from a column to a leaf.
type step struct {
	*Vector
	column *table.Column
	around levels
}

// leafPath leads from a column to one of its leaves. A flat column's has one step.
type leafPath []step

func (p leafPath) leaf() *step { return &p[len(p)-1] }

// names returns the path as Parquet spells it.
func (p leafPath) names() (names []string) {
	for _, s := range p {
		switch names = append(names, s.column.Name); s.Type.Primitive {
		case table.List:
			names = append(names, "list")
		case table.Map:
			names = append(names, "key_value")
		default:
		}
	}
	return names
}

// leafPaths returns a path for each chunk of a row group with b's rows.
func (b *Batch) leafPaths() []leafPath {
	paths, columns := make([]leafPath, 0, len(b.Columns)), make(leafPath, len(b.Columns))
	for c := range columns {
		columns[c] = step{Vector: &b.Columns[c], column: &b.Schema[c]}
		paths = columns[c : c+1].appendLeaves(paths)
	}
	return paths
}

func (p leafPath) appendLeaves(paths []leafPath) []leafPath {
	s := p.leaf()
	if s.inner == nil {
		return append(paths, p)
	}
	for f := range s.inner.Columns {
		paths = append(slices.Clip(p), step{&s.inner.Columns[f], &s.inner.Schema[f], s.around.inside(s.column)}).appendLeaves(paths)
	}
	return paths
}

// pageLevels has the two levels of each value and gap in a page, and lists the leaf's rows that hold the values.
type pageLevels struct {
	repetitions, definitions []byte
	rows                     []int32
}

func (l *pageLevels) add(repetition, definition byte) {
	l.repetitions = append(l.repetitions, repetition)
	l.definitions = append(l.definitions, definition)
}

// addLevels adds the leaf's values and gaps within the first step's rows from lo up to hi.
// The first of them has that repetition level.
func (p leafPath) addLevels(to *pageLevels, lo, hi int, repetition byte) {
	s := &p[0]
	valued := s.around.of(s.column)
	for ; lo < hi; repetition = s.around.repetition {
		end := lo + 1
		switch {
		case lo >= s.Len():
			end = hi
			to.addRepeated(hi-lo, repetition, s.around)
		case s.nulls[lo]:
			to.add(repetition, s.around.definition)
		case s.Type.Repeats() && s.offsets[lo] == s.offsets[end]:
			to.add(repetition, valued.definition)
		case s.Type.Repeats():
			p[1:].addLevels(to, int(s.offsets[lo]), int(s.offsets[end]), repetition)
		case len(p) > 1:
			end = s.nextNull(end, hi)
			p[1:].addLevels(to, int(s.offsets[lo]), int(s.offsets[end]), repetition)
		default:
			end = s.nextNull(end, hi)
			to.addRun(lo, end, repetition, valued)
		}
		lo = end
	}
}

// nextNull returns the first null row from lo on, or hi if there is none before that.
func (v *Vector) nextNull(lo, hi int) int {
	hi = min(hi, v.Len())
	if i := slices.Index(v.nulls[lo:hi], true); i >= 0 {
		return lo + i
	}
	return hi
}

// addRepeated adds the same levels n times, but for the first repetition level.
func (l *pageLevels) addRepeated(n int, firstRepetition byte, each levels) {
	l.repetitions = appendRepeated(grow(l.repetitions, n), each.repetition, n)
	l.repetitions[len(l.repetitions)-n] = firstRepetition
	l.definitions = appendRepeated(grow(l.definitions, n), each.definition, n)
}

// addRun adds rows of a leaf that are not null.
func (l *pageLevels) addRun(lo, hi int, firstRepetition byte, valued levels) {
	n := hi - lo
	l.addRepeated(n, firstRepetition, valued)
	l.rows = grow(l.rows, n)[:len(l.rows)+n]
	for i, added := 0, l.rows[len(l.rows)-n:]; i < len(added); i++ {
		added[i] = int32(lo + i)
	}
}
