package maintain

import (
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestPeersOfTheSameNameAreNotTakenForRestarts(t *testing.T) {
	left := func(incarnation, issued table.Incarnation) member.Departure {
		return member.Departure{Name: "node", Incarnation: incarnation, Issued: issued}
	}
	for name, c := range map[string]struct {
		self table.Incarnation
		left []member.Departure
		lost bool
	}{
		"one node that has restarted": {3, []member.Departure{left(1, 1), left(2, 2)}, false},
		"an older peer has left":      {2, []member.Departure{left(1, 2)}, true},
		"a younger peer has left":     {1, []member.Departure{left(2, 2)}, true},
		"the first of two to return":  {3, []member.Departure{left(2, 2), left(1, 2)}, true},
	} {
		view := &member.View{Members: []member.Member{{Name: "node", Incarnation: c.self}}, Departures: c.left}
		if HasLostPeers(view, "node") != c.lost {
			t.Errorf("%s: it should be %v that the node has lost peers", name, c.lost)
		}
	}
}
