package node

import (
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestADeputyIsAnyoneButTheKeeper(t *testing.T) {
	view := member.View{Members: []member.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}}
	picked := map[table.Incarnation]int{}
	for epoch := range 100 {
		picked[pick(view, fmt.Sprint("scans/", epoch), 2)]++
	}
	if picked[1] < 25 || picked[3] < 25 || len(picked) != 2 {
		t.Fatalf("deputies for keeper 2: %v", picked)
	}
}
