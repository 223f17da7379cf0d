package table_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestATablesArrivalIsMarkedWithoutAJumpAndOutlastsALoss(t *testing.T) {
	const first = 2_000_000
	s := table.Snapshot{Root: table.Root{Jumps: table.Jumps{{Position: 0, Offset: first}}}}
	for _, end := range []table.RowID{3, 5} {
		s.Head.NextRow = end
		s.Root.Jumps = s.Arriving().Jumps
		if j := s.Root.Jumps; len(j) != 2 || j.Arrived() != first+int64(end) || j.Last() != 0 || s.EndOffset() != first+int64(end) {
			t.Fatalf("an arrival at %d gives %v", end, j)
		}
	}
	for position, arrived := range map[int64]int64{0: 0, 2: first + 2, 5: first + 5, 9: first + 5} {
		j := s.Root.Jumps.AfterLoss(position, 1).AfterLoss(position, 2)
		if j.Arrived() != arrived || j.Last() != position || j.Offset(position) < table.OffsetAfter(2) || j.Position(first+20) != position {
			t.Errorf("a loss from %d on gives %v", position, j)
		}
	}
}

func TestTheArrivalOfATableThatHasNeverJumpedIsMarked(t *testing.T) {
	var s table.Snapshot
	s.Head.NextRow = 3
	j := s.Arriving().Jumps
	if j.Arrived() != 3 || j.Last() != 0 {
		t.Fatalf("the arrival gives %v", j)
	}
	for n := range int64(6) {
		if j.Offset(n) != n || j.Position(n) != n {
			t.Errorf("%v changes the offset %d", j, n)
		}
	}
}
