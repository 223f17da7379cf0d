package etcd

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/ports"
)

func TestAnAuditBesideACompactionCondemnsNoSoundDatabase(t *testing.T) {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync = filepath.Join(t.TempDir(), "db"), true
	b := backend.New(config)
	defer b.Close()
	kv := mvcc.NewStore(zap.NewNop(), b, &lease.FakeLessor{}, mvcc.StoreConfig{})
	defer kv.Close()

	var audits sync.WaitGroup
	defer audits.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for range 4 {
		a := &auditor{backend: func() backend.Backend { return b }, sums: &sums{}, file: sumsFile{path: filepath.Join(config.Path, "nowhere")}}
		audits.Go(func() {
			for ctx.Err() == nil {
				if err := a.audit(); err != nil {
					t.Error(err)
					cancel()
				}
			}
		})
	}
	for ctx.Err() == nil {
		done, err := kv.Compact(traceutil.TODO(), kv.Put([]byte("key"), []byte("value"), lease.NoLease))
		if err != nil {
			t.Fatal(err)
		}
		<-done
	}
}

// etcd stops by itself when its member is removed. A read of its closed database panics with a lock held, so a second would never end.
func startAlone(t *testing.T) *Member {
	tr, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	base, release, err := ports.Reserve([]int{0, 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	m, err := Start(t.Context(), Config{Dir: t.TempDir(), Listen: ports.Loopback(base), Trust: tr, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAMemberClosesAfterEtcdHasStoppedByItself(t *testing.T) {
	m := startAlone(t)
	m.etcd.Server.HardStop()
	time.Sleep(4 * pollInterval)
	closed := make(chan struct{})
	go func() { m.Close(); close(closed) }()
	select {
	case <-closed:
	case <-time.After(30 * time.Second):
		t.Fatal("it does not close")
	}
}
