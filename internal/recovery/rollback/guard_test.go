package rollback_test

import (
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// admit starts a node's client, and checks that it is let through only on success.
func admit(t *testing.T, etcd etcdtest.Catalog, s store.Store) (*catalog.Client, error) {
	t.Helper()
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, Held: true})
	must(t, err)
	t.Cleanup(c.Close)
	verdict := (&rollback.Guard{Catalog: c, Store: s, Log: slog.New(slog.DiscardHandler)}).Admit(t.Context())
	if err := c.Floor(t.Context(), "probe"); (err == nil) != (verdict == nil) {
		t.Errorf("the verdict is %v, but a write to the catalog gave %v", verdict, err)
	}
	return c, verdict
}

func TestAdmit(t *testing.T) {
	etcd, bucket := etcdtest.Start(t), &store.Memory{}
	c, err := admit(t, etcd, bucket)
	must(t, err)
	_, _, err = c.Propose(t.Context(), member.Propose{Next: member.View{ID: 1}})
	must(t, err)

	// Each case adds one object to the store, named relative to where the catalog is.
	pack := func(p table.Position, _ string) string { return table.PackPrefix + p.String() + "-node-1" }
	mark := func(p table.Position, cluster string) string {
		return "rollback-markers/" + p.String() + "-0-" + cluster
	}
	for _, tc := range []struct {
		name      string
		key       func(table.Position, string) string
		epochs    int
		revisions int64
		want      error
	}{
		{"a pack of this very revision", pack, 0, 0, nil},
		{"a marker of this very revision", mark, 0, 0, nil},
		{"a high revision from before a restore", mark, -1, 1000, nil},
		{"a pack one revision ahead", pack, 0, 1, catalog.ErrRewound},
		{"a marker one revision ahead", mark, 0, 1, catalog.ErrRewound},
		{"a pack of a later epoch", pack, 1, -1, catalog.ErrRewound},
		{"a marker of a later epoch", mark, 1, -1, catalog.ErrRewound},
		{"another cluster's marker", func(p table.Position, _ string) string { return mark(p, "other") }, 0, 0, rollback.ErrMismatch},
	} {
		state, err := c.State(t.Context())
		must(t, err)
		key := tc.key(table.Position{Epoch: table.Epoch(int(state.Epoch) + tc.epochs), Revision: state.Revision + tc.revisions}, state.Cluster)
		must(t, bucket.Put(t.Context(), key, nil))
		if _, err := admit(t, etcd, bucket); !errors.Is(err, tc.want) {
			t.Errorf("%s: got %v, want %v", tc.name, err, tc.want)
		}
		if tc.want != nil {
			must(t, bucket.Delete(t.Context(), []string{key}))
		}
	}

	if _, err := admit(t, etcd, &store.Memory{}); !errors.Is(err, rollback.ErrMismatch) {
		t.Errorf("a used catalog with an empty store: %v", err)
	}
	if _, err := admit(t, etcdtest.Start(t), bucket); !errors.Is(err, catalog.ErrRewound) {
		t.Errorf("an empty catalog with a used store: %v", err)
	}
}

// garbling changes one name in its first listing that has any. Listings have no checksum.
type garbling struct {
	store.Store
	garble func(key string) string
}

func (g *garbling) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		for o, err := range g.Store.List(ctx, prefix, after) {
			if g.garble != nil {
				o.Key, g.garble = g.garble(o.Key), nil
			}
			if !yield(o, err) {
				return
			}
		}
	}
}

func TestADamagedListingIsNoVerdict(t *testing.T) {
	etcd, bucket := etcdtest.Start(t), &store.Memory{}
	_, err := admit(t, etcd, bucket)
	must(t, err)
	for name, garble := range map[string]func(string) string{
		"another cluster": func(key string) string { return key + "x" },
		"a later epoch":   func(key string) string { return strings.Replace(key, "/0", "/1", 1) },
	} {
		if _, err := admit(t, etcd, &garbling{bucket, garble}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// metered counts the requests that S3 prices as PUTs, and fails GETs with getErr once that is set.
type metered struct {
	store.Store
	priced atomic.Int64
	getErr atomic.Pointer[error]
}

func (m *metered) Put(ctx context.Context, key string, body []byte) error {
	m.priced.Add(1)
	return m.Store.Put(ctx, key, body)
}

func (m *metered) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	m.priced.Add(1)
	return m.Store.List(ctx, prefix, after)
}

func (m *metered) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := m.getErr.Load(); err != nil {
		return nil, *err
	}
	return m.Store.Get(ctx, key, offset, length)
}

// run admits g, and runs it until the test ends.
func run(t *testing.T, etcd etcdtest.Catalog, g *rollback.Guard) {
	t.Helper()
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, Held: true})
	must(t, err)
	t.Cleanup(c.Close)
	g.Catalog, g.Log, g.Position = c, slog.New(slog.DiscardHandler), func() table.Position { return table.Position{} }
	must(t, g.Admit(t.Context()))
	var running sync.WaitGroup
	running.Go(func() { g.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestAnUnreachableStoreIsReportedAndAnEmptyOneHoldsTheCatalog(t *testing.T) {
	t.Parallel()
	bucket := &metered{Store: &store.Memory{}}
	g := &rollback.Guard{Store: bucket, Keeps: func() bool { return false }}
	run(t, etcdtest.Start(t), g)

	bucket.getErr.Store(&store.ErrNotFound)
	if g.Look(t.Context()) == nil || g.Catalog.Barred() == nil {
		t.Error("the catalog is not held")
	}
	bucket.getErr.Store(nil)
	must(t, g.Look(t.Context()))
	must(t, g.Catalog.Barred())
	bucket.getErr.Store(&io.ErrClosedPipe)
	if err := g.Look(t.Context()); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("an unreachable store gives %v", err)
	}
	must(t, g.Catalog.Barred())
}

func TestAClusterPaysForOneRequestASecondAndItsMarkersCountTheTables(t *testing.T) {
	t.Parallel()
	etcd, bucket := etcdtest.Start(t), &metered{Store: &store.Memory{}}
	var g *rollback.Guard
	for i := range 8 {
		g = &rollback.Guard{Store: bucket, Keeps: func() bool { return i == 7 }}
		run(t, etcd, g)
	}
	began, before := time.Now(), bucket.priced.Load()
	for n, name := range []string{"first", "second"} {
		_, err := g.Catalog.Create(t.Context(), name, table.Schema{{Name: "n", Type: table.Type{Primitive: table.Long}}})
		must(t, err)
		await(t, "a marker that counts the table", func() bool {
			markers, err := rollback.List(t.Context(), bucket.Store)
			return err == nil && markers[len(markers)-1].LastTable == table.ID(n+1)
		})
	}
	if requests, took := bucket.priced.Load()-before, time.Since(began); float64(requests) > took.Seconds()+1 {
		t.Errorf("%d priced requests in %v", requests, took)
	}
}
