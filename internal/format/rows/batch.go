// Package rows turns rows from one form into another: from NDJSON or a [Builder] into
// the file of one write (compact.go), from stored files into a [Batch], and from batches into
// NDJSON or, through a [Compactor], into a Parquet data file. It also knows what can be ruled out
// without reading rows: see [Selection]. It does no I/O of its own.
//
// The package reads only the Parquet that it wrote: version 1 data pages,
// plain, dictionary or delta encoding. That is also the dialect that every outside engine reads.
package rows

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Vector is one column's values for a run of rows. Nulls take a place like any value.
type Vector struct {
	Type table.Type

	nulls []bool
	// A type for which hasOffsets is false keeps its values in nums, floats as float64 bits.
	nums []int64
	// The others keep value i in data[offsets[i]:offsets[i+1]].
	data    []byte
	offsets []uint32
	// For a nested type the offsets count these instead: see nested.go.
	inner *entries
}

func hasOffsets(t table.Type) bool { return typesWithOffsets[t.Primitive] }

var typesWithOffsets = func() [256]bool {
	types := typesWithBytes
	types[table.Struct], types[table.List], types[table.Map] = true, true, true
	return types
}()

func hasBytes(t table.Type) bool { return typesWithBytes[t.Primitive] }

// typesWithBytes is a table because it is asked about nearly every value.
var typesWithBytes = [256]bool{table.String: true, table.Binary: true, table.UUID: true, table.Decimal: true, table.JSON: true}

func isSixteenBytes(t table.Type) bool {
	return t.Primitive == table.UUID || t.Primitive == table.Decimal
}

func isFloat(t table.Type) bool { return t.Primitive == table.Float || t.Primitive == table.Double }

func newVector(t table.Type) *Vector {
	v := new(Vector)
	v.reset(t)
	return v
}

// Len returns the number of rows.
func (v *Vector) Len() int { return len(v.nulls) }

// IsNull reports whether row i has no value. The field of a nested value has none beyond its end: see gained.go.
func (v *Vector) IsNull(i int) bool { return i >= len(v.nulls) || v.nulls[i] }

// Int returns a boolean as 0 or 1, an int, a long, a date in days since 1970, or a time
// in microseconds since then.
func (v *Vector) Int(i int) int64 { return v.nums[i] }

// Float returns a float or a double.
func (v *Vector) Float(i int) float64 { return math.Float64frombits(uint64(v.nums[i])) }

// Bytes returns a string, JSON text, a binary, a uuid's 16 bytes, or a decimal's unscaled value as
// 16 bytes of big-endian two's complement. The caller must not change them.
func (v *Vector) Bytes(i int) []byte {
	if v.data == nil { // All values are empty. To a Kafka record, nil is a null.
		return []byte{}
	}
	return v.data[v.offsets[i]:v.offsets[i+1]]
}

func (v *Vector) reset(t table.Type) {
	v.Type, v.nulls, v.nums, v.data = t, v.nulls[:0], v.nums[:0], v.data[:0]
	v.offsets = append(v.offsets[:0], 0)
	if !t.IsNested() {
		v.inner = nil
		return
	}
	if v.inner == nil {
		v.inner = new(entries)
	}
	v.inner.of = Slot{}
	v.inner.reset(t.Fields())
}

// reserve makes room for more rows, with so many bytes in all if the type has bytes.
func (v *Vector) reserve(rows, bytes int) {
	if v.nulls = grow(v.nulls, rows); hasOffsets(v.Type) {
		v.offsets, v.data = grow(v.offsets, rows), grow(v.data, bytes)
	} else {
		v.nums = grow(v.nums, rows)
	}
}

// grow doubles, where append adds a quarter and so allocates five times a row group's size.
func grow[T any](s []T, n int) []T {
	if n <= cap(s)-len(s) {
		return s
	}
	return append(make([]T, 0, max(len(s)+n, 2*len(s))), s...)
}

// addInt has a statement for each append: only then does Go store just the new length, with no write barrier.
func (v *Vector) addInt(n int64) {
	v.nulls = append(v.nulls, false)
	v.nums = append(v.nums, n)
}

func (v *Vector) addFloat(f float64) { v.addInt(int64(math.Float64bits(f))) }

func (v *Vector) addBytes(b []byte) {
	v.data = append(v.data, b...)
	v.nulls = append(v.nulls, false)
	v.offsets = append(v.offsets, uint32(len(v.data)))
}

func (v *Vector) addNull() {
	v.nulls = append(v.nulls, true)
	if hasOffsets(v.Type) {
		v.offsets = append(v.offsets, v.end())
	} else {
		v.nums = append(v.nums, 0)
	}
}

// truncate drops all but the first so many rows.
func (v *Vector) truncate(rows int) {
	rows = min(rows, v.Len())
	v.nulls = v.nulls[:rows]
	if hasBytes(v.Type) {
		v.data, v.offsets = v.data[:v.offsets[rows]], v.offsets[:rows+1]
	} else if v.inner != nil {
		v.offsets = v.offsets[:rows+1]
		v.inner.truncate(int(v.end()))
	} else {
		v.nums = v.nums[:rows]
	}
}

