package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestOnlyAHolderLoadsATableThatIsComing(t *testing.T) {
	const quiet = scans + 5*table.DefaultGroups
	for holds, r := range map[bool]*rig{true: inLane(t), false: newRig(t, Shared)} {
		r.do(Message{From: 1, Kind: Coming, Table: quiet})
		if c := &r.groups[0].copies; c.usable(c.get(quiet)) != holds {
			t.Errorf("with the turn %v, the table is loaded %v", holds, !holds)
		}
	}
}

func TestAnUploaderTellsTheHolderOfATableThatIsComing(t *testing.T) {
	r := newRig(t, Shared)
	r.claimBy(3, 0, 1)
	r.do(Expect{scans})
	sent := r.sent(Coming)
	r.check(len(sent) == 1 && sent[0].To == 3 && sent[0].Table == scans, "the holder has not been told")
}
