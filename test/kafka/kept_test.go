package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/test/cluster"
)

// However long the first node takes over a batch, no later one can overtake it, since the producer is never sent elsewhere.
func TestEveryNodeNamesTheLeadersThatAPlainProducerHas(t *testing.T) {
	s := start(t, 2)
	leaders := func(c client, brokers, want int) func() error {
		return func() error {
			response, err := c.conn.Call(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}})
			s.must(err)
			m, leading := response.(*kmsg.MetadataResponse), map[int32]bool{}
			for _, p := range m.Topics[0].Partitions {
				leading[p.Leader] = true
			}
			if len(m.Brokers) != brokers || len(leading) != want {
				return fmt.Errorf("%d of %d brokers lead", len(leading), len(m.Brokers))
			}
			return nil
		}
	}
	former, other := s.connect(0), s.connect(1)
	cluster.Eventually(t, patience, leaders(other, 2, 2))
	cluster.Eventually(t, patience, leaders(former, 2, 2))
	// These go where a producer would send them that had asked before the second node joined.
	cluster.Eventually(t, patience, func() error {
		for p := range int32(16) {
			b := batch(-1, -1, -1, 1)
			b.Partition = p
			former.send(b).expect(ok)
		}
		return leaders(other, 2, 1)()
	})
	s.must(leaders(former, 2, 1)())
	s.must(leaders(s.connectAs(1, s.newToken("another", "append")), 2, 2)())
	s.must(former.conn.Close())
	cluster.Eventually(t, patience, leaders(other, 2, 2))
}
