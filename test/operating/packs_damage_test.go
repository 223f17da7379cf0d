package operating

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// remotely returns the environment and the arguments of a command that is given the cluster's addresses, and not its directory.
func remotely(c *cluster.Cluster, store string, args ...string) (env, all []string) {
	return []string{"TURNTABLE_SECRET=" + c.Info().Secret}, append(args, "--catalog", c.Info().Catalog.Endpoints[0], "--store", store)
}

// putsPack leaves out the scratch objects that tell stores apart.
func putsPack(r *http.Request) bool {
	return r.Method == http.MethodPut && strings.Contains(r.URL.Path, table.PackPrefix) && !strings.Contains(r.URL.Path, table.Position{}.String())
}

func TestAPackThatIsDamagedInOneStoreIsReadFromAnother(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]func(int64) int64{"wrong": func(n int64) int64 { return n }, "cut": func(n int64) int64 { return n / 2 }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, zonal())
			d := depotOf(t, c, "scans")
			d.write(40)
			c.Kill("node-1", "node-2")
			damage := func(part string) {
				bucket := bucketAt(t, c, c.Part(part).URL)
				for o, err := range bucket.List(t.Context(), table.PackPrefix, "") {
					must(t, err)
					must(t, bucket.Put(t.Context(), o.Key, make([]byte, size(o.Size))))
				}
			}
			damage("pack-store-1")
			if out, err := turntable(t, nil, "verify", "--dir", c.Config().Dir); err != nil {
				t.Errorf("verify: %v: %s", err, out)
			}
			c.Restart("node-1", "node-2")
			d.resumes()
			d.check()

			c.Kill("node-1", "node-2")
			damage("pack-store-2")
			damage("pack-store-3")
			if out, _ := turntable(t, nil, "verify", "--dir", c.Config().Dir); !strings.Contains(out, "DAMAGED") {
				t.Errorf("with no good copy verify said: %s", out)
			}
		})
	}
}

func TestAStoreIsNotReplacedWhileAnotherHasComeBackOldUnnoticed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal("TURNTABLE_PUT_BUDGET=100000")) // With a budget, a pack goes to only two stores.
	d, old := depotOf(t, c, "scans"), c.Part("pack-store-1")
	c.Pause(old.Name)
	disk := copyOf(t, old.Dir)
	c.Resume(old.Name)
	d.write(40)
	c.Kill("node-1", "node-2", old.Name)
	putBack(t, old.Dir, disk)
	c.Restart(old.Name)
	c.AwaitReady(patience, old.Name)
	fails(t, "neither of the two stores that stay", nil, "pack-stores", "replace", c.Part("pack-store-2").URL, spareStore(t, c), "--dir", c.Config().Dir)
	c.Restart("node-1", "node-2")
	d.resumes()
	d.check()
}

func TestAMoveThatIsCutShortLosesNothingOfANodeThatWokeMeanwhile(t *testing.T) {
	t.Parallel()
	config := zonal()
	config.Nodes = 1
	c := cluster.Start(t, config)
	d := depotOf(t, c, "scans")
	d.write(10)
	c.Pause("node-1")
	var earlier sync.Map
	for _, url := range c.Info().URLs(up.RolePackStore) {
		for o, err := range bucketAt(t, c, url).List(t.Context(), table.PackPrefix, "") {
			must(t, err)
			earlier.Store(path.Base(o.Key), true)
		}
	}
	copying, written := make(chan struct{}), make(chan struct{})
	began := sync.OnceFunc(func() { close(copying) })
	env, move := remotely(c, c.StoreProxy(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if putsPack(r) {
			began()
			<-written
			if _, ok := earlier.Load(path.Base(r.URL.Path)); !ok {
				w.WriteHeader(http.StatusForbidden)
				return
			}
		}
		next.ServeHTTP(w, r)
	}), "pack-stores", "move")
	first := launch(t, append([]string{cluster.Binary(t)}, move...), env)
	select {
	case <-copying:
	case <-first.done:
		t.Fatal("it copied nothing")
	}
	func() {
		defer close(written)
		c.Resume("node-1")
		d.resumes()
		d.write(10)
		c.Kill("node-1")
	}()
	if first.awaitExit(t); first.ProcessState.Success() {
		t.Error("it was not cut short")
	}
	if out, err := turntable(t, nil, "pack-stores", "move", "--dir", c.Config().Dir); err != nil {
		t.Errorf("when it was run again: %s", out)
	}
	if out, err := turntable(t, nil, "verify", "--dir", c.Config().Dir); err != nil || strings.Contains(out, "pack store") {
		t.Errorf("verify: %v: %s", err, out)
	}
}

