package table_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// These tests are of the sources that formats 5 and 6 have stored.

func TestAnEventPrecedesAnotherOnlyIfThatIsCertain(t *testing.T) {
	at := func(millis, position uint64, transaction uint32, op byte) table.Source {
		return table.LoggedSource(millis, position, 0, transaction, op)
	}
	for name, test := range map[string]struct {
		next, last table.Source
		want       bool
	}{
		"an earlier commit":                  {at(1, 10, 1, 'c'), at(2, 20, 2, 'd'), true},
		"an update in the same millisecond":  {at(2, 10, 1, 'u'), at(2, 20, 2, 'd'), true},
		"an insert in the same transaction":  {at(2, 10, 2, 'c'), at(2, 20, 2, 'd'), true},
		"a late row of a snapshot":           {at(1, 10, 1, 'r'), at(2, 20, 2, 'u'), true},
		"a twin with Connect's time":         {table.LoggedSource(90, 10, 7, 1, 'r'), at(2, 20, 2, 'u'), true},
		"a later snapshot under a new name":  {table.LoggedSource(60_000, 10, 7, 1, 'r'), at(2, 20, 2, 'u'), false},
		"a blocking snapshot of a parent":    {table.LoggedSource(90, 10, 7, 1, 'r'), at(2, 1<<27, 2, 'u'), false},
		"a twin that is far behind":          {table.LoggedSource(1, 10, 7, 1, 'r'), at(2, 1<<27, 2, 'u'), true},
		"a blocking snapshot":                {at(90, 10, 1, 'r'), at(2, 20, 2, 'u'), false},
		"an insert that waited for a delete": {at(2, 10, 1, 'c'), at(2, 20, 2, 'd'), false},
		"a repeat":                           {at(2, 20, 2, 'u'), at(2, 20, 2, 'u'), false},
		"a new server":                       {at(3, 10, 1, 'u'), at(2, 20, 2, 'u'), false},
		"a clock that was set back":          {at(1, 30, 3, 'u'), at(2, 20, 2, 'u'), false},
		"a change that a snapshot missed":    {at(1, 10, 1, 'u'), at(2, 20, 2, 'r'), false},
		"an event without a position":        {at(1, 0, 1, 'u'), at(2, 20, 2, 'u'), false},
		"a row of an earlier format":         {at(1, 10, 1, 'u'), at(2, 20, 2, 'r')[:16], false},
	} {
		if got := test.next.Precedes(test.last); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAWriteHasTheLastTruncationOfEachOriginUpToALimit(t *testing.T) {
	var all string
	for origin := range uint64(4097) {
		for position := range uint64(2) {
			var err error
			all, err = (&table.Truncation{Source: table.LoggedSource(1, position+1, origin, 0, 't')}).InWrite(all)
			if (err != nil) != (origin == 4096) {
				t.Fatalf("origin %d gets %v", origin, err)
			}
		}
	}
}

func TestATableRemembersTheLastTruncationOfEachOriginUpToALimit(t *testing.T) {
	const origins, late, never = 4100, 1 << 20, 1 << 30
	var s table.Settlement
	truncate := func(first, end uint64) {
		w := table.Write{Rows: 1}
		for origin := first; origin < end; origin++ {
			w.Truncation, _ = (&table.Truncation{Source: table.LoggedSource(1, 20, origin, 0, 't')}).InWrite(w.Truncation)
		}
		s.Advance(&table.Record{FirstRow: s.Below, Writes: []table.Write{w}})
		s.Below++
	}
	for first := uint64(0); first < origins; first += 100 {
		truncate(first, first+100)
	}
	for range 100 {
		truncate(origins-1, origins)
	}
	index := table.IndexTruncations(s.Truncations)
	for origin := range uint64(origins + 1) {
		covered := index.FirstCovering(late, table.LoggedSource(1, 10, origin, 0, 'c'), never) != never
		if want := origin >= origins-4096 && origin < origins; covered != want {
			t.Fatalf("a late row of origin %d is covered: %v", origin, covered)
		}
	}
	if len(s.Truncations) > 4096+64 {
		t.Errorf("it has %d truncations", len(s.Truncations))
	}
}

func TestATruncationCoversTheRowsOfEarlierFormatsByTheirPlaces(t *testing.T) {
	truncation := table.Truncation{Row: 5, Source: table.LoggedSource(1, 20, 7, 0, 't')}
	if !truncation.Covers(6, table.LoggedSource(1, 10, 0, 0, 'u')[:16]) || truncation.Covers(4, table.LoggedSource(1, 30, 0, 0, 'u')[:16]) {
		t.Error("it has gone by the order of landing")
	}
}

func TestATruncationGoesByTheOrderOfLandingIfTimeAndPositionDisagree(t *testing.T) {
	truncation := table.Truncation{Row: 5, Source: table.LoggedSource(100, 20, 7, 0, 't')}
	for name, row := range map[string]struct {
		millis, position          uint64
		op                        byte
		landedBefore, landedAfter bool
	}{
		"an earlier row":                            {50, 10, 'c', true, true},
		"a later row":                               {150, 30, 'c', false, false},
		"an earlier row of its transaction":         {100, 10, 'c', true, true},
		"a later row of its transaction":            {100, 30, 'c', false, false},
		"after a set-back, or from the last server": {50, 30, 'c', true, false},
		"before a set-back, or from a new server":   {150, 10, 'c', true, false},
		"a snapshot after a set-back":               {50, 30, 'r', true, false},
		"a blocking snapshot":                       {150, 10, 'r', false, false},
	} {
		source := table.LoggedSource(row.millis, row.position, 7, 0, row.op)
		if before, after := truncation.Covers(4, source), truncation.Covers(6, source); before != row.landedBefore || after != row.landedAfter {
			t.Errorf("%s is covered: %v if it landed before, and %v if afterwards", name, before, after)
		}
	}
}
