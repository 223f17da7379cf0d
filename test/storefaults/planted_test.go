package storefaults

import (
	"net/http"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const patience = 2 * time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// backstage writes to the catalog and the store behind the nodes' backs, to give a table a past
// that would take too long to make through the API.
type backstage struct {
	*rig
	catalog *catalog.Client
	store   *store.S3
}

func (r *rig) backstage() *backstage {
	info := r.Info()
	b := &backstage{
		rig:     r,
		catalog: must(catalog.Open(catalog.Config{Endpoints: info.Catalog.Endpoints, TLS: r.Trust().ClientTLS()})),
		store:   must(store.Open(r.t.Context(), store.Config{URL: info.Store.Endpoint, AccessKey: info.Store.AccessKey, SecretKey: info.Store.SecretKey})),
	}
	r.t.Cleanup(b.catalog.Close)
	return b
}

func (b *backstage) read(name string, after uint64) table.Snapshot {
	return must(b.catalog.Read(b.t.Context(), table.CanonicalName(name), after))
}

// neighbour creates a table in the same group as another, so that they share a holder.
func (b *backstage) neighbour(of table.ID) string {
	for name := "other"; ; name += "x" {
		b.expect(http.StatusCreated, "node-1", "PUT", "/v1/tables/"+name, "", `{"columns":[{"name":"note","type":"string"}]}`)
		if b.read(name, catalog.NoTail).ID.Group(table.DefaultGroups) == of.Group(table.DefaultGroups) {
			return name
		}
	}
}

// swap commits versions, while the nodes are stopped.
func (b *backstage) swap(versions []table.Version) {
	ctx, group := b.t.Context(), versions[0].Table.Group(table.DefaultGroups)
	loaded := must(b.catalog.Load(ctx, group, nil, false))
	s := &table.Swap{
		Group: group, View: must(b.catalog.View(ctx)).ID, Parent: loaded.Head, Ticket: loaded.Head.Ticket, Lane: loaded.Lane,
		Versions: versions, Oldest: b.read("notes", catalog.NoTail).Epoch,
	}
	if refusal, _, err := b.catalog.Swap(ctx, s); err != nil || refusal != table.NotRefused {
		b.t.Fatal(refusal, err)
	}
}

// startNodes starts stopped nodes behind the proxy.
func (b *backstage) startNodes(names ...string) {
	for _, name := range names {
		if err := b.rig.Cluster.Cluster.Restart(name, "--store", b.proxy.address); err != nil {
			b.t.Fatal(err)
		}
	}
	b.AwaitReady(patience, names...)
}
