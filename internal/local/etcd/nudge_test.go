package etcd

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/ports"
)

func TestAMemberThatCopiedAnIdleCatalogTakesChanges(t *testing.T) {
	tr, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	base, release, err := ports.Reserve([]int{0, 1, 2, 3, 4, 5})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	addresses, members := []string{ports.Loopback(base), ports.Loopback(base + 2), ports.Loopback(base + 4)}, make([]*Member, 3)
	var all sync.WaitGroup
	for i, address := range addresses {
		cfg := Config{Dir: t.TempDir(), Listen: address, Members: addresses, Trust: tr, Log: slog.New(slog.DiscardHandler), keptEntries: 500}
		all.Go(func() {
			var err error
			if members[i], err = Start(ctx, cfg); err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(members[i].Close)
		})
	}
	if all.Wait(); t.Failed() {
		return
	}
	change := func(m *Member) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := m.etcd.Server.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("none")})
		if err != nil {
			time.Sleep(pollInterval)
		}
		return err
	}

	behind := members[2].etcd.Server
	for _, m := range members[:2] {
		m.etcd.Server.CutPeer(behind.MemberID())
	}
	const entries = toleratedLag + 500
	for range 200 {
		all.Go(func() {
			for ctx.Err() == nil && members[0].etcd.Server.AppliedIndex() < entries {
				_ = change(members[0])
			}
		})
	}
	all.Wait()
	for _, m := range members[:2] {
		m.etcd.Server.MendPeer(behind.MemberID())
	}
	for ctx.Err() == nil && behind.CommittedIndex() < entries {
		time.Sleep(pollInterval)
	}
	for began := time.Now(); ; {
		if err := change(members[2]); err == nil {
			return
		} else if time.Since(began) > 30*time.Second {
			t.Fatalf("with %d of %d entries counted as applied: %v", behind.AppliedIndex(), behind.CommittedIndex(), err)
		}
	}
}
