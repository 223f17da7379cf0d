package rows

import (
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// maxBoundSize keeps long values out of footers and manifests.
const maxBoundSize = 64

// correctBounds makes the library's bounds of a column chunk safe for other engines to skip
// rows by. A file's bounds in Iceberg's manifests are taken from these.
func correctBounds(t table.Type, m *format.ColumnMetaData) {
	switch s := &m.Statistics; {
	case t.Primitive == table.UUID:
		// Iceberg's Java library compares UUIDs as signed numbers, Parquet as bytes, so
		// with bounds Spark skips groups that hold a match (apache/iceberg#14216). It does
		// the same by a dictionary, but only if encoding_stats says that every page uses it.
		s.MinValue, s.MaxValue, m.EncodingStats = nil, nil, nil
	case max(len(s.MinValue), len(s.MaxValue)) > maxBoundSize:
		s.MinValue, s.MaxValue = nil, nil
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
