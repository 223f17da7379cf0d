package group_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/kafka/group"
)

const session, rebalance = 10 * time.Second, 30 * time.Second

// consumer follows the protocol as Kafka's clients do.
type consumer struct {
	id         string
	instance   *string
	generation int32
	next       kmsg.Key
	waits      bool
	isOld      bool // It joins at version 0.
}

// world is a group, what has been stored of it, and its consumers.
type world struct {
	*testing.T
	*group.Group
	now    time.Duration
	stored [][]byte
	calls  int
	open   map[*group.Call]bool
	// The leader gives the one partition to itself. owner is the member that was last told that it has it.
	owner     string
	committed int64
}

func newWorld(t *testing.T) *world {
	return &world{T: t, Group: group.New(""), open: map[*group.Call]bool{}}
}

func commitOf(id string, generation int32, offset int64) *kmsg.OffsetCommitRequest {
	partitions := []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}
	return &kmsg.OffsetCommitRequest{MemberID: id, Generation: generation, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "t", Partitions: partitions}}}
}

func (c *consumer) request() kmsg.Request {
	switch c.next {
	case kmsg.SyncGroup:
		assignments := []kmsg.SyncGroupRequestGroupAssignment{{MemberID: c.id, MemberAssignment: []byte("all")}}
		return &kmsg.SyncGroupRequest{MemberID: c.id, InstanceID: c.instance, Generation: c.generation, GroupAssignment: assignments}
	case kmsg.Heartbeat:
		return &kmsg.HeartbeatRequest{MemberID: c.id, InstanceID: c.instance, Generation: c.generation}
	default:
		subscription := kmsg.ConsumerMemberMetadata{Topics: []string{"t"}}
		version := int16(5)
		if c.isOld {
			version = 0
		}
		return &kmsg.JoinGroupRequest{
			Version: version, MemberID: c.id, InstanceID: c.instance, ProtocolType: "consumer",
			SessionTimeoutMillis: int32(session.Milliseconds()), RebalanceTimeoutMillis: int32(rebalance.Milliseconds()),
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription.AppendTo(nil)}},
		}
	}
}

func (w *world) send(call group.Call) []group.Reply {
	w.calls, w.now = w.calls+1, w.now+1
	call.Unique, call.Room, w.open[&call] = fmt.Sprint(w.calls), group.MaxBytes, true
	w.Handle(w.now, &call)
	return w.settle()
}

func (w *world) act(c *consumer) {
	if !c.waits {
		c.waits = true
		w.send(group.Call{Request: c.request(), Caller: c, MayStoreMore: c.isOld})
	}
}

func (w *world) pass(d time.Duration) {
	w.now += d
	w.Tick(w.now)
	w.settle()
}

func (w *world) settle() []group.Reply {
	if w.Changed() {
		change, _ := json.Marshal(w.TakeChange())
		w.stored = append(w.stored, change)
	}
	replies := w.TakeReplies()
	for _, r := range replies {
		if !w.open[r.To] {
			w.Fatal("a call was answered twice")
		}
		delete(w.open, r.To)
		if c, ok := r.To.Caller.(*consumer); ok {
			w.deliver(c, r)
		}
	}
	return replies
}