func TestAMoveBackLeavesNoPackInAStoreThatCannotBeListed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	depotOf(t, c, "scans").write(40)
	c.Kill("node-1", "node-2")
	urls := c.Info().URLs(up.RolePackStore)
	emptied := bucketAt(t, c, urls[0])
	for o, err := range emptied.List(t.Context(), table.PackPrefix, "") {
		must(t, err)
		must(t, emptied.Delete(t.Context(), []string{o.Key}))
	}
	urls[1] = c.Proxy(urls[1], func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.URL.Query().Get("prefix") == table.PackPrefix {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		next.ServeHTTP(w, r)
	})
	env, move := remotely(c, c.Info().Store.Endpoint, "pack-stores", "move", "--pack-stores", strings.Join(urls, ","))
	fails(t, "500", env, move...)
	succeeds(t, nil, "pack-stores", "move", "--dir", c.Config().Dir)
	succeeds(t, nil, "verify", "--dir", c.Config().Dir)
}

// In most of these the two stores still show their ids, so no look finds them away.
func TestTwoPackStoresThatTakeNoPacks(t *testing.T) {
	t.Parallel()
	hang := func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // a server notices a hang-up only once it has read the body
		<-r.Context().Done()
	}
	refuse := func(status int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
	}
	all := func(*http.Request) bool { return true }
	for name, fault := range map[string]struct {
		strikes func(*http.Request) bool
		with    http.HandlerFunc
		nodes   []string
	}{
		"hang":              {putsPack, hang, []string{"node-1", "node-2"}},
		"full":              {putsPack, refuse(http.StatusInsufficientStorage), []string{"node-1", "node-2"}},
		"throttle":          {putsPack, refuse(http.StatusTooManyRequests), []string{"node-1", "node-2"}},
		"cut from one node": {all, hang, []string{"node-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, zonal())
			var struck atomic.Bool
			urls := c.Info().URLs(up.RolePackStore)
			for i := range 2 {
				urls[i] = c.Proxy(urls[i], func(w http.ResponseWriter, r *http.Request, next http.Handler) {
					if struck.Load() && fault.strikes(r) {
						next = fault.with
					}
					next.ServeHTTP(w, r)
				})
			}
			for _, node := range fault.nodes {
				c.Terminate(node)
				must(t, c.Cluster.Restart(node, "--pack-stores", strings.Join(urls, ",")))
				c.AwaitReady(patience, node)
			}
			d := depotOf(t, c, "scans")
			stop := d.keepWriting()
			time.Sleep(time.Second)
			struck.Store(true)
			began := time.Now()
			if len(fault.nodes) == 1 {
				other := newDepot(t, d.at(c.Part("node-2").URL), "others")
				for time.Since(began) < 2*refuseWithin {
					other.write(1)
				}
				other.check()
			}
			for len(fault.nodes) == 2 && time.Since(began) < 2*refuseWithin {
				sent := time.Now()
				err := d.attempt()
				if !givenUp(err) || time.Since(sent) > refuseWithin {
					t.Errorf("after %v: %v", time.Since(sent), err)
				}
				if sent.Sub(began) > refuseWithin && !strings.Contains(fmt.Sprint(err), " 503 ") {
					t.Errorf("a write that was sent %v into the fault got %v", sent.Sub(began), err)
				}
				time.Sleep(100 * time.Millisecond)
			}
			struck.Store(false)
			d.resumes()
			stop()
			d.repeatUnknown()
			d.check()
		})
	}
}

func TestAZoneAndTheCatalogAreLostTogether(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	d, file := depotOf(t, c, "scans"), filepath.Join(t.TempDir(), "backup")
	d.write(40)
	c.Kill("pack-store-1")
	succeeds(t, nil, "backup", file, "--dir", c.Config().Dir)
	c.Kill("node-1", "node-2", "catalog-1")
	must(t, os.RemoveAll(c.Part("catalog-1").Dir))
	c.Restart("catalog-1")
	c.AwaitReady(patience, "catalog-1")

	env, restore := remotely(c, c.Info().Store.Endpoint, "restore", file, "--failed-at", "1h")
	urls := c.Info().URLs(up.RolePackStore)
	fails(t, "an empty store in its place", env, restore...)
	urls[0] = spareStore(t, c)
	succeeds(t, env, append(restore, "--pack-stores", strings.Join(urls, ","))...)
	for _, node := range []string{"node-1", "node-2"} {
		must(t, c.Cluster.Restart(node, "--pack-stores", strings.Join(urls, ",")))
	}
	d.resumes()
	d.check()
}

