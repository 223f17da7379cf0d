package iceberg

import (
	"context"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// The repeat of a micro-batch is computed from the same source rows, but may differ in the columns that come from uuid(), a clock, or a
// join with a changing table. A batch that was planned anew has other source rows, and so differs in whatever tells its rows apart.

// sampledRows bounds the rows of which a likeness keeps 8 bytes for each value.
const sampledRows = 512

// likeness sums up each column of some rows.
type likeness struct {
	rows int64
	// sums do not depend on the rows' order. sample has the digests of the first rows' values. A null's is 0.
	sums   []uint64
	sample [][]uint64
}

func newLikeness(columns table.Schema) *likeness {
	return &likeness{sums: make([]uint64, len(columns)), sample: make([][]uint64, len(columns))}
}

// add takes in the wanted rows of b, which begins with l's columns.
func (l *likeness) add(ctx context.Context, b *rows.Batch, wanted func(row int) bool) {
	var text []byte
	for row := range b.Rows {
		if row%sampledRows == 0 {
			limit.Yield(ctx)
		}
		if !wanted(row) {
			continue
		}
		for i := range l.sums {
			var digest uint64
			if v := &b.Columns[i]; !v.IsNull(row) {
				text = v.AppendText(text[:0], row)
				digest = table.Digest(text)
			}
			if l.sums[i] += digest; l.rows < sampledRows {
				l.sample[i] = append(l.sample[i], digest)
			}
		}
		l.rows++
	}
}

// repeats reports whether the columns in which l has just the values of landed tell most of its different rows apart.
func (l *likeness) repeats(landed *likeness) bool {
	same := func(column int) bool { return l.sums[column] == landed.sums[column] }
	return slices.Equal(l.sums, landed.sums) || 2*l.distinct(same) > l.distinct(func(int) bool { return true })
}

// distinct counts the different sampled rows that have a value in any of some columns, going by those alone.
func (l *likeness) distinct(counts func(column int) bool) int {
	const odd = 0x9e3779b97f4a7c15
	seen := map[uint64]bool{0: true}
	for row := range min(l.rows, sampledRows) {
		var joined uint64
		for i, values := range l.sample {
			if counts(i) {
				joined = joined*odd + values[row]
			}
		}
		seen[joined] = true
	}
	return len(seen) - 1
}
