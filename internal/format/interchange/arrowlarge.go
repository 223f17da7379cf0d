package interchange

import (
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/turntable-db/turntable/internal/format/rows"
)

// Arrow gives a null as much room as a value, and a row can't be split. One whose structs have gained fields may stand
// for gigabytes of nulls. So a large row is built by itself, and its fields that have no value share one buffer of zeros.

// largeRowValues is the number of values above which a row is large.
const largeRowValues = 64 << 10

// largeRow builds the arrays of one row. They are in Go's memory, and need no release.
type largeRow struct{ zeros []byte }

// absent stands for a field's row where the struct around it is null.
const absent = -1

// largeRecord returns the one row of b.
func largeRecord(schema *arrow.Schema, b *rows.Batch) arrow.RecordBatch {
	var row largeRow
	columns := make([]arrow.Array, len(b.Columns))
	for c := range columns {
		columns[c] = array.MakeFromData(row.array(schema.Field(c).Type, &b.Columns[c], []int32{0}))
	}
	return array.NewRecordBatch(schema, columns, 1)
}

// array returns the listed rows of v.
func (r *largeRow) array(t arrow.DataType, v *rows.Vector, listed []int32) arrow.ArrayData {
	hasValue := func(i int32) bool { return i != absent && !v.IsNull(int(i)) }
	if v.Len() == 0 || !slices.ContainsFunc(listed, hasValue) {
		return r.nulls(t, len(listed))
	}
	if !v.Type.IsNested() {
		to := array.NewBuilder(memory.DefaultAllocator, t)
		to.Reserve(len(listed))
		for _, i := range listed {
			if i == absent {
				to.AppendNull()
			} else {
				appendValue(to, v, int(i))
			}
		}
		return to.NewArray().Data()
	}
	var (
		entries *rows.Batch
		inner   []int32
	)
	valid, offsets, nulls := make([]byte, bitutil.BytesForBits(int64(len(listed)))), make([]int32, 1, len(listed)+1), len(listed)
	for n, i := range listed {
		if hasValue(i) {
			var lo, hi int
			for entries, lo, hi = v.Entries(int(i)); lo < hi; lo++ {
				inner = append(inner, int32(lo))
			}
			bitutil.SetBit(valid, n)
			nulls--
		} else if !v.Type.Repeats() {
			inner = append(inner, absent)
		}
		offsets = append(offsets, int32(len(inner)))
	}
	var children []arrow.ArrayData
	for f, field := range arrowFields(v.Type.Fields()) {
		children = append(children, r.array(field.Type, &entries.Columns[f], inner))
	}
	buffers := []*memory.Buffer{memory.NewBufferBytes(valid)}
	if v.Type.Repeats() {
		buffers = append(buffers, memory.NewBufferBytes(arrow.Int32Traits.CastToBytes(offsets)))
	}
	if m, isMap := t.(*arrow.MapType); isMap {
		children = []arrow.ArrayData{array.NewData(m.Elem(), len(inner), []*memory.Buffer{nil}, children, 0, 0)}
	}
	return array.NewData(t, len(listed), buffers, children, nulls, 0)
}

// nulls is like array.MakeArrayOfNull, which allocates anew for each array.
func (r *largeRow) nulls(t arrow.DataType, n int) arrow.ArrayData {
	const offsetBits = 32
	buffers := []*memory.Buffer{r.zeroBits(n)}
	var children []arrow.ArrayData
	switch t := t.(type) {
	case *arrow.StructType:
		for _, f := range t.Fields() {
			children = append(children, r.nulls(f.Type, n))
		}
	case arrow.ListLikeType:
		buffers, children = append(buffers, r.zeroBits((n+1)*offsetBits)), append(children, r.nulls(t.Elem(), 0))
	case arrow.FixedWidthDataType:
		buffers = append(buffers, r.zeroBits(n*t.BitWidth()))
	default: // a string or a binary
		buffers = append(buffers, r.zeroBits((n+1)*offsetBits), r.zeroBits(0))
	}
	return array.NewData(t, n, buffers, children, n, 0)
}

func (r *largeRow) zeroBits(n int) *memory.Buffer {
	size := int(bitutil.BytesForBits(int64(n)))
	if size > len(r.zeros) {
		const padding = 64 // Arrow points a whole value at a buffer's start, even if the array is empty.
		r.zeros = make([]byte, max(size, 2*len(r.zeros), padding))
	}
	return memory.NewBufferBytes(r.zeros[:size])
}
