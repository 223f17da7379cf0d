package rows

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// minCompressed is the shortest body that zstd is tried on. It takes longer to start on a
// column than the rest of a small write takes in all.
const minCompressed = 2 << 10

// blockEncoder writes the blocks of compact batches, and keeps its memory from one to the next.
type blockEncoder struct {
	body, frame         []byte
	rows, distinct      []int32
	integers, positions []int64
	inner               *blockEncoder // for the entries of a nested column
}

func (e *blockEncoder) appendBlock(dst []byte, b *Batch) []byte {
	columns := 0
	for c := range b.Columns {
		if b.Columns[c].hasValue() {
			columns++
		}
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.Rows)), uint64(columns))
	for c := range b.Columns {
		if v := &b.Columns[c]; v.hasValue() {
			dst = e.appendColumn(dst, b.Schema[c].ID, v)
		}
	}
	return dst
}

func (e *blockEncoder) appendColumn(dst []byte, id table.FieldID, v *Vector) []byte {
	rows := v.appendValued(e.rows[:0])
	e.rows = rows
	body, flags := e.body[:0], byte(0)
	if len(rows) < v.Len() {
		body, flags = append(body, make([]byte, (v.Len()+7)/8)...), hasNulls
		for i, null := range v.nulls {
			if null {
				body[i/8] |= 1 << (i % 8)
			}
		}
	}
	body, encoding := e.appendValues(body, v, rows)
	if e.body = body; len(body) >= minCompressed && encoding != asEntries {
		e.frame = appendCompressed(binary.AppendUvarint(e.frame[:0], uint64(len(body))), body)
		if len(e.frame) < len(body)*7/8 {
			body, flags = e.frame, flags|compressed
		}
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(id)), typeCode(v.Type))
	dst = binary.AppendUvarint(append(dst, encoding|flags), uint64(v.dataSize()))
	return append(grow(binary.AppendUvarint(dst, uint64(len(body))), len(body)), body...)
}

// appendValues appends the listed rows of v in the encoding that suits them.
func (e *blockEncoder) appendValues(dst []byte, v *Vector, rows []int32) (_ []byte, encoding byte) {
	if v.inner != nil {
		return e.appendEntries(dst, v, rows), asEntries
	}
	if !e.toIntegers(v, rows) {
		if !e.findRepeats(v, rows) {
			return e.appendStrings(dst, v, rows), asStrings
		}
		dst = e.appendStrings(binary.AppendUvarint(dst, uint64(len(e.distinct))), v, e.distinct)
		return appendIntegers(dst, e.positions), asDictionary
	}
	if v.Type.Primitive == table.Double {
		if scaled, places, ok := appendScaled(slices.Grow(e.positions[:0], len(rows)), e.integers); ok {
			e.positions = scaled
			return appendIntegers(append(dst, byte(places)), scaled), asScaled
		}
	}
	return appendIntegers(dst, e.integers), asIntegers
}

// toIntegers fills e.integers with the listed rows of v, if they can be stored as integers.
func (e *blockEncoder) toIntegers(v *Vector, rows []int32) bool {
	e.integers = slices.Grow(e.integers[:0], len(rows))[:len(rows)]
	switch {
	case v.Type.Primitive == table.Decimal:
		for i, row := range rows {
			b := v.Bytes(int(row))
			if e.integers[i] = int64(binary.BigEndian.Uint64(b[8:])); int64(binary.BigEndian.Uint64(b)) != e.integers[i]>>63 {
				return false
			}
		}
	case hasBytes(v.Type):
		return false
	case v.Type.Primitive == table.Float:
		for i, row := range rows {
			e.integers[i] = int64(math.Float32bits(float32(v.Float(int(row)))))
		}
	case len(rows) == v.Len():
		copy(e.integers, v.nums)
	default:
		for i, row := range rows {
			e.integers[i] = v.nums[row]
		}
	}
	return true
}
