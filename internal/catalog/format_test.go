package catalog_test

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

// Each call comes from a client that has not yet heard of the upgrade, as after a long pause.
func TestNoCallOfAnOlderBuildGetsThroughAfterAnUpgrade(t *testing.T) {
	ctx, etcd := t.Context(), etcdtest.Start(t)
	client := func() *catalog.Client {
		c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	c := client()
	id := create(t, c, "scans")
	_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: 1, Format: table.NewestFormat() + 2}})
	must(t, err)
	revision := c.Revision()

	for name, call := range map[string]func(*catalog.Client) error{
		"read":    func(c *catalog.Client) error { _, err := c.ReadID(ctx, id, 0); return err },
		"create":  func(c *catalog.Client) error { _, err := c.Create(ctx, "other", schema); return err },
		"setting": func(c *catalog.Client) error { _, err := c.SwapSetting(ctx, "a", nil, []byte("b")); return err },
		"epoch":   func(c *catalog.Client) error { return c.AdvanceEpoch(ctx, 1) },
		"restore": func(c *catalog.Client) error { return c.Overwrite(ctx, catalog.Contents{}) },
		"join": func(c *catalog.Client) error {
			_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: 2}})
			return err
		},
	} {
		c := client()
		if err := call(c); !errors.Is(err, table.ErrUnsupportedFormat) || c.Revision() != revision {
			t.Errorf("%s: got %v, and revision %d became %d", name, err, revision, c.Revision())
		}
	}
}

func TestACatalogWithoutAnIDOrTagsIsOfAnEarlierRelease(t *testing.T) {
	etcd := etcdtest.Start(t)
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
	must(t, err)
	defer c.Close()
	must(t, c.PutView(t.Context(), []byte("\x01\x03\x03\x01\x01\x06node-1")))
	if _, err := c.State(t.Context()); !errors.Is(err, table.ErrOldFormat) {
		t.Errorf("got %v", err)
	}
}
