package rows

import "github.com/turntable-db/turntable/internal/table"

// appendEntries appends the listed rows of a nested vector, which must be all that are not null: how many entries each
// has, unless it is a struct, and then a block of those if there are any.
func (e *blockEncoder) appendEntries(dst []byte, v *Vector, rows []int32) []byte {
	if v.Type.Repeats() {
		e.integers = e.integers[:0]
		for _, row := range rows {
			e.integers = append(e.integers, int64(v.offsets[row+1]-v.offsets[row]))
		}
		dst = appendIntegers(dst, e.integers)
	}
	if v.inner.Rows == 0 {
		return dst
	}
	if e.inner == nil {
		e.inner = new(blockEncoder)
	}
	for f := range v.inner.Columns {
		if field := &v.inner.Columns[f]; field.Len() > 0 {
			field.padTo(v.inner.Rows)
		}
	}
	return e.inner.appendBlock(dst, &v.inner.Batch)
}

// addEntries adds n values to a nested vector's offsets and entries, unless they have a dataSize of more than most.
func (d *decoder) addEntries(v *Vector, in *input, n, most int) {
	start, limit := v.end(), int64(most/valueSize)
	var counts []int64
	if v.Type.Primitive != table.Struct {
		counts = d.readIntegers(in, n)
	}
	for i := range n {
		count := int64(1)
		if counts != nil {
			count = counts[i]
		}
		if limit -= count; count < 0 || limit < 0 {
			in.fail()
			return
		}
		v.offsets = append(v.offsets, v.end()+uint32(count))
	}
	if v.end() == start {
		return
	}
	if d.inner == nil {
		d.inner = new(decoder)
	}
	from := &d.inner.block
	d.inner.lost = false
	if from.readUpTo(in, most/valueSize) != nil || from.rows != int(v.end()-start) || from.size() > int64(most) ||
		d.inner.appendBlock(&v.inner.Batch, from, nil) != nil {
		in.fail()
	}
	next := 0
	for i := range from.columns {
		f := findField(v.inner.Schema, from.columns[i].id, &next)
		d.lost = d.lost || d.inner.lost || f < 0 || !widens(from.columns[i].typ, v.inner.Schema[f].Type)
	}
	clear(from.columns) // or an idle decoder would keep the file in memory
}
