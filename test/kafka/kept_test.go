package kafka

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/test/cluster"
)

// isLedBy returns a check that the client is told of so many brokers, and of so many leaders of the topic t.
func (c client) isLedBy(brokers, want int) func() error {
	return func() error {
		response, err := c.conn.Call(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}})
		c.must(err)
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

// However long the first node takes over a batch, no later one can overtake it, since the producer is never sent elsewhere.
func TestEveryNodeNamesTheLeadersThatAPlainProducerHas(t *testing.T) {
	s := start(t, 2)
	former, other := s.connect(0), s.connect(1)
	cluster.Eventually(t, patience, other.isLedBy(2, 2))
	cluster.Eventually(t, patience, former.isLedBy(2, 2))
	// These go where a producer would send them that had asked before the second node joined.
	cluster.Eventually(t, patience, func() error {
		for p := range int32(16) {
			b := batch(-1, -1, -1, 1)
			b.Partition = p
			former.send(b).expect(ok)
		}
		return other.isLedBy(2, 1)()
	})
	s.must(former.isLedBy(2, 1)())
	s.must(s.connectAs(1, s.newToken("another", "append")).isLedBy(2, 2)())
	s.must(former.conn.Close())
	cluster.Eventually(t, patience, other.isLedBy(2, 2))
}

// If a partition's leader got another id, two nodes could answer the consumer's fetches, and it would yield those records twice.
func TestKafkaPythonsConsumerHasOneLeaderAndLeavesItOnlyWithItsConnection(t *testing.T) {
	s := start(t, 2)
	connect := func(node int) client {
		c := s.dial(node)
		_, err := c.conn.Call(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "kafka-python", ClientSoftwareVersion: "3.0.12"})
		s.must(cmp.Or(err, c.conn.SignIn(s.Info().Token)))
		return c
	}
	ids, ports := map[int32]bool{}, map[int32]bool{}
	ask := func(node int) {
		c := connect(node)
		defer c.conn.Close()
		m := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}})
		for _, p := range m.Topics[0].Partitions {
			ids[p.Leader] = true
			ports[m.Brokers[slices.IndexFunc(m.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader })].Port] = true
		}
	}
	s.Kill("node-2")
	cluster.Eventually(t, patience, s.connect(0).isLedBy(1, 1))
	ask(0)
	store := s.restartBehindAStoreProxy("node-2")
	cluster.Eventually(t, patience, s.connect(0).isLedBy(2, 2))
	for i := range 60 {
		ask(i % 2)
	}
	if len(ids) != 1 || len(ports) != 2 {
		t.Fatalf("the leaders have had the ids %v and the ports %v", ids, ports)
	}
	former, producing := connect(1), connect(1)
	former.expectLog("t", 0)
	store.Close()
	cluster.Eventually(t, patience, s.connect(0).isLedBy(1, 1))
	s.must(former.conn.Send(&kmsg.FetchRequest{Version: 11}))
	former.expectClosed(patience)
	producing.send(batch(-1, -1, -1, 1)).expect([]*kerr.Error{kerr.NotLeaderForPartition})
	producing.expectClosed(patience)
}
