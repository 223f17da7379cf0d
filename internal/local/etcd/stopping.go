package etcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// outliveCompaction lets a member stop cleanly while a client waits for a compaction. Stopping ends that wait, whereupon
// etcd's handler commits to the database, and panics if that has been closed by then. The compaction resumes at the next start.
// To wait for the handler instead could hold a stop up for many seconds.
func (m *Member) outliveCompaction(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (answer any, err error) {
	if _, compacts := request.(*pb.CompactionRequest); compacts {
		defer func() {
			select {
			case <-m.etcd.Server.StoppingNotify():
				if recover() != nil {
					answer, err = nil, rpctypes.ErrGRPCStopped
				}
			default:
			}
		}()
	}
	return handle(ctx, request)
}
