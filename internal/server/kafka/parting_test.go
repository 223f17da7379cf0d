package kafka

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// outage refuses writes so many times.
type outage struct {
	*fake
	refusals atomic.Int64
}

func (o *outage) Ready() error {
	if o.refusals.Add(-1) >= 0 {
		return table.ErrUnavailable
	}
	return nil
}

func TestKafkaPythonsConsumerLosesNoMetadataRequestInAnOutage(t *testing.T) {
	writes := &outage{fake: new(fake)}
	s := newServer(writes.fake)
	defer s.Close()
	all := []member.Member{{Incarnation: 1, Address: "a", Kafka: "a:1"}, {Incarnation: 2, Address: "b", Kafka: "b:1"}}
	s.Writes, s.Address, s.Members = writes, "a", func() []member.Member { return all }
	synctest.Test(t, func(t *testing.T) {
		ask := func(c *conn, serving []member.Member, topics ...kmsg.MetadataRequestTopic) (kmsg.Response, error) {
			writes.refusals.Store(100)
			s.Brokers = func() []member.Member { return serving }
			return c.respondPatiently(&kmsg.MetadataRequest{Version: 8, Topics: append([]kmsg.MetadataRequestTopic{}, topics...)}, new(reply))
		}
		c := &conn{Server: s, ctx: t.Context()}
		c.session.Store(&session{token: "token"})
		if _, err := ask(c, all[:1]); err == nil {
			t.Error("another client keeps its connection")
		}
		c.kafkaPython.Store(true)
		if _, err := ask(c, all[:1]); err != nil || writes.refusals.Load() >= 0 {
			t.Errorf("it has not waited for the end of the outage: %v", err)
		}
		s.joins.absentAt.Store(new(time.Now()))
		s.joins.conns[c] = new(roster)
		if s.dismissHarmed(s.brokers()); c.dismissed.Load() {
			t.Error("the end of the outage has dismissed it")
		}
		response, err := ask(c, all, kmsg.MetadataRequestTopic{Topic: new("t")})
		if err != nil {
			t.Fatal(err)
		}
		m := response.(*kmsg.MetadataResponse)
		leads := func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == m.Topics[0].Partitions[0].Leader }
		if i := slices.IndexFunc(m.Brokers, leads); i < 0 || fmt.Sprint(m.Brokers[i].Host, ":", m.Brokers[i].Port) != all[1].Kafka {
			t.Errorf("it is not sent to the node that serves: %v", response)
		}
		time.Sleep(2 * partingTime)
		if _, err := ask(c, all); err == nil {
			t.Error("it may stay on a node that is cut off")
		}
	})
}

func TestANodeThatRefusesWritesSendsKafkaGoToAnother(t *testing.T) {
	all := []member.Member{{Incarnation: 1, Address: "a", Kafka: "a:1"}, {Incarnation: 2, Address: "b", Kafka: "b:1"}}
	writes := &outage{fake: new(fake)}
	writes.refusals.Store(1 << 40)
	list := func() []member.Member { return all }
	c := &conn{Server: &Server{Config: Config{Writes: writes, Address: "a", Members: list, Brokers: list}}}
	c.joins.noneServedAt.Store(new(time.Time))
	if found := c.standIn(&kmsg.FindCoordinatorRequest{Version: kafkaGoFindCoordinator}); found.Address != "b" {
		t.Errorf("kafka-go is sent to %q", found.Address)
	}
	if found := c.standIn(&kmsg.FindCoordinatorRequest{Version: 2}); found.Address != "" {
		t.Errorf("a client that would ask another node is sent to %q", found.Address)
	}
	c.joins.noneServedAt.Store(new(time.Now()))
	if found := c.standIn(&kmsg.FindCoordinatorRequest{Version: kafkaGoFindCoordinator}); found.Address != "a" {
		t.Errorf("in an outage kafka-go is sent to %q", found.Address)
	}
}
