package rows

import "github.com/turntable-db/turntable/internal/table"

// A nested Vector keeps the entries of all its values as the rows of a Batch, with a column for each of the type's
// fields, and its offsets say which entries each value has. A null has none, and a struct that is not null has one.
// So the fields are ordinary vectors, and are checked, encoded and spelt by the code for columns.
// But a field that was read from the store may end early: see gained.go.

// entries is that Batch.
type entries struct {
	Batch
	of Slot // the value to which a Builder is adding entries
}

// Entries returns a nested vector's row i, which is the rows of a batch from lo up to hi.
func (v *Vector) Entries(i int) (all *Batch, lo, hi int) {
	return &v.inner.Batch, int(v.offsets[i]), int(v.offsets[i+1])
}

// end is the offset at which the next value will start.
func (v *Vector) end() uint32 { return v.offsets[len(v.offsets)-1] }

// addNested adds a value with the entries that no value has yet.
func (v *Vector) addNested() {
	v.nulls = append(v.nulls, false)
	v.offsets = append(v.offsets, uint32(v.inner.Rows))
}

// addRange adds src's rows from lo up to hi.
func (v *Vector) addRange(src *Vector, lo, hi int) {
	v.nulls = append(v.nulls, src.nulls[lo:hi]...)
	if !hasOffsets(v.Type) {
		v.nums = append(v.nums, src.nums[lo:hi]...)
		return
	}
	from, to, start := src.offsets[lo], src.offsets[hi], v.end()
	for _, end := range src.offsets[lo+1 : hi+1] {
		v.offsets = append(v.offsets, start+end-from)
	}
	if v.inner == nil {
		v.data = append(v.data, src.data[from:to]...)
	} else if from < to {
		for f := range v.inner.Columns {
			if field := &src.inner.Columns[f]; int(from) < field.Len() {
				v.inner.Columns[f].padTo(v.inner.Rows)
				v.inner.Columns[f].addRange(field, int(from), min(int(to), field.Len()))
			}
		}
		v.inner.Rows += int(to - from)
	}
}

// dataSize is what v takes beyond valueSize for each row. A nested value is charged for all its fields even
// if it is null or empty, since Parquet has levels for them.
func (v *Vector) dataSize() int {
	if v.inner == nil {
		return len(v.data)
	}
	return v.nestedSize(len(v.nulls))
}

// nestedSize charges so many values, and each entry of a list or map, for their fields.
func (v *Vector) nestedSize(values int) int {
	if v.Type.Repeats() {
		values += v.inner.Rows
	}
	n := values * v.Type.Width() * valueSize
	for f := range v.inner.Columns {
		if field := &v.inner.Columns[f]; field.inner == nil {
			n += len(field.data)
		} else {
			n += field.nestedSize(0)
		}
	}
	return n
}

// pathTo returns the positions that lead through s to a column or field, or nil if there is none with that id.
func pathTo(s table.Schema, id table.FieldID) []int {
	for i, c := range s {
		if c.ID == id {
			return []int{i}
		}
		if rest := pathTo(c.Type.Fields(), id); rest != nil {
			return append([]int{i}, rest...)
		}
	}
	return nil
}

// addField adds, for each of a struct's rows, the value that a path of positions leads to.
func (v *Vector) addField(of *Vector, path []int) {
	for row := range of.Len() {
		from := of
		for i := 0; i < len(path) && !from.IsNull(row); i++ {
			from, row = &from.inner.Columns[path[i]], int(from.offsets[row])
		}
		v.addFrom(from, row)
	}
}
