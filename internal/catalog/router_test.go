package catalog

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/turntable-db/turntable/internal/table"
)

// swallower is a member that leads in some term, and never answers a transaction.
type swallower struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	term      atomic.Uint64
	swallowed chan struct{}
}

func (s *swallower) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: 1}, Leader: 1, RaftTerm: s.term.Load()}, nil
}

func (s *swallower) Txn(ctx context.Context, _ *pb.TxnRequest) (*pb.TxnResponse, error) {
	close(s.swallowed)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestACallThatALostLeaderTookWithItEndsWhenTheNextIsFound(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	member, server := &swallower{swallowed: make(chan struct{})}, grpc.NewServer()
	member.term.Store(2)
	pb.RegisterKVServer(server, member)
	pb.RegisterMaintenanceServer(server, member)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c, err := Open(Config{Endpoints: []string{"http://" + listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for c.router.reign.Load().term == 0 {
		c.router.reconsider()
		time.Sleep(surveyPause)
	}

	ended := make(chan error, 1)
	go func() {
		_, err := c.txn(t.Context(), time.Hour, &pb.TxnRequest{})
		ended <- err
	}()
	<-member.swallowed
	member.term.Store(3)
	c.router.reconsider()
	select {
	case err := <-ended:
		if !errors.Is(err, table.ErrUnavailable) {
			t.Fatalf("the call ended with %v", err)
		}
	case <-time.After(15 * time.Second):
		t.Fatal("the call outlived its leader")
	}
}

// tardy is a member that is slow to say who leads.
type tardy struct {
	counter
	asked atomic.Int64
}

func (m *tardy) Status(ctx context.Context, r *pb.StatusRequest) (*pb.StatusResponse, error) {
	m.asked.Add(1)
	time.Sleep(surveyTimeout / 40)
	return m.counter.Status(ctx, r)
}

func TestCallsStayWithTheLeaderWhileASurveyWaitsForIt(t *testing.T) {
	leader, follower := &tardy{counter: counter{id: 1}}, &counter{id: 2}
	c, err := Open(Config{Endpoints: []string{serve(t, leader), serve(t, follower)}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const surveys = 8
	strayed := map[int64]bool{}
	for leader.asked.Load() <= surveys {
		c.router.reconsider()
		if _, err := c.do(t.Context(), get(epochKey)); err != nil {
			t.Fatal(err)
		}
		if follower.calls.Swap(0) > 0 {
			strayed[leader.asked.Load()] = true
		}
	}
	// The first survey knows of no leader, and a stalled machine makes one look silent.
	if len(strayed) > surveys/2 {
		t.Errorf("calls went to the follower during %d of %d surveys", len(strayed), surveys)
	}
}
