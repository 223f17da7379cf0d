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