// padTo adds nulls until v has so many rows.
func (v *Vector) padTo(rows int) {
	if n := rows - v.Len(); n > 0 {
		v.reserve(n, 0)
		v.nulls = appendRepeated(v.nulls, true, n)
		if hasOffsets(v.Type) {
			v.offsets = appendRepeated(v.offsets, v.end(), n)
		} else {
			v.nums = append(v.nums, make([]int64, n)...)
		}
	}
}

// appendRepeated copies ever longer stretches, since a sparse table is nearly all nulls. s must have the room.
func appendRepeated[T any](s []T, value T, n int) []T {
	added := s[len(s):][:n]
	added[0] = value
	for done := 1; done < n; done *= 2 {
		copy(added[done:], added[:done])
	}
	return s[:len(s)+n]
}

// addNumbers adds so many rows, and returns their values for the caller to set.
func (v *Vector) addNumbers(rows int) []int64 {
	v.reserve(rows, 0)
	v.nulls = append(v.nulls, make([]bool, rows)...)
	return v.extend(rows)
}

// addSeries adds so many numbers, each a step above the one before.
func (v *Vector) addSeries(first, step int64, rows int) {
	added := v.addNumbers(rows)
	for i := range added {
		added[i] = first + int64(i)*step
	}
}

// extend returns n more of v's numbers, which must have been reserved, for the caller to set.
func (v *Vector) extend(n int) []int64 {
	v.nums = v.nums[:len(v.nums)+n]
	return v.nums[len(v.nums)-n:]
}

// spread moves the values that were added side by side after the first rows to the places that
// v.nulls gives them. Decoders are faster if they need not think of nulls.
func (v *Vector) spread(first int) {
	if hasOffsets(v.Type) {
		from := len(v.offsets) - 1
		v.offsets = v.offsets[:v.Len()+1]
		for i := v.Len() - 1; i >= first; i-- {
			if v.offsets[i+1] = v.offsets[from]; !v.nulls[i] {
				from--
			}
		}
		return
	}
	from := len(v.nums) - 1
	v.nums = v.nums[:v.Len()]
	for i := v.Len() - 1; i >= first; i-- {
		if v.nulls[i] {
			v.nums[i] = 0
		} else {
			v.nums[i], from = v.nums[from], from-1
		}
	}
}

func (v *Vector) hasValue() bool { return slices.Contains(v.nulls, false) }

// appendValued appends the numbers of the rows that are not null.
func (v *Vector) appendValued(rows []int32) []int32 {
	n := len(rows)
	rows = slices.Grow(rows, v.Len())[:n+v.Len()]
	for i, null := range v.nulls {
		if rows[n] = int32(i); !null {
			n++
		}
	}
	return rows[:n]
}

func (v *Vector) addFrom(src *Vector, i int) {
	switch {
	case src.IsNull(i):
		v.addNull()
	case !hasOffsets(v.Type):
		v.addInt(src.nums[i])
	case v.inner == nil:
		v.addBytes(src.Bytes(i))
	default:
		v.addRange(src, i, i+1)
	}
}

// compare orders v's row i against a constant, which is a vector of one row. Neither may be null.
func (v *Vector) compare(i int, constant *Vector) int { return v.compareRows(i, constant, 0) }

// compareRows is compare for row j of any vector of the same type.
func (v *Vector) compareRows(i int, other *Vector, j int) int {
	switch {
	case isFloat(v.Type):
		return cmp.Compare(v.Float(i), other.Float(j))
	case !hasBytes(v.Type):
		return cmp.Compare(v.nums[i], other.nums[j])
	}
	a, b := v.Bytes(i), other.Bytes(j)
	if v.Type.Primitive == table.Decimal && a[0] != b[0] {
		return cmp.Compare(int8(a[0]), int8(b[0]))
	}
	return bytes.Compare(a, b)
}

// Batch is a run of rows, held by column.
type Batch struct {
	Schema  table.Schema
	Rows    int
	Columns []Vector
}

// NewBatch returns an empty batch.
func NewBatch(s table.Schema) *Batch {
	b := new(Batch)
	b.reset(s)
	return b
}

// reset empties b but keeps its memory.
func (b *Batch) reset(s table.Schema) {
	b.Schema, b.Rows = s, 0
	b.Columns = slices.Grow(b.Columns[:0], len(s))[:len(s)]
	for i := range s {
		b.Columns[i].reset(s[i].Type)
	}
}

// truncate drops all but the first so many rows, and what there is of one that is being made.
func (b *Batch) truncate(rows int) {
	b.Rows = rows
	for i := range b.Columns {
		b.Columns[i].truncate(rows)
	}
}

// size is about how much memory the rows take. A column whose vector is empty takes none.
func (b *Batch) size() int {
	n := 0
	for i := range b.Columns {
		if v := &b.Columns[i]; v.Len() > 0 {
			n += b.Rows*valueSize + v.dataSize()
		}
	}
	return n
}

// Slice returns the rows from lo up to hi. It shares b's memory.
func (b *Batch) Slice(lo, hi int) *Batch {
	part := &Batch{Schema: b.Schema, Rows: hi - lo, Columns: slices.Clone(b.Columns)}
	for i := range part.Columns {
		v := &part.Columns[i]
		v.nulls = v.nulls[lo:hi]
		if hasOffsets(v.Type) {
			v.offsets = v.offsets[lo : hi+1]
		} else {
			v.nums = v.nums[lo:hi]
		}
	}
	return part
}
