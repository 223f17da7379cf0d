package etcd

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// etcd keeps the last 50,000 entries of its log in memory whatever their size, and reads as many again when it starts. Its quota
// does not count them. A swap of a busy table's writes may have 768 KiB, so a long run of those would exhaust a member.
// The member that takes a large transaction therefore follows it with empty entries, which keep the mean size small.
// No client waits for them, and they change neither a key nor the revision.
const (
	meanEntryBytes = 16 << 10
	// paddingAtOnce share one sync.
	paddingAtOnce = 256
	paddingKey    = "\x00padding" // never exists
)

// padding counts the empty entries that a member owes.
type padding struct{ owed atomic.Int64 }

func (p *padding) count(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	answer, err := handle(ctx, request)
	if txn, ok := request.(*pb.TxnRequest); ok && err == nil {
		p.owed.Add(int64(proto.Size(txn) / meanEntryBytes))
	}
	return answer, err
}

func (m *Member) keepPadding() *padding {
	p, server, open := new(padding), m.etcd.Server, m.whileOpen()
	m.chores.Go(func() {
		for m.pause(pollInterval) {
			for left := p.owed.Swap(0); left > 0 && open.Err() == nil; left -= paddingAtOnce {
				ctx, cancel := context.WithTimeout(open, time.Second)
				var entries sync.WaitGroup
				for range min(left, paddingAtOnce) {
					// While these fail, so do swaps.
					entries.Go(func() { _, _ = server.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(paddingKey)}) })
				}
				entries.Wait()
				cancel()
			}
		}
	})
	return p
}
