package catalog_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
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

// A restore starts the revisions anew, and does not keep the keys that say when a name was given up.
func TestARequestFromBeforeARestoreTakesNoNameThatMayHaveChangedHands(t *testing.T) {
	etcd := etcdtest.Start(t)
	restore := func(all catalog.Contents) (*catalog.Client, context.Context) {
		c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, Held: true})
		must(t, err)
		t.Cleanup(c.Close)
		c.Release()
		must(t, c.Overwrite(t.Context(), all))
		_, err = c.State(t.Context())
		must(t, err)
		return c, table.WithStart(t.Context(), table.Start{Revision: c.StartRevision() + 1000})
	}
	_, late := restore(catalog.Contents{Cluster: "c", Epoch: 5})
	all := catalog.Contents{Cluster: "c", Epoch: 9}
	all.AddReleases([]catalog.Release{{Name: "dropped", Table: 1, Epoch: 5}})
	c, fresh := restore(all)
	if _, err := c.Create(late, "dropped", schema); !errors.Is(err, table.ErrOvertaken) {
		t.Errorf("a late creation of a table that was dropped since: %v", err)
	}
	_, err := c.Create(late, "other", schema)
	must(t, err)
	_, err = c.Create(fresh, "dropped", schema)
	must(t, err)
	made, err := c.PutToken(fresh, catalog.TokenID{}, tokenID("k"), []byte("record"))
	must(t, err)
	if got, err := c.RevokeToken(late, catalog.TokenID{}, "k", nil); made != catalog.TokenChanged || got != catalog.TokenOvertaken || err != nil {
		t.Errorf("a late revocation of an earlier token of the name: %v, %v", got, err)
	}
}

func TestARestoreMakesUpNoOrderOfDrops(t *testing.T) {
	c, ctx := open(t), t.Context()
	must(t, c.NoteFormerTable(ctx, "scans", 2, 1))
	all := catalog.Contents{Cluster: "c", Epoch: 5, Tables: []table.Snapshot{{ID: 1}, {ID: 2}}}
	for i := range all.Tables {
		all.Tables[i].Root = table.NewRoot("scans", schema)
		all.Tables[i].Root.Dropped = 1
	}
	for _, releases := range [][]catalog.Release{{{Name: "scans", Table: 1, Epoch: 1}}, nil} { // A second restore knows no more.
		var err error
		all.Traces, err = c.Traces(ctx)
		must(t, err)
		all.AddReleases(releases)
		must(t, c.Overwrite(ctx, all))
		if at, err := c.LastReleased(ctx, "scans"); err != nil || len(at) != 2 || at[1] != at[2] {
			t.Errorf("got %v, %v", at, err)
		}
	}
	must(t, c.NoteFormerTable(ctx, "scans", 1, 5))
	if at, err := c.LastReleased(ctx, "scans"); err != nil || at[1] <= at[2] {
		t.Errorf("after a later drop, got %v, %v", at, err)
	}
}

func TestAnUnreadableRootCostsOnlyItsTable(t *testing.T) {
	c := open(t)
	// A table with a manifest has at least the version that brought it in.
	bad, good := table.Snapshot{ID: 1, Root: table.NewRoot("bad", schema)}, table.Snapshot{ID: 2, Root: table.NewRoot("good", schema)}
	bad.Root.Manifest = "manifest"
	must(t, c.Overwrite(t.Context(), catalog.Contents{Cluster: "c", Tables: []table.Snapshot{bad, good}}))
	all, err := c.Tables(t.Context())
	if lacking, ok := errors.AsType[*catalog.UnreadableTables](err); !ok || !slices.Equal(lacking.IDs, []table.ID{1}) || len(all) != 1 || all[0].ID != 2 {
		t.Errorf("got %+v, %v", all, err)
	}
}

func TestARestoreKeepsTheOrderInWhichTablesGaveUpAName(t *testing.T) {
	c, ctx := open(t), t.Context()
	for _, id := range []table.ID{2, 3, 1} {
		must(t, c.NoteFormerTable(ctx, "scans", id, 1))
	}
	traces, err := c.Traces(ctx)
	must(t, err)
	must(t, c.Overwrite(ctx, catalog.Contents{Cluster: "c", Traces: traces}))
	if at, err := c.LastReleased(ctx, "scans"); err != nil || at[2] == 0 || at[2] >= at[3] || at[3] >= at[1] {
		t.Errorf("got %v, %v", at, err)
	}
}
