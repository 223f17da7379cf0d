package operating

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/local/ports"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"

	bundled "github.com/turntable-db/turntable/internal/local/objects"
)

// zonal has the latency that gives pack stores listings without order.
func zonal(env ...string) up.Config {
	return up.Config{Nodes: 2, PackStores: 3, StoreLatency: time.Millisecond, Env: env}
}

func bucketAt(t *testing.T, c *cluster.Cluster, url string) *store.S3 {
	keys := c.Info().Store
	return objectstest.Client(t, url, bundled.Keys{Access: keys.AccessKey, Secret: keys.SecretKey})
}

func packsAt(t *testing.T, c *cluster.Cluster, url string) (n int) {
	t.Helper()
	for _, err := range bucketAt(t, c, url).List(t.Context(), table.PackPrefix, "") {
		must(t, err)
		n++
	}
	return n
}

// spareStore starts an empty store that takes the cluster's keys, and returns its URL.
func spareStore(t *testing.T, c *cluster.Cluster) string {
	t.Helper()
	port, release, err := ports.Reserve([]int{0})
	must(t, err)
	t.Cleanup(release)
	address := ports.Loopback(port)
	p := launch(t, []string{cluster.Binary(t), "store", "--listen", address, "--dir", t.TempDir()}, []string{"TURNTABLE_SECRET=" + c.Info().Secret})
	awaitLog(t, p.log, "the store is serving")
	return "http://" + address
}

// refusesToStart runs node-1, which must have ended, with another list of pack stores.
func refusesToStart(t *testing.T, c *cluster.Cluster, words string, urls ...string) {
	t.Helper()
	node := c.Part("node-1")
	var args []string
	for i := 1; i < len(node.Argv); i++ {
		if node.Argv[i] == "--pack-stores" {
			i++
		} else {
			args = append(args, node.Argv[i])
		}
	}
	if out, err := turntable(t, node.Env, append(args, "--pack-stores="+strings.Join(urls, ","))...); err == nil || !strings.Contains(out, words) {
		t.Errorf("with %v the node ended with %v, and not for %q:\n%s", urls, err, words, out)
	}
}

func awaitWhole(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	cluster.Eventually(t, patience, func() error {
		if out := succeeds(t, nil, "pack-stores", "--dir", c.Config().Dir); strings.Count(out, ": ok") != 3 {
			return errors.New(out)
		}
		return nil
	})
}

// A store that keeps its promises loses nothing with the power, as package disk's tests show. These lose what they
// acknowledged, and the nodes' memory goes at the same moment, so only the other two stores have those rows.
func TestAZoneLosesPowerAndItsStoreComesBackOldOrEmptyOrNever(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"pack-store-1", "pack-store-2", "pack-store-3"} {
		for _, back := range []string{"old", "empty", "never"} {
			t.Run(name+"/"+back, func(t *testing.T) {
				t.Parallel()
				c := cluster.Start(t, zonal())
				d, dir, disk := depotOf(t, c, "scans"), c.Part(name).Dir, t.TempDir()
				d.write(10)
				if back == "old" {
					c.Pause(name)
					disk = copyOf(t, dir)
					c.Resume(name)
				}
				d.write(30)
				stop := d.keepWriting()
				time.Sleep(time.Second)
				c.Kill(name, "node-1", "node-2")
				stop()
				if putBack(t, dir, disk); back != "never" {
					c.Restart(name)
					c.AwaitReady(patience, name)
				}
				if out := succeeds(t, nil, "verify", "--dir", c.Config().Dir); strings.Contains(out, " 0 writes in packs") {
					t.Errorf("no pack was needed, which proves nothing: %s", out)
				}
				c.Restart("node-1", "node-2")
				d.resumes()
				d.check()
			})
		}
	}
}

// givenUp reports whether a write was refused, or else failed once it had reached a lane. The pack store that is left may have that one.
func givenUp(err error) bool {
	text := fmt.Sprint(err)
	return strings.Contains(text, " 503 ") || strings.Contains(text, "the outcome is unknown: the write had gone to an uploader")
}

