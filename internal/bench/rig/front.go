package rig

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/spread"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
)

// serveFront serves the whole store to this machine, until ctx ends. config says what it imitates.
func (m *machine) serveFront(ctx context.Context, config spread.Config) (*spread.Front, error) {
	config.Copies, config.Silence = m.Copies, spread.DefaultSilence
	config.Keys.Access, config.Keys.Secret = m.trust.StoreKeys()
	for _, store := range m.withRole(up.RoleStore) {
		config.Shards = append(config.Shards, store.address(servicePort))
	}
	front, err := spread.NewFront(ctx, config)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", m.local(frontPort))
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: front, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Nothing is lost with it.
	go func() { _ = server.Serve(listener) }()            // It ends with Close.
	return front, nil
}

// serveNode gives this machine's node the store as the plan has it, in step with the other nodes' fronts.
func (m *machine) serveNode(ctx context.Context) error {
	c := m.Cluster
	front, err := m.serveFront(ctx, spread.Config{
		Profile: c.StoreProfile, ReadLimit: c.StoreThrottle.ReadLimit(c.StoreProfile), Foreign: c.ForeignStore,
		OnLoss: func(shard string) { m.note("gave up the store at %s, and went on with one copy of its objects", shard) },
	})
	if err != nil {
		return err
	}
	m.front.Store(front)
	go func() {
		// With a heap of nothing but packs on their way, the front would collect garbage after every few. These bytes are never touched.
		defer runtime.KeepAlive(make([]byte, 128<<20))
		if start, err := m.awaitStart(ctx); err == nil {
			front.CountFrom(start)
		}
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			own := front.ShareReads(m.othersReads())
			m.board.update(func(s *status) { s.Reads = own })
		}
	}()
	return nil
}

func (m *machine) othersReads() spread.Demand {
	sum := spread.Demand{}
	m.lookout.each(func(s *sighting) {
		for partition, reads := range s.Reads {
			if s.Name != m.Name && m.clock()-s.heard < askTimeout {
				sum[partition] += reads
			}
		}
	}, up.RoleNode)
	return sum
}

// openBackends gives a generator the catalog and the store, with no latency.
func (m *machine) openBackends(ctx context.Context) (*bench.Plain, error) {
	front, err := m.serveFront(ctx, spread.Config{})
	if err != nil {
		return nil, err
	}
	etcd := catalog.Config{TLS: m.trust.ClientTLS()}
	for _, member := range m.withRole(up.RoleCatalog) {
		etcd.Endpoints = append(etcd.Endpoints, "https://"+member.address(servicePort))
	}
	return bench.OpenPlain(ctx, store.Config{URL: "http://" + m.local(frontPort), AccessKey: front.Keys.Access, SecretKey: front.Keys.Secret}, etcd)
}
