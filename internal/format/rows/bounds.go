package rows

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// maxBoundSize keeps long values out of footers and manifests.
const maxBoundSize = 64

// setBounds gives a chunk the least and the greatest of some rows of v, if other engines can safely skip
// rows by them. A file's bounds in Iceberg's manifests are taken from these.
func setBounds(m *format.ColumnMetaData, v *Vector, rows []int32) {
	if v.Type.Primitive == table.UUID {
		// Iceberg's Java library compares UUIDs as signed numbers, Parquet as bytes, so
		// with bounds Spark skips groups that hold a match (apache/iceberg#14216). It does
		// the same by a dictionary, but only if encoding_stats says that every page uses it.
		m.EncodingStats = nil
		return
	}
	if len(rows) == 0 || v.hasLong() { // Long values may take long to compare.
		return
	}
	least, greatest := v.extremes(rows)
	if hasBytes(v.Type) && max(len(v.Bytes(least)), len(v.Bytes(greatest))) > maxBoundSize {
		return
	}
	s := &m.Statistics
	if s.MinValue, s.MaxValue = v.bound(least), v.bound(greatest); isFloat(v.Type) {
		// To a query the two zeros are equal, but Iceberg orders bounds with -0 first. So a
		// bound of zero must cover both, whichever the rows have, as Parquet also requires.
		s.MinValue, s.MaxValue = signZero(s.MinValue, 0x80), signZero(s.MaxValue, 0)
	}
}

// bound returns a row's value as Parquet's statistics spell it.
func (v *Vector) bound(row int) []byte {
	plain := v.appendPlain(nil, []int32{int32(row)})
	if kind, _ := storage(v.Type); kind == parquet.ByteArray {
		return plain[4:] // without its length
	}
	return plain
}

// extremes returns which of the listed rows have the least and the greatest value.
func (v *Vector) extremes(rows []int32) (least, greatest int) {
	if hasBytes(v.Type) {
		return v.extremeBytes(rows)
	}
	var negativesFall int64 // The bits of a negative float rise as it falls.
	if isFloat(v.Type) {
		negativesFall = math.MaxInt64
	}
	least, greatest = int(rows[0]), int(rows[0])
	nums, lowest, highest := v.nums, int64(math.MaxInt64), int64(math.MinInt64)
	for _, row := range rows {
		rank := nums[row] ^ nums[row]>>63&negativesFall
		if rank < lowest {
			least, lowest = int(row), rank
		}
		if rank > highest {
			greatest, highest = int(row), rank
		}
	}
	return least, greatest
}

// extremeBytes ranks values by their first bytes, so that few need a full comparison.
func (v *Vector) extremeBytes(rows []int32) (least, greatest int) {
	var signBit uint64
	if v.Type.Primitive == table.Decimal {
		signBit = 1 << 63
	}
	least, greatest = int(rows[0]), int(rows[0])
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for _, r := range rows {
		row := int(r)
		rank := firstEight(v.Bytes(row)) ^ signBit
		if lowest < rank && rank < highest {
			continue
		}
		if rank <= lowest && v.compareRows(row, v, least) <= 0 {
			least, lowest = row, rank
		}
		if rank >= highest && v.compareRows(row, v, greatest) >= 0 {
			greatest, highest = row, rank
		}
	}
	return least, greatest
}

// firstEight reads the start of b as a big-endian number, with zeros for bytes that it lacks.
func firstEight(b []byte) (n uint64) {
	if cap(b) >= 8 {
		return binary.BigEndian.Uint64(b[:8]) &^ (math.MaxUint64 >> (8 * uint(len(b))))
	}
	for i, c := range b {
		n |= uint64(c) << (56 - 8*i)
	}
	return n
}

// signZero returns a plainly encoded float or double, with the given sign bit if it is a zero.
func signZero(plain []byte, sign byte) []byte {
	last := len(plain) - 1
	if last < 0 || plain[last]&0x7f != 0 || slices.Max(plain[:last]) != 0 {
		return plain
	}
	return append(make([]byte, last, last+1), sign)
}
