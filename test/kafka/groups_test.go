package kafka

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	turntable "github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// seat is a member's place in a group.
type seat struct {
	group, id  string
	generation int32
}

// outsider may commit while a group has no members.
func outsider(group string) seat { return seat{group: group, generation: -1} }

func ask[R kmsg.Response](c client, q kmsg.Request) R {
	c.Helper()
	response, err := c.conn.Call(q)
	c.must(err)
	return response.(R)
}

// settled repeats a request for as long as a client would, and returns its last error.
func (s site) settled(request func() int16) (err error) {
	s.Helper()
	cluster.Eventually(s.T, patience, func() error {
		if err = kerr.ErrorForCode(request()); errors.Is(err, kerr.NotCoordinator) || errors.Is(err, kerr.CoordinatorNotAvailable) {
			return err
		}
		return nil
	})
	return err
}

// fetchCode gives settled the code of an OffsetFetch, which is told to retry in other words if it finds no coordinator.
func fetchCode(r *kmsg.OffsetFetchResponse) int16 {
	if r.ErrorCode == kerr.CoordinatorLoadInProgress.Code {
		return kerr.NotCoordinator.Code
	}
	return r.ErrorCode
}

func (s site) expectError(got, want error) {
	s.Helper()
	if !errors.Is(got, want) {
		s.Fatalf("the answer is %v, not %v", got, want)
	}
}

// coordinator returns the index of a group's node.
func (c client) coordinator(group string) (node int) {
	c.Helper()
	c.must(c.settled(func() int16 {
		r := ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: group})
		node = slices.IndexFunc(c.Info().Role(up.RoleNode), func(p up.Process) bool { return p.Kafka == net.JoinHostPort(r.Host, fmt.Sprint(r.Port)) })
		return r.ErrorCode
	}))
	return node
}

// sit makes a static member the only one of a group that reads t. It replaces any earlier one.
func (c client) sit(group string) (seat, error) {
	at, instance := seat{group: group}, new("only")
	subscription := kmsg.ConsumerMemberMetadata{Topics: []string{"t"}}
	assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "t", Partitions: []int32{0}}}}
	err := c.settled(func() int16 {
		r := ask[*kmsg.JoinGroupResponse](c, &kmsg.JoinGroupRequest{
			Version: 5, Group: group, InstanceID: instance, SessionTimeoutMillis: 600_000, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription.AppendTo(nil)}},
		})
		if at.id, at.generation = r.MemberID, r.Generation; r.ErrorCode != 0 {
			return r.ErrorCode
		}
		return ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{
			Version: 3, Group: group, MemberID: at.id, InstanceID: instance, Generation: at.generation,
			GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: at.id, MemberAssignment: assignment.AppendTo(nil)}},
		}).ErrorCode
	})
	return at, err
}

func (at seat) commitOf(topic string, partition int32, offset int64, metadata string) *kmsg.OffsetCommitRequest {
	partitions := []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition, Offset: offset, Metadata: &metadata}}
	return &kmsg.OffsetCommitRequest{
		Version: 7, Group: at.group, MemberID: at.id, Generation: at.generation, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: topic, Partitions: partitions}},
	}
}

func (c client) sendCommit(q *kmsg.OffsetCommitRequest) error {
	c.Helper()
	return c.settled(func() int16 { return ask[*kmsg.OffsetCommitResponse](c, q).Topics[0].Partitions[0].ErrorCode })
}

func (c client) commit(at seat, offset int64) error {
	c.Helper()
	return c.sendCommit(at.commitOf("t", 0, offset, ""))
}

func (c client) committed(group string) (offset int64, _ error) {
	c.Helper()
	err := c.settled(func() int16 {
		r := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{Version: 5, Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "t", Partitions: []int32{0}}}})
		if r.ErrorCode == 0 {
			offset = r.Topics[0].Partitions[0].Offset
		}
		return fetchCode(r)
	})
	return offset, err
}

func (c client) expectCommitted(group string, want int64) {
	c.Helper()
	if got, err := c.committed(group); err != nil || got != want {
		c.Fatalf("group %s is at %d, not %d: %v", group, got, want, err)
	}
}

func (s site) groupsOf(token string) []turntable.ConsumerGroup {
	var list struct{ Groups []turntable.ConsumerGroup }
	s.must(json.Unmarshal(s.call("GET", "/v1/consumers", "", "Authorization", "Bearer "+token), &list))
	return list.Groups
}

func nodeName(index int) string { return fmt.Sprint("node-", index+1) }

func TestAMemberCarriesOnWhenItsCoordinatorIsKilled(t *testing.T) {
	s := start(t, 3)
	first := s.connect(0).coordinator("g")
	c := s.connect((first + 1) % 3) // as behind a balancer
	at, err := c.sit("g")
	s.must(errors.Join(err, c.commit(at, 1<<62)))
	s.Kill(nodeName(first))
	killed := time.Now()
	c.expectCommitted("g", 1<<62)
	s.must(c.commit(at, 1<<62+1))
	t.Log("committing again after", time.Since(killed))
}

