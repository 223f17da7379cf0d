package faults

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/test/cluster"
)

// trap stands between one node and the catalog. It passes on everything but the swaps that it catches: those go to the test.
type trap struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedWatchServer
	t         *testing.T
	node, url string
	catalog   *grpc.ClientConn
	catches   func(*pb.TxnRequest) bool
	swaps     chan *heldSwap
}

const trapped = "trapped"

// heldSwap is a swap that its node has sent and the catalog has not seen.
type heldSwap struct {
	trap    *trap
	request *pb.TxnRequest
	reply   chan *pb.TxnResponse // Closing it lets the swap go on its way.
}

// setTrap catches the swaps that carry a write whose name has trapped in it.
func setTrap(t *testing.T, c *cluster.Cluster, node string) *trap {
	return setTrapFor(t, c, node, make(chan *heldSwap), func(r *pb.TxnRequest) bool {
		return slices.ContainsFunc(r.Success, func(op *pb.RequestOp) bool { return bytes.Contains(op.GetRequestPut().GetValue(), []byte(trapped)) })
	})
}

// setTrapFor restarts a node behind a trap.
func setTrapFor(t *testing.T, c *cluster.Cluster, node string, swaps chan *heldSwap, catches func(*pb.TxnRequest) bool) *trap {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &trap{t: t, node: node, url: "https://" + listener.Addr().String(), catches: catches, swaps: swaps}
	p.catalog, err = grpc.NewClient("passthrough:///"+strings.TrimPrefix(c.Info().Catalog.Endpoints[0], "https://"),
		grpc.WithTransportCredentials(credentials.NewTLS(c.Trust().ClientTLS())))
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(c.Trust().ServerTLS())))
	pb.RegisterKVServer(server, p)
	pb.RegisterMaintenanceServer(server, p)
	pb.RegisterWatchServer(server, p)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = c.Cluster.Kill(node) // it could not drain without its catalog
		server.Stop()
		_ = p.catalog.Close()
	})

	c.Terminate(node)
	if err := c.Cluster.Restart(node, "--catalog", p.url); err != nil {
		t.Fatal(err)
	}
	c.AwaitReady(history.StallLimit, node)
	return p
}

func (p *trap) Status(ctx context.Context, r *pb.StatusRequest) (*pb.StatusResponse, error) {
	return pb.NewMaintenanceClient(p.catalog).Status(ctx, r)
}

func (p *trap) Watch(node pb.Watch_WatchServer) error {
	catalog, err := pb.NewWatchClient(p.catalog).Watch(node.Context())
	if err != nil {
		return err
	}
	go func() { _ = passOn(node.Recv, catalog.Send) }() // An error ends the other direction too.
	return passOn(catalog.Recv, node.Send)
}

func passOn[M any](receive func() (M, error), send func(M) error) error {
	for {
		message, err := receive()
		if err != nil {
			return err
		} else if err := send(message); err != nil {
			return err
		}
	}
}

func (p *trap) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !p.catches(r) {
		return pb.NewKVClient(p.catalog).Txn(ctx, r)
	}
	swap := &heldSwap{trap: p, request: r, reply: make(chan *pb.TxnResponse, 1)}
	select {
	case p.swaps <- swap:
	case <-ctx.Done():
	}
	select {
	case reply, decided := <-swap.reply:
		if !decided {
			return pb.NewKVClient(p.catalog).Txn(ctx, r)
		}
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// next waits for a trapped swap. Those that the test does not ask for hang.
func (p *trap) next() *heldSwap {
	p.t.Helper()
	select {
	case swap := <-p.swaps:
		return swap
	case <-time.After(history.StallLimit):
		p.t.Fatal("the node sent no swap")
		return nil
	}
}

// try hands the swap to the catalog, however long ago its node gave up on it. The node hears nothing.
func (s *heldSwap) try() *pb.TxnResponse {
	response, err := pb.NewKVClient(s.trap.catalog).Txn(s.trap.t.Context(), s.request)
	if err != nil {
		s.trap.t.Fatal(err)
	}
	return response
}

// deliver is try, for a swap that must land or must be refused.
func (s *heldSwap) deliver(lands bool) *pb.TxnResponse {
	s.trap.t.Helper()
	response := s.try()
	if response.Succeeded != lands {
		s.trap.t.Fatalf("the swap landed: %v, want %v", response.Succeeded, lands)
	}
	return response
}
