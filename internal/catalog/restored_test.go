package catalog_test

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
)

func TestANodeThatSleptThroughARestoreCanNeitherReadNorWrite(t *testing.T) {
	etcd, ctx := etcdtest.Start(t), t.Context()
	connect := func(node bool) *catalog.Client {
		c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, Held: node})
		must(t, err)
		t.Cleanup(c.Close)
		_, err = c.State(ctx)
		must(t, err)
		c.Release()
		return c
	}
	command := connect(false)
	must(t, command.Christen(ctx, "c", nil))
	// The first restore, and then a second.
	for _, all := range []catalog.Contents{{Cluster: "c", Epoch: 5}, {Cluster: "c", Epoch: 9}} {
		reader, writer := connect(true), connect(true)
		must(t, command.Overwrite(ctx, all))
		if _, err := reader.Names(ctx); !errors.Is(err, catalog.ErrRestored) {
			t.Errorf("a read: %v", err)
		}
		if _, err := writer.SwapSetting(ctx, "k", nil, []byte("v")); !errors.Is(err, catalog.ErrRestored) {
			t.Fatalf("a write: %v", err)
		}
		<-writer.Restored()
		if value, err := connect(true).Setting(ctx, "k"); value != nil || err != nil {
			t.Errorf("a node that starts afterwards reads %q, %v", value, err)
		}
	}
}
