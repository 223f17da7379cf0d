package catalog_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

// withReader returns a table, and a client of its own for that table's readers.
func withReader(t *testing.T, reader catalog.Config) (*changer, *catalog.Tails) {
	etcd := etcdtest.Start(t)
	connect := func(config catalog.Config) *catalog.Client {
		config.Endpoints, config.TLS = etcd.Endpoints, etcd.TLS
		c, err := catalog.Open(config)
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	return newChanger(t, connect(catalog.Config{}), 1, schema), connect(reader).Tails(1<<20, func(table.Root) {})
}

var anAppend = table.Change{Kind: table.Append}

func TestSharedReadsSeeEveryVersionThatLandedBeforeThem(t *testing.T) {
	c, tails := withReader(t, catalog.Config{OnCall: func() { time.Sleep(rand.N(8 * time.Millisecond)) }, Latency: 2 * time.Millisecond})
	ctx, stop := context.WithCancel(t.Context())
	var landed atomic.Uint64
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			for ctx.Err() == nil {
				least := landed.Load()
				after := least - min(least, rand.N[uint64](4)<<rand.N(6))
				s, err := tails.Read(catalog.Showing(t.Context()), "t0", after)
				version := max(after, s.Root.Through)
				for i := 0; i < len(s.Tail) && s.Tail[i].Version == version+1; i++ {
					version++
				}
				if err != nil || s.Head.Version < least || version != s.Head.Version || uint64(len(s.Tail)) != version-max(after, s.Root.Through) {
					t.Errorf("after %d, with %d landed: head %d, through %d, %d records, %v", after, least, s.Head.Version, s.Root.Through, len(s.Tail), err)
					return
				}
			}
		})
	}
	defer readers.Wait()
	defer stop()
	for i := range 300 {
		if s := &c.tables[0]; i%37 == 36 {
			c.land(s, checkpointOf(s))
		} else {
			c.land(s, anAppend)
		}
		if landed.Add(1); i%10 == 0 {
			want, err := c.Read(ctx, "t0", 0)
			must(t, err)
			if got, err := tails.Read(catalog.Showing(ctx), "t0", 0); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v and %v, want %+v", got, err, want)
			}
		}
	}
	if _, err := tails.Read(catalog.Showing(ctx), "none", 0); !errors.Is(err, table.ErrNotFound) {
		t.Errorf("a table that does not exist gave %v", err)
	}
}

func TestManyReadersOfALongTailCostTheCatalogLittle(t *testing.T) {
	var received atomic.Int64
	c, tails := withReader(t, catalog.Config{OnReceived: func(n int) { received.Add(int64(n)) }, Latency: 100 * time.Millisecond})
	for range 500 {
		c.land(&c.tables[0], anAppend)
	}
	read := func(want int) {
		if s, err := tails.Read(catalog.Showing(t.Context()), "t0", 0); err != nil || len(s.Tail) != want {
			t.Errorf("%d records, not %d: %v", len(s.Tail), want, err)
		}
	}
	read(500)
	first := received.Swap(0)
	c.land(&c.tables[0], anAppend)
	var readers sync.WaitGroup
	for range 500 {
		readers.Go(func() { read(501) })
	}
	if readers.Wait(); received.Load() > first {
		t.Errorf("the first reader took %d bytes from the catalog, and the next 500 took %d", first, received.Load())
	}
}

func TestASharedReadShowsNothingWithoutEvidence(t *testing.T) {
	var evident atomic.Int64
	c, tails := withReader(t, catalog.Config{BeforeShowing: func(_ context.Context, revision int64) error {
		if revision > evident.Load() {
			return table.ErrUnavailable
		}
		return nil
	}})
	for range 3 {
		c.land(&c.tables[0], anAppend)
		for _, want := range []error{table.ErrUnavailable, table.ErrUnavailable, nil} {
			if want == nil {
				evident.Store(c.Revision())
			}
			if _, err := tails.Read(catalog.Showing(t.Context()), "t0", 0); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
	}
}
