package rows

import (
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// maxBoundSize keeps long values out of footers and manifests.
const maxBoundSize = 64

// bounds returns the least and the greatest of the listed rows as Parquet's statistics have them,
// or nil if there is no row or one of the two is too long, or any is very long.
func (v *Vector) bounds(rows []int32) (lower, upper []byte) {
	if len(rows) == 0 {
		return nil, nil
	}
	var least, greatest int32
	switch {
	case hasBytes(v.Type):
		least, greatest = rows[0], rows[0]
		for _, row := range rows {
			if b := v.Bytes(int(row)); len(b) > TextPiece {
				return nil, nil
			} else if v.compareBytes(b, v.Bytes(int(least))) < 0 {
				least = row
			} else if v.compareBytes(b, v.Bytes(int(greatest))) > 0 {
				greatest = row
			}
		}
		if max(len(v.Bytes(int(least))), len(v.Bytes(int(greatest)))) > maxBoundSize {
			return nil, nil
		}
	case isFloat(v.Type):
		least, greatest = extremes(v.nums, rows, math.MaxInt64)
	default:
		least, greatest = extremes(v.nums, rows, 0)
	}
	lower, upper = v.appendPlain(nil, []int32{least}), v.appendPlain(nil, []int32{greatest})
	if hasLength(v.Type) {
		return lower[4:], upper[4:]
	}
	return lower, upper
}

// extremes returns the rows with the least and the greatest number. It first flips some bits of
// negative numbers: with all but the sign flipped, the bits of floats are in the floats' order.
func extremes(nums []int64, rows []int32, flip int64) (least, greatest int32) {
	low, high := int64(math.MaxInt64), int64(math.MinInt64)
	for _, row := range rows {
		n := nums[row] ^ nums[row]>>63&flip
		if n <= low {
			low, least = n, row
		}
		if n >= high {
			high, greatest = n, row
		}
	}
	return least, greatest
}

// correctBounds makes the bounds of a column chunk safe for other engines to skip
// rows by. A file's bounds in Iceberg's manifests are taken from these.
func correctBounds(t table.Type, m *format.ColumnMetaData) {
	switch s := &m.Statistics; {
	case t.Primitive == table.UUID:
		// Iceberg's Java library compares UUIDs as signed numbers, Parquet as bytes, so
		// with bounds Spark skips groups that hold a match (apache/iceberg#14216). It does
		// the same by a dictionary, but only if encoding_stats says that every page uses it.
		s.MinValue, s.MaxValue, m.EncodingStats = nil, nil, nil
	case isFloat(t):
		// To a query the two zeros are equal, but Iceberg orders bounds with -0 first. So a
		// bound of zero must cover both, whichever the rows have, as Parquet also requires.
		s.MinValue, s.MaxValue = signZero(s.MinValue, 0x80), signZero(s.MaxValue, 0)
	}
}

// signZero returns a plainly encoded float or double, with the given sign bit if it is a zero.
func signZero(plain []byte, sign byte) []byte {
	last := len(plain) - 1
	if last < 0 || plain[last]&0x7f != 0 || slices.Max(plain[:last]) != 0 {
		return plain
	}
	return append(make([]byte, last, last+1), sign)
}
