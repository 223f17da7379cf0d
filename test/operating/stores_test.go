package operating

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// The snapshot is only a moment older than the right disk, so it takes the marker that a node leaves as it stops.
func TestANodeRefusesASnapshotOfTheStoreFromJustBeforeItStopped(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	d, dir, node := depotOf(t, c, "scans"), c.Part("store").Dir, c.Part("node-1")
	c.Pause("store")
	old := copyOf(t, dir)
	c.Resume("store")
	d.resumes()
	c.Terminate("node-1")
	c.Kill("store")
	right := copyOf(t, dir)

	putBack(t, dir, old)
	c.Restart("store")
	if out, err := turntable(t, node.Env, node.Argv[1:]...); err == nil || !strings.Contains(out, "put the right disk back") {
		t.Errorf("the node ended with %v:\n%s", err, out)
	}
	c.Kill("store")
	putBack(t, dir, right)
	c.Restart("store", "node-1")
	d.resumes()
	d.check()
}

func TestAMoveChecksTheStoreAndDeletesNoPackThatItHasNotCopied(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	d := depotOf(t, c, "scans")
	d.write(5)
	c.Terminate("node-1")
	urls := []string{spareStore(t, c), spareStore(t, c), spareStore(t, c)}
	move := append([]string{"pack-stores", "move"}, urls...)
	env, wrong := remotely(c, c.Info().Store.Endpoint+"/turntable/elsewhere", move...)
	fails(t, "check --store", env, wrong...)

	env, right := remotely(c, c.Info().Store.Endpoint, move...)
	succeeds(t, env, right...)
	overlooked := table.PackPrefixOf(1) + "overlooked"
	must(t, bucketAt(t, c, c.Info().Store.Endpoint).Put(t.Context(), overlooked, nil))
	succeeds(t, env, right...)
	copies := 0
	for _, url := range urls {
		if _, err := bucketAt(t, c, url).Get(t.Context(), overlooked, 0, -1); err == nil {
			copies++
		}
	}
	if copies < 2 {
		t.Errorf("a pack that was left in the main store has %d copies", copies)
	}
}

func TestAMoveOfPacksTakesTheVersionLogAlong(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	depotOf(t, c, "scans").write(5)
	c.Terminate("node-1")
	main := c.Info().Store.Endpoint
	env, move := remotely(c, main, "pack-stores", "move", spareStore(t, c), spareStore(t, c), spareStore(t, c))
	succeeds(t, env, move...)
	c.EmptyCatalog()
	env, restore := remotely(c, main, "restore", "--json", "--accept-loss") // A slow upload's copy may look like a loss.
	if out := succeeds(t, env, restore...); !regexp.MustCompile(`"rows": ?5\b`).MatchString(out) {
		t.Errorf("the table lacks some of its 5 rows: %s", out)
	}
}

// The first move stands for one that was killed just before it left its note. No node runs afterwards to make up for that.
func TestAMoveThatIsRunAgainTellsARestoreWhereThePacksAre(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	depotOf(t, c, "scans").write(5)
	c.Terminate("node-1")
	main := c.Info().Store.Endpoint
	env, move := remotely(c, main, "pack-stores", "move", spareStore(t, c), spareStore(t, c), spareStore(t, c))
	succeeds(t, env, move...)
	bucket := bucketAt(t, c, main)
	for note, err := range bucket.List(t.Context(), table.PackMovesPrefix, "") {
		must(t, err)
		must(t, bucket.Delete(t.Context(), []string{note.Key}))
	}
	succeeds(t, env, move...)
	c.EmptyCatalog()
	env, restore := remotely(c, main, "restore", "--json", "--accept-loss")
	if out := succeeds(t, env, restore...); !regexp.MustCompile(`"rows": ?5\b`).MatchString(out) {
		t.Errorf("the table lacks some of its 5 rows: %s", out)
	}
}

// The frozen node has seen none of the revisions that the catalog forgets, and no other node is there to tell it.
func TestANodeThatSleptRefusesAnOlderCatalog(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{})
	d, dir := depotOf(t, c, "scans"), c.Part("catalog-1").Dir
	sleeper := d.at(c.Part("node-3").URL)
	d.caller = d.at(c.Part("node-1").URL)
	c.Pause("node-3")
	d.resumes()
	c.Pause("catalog-1")
	old := copyOf(t, dir)
	c.Resume("catalog-1")
	d.resumes()
	d.write(3)
	time.Sleep(3 * time.Second) // for which a node may be out of touch
	c.Terminate("node-1", "node-2")
	c.Kill("catalog-1")
	putBack(t, dir, old)
	c.Restart("catalog-1")
	c.AwaitReady(patience, "catalog-1")
	c.Resume("node-3")
	sleeper.expect(t, http.StatusServiceUnavailable, http.MethodGet, "/v1/tables/scans/rows", "")
	awaitLog(t, c.Part("node-3").Log, "the catalog is older than it has been")
}

func TestAfterARestoreACopyOfTheStoreFromBeforeItIsRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	depotOf(t, c, "scans").write(3)
	c.Terminate("node-1")
	c.Pause("store")
	old := copyOf(t, c.Part("store").Dir)
	c.Resume("store")
	env, restore := remotely(c, c.Info().Store.Endpoint, "restore", "--overwrite")
	succeeds(t, env, restore...)
	c.Kill("store")
	putBack(t, c.Part("store").Dir, old)
	c.Restart("store")
	node := c.Part("node-1")
	if out, err := turntable(t, node.Env, node.Argv[1:]...); err == nil || !strings.Contains(out, "put the right disk back") {
		t.Errorf("the node ended with %v:\n%s", err, out)
	}
}
