package kafka

import (
	"cmp"
	"errors"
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
	awaitLeaders := func(n int) {
		cluster.Eventually(t, patience, func() error {
			c := s.connect(0)
			defer c.conn.Close() // or its client would keep the leaders that there are now
			if c.isLedBy(n, n)() == nil {
				return nil
			}
			return c.isLedBy(2, n)() // A node that is alone lists those that have stopped.
		})
	}
	s.Kill("node-2")
	awaitLeaders(1)
	ask(0)
	store := s.restartBehindAStoreProxy("node-2")
	awaitLeaders(2)
	cluster.Eventually(t, patience, func() error {
		if ask(0); len(ports) < 2 {
			return fmt.Errorf("the leaders have had only the ports %v", ports)
		}
		return nil
	})
	if ask(1); len(ids) != 1 {
		t.Fatalf("the leaders have had the ids %v", ids)
	}
	former, producing := connect(1), connect(1)
	former.expectLog("t", 0)
	store.Close()
	awaitLeaders(1)
	cluster.Eventually(t, patience, func() error { // For a node that has just started, this may look like an outage at first.
		if _, err := former.conn.Call(&kmsg.FetchRequest{Version: 11}); err == nil {
			return errors.New("the node keeps the consumer")
		}
		return nil
	})
	producing.send(batch(-1, -1, -1, 1)).expect([]*kerr.Error{kerr.NotLeaderForPartition})
	producing.expectClosed(patience)
}

func TestJavasAdminClientFindsALiveNodeUnderALostLeadersID(t *testing.T) {
	s := start(t, 3)
	expect := func(c client, wantIDs, wantPorts int) {
		t.Helper()
		cluster.Eventually(t, patience, func() error {
			ids, ports := map[int32]bool{}, map[int32]bool{}
			for _, b := range ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{}}).Brokers {
				ids[b.NodeID], ports[b.Port] = true, true
			}
			if len(ids) != wantIDs || len(ports) != wantPorts {
				return fmt.Errorf("the brokers have the ids %v and the ports %v", ids, ports)
			}
			return nil
		})
	}
	s.AwaitReady(patience, "node-1", "node-2", "node-3")
	expect(s.connect(0), 3, 3)
	java := s.dial(0)
	_, err := java.conn.Call(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "apache-kafka-java", ClientSoftwareVersion: "4.1.0"})
	s.must(cmp.Or(err, java.conn.SignIn(s.Info().Token)))
	s.Kill("node-3")
	expect(java, 3, 2)
	expect(s.connect(0), 2, 2)
}
