package catalog

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// fullMember has raised the alarm. Half of its quota of 100 bytes is in use.
type fullMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	size                         func(context.Context, *fullMember) int64
	asked, defragmented, cleared atomic.Int64
}

func (m *fullMember) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	size := m.size(ctx, m)
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: 7}, Leader: 7, DbSizeQuota: 100, DbSize: size, DbSizeInUse: 50}, ctx.Err()
}

func (m *fullMember) Defragment(context.Context, *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	m.defragmented.Add(1)
	return &pb.DefragmentResponse{}, nil
}

func (m *fullMember) Alarm(_ context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if r.Action == pb.AlarmRequest_DEACTIVATE && r.MemberID == 7 {
		m.cleared.Add(1)
	}
	return &pb.AlarmResponse{Alarms: []*pb.AlarmMember{{MemberID: 7, Alarm: pb.AlarmType_NOSPACE}}}, nil
}

func (m *fullMember) Txn(_ context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if r.Success[0].GetRequestPut() != nil {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: true}, nil
}

// serve returns the URL of a fake member.
func serve(t *testing.T, m interface {
	pb.KVServer
	pb.MaintenanceServer
}) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterKVServer(server, m)
	pb.RegisterMaintenanceServer(server, m)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return "http://" + listener.Addr().String()
}

func (m *fullMember) open(t *testing.T) *Client {
	c, err := Open(Config{Endpoints: []string{serve(t, m)}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestTheAlarmStaysUntilAMemberIsSeenToHaveRoom(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]func(context.Context, *fullMember) int64{
		"too busy to answer": func(ctx context.Context, _ *fullMember) int64 { <-ctx.Done(); return 100 },
		"filled again":       func(context.Context, *fullMember) int64 { return 100 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &fullMember{size: size}
			if err := m.open(t).reclaim(t.Context(), false); err == nil || m.cleared.Load() > 0 {
				t.Errorf("the alarm was cleared %d times, and the error is %v", m.cleared.Load(), err)
			}
		})
	}
}

func TestAMemberThatAnotherNodeHasJustShrunkIsNotShrunkAgain(t *testing.T) {
	t.Parallel()
	m := &fullMember{size: func(_ context.Context, m *fullMember) int64 {
		if m.asked.Add(1) == 1 {
			return 100
		}
		return 50
	}}
	for c := m.open(t); m.cleared.Load() == 0; {
		_ = c.reclaim(t.Context(), false)
	}
	if n := m.defragmented.Load(); n > 0 {
		t.Errorf("it was defragmented %d times", n)
	}
}

func TestARefusedPutShowsAtOnceThatTheCatalogIsFull(t *testing.T) {
	t.Parallel()
	c := (&fullMember{size: func(context.Context, *fullMember) int64 { return 100 }}).open(t)
	for err := error(nil); !IsFull(err); {
		_, err = c.RequestMarker(t.Context())
	}
	if err := c.Full(); !errors.Is(err, errFull) {
		t.Errorf("Full gives %v", err)
	}
}