func codeOf(r group.Reply) int16 {
	return r.Response.(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
}

func (w *world) deliver(c *consumer, reply group.Reply) {
	var code int16
	switch r := reply.Response.(type) {
	case *kmsg.JoinGroupResponse:
		code, c.id, c.generation, c.next = r.ErrorCode, r.MemberID, r.Generation, kmsg.SyncGroup
	case *kmsg.SyncGroupResponse:
		if code, c.next = r.ErrorCode, kmsg.Heartbeat; len(r.MemberAssignment) > 0 {
			w.owner = fmt.Sprint(c.id, " ", c.generation)
		}
	case *kmsg.HeartbeatResponse:
		code = r.ErrorCode
	}
	if c.waits = false; code != 0 {
		c.next = kmsg.JoinGroup
	}
	if code == kerr.UnknownMemberID.Code {
		c.id = ""
	}
}

// failOver replaces the group with what was stored.
func (w *world) failOver() {
	if len(w.Waiting()) != len(w.open) {
		w.Fatal("a call was forgotten")
	}
	for call := range w.open {
		call.Caller.(*consumer).waits = false
	}
	clear(w.open)
	rebuilt := group.New("")
	for _, text := range w.stored {
		var change group.Change
		if err := json.Unmarshal(text, &change); err != nil {
			w.Fatal(err)
		}
		rebuilt.Apply(change)
	}
	want, _ := json.Marshal(w.Whole())
	if got, _ := json.Marshal(rebuilt.Whole()); rebuilt.Exists() != w.Exists() || w.Exists() && string(got) != string(want) {
		w.Fatalf("%s was stored of %s", got, want)
	}
	w.Group = rebuilt
	w.Resume(w.now)
}

// Consumers join, leave, restart and fall silent, and the coordinator changes. Every member that ever had the partition keeps trying to commit.
func TestOnlyAPartitionsLastOwnerCommitsAndTheGroupSettles(t *testing.T) {
	var commits int64
	for seed := range uint64(500) {
		random, w, owners := rand.New(rand.NewPCG(seed, 0)), newWorld(t), map[string]bool{}
		consumers := []*consumer{{}, {}, {instance: new("a")}, {instance: new("b")}}
		if seed >= 300 {
			consumers[0].isOld, consumers[1].isOld = true, true
		}
		for range 400 {
			i := random.IntN(len(consumers))
			switch c := consumers[i]; random.IntN(40) {
			case 0:
				w.send(group.Call{Request: &kmsg.LeaveGroupRequest{MemberID: c.id}})
			case 1:
				consumers[i] = &consumer{instance: c.instance, isOld: c.isOld}
			case 2:
				w.failOver()
			case 3, 4, 5:
				w.pass(time.Duration(random.Int64N(int64(session))))
			default:
				w.act(c)
			}
			w.commitAs(owners, seed)
		}
		for range 3 * rebalance / time.Second {
			for _, c := range consumers {
				w.act(c)
			}
			w.pass(time.Second)
		}
		if commits += w.committed; w.State != group.Stable || len(w.Members) != len(consumers) || len(w.open) > 0 {
			t.Fatalf("seed %d: the group is %s with %d members, and %d calls wait", seed, w.State, len(w.Members), len(w.open))
		}
	}
	if commits == 0 {
		t.Fatal("nothing was committed")
	}
}

func (w *world) commitAs(owners map[string]bool, seed uint64) {
	owners[w.owner] = true
	for owner := range owners {
		var id string
		var generation int32
		_, _ = fmt.Sscan(owner, &id, &generation)
		if codeOf(w.send(group.Call{Request: commitOf(id, generation, w.committed+1)})[0]) != 0 {
			continue
		}
		if w.committed++; owner != w.owner {
			w.Fatalf("seed %d: %s has committed, though %s has replaced it", seed, owner, w.owner)
		}
	}
	if w.committed > 0 && w.Offsets["t"][0].Offset != w.committed {
		w.Fatalf("seed %d: the offset is not the last that was acknowledged", seed)
	}
}

func TestAStaticMemberRestartsWithoutARebalance(t *testing.T) {
	w := newWorld(t)
	old, restarted := &consumer{instance: new("a")}, &consumer{instance: new("a")}
	for _, c := range []*consumer{old, old, restarted, restarted} {
		w.act(c)
		w.pass(time.Second)
	}
	late := commitOf(old.id, old.generation, 1)
	late.InstanceID = old.instance
	if code := codeOf(w.send(group.Call{Request: late})[0]); code != kerr.FencedInstanceID.Code || w.owner != restarted.id+" 1" {
		t.Fatalf("the old member's commit got %d, and the partition is with %s", code, w.owner)
	}
}

func TestAChallengeLapsesWithTheNextCommit(t *testing.T) {
	w := newWorld(t)
	commit := func(offset int64, confirms uint64) group.Reply {
		return w.send(group.Call{Request: commitOf("", -1, offset), Confirms: confirms})[0]
	}
	commit(20, 0)
	first := commit(10, 0)
	commit(20, 0)
	second := commit(10, first.Challenge)
	if codeOf(first) == 0 || codeOf(second) == 0 || w.Offsets["t"][0].Offset != 20 {
		t.Fatal("an offset has gone back unconfirmed")
	}
	if codeOf(commit(10, second.Challenge)) != 0 || w.Offsets["t"][0].Offset != 10 {
		t.Fatal("a confirmed commit was refused")
	}
}

// The member may have gone back on a new connection, while its older commit was still on its way.
func TestANewCoordinatorChallengesACommitFromAnotherConnection(t *testing.T) {
	for _, stores := range []bool{false, true} {
		w, member := newWorld(t), &consumer{instance: new("a")}
		for range 2 {
			w.act(member)
			w.pass(time.Second)
		}
		commit := func(offset int64, connection uint64) group.Reply {
			q := commitOf(member.id, member.generation, offset)
			q.InstanceID = member.instance
			return w.send(group.Call{Request: q, Connection: connection, MayStoreMore: stores})[0]
		}
		if codeOf(commit(500, 2)) != 0 {
			t.Fatal("the first commit was refused")
		}
		w.failOver()
		if late := commit(2000, 1); late.Challenge == 0 || late.RivalAge == 0 || w.Offsets["t"][0].Offset != 500 {
			t.Fatalf("a late commit got %+v, and the group is at %d", late, w.Offsets["t"][0].Offset)
		}
		if taken := codeOf(commit(600, 2)) == 0; taken != stores {
			t.Fatalf("the next commit on the same connection: taken is %t, where storing the connection is %t", taken, stores)
		}
	}
}

func TestAGroupIsBounded(t *testing.T) {
	offsets, joins := newWorld(t), newWorld(t)
	commit := func(topic int) int16 {
		q := commitOf("", -1, 1)
		q.Topics[0].Topic, q.Topics[0].Partitions[0].Metadata = fmt.Sprint("t", topic), new(strings.Repeat("m", 400))
		return codeOf(offsets.send(group.Call{Request: q})[0])
	}
	for i := range 5000 {
		commit(i)
		joins.act(new(consumer))
	}
	if size := max(offsets.Size(), joins.Size()); size > group.MaxBytes || commit(5000) != kerr.InvalidCommitOffsetSize.Code || commit(0) != 0 {
		t.Fatalf("a full group, of %d bytes, must refuse only what adds to it", size)
	}
	if joins.pass(session); !joins.Unused() {
		t.Fatal("ids that were never used are remembered")
	}
}

func TestAnOffsetIsDeletedOnlyWhileNoMemberReadsItsTopic(t *testing.T) {
	w := newWorld(t)
	remove := func() int16 {
		q := &kmsg.OffsetDeleteRequest{Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: "t", Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)}}}
		return w.send(group.Call{Request: q})[0].Response.(*kmsg.OffsetDeleteResponse).Topics[0].Partitions[0].ErrorCode
	}
	w.send(group.Call{Request: commitOf("", -1, 1)})
	if w.act(&consumer{instance: new("a")}); remove() != kerr.GroupSubscribedToTopic.Code {
		t.Fatal("a member's offset was deleted")
	}
	w.pass(session)
	w.pass(session)
	code := remove()
	if w.failOver(); code != 0 || w.Exists() {
		t.Fatalf("the delete got %d, and left %v", code, w.Offsets)
	}
}

func TestANewCoordinatorWaitsOnlyForMembersThatKnowTheirIDs(t *testing.T) {
	w, c := newWorld(t), &consumer{isOld: true}
	w.act(c)
	w.failOver()
	w.act(c)
	if w.pass(time.Second); c.waits || len(w.Members) != 1 {
		t.Fatalf("the consumer waits for its own first try, among %d members", len(w.Members))
	}
	w.act(c)
	if w.failOver(); w.State != group.Stable || len(w.Members) != 1 {
		t.Errorf("a member with partitions has left a group that is %s", w.State)
	}
}
