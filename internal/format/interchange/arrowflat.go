package interchange

import (
	"encoding/binary"
	"math"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// arrowColumn gathers one column of a record batch.
type arrowColumn interface {
	// add takes the first n rows of v, and returns roughly how many bytes that added.
	add(v *rows.Vector, n int) int
	// take returns what has been added since the last take. It is valid until the next add.
	take() arrow.Array
}

func newArrowColumn(t table.Type) arrowColumn {
	if t.IsNested() {
		return builtColumn{array.NewBuilder(memory.DefaultAllocator, arrowType(t))}
	}
	return &flatColumn{kind: arrowType(t)}
}

type builtColumn struct{ array.Builder }

func (c builtColumn) add(v *rows.Vector, n int) (size int) {
	for i := range n {
		size += appendValue(c.Builder, v, i)
	}
	return size
}

func (c builtColumn) take() arrow.Array { return c.NewArray() }

// flatColumn lays out a column that is not nested, in buffers that it uses again.
// Arrow's builders take as long as decoding the rows does, since they grow new buffers for each batch, a value at a time.
type flatColumn struct {
	kind          arrow.DataType
	length, nulls int
	valid, data   []byte
	offsets       []int32
}

func (c *flatColumn) add(v *rows.Vector, n int) int {
	first, before := c.length, len(c.data)
	c.length += n
	c.valid = withBits(c.valid, c.length)
	for i := range n {
		if v.IsNull(i) {
			c.nulls++
		} else {
			bitutil.SetBit(c.valid, first+i)
		}
	}
	if fixed, ok := c.kind.(arrow.FixedWidthDataType); ok {
		c.data = withBits(c.data, c.length*fixed.BitWidth())
		c.put(v, first, n)
		return len(c.data) - before
	}
	if first == 0 {
		c.offsets = append(c.offsets, 0)
	}
	for i := range n {
		if !v.IsNull(i) {
			c.data = append(c.data, v.Bytes(i)...)
		}
		c.offsets = append(c.offsets, int32(len(c.data)))
	}
	return len(c.data) - before + n*arrow.Int32SizeBytes
}

// put stores values of a fixed width, from a position on.
func (c *flatColumn) put(v *rows.Vector, first, n int) {
	kind, order := c.kind.ID(), binary.LittleEndian
	for i := range n {
		if v.IsNull(i) {
			continue
		}
		switch at := first + i; kind { //nolint:exhaustive // the others have 64 bits
		case arrow.BOOL:
			bitutil.SetBitTo(c.data, at, v.Int(i) != 0)
		case arrow.INT32, arrow.DATE32:
			order.PutUint32(c.data[4*at:], uint32(v.Int(i)))
		case arrow.FLOAT32:
			order.PutUint32(c.data[4*at:], math.Float32bits(float32(v.Float(i))))
		case arrow.FLOAT64:
			order.PutUint64(c.data[8*at:], math.Float64bits(v.Float(i)))
		case arrow.DECIMAL128:
			order.PutUint64(c.data[16*at:], binary.BigEndian.Uint64(v.Bytes(i)[8:]))
			order.PutUint64(c.data[16*at+8:], binary.BigEndian.Uint64(v.Bytes(i)))
		case arrow.FIXED_SIZE_BINARY:
			copy(c.data[16*at:], v.Bytes(i))
		default:
			order.PutUint64(c.data[8*at:], uint64(v.Int(i)))
		}
	}
}

// withBits pads b with zeros until it has room for so many bits.
func withBits(b []byte, bits int) []byte {
	return append(b, make([]byte, int(bitutil.BytesForBits(int64(bits)))-len(b))...)
}

func (c *flatColumn) take() arrow.Array {
	buffers := []*memory.Buffer{memory.NewBufferBytes(c.valid)}
	if len(c.offsets) > 0 {
		buffers = append(buffers, memory.NewBufferBytes(arrow.Int32Traits.CastToBytes(c.offsets)))
	}
	made := array.MakeFromData(array.NewData(c.kind, c.length, append(buffers, memory.NewBufferBytes(c.data)), nil, c.nulls, 0))
	if cap(c.data) > 4*len(c.data) { // One long value must not be paid for until the read ends.
		c.data = nil
	}
	*c = flatColumn{kind: c.kind, valid: c.valid[:0], data: c.data[:0], offsets: c.offsets[:0]}
	return made
}
