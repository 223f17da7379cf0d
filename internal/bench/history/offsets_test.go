package history

import "testing"

func TestABatchMustBeWhereItsOffsetSays(t *testing.T) {
	chain := []Version{{Version: 3, Writes: []Entry{{Key: "a", Offset: new(int64(0))}}}, {Version: 4, Writes: []Entry{{Key: "b", Offset: new(int64(5))}}}}
	for offset, right := range map[int64]bool{5: true, 0: false, 6: false, -1: false} {
		var findings Findings
		told := &Attempt{Offset: offset, Version: 1}
		if findings.FindOffsets("t", chain, []*Attempt{told}, func(int32) string { return "b" }); right != (len(findings.List()) == 0) || right != (told.Version == 4) {
			t.Errorf("the offset %d gave version %d and %v", offset, told.Version, findings.List())
		}
	}
}
