package etcd

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestACompactionThatEndsAfterItsMemberHasClosedIsRefused(t *testing.T) {
	m := startAlone(t)
	_, err := m.outliveCompaction(t.Context(), &pb.CompactionRequest{Physical: true}, nil, func(context.Context, any) (any, error) {
		m.Close()
		m.etcd.Server.Backend().ForceCommit() // as etcd's handler does after its wait
		return new(pb.CompactionResponse), nil
	})
	if !errors.Is(err, rpctypes.ErrGRPCStopped) {
		t.Errorf("it ended with %v", err)
	}
}
