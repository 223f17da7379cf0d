package kafka

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// Every request is charged for what it names, before it is decoded (sizes.go and memory.go). But a few bytes can ask for an answer that is as large as
// the cluster. This file says which budget pays for making each kind of answer. A request that has none is not served.

type budget int

const (
	// byRequest: the answer is in proportion to the request, whose charge covers it.
	byRequest budget = iota + 1
	// byWrites: the account admits each batch.
	byWrites
	// byConsumers: package consume has room for chunks and for unsent records.
	byConsumers
	// byGroup: the answer is one member's part of a group, and the cluster has only so much room for those.
	byGroup
	// byTopicLists and byGroupLists: the request waits for room in conn.build. They are apart since groups' answers can wait for a lost coordinator.
	byTopicLists
	byGroupLists
)

var budgets = map[kmsg.Key]budget{
	kmsg.Produce: byWrites, kmsg.Fetch: byConsumers, kmsg.Metadata: byTopicLists,
	kmsg.ListGroups: byGroupLists, kmsg.DescribeGroups: byGroupLists, kmsg.OffsetFetch: byGroupLists,
	kmsg.JoinGroup: byGroup, kmsg.SyncGroup: byGroup,

	kmsg.ApiVersions: byRequest, kmsg.SASLHandshake: byRequest, kmsg.SASLAuthenticate: byRequest, kmsg.InitProducerID: byRequest,
	kmsg.ListOffsets: byRequest, kmsg.FindCoordinator: byRequest, kmsg.Heartbeat: byRequest, kmsg.LeaveGroup: byRequest,
	kmsg.OffsetCommit: byRequest, kmsg.DeleteGroups: byRequest, kmsg.OffsetDelete: byRequest,
	kmsg.CreateTopics: byRequest, kmsg.DeleteTopics: byRequest, kmsg.CreatePartitions: byRequest, kmsg.DeleteRecords: byRequest,
	kmsg.DescribeConfigs: byRequest, kmsg.AlterConfigs: byRequest, kmsg.IncrementalAlterConfigs: byRequest,
}

const (
	topicListsBytes, groupListsBytes = 128 << 20, 64 << 20
	// listWait is below the time after which clients give a request up.
	listWait = 20 * time.Second

	// What a topic and a partition take while a Metadata answer is made and encoded.
	topicBytes, partitionBytes = 768, 192
	// groupBytes is what the answer about the largest group takes, and listOfGroupsBytes a list of as many groups as a cluster can have.
	groupBytes, listOfGroupsBytes = 3 << 20, 16 << 20
)

var errNoRoomForAnswer = fmt.Errorf("%w: its room for large answers is full", table.ErrBusy)

// newListRooms keeps an eighth more for the tokens that hold little.
func newListRooms() map[budget]*limit.Limit {
	room := func(size int64) *limit.Limit {
		return limit.New(size, listWait, errNoRoomForAnswer).SetSize(size, size/8)
	}
	return map[budget]*limit.Limit{byTopicLists: room(tuning.Grown[int64](topicListsBytes)), byGroupLists: room(tuning.Grown[int64](groupListsBytes))}
}

// build waits for room for an answer that takes up to so many bytes to make. It returns it encoded, which is a fraction of that, and charged to the reply.
// A small one never waits, so no list of all topics holds up a producer that asks for its leaders.
func (c *conn) build(r *reply, key kmsg.Key, bytes int64, respond func() (kmsg.Response, error)) (kmsg.Response, error) {
	if bytes > freeItems*itemBytes {
		release, err := c.listRooms[budgets[key]].TakeFor(c.ctx, limit.Client{Token: c.token()}, bytes)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	response, err := respond()
	if response == nil {
		return nil, err
	}
	answer := encoded{bytes: response.AppendTo(nil)}
	if err := c.hold(r, (cap(answer.bytes)+len(answer.bytes))/itemBytes); err != nil { // They are copied once more.
		return nil, err
	}
	return answer, err
}

// encoded stands for a response that is only to be sent.
type encoded struct {
	kmsg.Response
	bytes []byte
}

func (e encoded) AppendTo(dst []byte) []byte { return append(dst, e.bytes...) }

// groupListBytes is 0 for a request about groups whose answer has another budget.
func groupListBytes(request kmsg.Request) int64 {
	switch q := request.(type) {
	case *kmsg.DescribeGroupsRequest:
		return min(int64(len(q.Groups))*groupBytes, maxGroupsAnswer+groupsAtOnce*groupBytes)
	case *kmsg.OffsetFetchRequest:
		if q.Topics == nil {
			return groupBytes
		}
	}
	return 0
}
