package rows

import (
	"bytes"

	"github.com/turntable-db/turntable/internal/table"
)

// What it costs to build rows, or to send them in a format that spells nulls out, goes by their values, nulls included.
// A row has as many as its table is wide, and each entry of a list or a map as many as its type is wide.

// Values counts those of b's rows from lo up to hi.
func (b *Batch) Values(lo, hi int) int64 {
	return int64(hi-lo)*int64(b.Schema.Width()) + b.entryValues(lo, hi)
}

// entryValues counts only those in lists and maps.
func (b *Batch) entryValues(lo, hi int) (n int64) {
	for c := range b.Columns {
		v := &b.Columns[c]
		if v.inner == nil || lo >= v.Len() {
			continue
		}
		from, to := int(v.offsets[lo]), int(v.offsets[min(hi, v.Len())])
		if n += v.inner.entryValues(from, to); v.Type.Repeats() {
			n += int64(to-from) * int64(v.Type.Width())
		}
	}
	return n
}

// Fit lowers hi until the rows from lo up to there have at most so many values, or are one row.
func (b *Batch) Fit(lo, hi int, values int64) int {
	for n := b.Values(lo, hi); n > values && hi > lo+1; n = b.Values(lo, hi) {
		hi = lo + max(int(int64(hi-lo)*values/n), 1)
	}
	return hi
}

// HasOutgrown reports whether a row has more values than could be written, because its structs have gained fields since.
func (b *Batch) HasOutgrown(row int) bool { return b.entryValues(row, row+1) > maxRowValues }

// ValuesIn estimates how many values a Builder makes of a text with so many rows. Any "{" may open the widest struct
// that a list or a map has, and stand for all its fields. Other entries take a byte or two of the text for each value.
func ValuesIn(s table.Schema, text []byte, rows int64) int64 {
	values := rows * int64(s.Width())
	if fields := widestRepeatedStruct(s, false); fields > 0 {
		values += int64(bytes.Count(text, []byte("{"))) * int64(fields)
	}
	return values
}

func widestRepeatedStruct(s table.Schema, repeated bool) (fields int) {
	for i := range s {
		t := &s[i].Type
		if !t.IsNested() {
			continue
		}
		if repeated && t.Primitive == table.Struct {
			fields = max(fields, len(t.Fields()))
		}
		fields = max(fields, widestRepeatedStruct(t.Fields(), repeated || t.Repeats()))
	}
	return fields
}