// The paused node has commits of both members in its sockets, and remembers the first member as the group's only one.
func TestACoordinatorThatWakesCommitsNothing(t *testing.T) {
	s := start(t, 3)
	first := s.connect(0).coordinator("g")
	stuck, other := s.connect(first), s.connect((first+1)%3)
	replaced, err := stuck.sit("g")
	s.must(errors.Join(err, stuck.commit(replaced, 10)))
	s.Pause(nodeName(first))
	s.must(stuck.conn.Send(replaced.commitOf("t", 0, 99, "")))

	at, err := other.sit("g")
	s.must(err)
	s.must(stuck.conn.Send(at.commitOf("t", 0, 15, "")))
	s.must(other.commit(at, 20))
	s.expectError(other.commit(replaced, 98), kerr.UnknownMemberID)

	s.Resume(nodeName(first))
	for range 2 {
		if r, err := stuck.conn.Receive(&kmsg.OffsetCommitRequest{Version: 7}); err == nil && r.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode == 0 {
			t.Error("the node that woke has acknowledged a commit")
		}
	}
	cluster.Eventually(t, patience, func() error {
		log, err := os.ReadFile(s.Part(nodeName(first)).Log)
		if other.expectCommitted("g", 20); bytes.Count(log, []byte("INFO joined")) < 2 {
			return errors.Join(err, errors.New("the node has not joined again"))
		}
		return nil
	})
	s.AwaitReady(patience, nodeName(first))
	for _, c := range []client{other, s.connect(first)} {
		s.expectError(c.commit(replaced, 97), kerr.UnknownMemberID)
		c.expectCommitted("g", 20)
	}
}

// The node is alone, so nobody evicts it. It reads the commit only after the client has hung up.
func TestAnAbandonedCommitMovesNoOffsetBack(t *testing.T) {
	s := start(t, 1)
	abandoned, c := s.connect(0), s.connect(0)
	at, err := c.sit("g")
	s.must(errors.Join(err, c.commit(at, 20)))
	s.Pause("node-1")
	s.must(errors.Join(abandoned.conn.Send(at.commitOf("t", 0, 10, "")), abandoned.conn.Conn.(*net.TCPConn).CloseWrite()))
	s.Resume("node-1")
	abandoned.expectClosed(patience)
	s.AwaitReady(patience, "node-1")

	c = s.connect(0)
	c.expectCommitted("g", 20)
	s.must(c.commit(at, 5))
	c.expectCommitted("g", 5)
}

func TestACommitThatComesLateOnAnOlderConnectionMovesNoOffsetBack(t *testing.T) {
	s := start(t, 2)
	at, err := s.connect(0).sit("g")
	s.must(err)
	for node := range 2 { // One of them relays.
		old, c := s.connect(node), s.connect(1-node)
		s.must(c.commit(at, 20))
		s.must(old.conn.Send(at.commitOf("t", 0, 10, ""))) // The client's hang-up never arrives.
		old.expectClosed(patience)
		c.expectCommitted("g", 20)
		s.must(c.commit(at, 5))
		c.expectCommitted("g", 5)
	}
}

func TestPipelinedCommitsShareWritesAndKeepTheirOrder(t *testing.T) {
	s := start(t, 2)
	node := s.connect(0).coordinator("g")
	c := s.connect(1 - node)
	s.must(c.commit(outsider("g"), 0))
	const commits = 500
	for offset := range int64(commits) {
		s.must(c.conn.Send(outsider("g").commitOf("t", 0, offset+1, "")))
	}
	var acknowledged int64
	for offset := range int64(commits) {
		r, err := c.conn.Receive(&kmsg.OffsetCommitRequest{Version: 7})
		if s.must(err); r.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode == 0 {
			acknowledged = offset + 1
		}
	}
	got, err := c.committed("g")
	writes := s.Metric(nodeName(node), `turntable_kafka_group_writes_total{outcome="stored"}`)
	if s.must(err); acknowledged == 0 || got < acknowledged || writes > commits/2 {
		t.Fatalf("%d was acknowledged, and the group is at %d after %v writes", acknowledged, got, writes)
	}
}

