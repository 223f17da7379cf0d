package load

import (
	"math"
	"strings"

	"github.com/apache/arrow-go/v18/parquet"
)

// DuckDB stores an infinite date or time as the largest number of its type, or as the negative of that. From another
// writer the same number is a real time: in nanoseconds it is pandas's last, in the year 2262.

// mayBeInfinite reports whether a file's column of that table type can hold such values.
func (f *footer) mayBeInfinite(kind string) bool {
	return strings.HasPrefix(f.bare.GetCreatedBy(), "DuckDB") && (kind == "date" || strings.HasPrefix(kind, "timestamp"))
}

// infinity spells a date or a time as DuckDB does, or returns nothing if it is finite.
func infinity(v value) string {
	n, most := v.number, int64(math.MaxInt64)
	if v.stored == parquet.Types.Int32 {
		most = math.MaxInt32
	}
	switch n {
	case most:
		return "infinity"
	case -most:
		return "-infinity"
	}
	return ""
}

// guardInfinity returns how to spell c's values for a table's column of a type. A string keeps an infinity. Any other
// column refuses the row, since its year is out of range, except where copyTo must.
func (c *parquetColumn) guardInfinity(column string, spell func(value) string) func(value) string {
	if !c.mayBeInfinite || column != "string" {
		c.mustBeFinite = c.mayBeInfinite && (column == "" || c.hasNanos != nil)
		return spell
	}
	return func(v value) string {
		if word := infinity(v); word != "" {
			return word
		}
		return spell(v)
	}
}