func TestWithTwoPackStoresAwayWritesAreRefusedUntilOneReturns(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	d := depotOf(t, c, "scans")
	stop := d.keepWriting()
	time.Sleep(time.Second)
	c.Pause("pack-store-1", "pack-store-2")
	fault := time.Now()
	if err := d.attempt(); !givenUp(err) || time.Since(fault) > refuseWithin {
		t.Errorf("after %v: %v", time.Since(fault), err)
	}
	d.refused(fault)
	c.Resume("pack-store-1")
	d.resumes()
	c.Resume("pack-store-2")
	stop()

	// At rest, and with one that returns empty.
	c.Kill("pack-store-2", "pack-store-3")
	d.refused(time.Now())
	must(t, os.RemoveAll(c.Part("pack-store-3").Dir))
	c.Restart("pack-store-3")
	d.resumes()
	c.Restart("pack-store-2")
	c.AwaitReady(patience, "pack-store-2")
	d.repeatUnknown()
	d.check()
}

func TestCheckpointsComeSoonerWhileAPackStoreIsAway(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	depotOf(t, c, "scans").write(3)
	c.Kill("pack-store-1")
	// Otherwise so short a tail waits for 90 s at least.
	cluster.Eventually(t, 60*time.Second, func() error {
		if c.Metric("node-1", "turntable_checkpoints_total")+c.Metric("node-2", "turntable_checkpoints_total") == 0 {
			return errors.New("there has been no checkpoint")
		}
		return nil
	})
}

func TestGarbageCollectionReachesAPackStoreThatWasAway(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal(fastEpochs...))
	d, urls := depotOf(t, c, "scans"), c.Info().URLs(up.RolePackStore)
	emptied := func(urls ...string) {
		cluster.Eventually(t, patience, func() error {
			for _, url := range urls {
				if n := packsAt(t, c, url); n > 0 {
					return fmt.Errorf("%s has %d packs", url, n)
				}
			}
			return nil
		})
	}
	d.write(20)
	if packsAt(t, c, urls[0]) == 0 || len(objects(t, c, table.PackPrefix)) > 0 {
		t.Fatal("the packs are not in the pack stores")
	}
	c.Kill("pack-store-1")
	emptied(urls[1:]...)
	c.Restart("pack-store-1")
	c.AwaitReady(patience, "pack-store-1")
	emptied(urls...)
	d.check()
}

func TestANodeRefusesWrongPackStores(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	other := cluster.Start(t, up.Config{Nodes: 1, PackStores: 3, Secret: c.Info().Secret})
	urls := c.Info().URLs(up.RolePackStore)
	c.Terminate("node-1")
	refusesToStart(t, c, "another cluster's", urls[0], urls[1], other.Part("pack-store-3").URL)
	refusesToStart(t, c, "a main store", urls[0], urls[1], c.Info().Store.Endpoint)
	refusesToStart(t, c, "the same store", urls[0], urls[1], urls[1]+"/turntable")
	refusesToStart(t, c, "the cluster's pack stores are", urls[0], urls[1], spareStore(t, c))
	refusesToStart(t, c, "the cluster's pack stores are")
	must(t, c.Cluster.Restart("node-1", "--pack-stores", strings.Join([]string{urls[2], urls[0] + "/turntable", urls[1]}, ",")))
	c.AwaitReady(patience, "node-1")

	// A first node must not leave a wrong list behind.
	config := zonal()
	config.WithoutNodes = true
	fresh := cluster.Start(t, config)
	urls = fresh.Info().URLs(up.RolePackStore)
	refusesToStart(t, fresh, "the same store", urls[0], urls[1], urls[1]+"/turntable")
	refusesToStart(t, fresh, "the same store", urls[0], urls[1], fresh.Info().Store.Endpoint)
	fresh.Restart("node-1")
	fresh.AwaitReady(patience, "node-1")
}