func TestGroupsOutliveTheCatalogAndTheirLogStaysShort(t *testing.T) {
	s := start(t, 2)
	c := s.connect(0)
	at, err := c.sit("g")
	s.must(err)
	const idle, commits = 40, 200 // so that some idle groups share the busy one's log
	for i := range int64(idle) {
		s.must(c.commit(outsider(fmt.Sprint("idle-", i)), i))
	}
	s.must(c.deleteGroup("idle-0"))
	for offset := range int64(commits) {
		s.must(c.sendCommit(at.commitOf("t", 0, offset+1, strings.Repeat("m", 4096))))
	}
	cluster.Eventually(t, patience, func() error {
		if n := bytes.Count(s.call("GET", "/v1/tables/"+table.ConsumerGroups+"/rows?where=group.eq.g&columns=entry", ""), []byte("\n")); n > commits/2 {
			return fmt.Errorf("the table has %d rows of one group", n)
		}
		return nil
	})

	dir, info := s.Config().Dir, s.Info()
	s.Kill("node-1", "node-2")
	s.EmptyCatalog()
	restore := exec.Command(cluster.Binary(t), "restore", "--failed-at", "1h", "--dir", dir, "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint, "--secret-file", filepath.Join(dir, "secret"))
	if out, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s.Restart("node-1", "node-2")
	s.AwaitReady(patience, "node-1", "node-2")

	c = s.connect(1)
	c.expectCommitted("g", commits)
	c.expectCommitted("idle-0", -1)
	for i := int64(1); i < idle; i++ {
		c.expectCommitted(fmt.Sprint("idle-", i), i)
	}
	// The member last committed on another connection, and c is older than the coordinator, so a commit on it could be a late one.
	s.must(s.connect(1).commit(at, commits+1))
}

func TestAGroupCommitsAfterItsLogsKeysAreForgotten(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=100ms")
	s.must(s.connect(0).commit(outsider("g"), 1))
	s.awaitForgetting()
	c := s.connect(0)
	c.expectCommitted("g", 1)
	s.must(c.commit(outsider("g"), 2))
	c.expectCommitted("g", 2)
}

func (c client) deleteGroup(name string) error {
	return c.settled(func() int16 {
		return ask[*kmsg.DeleteGroupsResponse](c, &kmsg.DeleteGroupsRequest{Version: 1, Groups: []string{name}}).Groups[0].ErrorCode
	})
}

func TestAGroupBelongsToTheTokensThatMayReadItsTopics(t *testing.T) {
	s := start(t, 1)
	s.call("PUT", "/v1/tables/u", `{"columns": [{"name": "n", "type": "long"}]}`)
	reader := func(name string) string {
		var made struct{ Token string }
		s.must(json.Unmarshal(s.call("POST", "/v1/tokens", fmt.Sprintf(`{"name": %q, "right": "read", "tables": [%[1]q]}`, name)), &made))
		return made.Token
	}
	ofT, ofU := reader("t"), reader("u")
	owner, stranger := s.connectAs(0, ofT), s.connectAs(0, ofU)
	s.must(owner.commit(outsider("g"), 7))

	for _, c := range []client{stranger, s.connectAs(0, s.newToken("depot", "append"))} {
		_, err := c.committed("g")
		s.expectError(err, kerr.GroupAuthorizationFailed)
		_, err = c.sit("new")
		s.expectError(err, kerr.GroupAuthorizationFailed)
		s.expectError(c.deleteGroup("g"), kerr.GroupAuthorizationFailed)
		s.expectError(c.commit(outsider("g"), 8), kerr.TopicAuthorizationFailed)
		if listed := ask[*kmsg.ListGroupsResponse](c, &kmsg.ListGroupsRequest{Version: 2}).Groups; len(listed) > 0 {
			t.Errorf("a stranger is shown %v", listed)
		}
	}
	s.expectError(stranger.sendCommit(outsider("g").commitOf("u", 0, 1, "")), kerr.GroupAuthorizationFailed)
	s.expectError(owner.sendCommit(outsider("g").commitOf("t", 16, 1, "")), kerr.UnknownTopicOrPartition)
	s.expectError(s.connect(0).sendCommit(outsider("g").commitOf("none", 0, 1, "")), kerr.UnknownTopicOrPartition)
	s.expectError(owner.commit(outsider("not UTF-8: \xff"), 1), kerr.InvalidGroupID)
	if own, foreign := s.groupsOf(ofT), s.groupsOf(ofU); len(own) != 1 || len(own[0].Positions) != 1 || own[0].Positions[0].Offset != 7 || len(foreign) > 0 {
		t.Errorf("its owner is shown %+v, and a stranger %+v", own, foreign)
	}

	shown, err := exec.Command(cluster.Binary(t), "consumers", "g", "--dir", s.Config().Dir).CombinedOutput()
	if words := strings.Join(strings.Fields(string(shown)), " "); err != nil || !strings.Contains(words, "g Empty 0 1 0") || !strings.HasSuffix(words, "t 0 7 0") {
		t.Errorf("the command shows %s: %v", shown, err)
	}

	admin, path := s.Caller("node-1", patience), "/v1/tables/"+table.ConsumerGroups
	admin.Expect(t, 403, "POST", path+"/rows", `{"shard": 0, "entry": 9}`)
	admin.Expect(t, 403, "DELETE", path+"/rows?where=entry.gt.0", "")
	admin.Expect(t, 403, "DELETE", path, "")
	forged := batch(-1, -1, -1, 1)
	forged.Topic = table.ConsumerGroups
	s.connect(0).send(forged).expect([]*kerr.Error{kerr.TopicAuthorizationFailed})
}
