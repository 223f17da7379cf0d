package table_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// rising has sources of which each loses to all that follow it.
var rising = []table.Source{
	table.LoggedSource(1<<50, 1<<60, 7, 1, 'u'),
	table.ProducerSource(5, 1),
	table.ProducerSource(5, 2),
	table.ProducerSource(6, table.ProducerSerials-1),
	table.ProducerSource(6, 0), // The number has wrapped around.
	table.ProducerSource(1<<24, 0),
}

func TestAnEventLosesToOneOfALaterProducer(t *testing.T) {
	if got := table.ProducerSource(5, 258); got != "\xff\x00\x00\x00\x00\x00\x00\x00\x05\x00\x00\x01\x02" {
		t.Errorf("the stored form is %q", got)
	}
	for i, next := range rising {
		for j, last := range rising {
			if next.Precedes(last) != (i < j) || i < j && last < next.Earliest() {
				t.Errorf("%d precedes %d: %v", i, j, next.Precedes(last))
			}
		}
		if next.Precedes("") || table.Source("").Precedes(next) {
			t.Errorf("%d is ordered against a row without a source", i)
		}
	}
}

func TestATruncationTakesTheRowsOfEarlierProducersAndThoseThatLandedBefore(t *testing.T) {
	const at, never = 5, 99
	covers := func(truncation table.Source, row table.RowID, source table.Source) bool {
		var s table.Settlement
		text, _ := (&table.Truncation{Row: at, Source: truncation}).InWrite("")
		s.Advance(&table.Record{Writes: []table.Write{{Rows: 9, Truncation: text}}})
		index := table.IndexTruncations(s.Truncations)
		return index.FirstCovering(row, source, never) == at
	}
	for i, truncation := range rising {
		for j, source := range rising {
			if before, after := covers(truncation, at-1, source), covers(truncation, at+1, source); before != (j <= i) || after != (j < i) {
				t.Errorf("%d covers %d: %v if that landed before, and %v if afterwards", i, j, before, after)
			}
		}
	}
	for _, source := range []table.Source{"", table.LoggedSource(1, 0, 7, 0, 'c')} {
		if !covers(rising[1], at-1, source) || covers(rising[1], at+1, source) {
			t.Errorf("a row with the source %q does not go by its landing", source)
		}
	}
	if formatFive := rising[0][:16]; !covers(rising[1], at+1, formatFive) || covers(formatFive, at-1, rising[1]) {
		t.Error("a source of format 5 does not rank lowest")
	}
}
