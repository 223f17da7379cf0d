package cluster

import (
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// EmptyCatalog takes everything out of the running catalog, as the loss of its disks would. Its
// revisions go on, so that the clients which a test has opened stay usable.
func (c *Cluster) EmptyCatalog() {
	c.t.Helper()
	client, err := catalog.Open(catalog.Config{Endpoints: c.Info().Catalog.Endpoints, TLS: c.Trust().ClientTLS()})
	if err == nil {
		defer client.Close()
		err = client.Overwrite(c.t.Context(), catalog.Contents{})
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

// LoseVersionLog damages every part of the version log and every index of convoys, but no row and no stamp. A restore then has
// only its backup and the checkpoints. No node may be running.
func (c *Cluster) LoseVersionLog() {
	c.t.Helper()
	check := func(err error) {
		if err != nil {
			c.t.Fatal(err)
		}
	}
	ctx, info := c.t.Context(), c.Info().Store
	bucket, err := store.Open(ctx, store.Config{URL: info.Endpoint, AccessKey: info.AccessKey, SecretKey: info.SecretKey})
	check(err)
	defer bucket.Close()
	for o, err := range bucket.List(ctx, "", "") {
		check(err)
		var offset int64
		_, isLog := table.TailVersion(o.Key)
		if table.IsPack(o.Key) {
			offset, isLog = table.LogOffset(o.Key)
		}
		if isLog = isLog || strings.HasPrefix(o.Key, table.CreatedPrefix); isLog || table.IsPack(o.Key) {
			body, err := bucket.Get(ctx, o.Key, 0, -1)
			check(err)
			if end := table.IndexLength(body); end > 0 {
				clear(body[table.IndexHeaderBytes:end])
			}
			if isLog {
				clear(body[offset:])
			}
			check(bucket.Put(ctx, o.Key, body))
		}
	}
}
