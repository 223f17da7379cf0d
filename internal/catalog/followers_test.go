package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// counter is a member that counts its transactions. The first leads.
type counter struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	id    uint64
	calls atomic.Int64
	hangs atomic.Bool
}

func (m *counter) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: m.id}, Leader: 1, RaftTerm: 2}, nil
}

func (m *counter) Txn(ctx context.Context, _ *pb.TxnRequest) (*pb.TxnResponse, error) {
	if m.calls.Add(1); m.hangs.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	large := &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 5*leaderBytes)}}}}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{RaftTerm: 2}, Succeeded: true, Responses: []*pb.ResponseOp{{Response: large}}}, nil
}

func TestHeavyReadsLeaveTheLeaderAndComeBackIfTheFollowerHangs(t *testing.T) {
	leader, follower := &counter{id: 1}, &counter{id: 2}
	c, err := Open(Config{Endpoints: []string{serve(t, leader), serve(t, follower)}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	tenReads := func(ctx context.Context) (byFollower int64) {
		for range 10 {
			if _, err := c.do(ctx, get(epochKey)); err != nil {
				t.Fatal(err)
			}
		}
		return follower.calls.Swap(0)
	}
	for began := time.Now(); tenReads(forReaders(t.Context())) < 9; {
		if time.Since(began) > 9*followerSurveys {
			t.Fatal("the reads stayed with the leader")
		}
	}
	if n := tenReads(t.Context()); n != 0 {
		t.Errorf("%d other calls left the leader too", n)
	}
	follower.hangs.Store(true)
	if n := tenReads(forReaders(t.Context())); n > 3 {
		t.Errorf("%d reads waited for a member that hangs", n)
	}
}