func TestAnotherClustersStoreAtAPackStoresAddressIsNeitherCountedNorCleaned(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal(fastEpochs...))
	other := cluster.Start(t, up.Config{Nodes: 1, PackStores: 3})
	depotOf(t, other, "theirs").write(20)
	other.Stop()
	d, struck := depotOf(t, c, "scans"), c.Part("pack-store-1")
	stop := d.keepWriting()
	c.Kill(struck.Name)
	putBack(t, struck.Dir, other.Part(struck.Name).Dir)
	c.Restart(struck.Name)
	c.AwaitReady(patience, struck.Name)
	theirs := packsAt(t, c, struck.URL)
	d.write(5)
	time.Sleep(8 * time.Second) // twenty epochs, in which garbage collection would take them
	c.Kill("pack-store-2")
	d.refused(time.Now())
	if now := packsAt(t, c, struck.URL); now != theirs || now == 0 {
		t.Errorf("the other cluster had %d packs there, and has %d", theirs, now)
	}
	c.Restart("pack-store-2")
	d.resumes()
	stop()
	d.check()
}

func TestPackStoresAreReplacedOneAtATime(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal("TURNTABLE_EPOCH_LENGTH=2s"))
	d, urls, dir := depotOf(t, c, "scans"), c.Info().URLs(up.RolePackStore), c.Config().Dir
	first, second := spareStore(t, c), spareStore(t, c)
	stop := d.keepWriting()
	c.Kill("pack-store-1")
	fails(t, "must both be there", nil, "pack-stores", "replace", urls[1], first, "--dir", dir)
	fails(t, "the same store", nil, "pack-stores", "replace", urls[0], urls[1]+"/turntable", "--dir", dir)
	succeeds(t, nil, "pack-stores", "replace", urls[0], first, "--dir", dir)
	fails(t, "may still lack", nil, "pack-stores", "replace", urls[1], second, "--dir", dir)
	awaitWhole(t, c)
	succeeds(t, nil, "pack-stores", "replace", urls[1], second, "--dir", dir)
	c.Kill("pack-store-2")
	awaitWhole(t, c)
	c.Kill("pack-store-3", "node-1", "node-2")
	stop()

	refusesToStart(t, c, "the cluster's pack stores are", urls...)
	for _, node := range []string{"node-1", "node-2"} {
		must(t, c.Cluster.Restart(node, "--pack-stores", first+","+second+","+urls[2]))
	}
	d.resumes()
	d.check()
}

func TestAClusterMovesToPackStoresAndBack(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	d := depotOf(t, c, "scans")
	urls, move := []string{spareStore(t, c), spareStore(t, c), spareStore(t, c)}, []string{"pack-stores", "move", "--dir", c.Config().Dir}
	d.write(10)
	fails(t, "stop them all", nil, append(move, urls...)...)
	// A node that was only paused must not go on with the main store.
	c.Pause("node-1")
	succeeds(t, nil, append(move, urls...)...)
	if left := objects(t, c, table.PackPrefix); len(left) > 0 {
		t.Errorf("the main store still has %v", left)
	}
	c.Resume("node-1")
	for range 5 {
		_ = d.attempt() // check holds the table to whatever the answer was
	}
	c.Kill("node-1")
	refusesToStart(t, c, "the cluster's pack stores are")
	must(t, c.Cluster.Restart("node-1", "--pack-stores", strings.Join(urls, ",")))
	d.resumes()
	d.write(10)
	d.check()

	c.Kill("node-1")
	succeeds(t, nil, move...)
	refusesToStart(t, c, "the cluster's pack stores are", urls...)
	c.Restart("node-1")
	d.resumes()
	d.check()
}

func TestRestoreFindsTheTailInTwoPackStores(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	d, file := depotOf(t, c, "scans"), filepath.Join(t.TempDir(), "backup")
	d.write(20)
	succeeds(t, nil, "backup", file, "--dir", c.Config().Dir)
	dir := loseCatalog(t, c)
	must(t, os.RemoveAll(c.Part("pack-store-2").Dir))
	succeeds(t, nil, "restore", file, "--dir", dir)
	c = cluster.Start(t, up.Config{Nodes: 1, Dir: dir})
	d.caller = newCaller(c.Info().NodeURLs(), c.Info().Token)
	d.expect(t, http.StatusOK, http.MethodGet, "/readyz", "")
	d.write(1)
	d.check()
}
