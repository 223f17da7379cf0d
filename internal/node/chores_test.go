package node

import (
	"testing"

	"github.com/turntable-db/turntable/internal/member"
	"github.com/turntable-db/turntable/internal/table"
)

// A member that cannot reach the store must not keep the sweeping to itself.
func TestTheClustersChoresGoRound(t *testing.T) {
	view := member.View{Members: []member.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}}
	epochs := map[table.Incarnation]int{}
	for epoch := range uint64(1000) {
		keepers := 0
		for _, m := range view.Members {
			n := &Node{liveness: &liveness{}}
			n.liveness.current.Store(&standing{Status: member.Status{Self: m.Incarnation, View: view}})
			if n.epoch.Store(epoch); n.Keeps("") {
				keepers++
				epochs[m.Incarnation]++
			}
		}
		if keepers != 1 {
			t.Fatalf("epoch %d has %d keepers", epoch, keepers)
		}
	}
	if len(epochs) != len(view.Members) {
		t.Errorf("epochs by keeper: %v", epochs)
	}
}
