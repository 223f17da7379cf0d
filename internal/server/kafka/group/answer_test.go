package group_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/kafka/group"
)

func TestAFetchOfOffsetsWithoutACoordinatorIsToldToRetry(t *testing.T) {
	for why, want := range map[*kerr.Error]*kerr.Error{
		kerr.NotCoordinator:           kerr.CoordinatorLoadInProgress,
		kerr.CoordinatorNotAvailable:  kerr.CoordinatorLoadInProgress,
		kerr.GroupAuthorizationFailed: kerr.GroupAuthorizationFailed,
	} {
		asked := &kmsg.OffsetFetchRequest{Version: 1, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "t", Partitions: []int32{0}}}}
		r := group.Answer(asked, why.Code).(*kmsg.OffsetFetchResponse)
		if r.ErrorCode != want.Code || r.Topics[0].Partitions[0].ErrorCode != want.Code {
			t.Errorf("%s was answered with %+v, and not with %s", why.Message, r, want.Message)
		}
	}
}

func TestAJoinThatALateCopyReplacesIsToldToRetry(t *testing.T) {
	w, c := newWorld(t), &consumer{}
	w.act(c) // which gets its id
	w.act(c)
	replies := w.send(group.Call{Request: c.request()})
	if len(replies) != 1 || replies[0].Response.(*kmsg.JoinGroupResponse).ErrorCode != kerr.CoordinatorLoadInProgress.Code {
		t.Fatalf("the replies are %+v", replies)
	}
	w.act(c)
	w.pass(time.Second)
	if w.act(c); w.owner == "" {
		t.Error("the consumer's retry got it no partition")
	}
}
