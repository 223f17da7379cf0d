package etcd

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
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
