package kafka

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/test/cluster"
)

// In a new cluster, coordinators change as the nodes join. A join of before version 4 that was refused so then hung for its own session.
func TestAFirstJoinThatLosesItsCoordinatorLeavesNoMemberToWaitFor(t *testing.T) {
	s := start(t, 3)
	for node := range 3 { // Until then, the coordinator may change by itself.
		cluster.Eventually(t, patience, func() error {
			if n := len(ask[*kmsg.MetadataResponse](s.connect(node), &kmsg.MetadataRequest{Version: 8}).Brokers); n < 3 {
				return errors.New("a node does not know the others")
			}
			return nil
		})
	}
	lost := s.connect(0).coordinator("g")
	c := s.connect((lost + 1) % 3)
	first, err := c.sit("g")
	s.must(err)
	join := &kmsg.JoinGroupRequest{
		Group: "g", SessionTimeoutMillis: 600_000, ProtocolType: "consumer",
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{"t"}}).AppendTo(nil)}},
	}
	s.must(c.conn.Send(join)) // It waits for the first member to join again.
	cluster.Eventually(t, patience, func() error {
		if len(s.groupsOf(s.Info().Token)[0].Members) < 2 {
			return errors.New("the join is not stored")
		}
		return nil
	})
	s.Kill(nodeName(lost))
	refusal, err := c.conn.Receive(join)
	s.must(err)
	s.expectError(kerr.ErrorForCode(refusal.(*kmsg.JoinGroupResponse).ErrorCode), kerr.NotCoordinator)
	s.must(s.settled(func() int16 {
		return ask[*kmsg.LeaveGroupResponse](c, &kmsg.LeaveGroupRequest{Group: "g", MemberID: first.id}).ErrorCode
	}))
	var joined *kmsg.JoinGroupResponse
	s.must(s.settled(func() int16 { joined = ask[*kmsg.JoinGroupResponse](c, join); return joined.ErrorCode }))
	if len(joined.Members) != 1 {
		t.Errorf("the group has %d members", len(joined.Members))
	}
}
