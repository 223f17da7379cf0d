package kafka

import (
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

func TestALoneNodeAlsoListsThoseThatHaveClosedTheirPorts(t *testing.T) {
	all := []member.Member{{Incarnation: 1, Kafka: "a:1"}, {Incarnation: 2, Kafka: "b:1"}, {Incarnation: 3, Kafka: "c:1"}, {Incarnation: 4, Kafka: "d:1"}}
	left := []member.Departure{{Incarnation: 2, Reason: member.PortClosed}, {Incarnation: 3, Reason: member.Silent}, {Incarnation: 4, Reason: member.Drained}}
	var s Stopped
	s.See(member.View{Members: all})
	for range 2 {
		s.See(member.View{Members: all[:1], Departures: left})
	}
	if got := s.beside(1); len(got) != 2 || got[0] != all[1] || got[1] != all[3] || s.beside(2) != nil {
		t.Errorf("it lists %v, and beside two brokers %v", got, s.beside(2))
	}
	s.See(member.View{Members: []member.Member{all[0], {Incarnation: 5, Kafka: "b:1"}}, Departures: left})
	if got := s.beside(1); len(got) != 1 || got[0] != all[3] {
		t.Errorf("once one is back, it lists %v", got)
	}
}
