package group

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// retriable replaces a code for passing trouble, if some client gives up on it, by one that all clients retry.
//
//   - If librdkafka's OffsetFetch finds no coordinator, it never asks again. It keeps its partitions, and reads nothing.
//     It need not look for the coordinator, since any node relays the request.
//   - A JoinGroup that the same member's next one replaces gets no answer at all from Kafka. librdkafka hands
//     REBALANCE_IN_PROGRESS to its application. It may well be waiting, since the request that comes last can be an old one.
func retriable(request kmsg.Request, code int16) int16 {
	key := kmsg.Key(request.Key())
	noCoordinator := code == kerr.NotCoordinator.Code || code == kerr.CoordinatorNotAvailable.Code
	switch {
	case key == kmsg.OffsetFetch && noCoordinator, key == kmsg.JoinGroup && code == kerr.RebalanceInProgress.Code:
		return kerr.CoordinatorLoadInProgress.Code
	}
	return code
}

// Answer returns a response that says nothing but one error code, in each place where a client looks for it.
func Answer(request kmsg.Request, code int16) kmsg.Response {
	code = retriable(request, code)
	response := request.ResponseKind()
	switch r := response.(type) {
	case *kmsg.JoinGroupResponse:
		r.ErrorCode, r.MemberID = code, request.(*kmsg.JoinGroupRequest).MemberID
	case *kmsg.SyncGroupResponse:
		r.ErrorCode = code
	case *kmsg.HeartbeatResponse:
		r.ErrorCode = code
	case *kmsg.LeaveGroupResponse:
		r.ErrorCode = code
	case *kmsg.OffsetDeleteResponse:
		r.ErrorCode = code
	case *kmsg.ListGroupsResponse:
		r.ErrorCode = code
	case *kmsg.OffsetCommitResponse:
		for _, asked := range request.(*kmsg.OffsetCommitRequest).Topics {
			topic := kmsg.OffsetCommitResponseTopic{Topic: asked.Topic}
			for _, p := range asked.Partitions {
				topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitResponseTopicPartition{Partition: p.Partition, ErrorCode: code})
			}
			r.Topics = append(r.Topics, topic)
		}
	case *kmsg.OffsetFetchResponse:
		if r.ErrorCode = code; r.Version >= 2 { // Earlier versions have no code for the whole request.
			break
		}
		for _, asked := range request.(*kmsg.OffsetFetchRequest).Topics {
			topic := kmsg.OffsetFetchResponseTopic{Topic: asked.Topic}
			for _, p := range asked.Partitions {
				topic.Partitions = append(topic.Partitions, kmsg.OffsetFetchResponseTopicPartition{Partition: p, Offset: -1, ErrorCode: code})
			}
			r.Topics = append(r.Topics, topic)
		}
	case *kmsg.DescribeGroupsResponse:
		for _, name := range request.(*kmsg.DescribeGroupsRequest).Groups {
			g := kmsg.NewDescribeGroupsResponseGroup()
			g.Group, g.ErrorCode = name, code
			r.Groups = append(r.Groups, g)
		}
	case *kmsg.DeleteGroupsResponse:
		for _, name := range request.(*kmsg.DeleteGroupsRequest).Groups {
			r.Groups = append(r.Groups, kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: code})
		}
	}
	return response
}
