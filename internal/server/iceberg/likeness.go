package iceberg

import (
	"context"
	"slices"

	"github.com/google/uuid"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// The repeat of a micro-batch is computed from the same source rows, but may differ in the columns that come from uuid(), a clock, or a
// join with a changing table. A batch that was planned anew has other source rows, and so differs in all that vary.
// But a column may be the same in every batch, as a depot's name or a round of sensors is. Its agreement then shows nothing.

// A likeness keeps 8 bytes for each value of at most sampledRows. Those are the rows that bring one of a leaf's first sampledValues,
// which are enough to show that it varies, even if one is null.
const sampledRows, sampledValues = 512, 3

// likeness sums up each leaf of some rows: a column or field that is not nested.
type likeness struct {
	columns table.Schema
	leaf    map[table.FieldID]int // the index in sums, firsts and plain
	text    []byte                // scratch
	rows    int64
	// sums do not depend on the rows' order. sample has the digests of each sampled row's values, and firsts those of each leaf's. A null's is 0.
	sums           []uint64
	sample, firsts [][]uint64
	// plain says of each leaf that it has a value which uuid() can't have made.
	plain []bool
}

func newLikeness(columns table.Schema) *likeness {
	leaves := columns.Leaves()
	l := &likeness{columns: columns, leaf: map[table.FieldID]int{}, sums: make([]uint64, len(leaves)), firsts: make([][]uint64, len(leaves))}
	l.plain = make([]bool, len(leaves))
	for i, c := range leaves {
		l.leaf[c.ID] = i
	}
	return l
}

// add takes in the wanted rows of b, which begins with l's columns.
func (l *likeness) add(ctx context.Context, b *rows.Batch, wanted func(row int) bool) {
	digests := make([]uint64, len(l.sums))
	for row := range b.Rows {
		if row%sampledRows == 0 {
			limit.Yield(ctx)
		}
		if !wanted(row) {
			continue
		}
		clear(digests)
		l.digest(digests, l.columns, b, row)
		isNovel := false
		for i, digest := range digests {
			l.sums[i] += digest
			if len(l.firsts[i]) < sampledValues && !slices.Contains(l.firsts[i], digest) {
				l.firsts[i], isNovel = append(l.firsts[i], digest), true
			}
		}
		if isNovel && len(l.sample) < sampledRows {
			l.sample = append(l.sample, slices.Clone(digests))
		}
		l.rows++
	}
}

// digest adds each value in a row of b, which has these columns or fields, to that of its leaf.
func (l *likeness) digest(digests []uint64, columns table.Schema, b *rows.Batch, row int) {
	for i, c := range columns {
		switch v := &b.Columns[i]; {
		case v.IsNull(row), c.IsFilled() && l.columns.Field(c.ID) >= 0: // The node fills that anew for each attempt.
		case c.Type.IsNested():
			entries, lo, hi := v.Entries(row)
			for entry := lo; entry < hi; entry++ {
				l.digest(digests, c.Type.Fields(), entries, entry)
			}
		default:
			l.text = v.AppendText(l.text[:0], row)
			leaf := l.leaf[c.ID]
			digests[leaf] += table.Digest(l.text)
			l.plain[leaf] = l.plain[leaf] || uuid.Validate(string(l.text)) != nil
		}
	}
}

// repeats reports whether l has just the values of landed in a leaf that varies among its rows, or in any if none does.
// A leaf in which landed has only nulls does not count, since it may have been added later.
func (l *likeness) repeats(landed *likeness) bool {
	filled := func(leaf int) bool { return landed.sums[leaf] != 0 }
	same := func(leaf int) bool { return filled(leaf) && l.sums[leaf] == landed.sums[leaf] }
	return l.distinct(same) >= min(l.distinct(filled), 2)
}

// differs reports whether l has other values than landed in any leaf but those of UUIDs.
func (l *likeness) differs(landed *likeness) bool {
	for leaf, sum := range landed.sums {
		if landed.plain[leaf] && l.sums[leaf] != sum {
			return true
		}
	}
	return false
}

// isCloserTo reports whether l agrees with landed in a leaf in which other does not have the same values, in the same proportions.
func (l *likeness) isCloserTo(landed, other *likeness) bool {
	for leaf, sum := range landed.sums {
		if sum != 0 && l.sums[leaf] == sum && sum*uint64(other.rows) != other.sums[leaf]*uint64(landed.rows) {
			return true
		}
	}
	return false
}

// distinct counts the different sampled rows that have a value in any of some leaves, going by those alone.
func (l *likeness) distinct(counts func(leaf int) bool) int {
	const odd = 0x9e3779b97f4a7c15
	seen := map[uint64]bool{0: true}
	for _, row := range l.sample {
		var joined uint64
		for i, value := range row {
			if counts(i) {
				joined = joined*odd + value
			}
		}
		seen[joined] = true
	}
	return len(seen) - 1
}
