package load

import (
	"fmt"
	"math"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// DuckDB stores an infinite date or time as the largest number of its type, or as the negative of that. From another
// writer the same number is a real time: in nanoseconds it is pandas's last, in the year 2262.

// mayBeInfinite reports whether a file's column of that table type can hold such values.
func mayBeInfinite(file *parquet.File, kind string) bool {
	return strings.HasPrefix(file.Metadata().CreatedBy, "DuckDB") && (kind == "date" || strings.HasPrefix(kind, "timestamp"))
}

// infinity spells a date or a time as DuckDB does, or returns nothing if it is finite.
func infinity(v parquet.Value) string {
	n, most := v.Int64(), int64(math.MaxInt64)
	if v.Kind() == parquet.Int32 {
		n, most = int64(v.Int32()), math.MaxInt32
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
// column refuses the row, since its year is out of range, except where checkFinite must.
func (c *parquetColumn) guardInfinity(column string, spell func(parquet.Value) string) func(parquet.Value) string {
	if !c.mayBeInfinite || column != "string" {
		c.mustBeFinite = c.mayBeInfinite && (column == "" || c.hasNanos != nil)
		return spell
	}
	return func(v parquet.Value) string {
		if word := infinity(v); word != "" {
			return word
		}
		return spell(v)
	}
}

// checkFinite refuses an infinity that would be rescued as a far day, or stored as a time in 1677 or 2262.
func (f *parquetFile) checkFinite(row parquet.Row) error {
	for i, v := range row {
		if c := &f.columns[i]; c.mustBeFinite && !v.IsNull() && infinity(v) != "" {
			return fmt.Errorf("row %d: the value of column %q is %s, which no column but a string can keep", f.rows+1, c.name, infinity(v))
		}
	}
	return nil
}