// Every node finds such a store empty every second. If each noted that, the list would never stand still.
func TestAStoreThatIsEmptyAndTakesNothingCanBeReplaced(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	d, urls, broken := depotOf(t, c, "scans"), c.Info().URLs(up.RolePackStore), c.Part("pack-store-1")
	d.write(10)
	c.Kill("node-1", "node-2")
	var full atomic.Bool
	var refused atomic.Int64
	urls[0] = c.Proxy(urls[0], func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if full.Load() && r.Method == http.MethodPut {
			refused.Add(1)
			w.WriteHeader(http.StatusInsufficientStorage)
			return
		}
		next.ServeHTTP(w, r)
	})
	must(t, c.Cluster.Restart("node-1", "--pack-stores", strings.Join(urls, ",")))
	c.AwaitReady(patience, "node-1")
	d.caller = d.at(c.Part("node-1").URL)
	full.Store(true)
	c.Kill(broken.Name)
	must(t, os.RemoveAll(broken.Dir))
	c.Restart(broken.Name)
	cluster.Eventually(t, patience, func() error {
		return map[bool]error{true: errors.New("it has had too few PUTs")}[refused.Load() < 3]
	})
	if log, _ := os.ReadFile(filepath.Join(c.Config().Dir, "logs", "node-1.log")); strings.Count(string(log), "a pack store is empty") > 1 {
		t.Error("its loss was noted again and again")
	}
	succeeds(t, nil, "pack-stores", "replace", broken.URL, spareStore(t, c), "--dir", c.Config().Dir)
	d.write(10)
	d.check()
}

// One that keeps going away and coming back never stops lacking packs.
func TestAStoreThatLacksPacksCanItselfBeReplacedUnlessItIsAReplacement(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	d, dir, unsteady := depotOf(t, c, "scans"), c.Config().Dir, c.Part("pack-store-1")
	d.write(10)
	c.Kill(unsteady.Name)
	awaitLog(t, filepath.Join(dir, "logs", "node-1.log"), "a pack store is away")
	awaitLog(t, filepath.Join(dir, "logs", "node-2.log"), "a pack store is away")
	c.Restart(unsteady.Name)
	cluster.Eventually(t, patience, func() error {
		out := succeeds(t, nil, "pack-stores", "--dir", dir)
		return map[bool]error{false: errors.New(out)}[strings.Contains(out, "may lack")]
	})
	first, second := spareStore(t, c), spareStore(t, c)
	fails(t, "may still lack", nil, "pack-stores", "replace", c.Part("pack-store-2").URL, first, "--dir", dir)
	succeeds(t, nil, "pack-stores", "replace", unsteady.URL, first, "--dir", dir)
	fails(t, "may still lack", nil, "pack-stores", "replace", first, second, "--dir", dir)
	d.write(10)
	d.check()
}

// A node lists all packs as it starts, which at a store that is slow takes many pages and a long time.
func TestANodeStartsAlthoughOnePackStoreNeverEndsItsListing(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal())
	urls := c.Info().URLs(up.RolePackStore)
	urls[0] = c.Proxy(urls[0], func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.URL.Query().Get("prefix") == table.PackPrefix {
			<-r.Context().Done()
			return
		}
		next.ServeHTTP(w, r)
	})
	c.Terminate("node-1")
	must(t, c.Cluster.Restart("node-1", "--pack-stores", strings.Join(urls, ",")))
	c.AwaitReady(patience/2, "node-1")
}

// A third PUT may arrive after its pack has been deleted. These fill several pages of a listing without order.
func TestGarbageCollectionFindsPacksThatReachedOneStoreLate(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, zonal(fastEpochs...))
	d, url := depotOf(t, c, "scans"), c.Part("pack-store-2").URL
	stop := d.keepWriting()
	bucket := bucketAt(t, c, url)
	var puts errgroup.Group
	puts.SetLimit(64)
	c.Pause("node-1", "node-2")
	for i := range 2500 {
		puts.Go(func() error {
			return bucket.Put(t.Context(), fmt.Sprint(table.PackPrefix, table.Position{Epoch: 1}, "-late-", i), []byte("rows"))
		})
	}
	must(t, puts.Wait())
	c.Resume("node-1", "node-2")
	cluster.Eventually(t, patience, func() error {
		for o, err := range bucket.List(t.Context(), table.PackPrefix, "") {
			if err != nil || strings.Contains(o.Key, "-late-") {
				return errors.Join(err, fmt.Errorf("%s is left", o.Key))
			}
		}
		return nil
	})
	stop()
	d.check()
}

func TestPacksAreNotMovedBeforeThereIsACluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1, WithoutNodes: true})
	urls := []string{spareStore(t, c), spareStore(t, c), spareStore(t, c)}
	env, move := remotely(c, c.Info().Store.Endpoint, append([]string{"pack-stores", "move"}, urls...)...)
	fails(t, "no node has ever started", env, move...)
	must(t, c.Cluster.Restart("node-1", "--pack-stores", strings.Join(urls, ",")))
	c.AwaitReady(patience, "node-1")
}
