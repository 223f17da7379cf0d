package rows

import (
	"math"
	"slices"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// Input that comes by column, as Arrow does, can give a Builder a run of rows one column after another. That only
// takes what would also be taken a row at a time, and makes the same file. Whatever it turns down must be given
// again in that way, which finds the error if there is one.

// runValues keeps a run short beside a block, whose last run is turned down.
const runValues = 2048

// RunRows returns how many rows a run should have.
func (b *Builder) RunRows() int { return runValues/int(b.width+1) + 1 }

// AddRun calls fill, which gives each of some columns so many values with Ints, Floats or Strings, and reports whether those
// were taken. The other columns are null. If AddRun returns false it has added nothing. No row may be under way.
func (b *Builder) AddRun(rows int, fill func() bool) bool {
	batch, taken, data := &b.batch, b.kafka == nil && fill() && b.runIsPlain(), 0
	if taken && b.filled != nil {
		b.addFilled(rows)
	}
	end := batch.Rows + rows
	for i := 0; taken && i < len(batch.Columns); i++ {
		v := &batch.Columns[i]
		v.padTo(end)
		taken = v.Len() == end && (!batch.Schema[i].Required || !slices.Contains(v.nulls[batch.Rows:], true))
		data += v.dataSize()
	}
	taken = taken && (b.confined == nil || b.confined.allows(batch, end))
	b.rows += int64(rows)
	if !taken || b.checkCount() != nil || end*len(batch.Columns)*valueSize+data >= blockSize {
		b.rows -= int64(rows)
		b.abandonRow()
		return false
	}
	batch.Rows = end
	return true
}

// Ints is Int for a run.
func (s Slot) Ints(values []int64, nulls []bool) bool {
	lo, hi, ok := intRange(s.v.Type.Primitive)
	return ok && s.v.addRun(nulls, values, func(n int64) bool { return lo <= n && n <= hi })
}

// Floats is Float for a run of doubles, which are given as their bits.
func (s Slot) Floats(values []int64, nulls []bool) bool {
	return s.v.Type.Primitive == table.Double && s.v.addRun(nulls, values, func(bits int64) bool {
		return math.Abs(math.Float64frombits(uint64(bits))) <= math.MaxFloat64
	})
}

func (v *Vector) addRun(nulls []bool, values []int64, fits func(int64) bool) bool {
	added := v.addNumbers(len(nulls))
	copy(v.nulls[v.Len()-len(nulls):], nulls)
	for i, null := range nulls {
		if added[i] = values[i]; null {
			added[i] = 0
		} else if !fits(added[i]) {
			return false
		}
	}
	return true
}

// Strings is Bytes for a run in a column of strings. Each value ends where ends says in text, and the next begins there.
func (s Slot) Strings(text []byte, ends []int64, nulls []bool) bool {
	v := s.v
	if v.Type.Primitive != table.String || len(text) >= blockSize || !utf8.Valid(text) {
		return false
	}
	v.reserve(len(nulls), len(text))
	offsets, start := v.offsets, int64(0)
	for i, null := range nulls {
		end := ends[i]
		if end < start || end > int64(len(text)) || null && end > start {
			return false
		}
		if end < int64(len(text)) && !utf8.RuneStart(text[end]) {
			return false
		}
		offsets, start = append(offsets, uint32(len(v.data))+uint32(end)), end
	}
	v.offsets, v.nulls, v.data = offsets, append(v.nulls, nulls...), append(v.data, text[:start]...)
	return true
}
