package operating

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// A new process marks old packs in hindsight, and saves only the tails that are logged in those. Here tails begin in every epoch,
// and none has a checkpoint. The catalog is lost once that mark's packs have gone, before another mark can save the rest.
func TestTailsOfAnyAgeOutliveTheCatalogAfterANewProcessHasDeletedPacks(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1, WithoutNodes: true, Env: fastEpochs})
	var maySave atomic.Bool
	var savedIn atomic.Uint64
	proxy := c.StoreProxy(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		key, folder := r.URL.Path, path.Base(path.Dir(r.URL.Path))
		switch e, _ := table.EpochOf(key); {
		case r.Method != http.MethodPut:
		case folder == "manifests", folder == "tails" && !maySave.Load():
			w.WriteHeader(http.StatusForbidden)
			return
		case folder == "tails":
			savedIn.CompareAndSwap(0, uint64(e))
		case savedIn.Load() != 0 && table.IsCollectedKey(key):
			maySave.Store(false)
		}
		next.ServeHTTP(w, r)
	})
	restart := func() {
		must(t, c.Cluster.Restart("node-1", "--store", proxy))
		c.AwaitReady(patience, "node-1")
	}
	restart()

	var depots []*depot
	_, first := highest(t, c)
	for now := first; now < first+16; _, now = highest(t, c) {
		depots = append(depots, depotOf(t, c, fmt.Sprint("scans_", len(depots))))
		_ = depots[len(depots)-1].attempt() // check holds the table to whatever the answer was
		_ = depots[len(depots)/2].attempt()
		time.Sleep(150 * time.Millisecond)
	}
	c.Kill("node-1")
	maySave.Store(true)
	restart()
	cluster.Eventually(t, patience, func() error {
		isOld := func(key string) bool {
			e, _ := table.EpochOf(key)
			return e.ClosedAt(table.Epoch(savedIn.Load()))
		}
		if maySave.Load() || slices.ContainsFunc(objects(t, c, table.StampPrefix), isOld) {
			return errors.New("the old packs have not gone")
		}
		return nil
	})
	c.Kill("node-1")

	dir := loseCatalog(t, c)
	succeeds(t, nil, "restore", "--dir", dir)
	c = cluster.Start(t, up.Config{Nodes: 1, Dir: dir, Env: fastEpochs})
	for _, d := range depots {
		d.caller = newCaller(c.Info().NodeURLs(), c.Info().Token)
		d.check()
	}
}
