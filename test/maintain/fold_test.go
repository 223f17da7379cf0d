package maintain_test

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// With the usual epochs no checkpoint comes, so no swap follows the holder's last.
func TestTheSwapsOfAHolderThatHasDiedAreReadAndFoldedByOthers(t *testing.T) {
	t.Parallel()
	s, ctx := &site{t: t, Cluster: cluster.Start(t, up.Config{Nodes: 3})}, t.Context()
	s.client = s.through(s.Info().NodeURLs()...)
	etcd := must(clientv3.New(clientv3.Config{Endpoints: s.Info().Catalog.Endpoints, TLS: s.Trust().ClientTLS()}))
	defer etcd.Close()
	must(s.client.CreateTable(ctx, scans, []client.Column{{Name: "id", Type: "string"}, {Name: "note", Type: "string"}}))
	var writes []client.Write
	for i := range 20 {
		writes = append(writes, client.Write{Key: fmt.Sprint("key-", i), Body: body(fmt.Sprint(i), 3, "")})
		must(s.client.Write(ctx, scans, writes[i]))
	}
	rows, history := s.read(client.Query{}), s.history()
	holder := history[len(history)-1].Node
	s.Kill(holder)

	check := func(when string) {
		for _, node := range []string{"node-1", "node-2", "node-3"} {
			if node == holder {
				continue
			}
			if s.client = s.through(s.Part(node).URL); s.read(client.Query{}) != rows || strings.Count(rows, "\n") != 60 {
				t.Errorf("%s the fold, %s gives other rows", when, node)
			}
		}
	}
	check("before")
	cluster.Eventually(t, patience, func() error {
		if n := must(etcd.Get(ctx, catalog.Prefix+"versions/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count; n > 0 {
			return fmt.Errorf("%d swaps are unfolded", n)
		}
		return nil
	})
	check("after")
	for _, w := range writes {
		if r := must(s.client.Write(ctx, scans, w)); !r.Duplicate {
			t.Errorf("%s has landed again, in version %d", w.Key, r.Version)
		}
	}
}
