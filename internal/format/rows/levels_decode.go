package rows

import (
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/rle"
)

// readLevels takes n levels of up to most off the start of a page. If that is 0, the page has none.
func readLevels(dst, body []byte, n int, most byte) (read, rest []byte, err error) {
	if most == 0 {
		return append(dst[:0], make([]byte, n)...), body, nil
	}
	runs, rest, err := cutValue(body)
	if err != nil {
		return dst, nil, err
	}
	encoding := rle.Encoding{BitWidth: bits.Len8(most)}
	if !runsFit(runs, uint64(encoding.BitWidth), n) {
		return dst, nil, malformed("levels beyond their page")
	}
	if dst, err = encoding.DecodeLevels(dst, runs); err != nil || len(dst) < n {
		return dst, nil, malformed("too few levels")
	}
	return dst[:n], rest, nil
}

// readPageLevels adds a page's rows to the vectors that c.opens lists. It leaves in d.levels a 1 for each
// of the leaf's values and a 0 for each of its nulls, and returns the rest of the page.
func (d *decoder) readPageLevels(c *chunk, body []byte) (_ []byte, err error) {
	n := int(d.header.DataPageHeader.V.NumValues)
	if c.most == (levels{0, 1}) && c.around == (levels{}) && len(c.opens) == 0 {
		d.levels, body, err = readLevels(d.levels, body, n, 1)
		return body, err
	}
	if c.most == (levels{}) && len(c.opens) == 0 {
		d.allDefined(n)
		return body, nil
	}
	if d.repetitions, body, err = readLevels(d.repetitions, body, n, c.most.repetition); err != nil {
		return nil, err
	}
	if d.levels, body, err = readLevels(d.levels, body, n, c.most.definition); err != nil {
		return nil, err
	}
	for _, s := range c.opens {
		if !s.addLevels(d.repetitions, d.levels) {
			return nil, malformed("a page that starts within a row")
		}
	}
	kept := d.levels[:0]
	for _, definition := range d.levels {
		if definition == c.most.definition {
			kept = append(kept, 1)
		} else if definition >= c.around.definition {
			kept = append(kept, 0)
		}
	}
	d.levels = kept
	return body, nil
}

// filling is a vector that takes a stored field's values. It gets a row wherever the levels reach around. For a field that
// is read as a column those are zero, so that it is also null where a struct around it is.
type filling struct {
	*Vector
	stored *storedField
	around levels
}

// addLevels adds to a nested vector the values and entries that the levels of one of its leaves show.
func (s filling) addLevels(repetitions, definitions []byte) bool {
	valued, entry := s.stored.valued().definition, s.stored.around.inside(&s.stored.Column)
	nulls, offsets, end := s.nulls, s.offsets, s.end()
	for i, definition := range definitions {
		if definition < s.around.definition || repetitions[i] > entry.repetition {
			continue // It is about something around this vector, or within one of its entries.
		}
		if definition >= entry.definition {
			end++
		}
		switch {
		case repetitions[i] <= s.around.repetition:
			nulls, offsets = append(nulls, definition < valued), append(offsets, end)
		case len(nulls) == s.Len():
			return false
		default:
			offsets[len(offsets)-1] = end
		}
	}
	s.nulls, s.offsets, s.inner.Rows = nulls, offsets, int(end)
	return true
}

// appendColumn appends to v the wanted rows, or all if that is nil, of a column or a struct's field that the file has.
// chunks has the bytes of g.Chunks, or at least of those needed.
func (g *Group) appendColumn(v *Vector, f *storedField, chunks [][]byte, wanted []int32) error {
	if v.inner == nil {
		return g.appendChunk(v, f.first, chunks, wanted)
	}
	// Levels are read by whole pages, so the rows are picked afterwards.
	lo, hi := 0, g.Rows
	if len(wanted) > 0 {
		lo, hi = int(wanted[0])/pageRows*pageRows, min(hi, (int(wanted[len(wanted)-1])/pageRows+1)*pageRows)
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	defer d.trim()
	r := nestedRead{d, g, chunks, lo, hi}
	if wanted == nil || len(wanted) == hi-lo {
		return r.appendRows(v, f)
	}
	d.pageValues.reset(v.Type)
	if err := r.appendRows(&d.pageValues, f); err != nil {
		return err
	}
	for _, row := range wanted {
		v.addFrom(&d.pageValues, int(row)-lo)
	}
	return nil
}

// nestedRead decodes the pages with a group's rows from lo up to hi.
type nestedRead struct {
	*decoder
	group  *Group
	chunks [][]byte
	lo, hi int
}

func (r nestedRead) appendRows(v *Vector, f *storedField) error {
	before := v.Len()
	err := r.fill(filling{Vector: v, stored: f}, nil)
	if err == nil && v.Len() != before+r.hi-r.lo {
		return malformed("column %q has %d values for %d rows", f.Name, v.Len()-before, r.hi-r.lo)
	}
	return err
}

// decodes reports whether one of a nested field's own fields must be read. The first says how many entries there are.
func (g *Group) decodes(of *storedField, position int) bool {
	return position == 0 || g.hasValue(&of.fields[position])
}

// fill leaves it to the first leaf in to to fill the nested vectors that opens lists. A struct gains fields only at its
// end, so the file has the first of the vector's fields, or the other way round.
func (r nestedRead) fill(to filling, opens []filling) error {
	if !to.stored.Type.IsNested() {
		c := r.group.chunk(to.stored.first, r.chunks[to.stored.first])
		c.around, c.opens, c.lo, c.hi = to.around, opens, r.lo, r.hi
		return r.appendChunk(to.Vector, &c, nil)
	}
	if to.Type.Primitive != to.stored.Type.Primitive {
		return malformed("a column of %s where %s belongs", to.stored.Type, to.Type)
	}
	opens = append(slices.Clip(opens), to)
	before := to.inner.Rows
	for i := range min(len(to.inner.Columns), len(to.stored.fields)) {
		v, f := &to.inner.Columns[i], &to.stored.fields[i]
		if !r.group.decodes(to.stored, i) {
			continue
		}
		v.padTo(before)
		if err := r.fill(filling{v, f, f.around}, opens); err != nil {
			return err
		}
		if opens = nil; f.ID != to.inner.Schema[i].ID || v.Len() != to.inner.Rows {
			return malformed("the field %q does not fit the others of %q", f.Name, to.stored.Name)
		}
		v.shedNulls()
	}
	return nil
}
