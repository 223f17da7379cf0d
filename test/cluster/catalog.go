package cluster

import "github.com/turntable-db/turntable/internal/catalog"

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
