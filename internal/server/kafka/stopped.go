package kafka

import (
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

// maxStopped is how many stopped nodes are remembered.
const maxStopped = 8

// Stopped has the last few nodes that have drained or closed their ports, and are not back. A producer that knows
// only one broker is stranded if that stops just as another comes back, so a lone node lists these too, though they
// lead nothing. Nodes that fell silent are left out, since a producer that tried one would wait for it.
type Stopped struct {
	mu    sync.Mutex
	view  member.View
	nodes []member.Member
}

// See takes each view in turn.
func (s *Stopped) See(v member.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range v.Departures {
		if m, ok := s.view.Find(d.Incarnation); ok && m.Kafka != "" && (d.Reason == member.Drained || d.Reason == member.PortClosed) {
			s.nodes = append(s.nodes, m)
		}
	}
	s.nodes = slices.DeleteFunc(s.nodes, func(gone member.Member) bool {
		return slices.ContainsFunc(v.Members, func(m member.Member) bool { return m.Kafka == gone.Kafka })
	})
	s.view, s.nodes = v, s.nodes[max(len(s.nodes)-maxStopped, 0):]
}

// beside returns those to list beside so many brokers.
func (s *Stopped) beside(brokers int) []member.Member {
	if s == nil || brokers != 1 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.nodes)
}
