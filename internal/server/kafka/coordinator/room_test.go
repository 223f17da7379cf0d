package coordinator

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/quota"
)

type slowTokens struct{ auth.Authorizer }

func (slowTokens) Identify(token string) (auth.Identity, error) {
	return auth.Identity{Name: token, BytesPerSecond: 1}, nil
}

func (m *memoryTable) startMetered(t *testing.T, room int64) node {
	m.quotas = quota.New(quota.Config{Auth: slowTokens{}, Nodes: func() int { return 1 }, Room: func() int64 { return room }})
	return m.start(t, "a", "a")
}

func TestEveryRequestThatChangesAGroupIsCharged(t *testing.T) {
	withTable(t, func(t *testing.T, m *memoryTable) {
		a := m.startMetered(t, 1<<40)
		charged := func(q kmsg.Request) kmsg.Response {
			token := kmsg.NameForKey(q.Key())
			r := a.Begin(Request{Group: "g", Token: token, Body: q}).Await(t.Context()).Response
			if m.quotas.Take(token, 0) == 0 || m.quotas.GroupsMayStore(token) {
				t.Errorf("%s was not charged, and got %+v", token, r)
			}
			return r
		}
		a.expectCommit(1, nil)
		join := &kmsg.JoinGroupRequest{SessionTimeoutMillis: 60_000, ProtocolType: "other", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p"}}}
		joined := charged(join).(*kmsg.JoinGroupResponse)
		if again := charged(join).(*kmsg.JoinGroupResponse); again.ErrorCode != kerr.CoordinatorLoadInProgress.Code {
			t.Errorf("a join over the quota got %d", again.ErrorCode)
		}
		charged(&kmsg.SyncGroupRequest{MemberID: joined.MemberID, Generation: joined.Generation})
		charged(&kmsg.LeaveGroupRequest{MemberID: joined.MemberID})
		charged(&kmsg.OffsetDeleteRequest{Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: "t", Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)}}})
		a.expectCommit(2, kerr.CoordinatorLoadInProgress)
	})
}

func TestCommitsWaitForRoomButNotForTheirTokensProducers(t *testing.T) {
	withTable(t, func(t *testing.T, m *memoryTable) {
		a := m.startMetered(t, 100)
		m.quotas.Overdraw("both", 1<<20)
		for _, want := range []error{nil, kerr.CoordinatorLoadInProgress} {
			time.Sleep(m.quotas.GroupsWait("both"))
			if err := a.commitAs("both", "g", 1, ""); !errors.Is(err, want) {
				t.Fatalf("got %v, not %v", err, want)
			}
		}
	})
}

func TestManyGreedyTokensLeaveRoomForAnother(t *testing.T) {
	withTable(t, func(t *testing.T, m *memoryTable) {
		a, serial := m.start(t, "a", "a"), 0
		newName := func() string {
			for serial++; shardOf(fmt.Sprint(serial)) != 0; {
				serial++
			}
			return fmt.Sprint(serial)
		}
		for i := range 12 {
			token, small := fmt.Sprint("greedy-", i), []string{}
			for name := newName(); len(small) < 50 && a.commitAs(token, name, 1, "") == nil; name = newName() {
				small = append(small, name)
			}
			for _, size := range []int{4096, 256, 16} {
				for len(small) > 0 && a.commitAs(token, small[0], 2, strings.Repeat("m", size)) == nil {
					small = small[1:]
				}
			}
		}
		if err := a.commitAs("other", newName(), 1, ""); err != nil {
			t.Fatal(err)
		}
	})
}
