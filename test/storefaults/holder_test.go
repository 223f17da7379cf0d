package storefaults

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// Such a holder stays a member and swaps its peers' files. With no checkpoints, the tail would
// grow until every node refused the table's writes. Each node has its go, since one of them
// also has the cluster's chores.
func TestCheckpointsGoOnWhenOnlyTheHolderHasLostTheStore(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: len(nodes), Env: []string{"TURNTABLE_EPOCH_LENGTH=250ms"}})
	r, proxies := &rig{Cluster: c, t: t}, map[string]*proxy{}
	c.Terminate(nodes...)
	for _, name := range nodes {
		p, address := newProxy(t, c)
		if err := c.Cluster.Restart(name, "--store", address); err != nil {
			t.Fatal(err)
		}
		proxies[name] = p
	}
	for i, holder := range nodes {
		c.AwaitReady(30*time.Second, nodes...)
		other, path := nodes[(i+1)%len(nodes)], "/v1/tables/notes_"+holder[len(holder)-1:]
		r.expect(http.StatusCreated, holder, "PUT", path, "", `{"columns":[{"name":"note","type":"string"}]}`)
		r.expect(http.StatusOK, holder, "POST", path+"/rows", "first", row("first"))
		proxies[holder].set(answer(http.StatusServiceUnavailable))
		r.expect(http.StatusOK, other, "POST", path+"/rows", "second", row("second"))
		cluster.Eventually(t, 30*time.Second, func() error {
			if _, versions := r.expect(http.StatusOK, other, "GET", path+"/versions", "", ""); !bytes.Contains(versions, []byte("checkpoint")) {
				return errors.New("no checkpoint while " + holder + " holds the turn")
			}
			return nil
		})
		proxies[holder].set(honest)
	}
}
