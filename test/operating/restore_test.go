package operating

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// fastEpochs lets garbage collection get to work within a test.
var fastEpochs = []string{"TURNTABLE_EPOCH_LENGTH=400ms"}

// objects lists the keys in a cluster's store that start with prefix.
func objects(t *testing.T, c *cluster.Cluster, prefix string) (keys []string) {
	t.Helper()
	info := c.Info().Store
	bucket, err := store.Open(t.Context(), store.Config{URL: info.Endpoint, AccessKey: info.AccessKey, SecretKey: info.SecretKey})
	must(t, err)
	defer bucket.Close()
	for o, err := range bucket.List(t.Context(), prefix, "") {
		must(t, err)
		keys = append(keys, o.Key)
	}
	return keys
}

func openCatalog(t *testing.T, c *cluster.Cluster) *catalog.Client {
	t.Helper()
	client, err := catalog.Open(catalog.Config{Endpoints: c.Info().Catalog.Endpoints, TLS: c.Trust().ClientTLS()})
	must(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestRunningNodesNoticeAnOlderCatalog(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Env: fastEpochs})
	d := depotOf(t, c, "scans")
	d.write(3)
	dir := c.Part("catalog-1").Dir
	c.Pause("catalog-1")
	old := copyOf(t, dir)
	c.Resume("catalog-1")
	d.resumes()
	stop := d.keepWriting()
	time.Sleep(2 * time.Second)

	c.Kill("catalog-1")
	right := copyOf(t, dir)
	putBack(t, dir, old)
	c.Restart("catalog-1")
	for _, node := range c.Info().Role(up.RoleNode) {
		awaitLog(t, node.Log, "the catalog is older than it has been")
	}
	d.refused(time.Time{})
	d.expect(t, http.StatusServiceUnavailable, http.MethodGet, "/v1/tables/scans/rows", "")
	stop()

	// Garbage collection by the old catalog would take the newer writes' packs within six epochs.
	time.Sleep(4 * time.Second)
	c.Kill("catalog-1", "node-1", "node-2", "node-3")
	putBack(t, dir, right)
	c.Restart("catalog-1", "node-1", "node-2", "node-3")
	d.resumes()
	d.check()
}

// The nodes die without a word right after their writes, so the packs' names must tell.
func TestNodeRefusesToStartOnAnOlderOrEmptyCatalog(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	d := depotOf(t, c, "scans")
	d.write(3)
	dir, node := c.Part("catalog-1").Dir, c.Part("node-1")
	c.Pause("catalog-1")
	old := copyOf(t, dir)
	c.Resume("catalog-1")
	d.resumes()
	d.write(2)
	c.Kill("node-1", "catalog-1")
	stored := objects(t, c, "")

	for words, disk := range map[string]string{"the store has seen": old, "it is empty": t.TempDir()} {
		putBack(t, dir, disk)
		c.Restart("catalog-1")
		c.AwaitReady(patience, "catalog-1")
		before, err := openCatalog(t, c).State(t.Context())
		must(t, err)
		if out, err := turntable(t, node.Env, node.Argv[1:]...); err == nil || !strings.Contains(out, words) {
			t.Errorf("the node ended with %v:\n%s", err, out)
		}
		if after, err := openCatalog(t, c).State(t.Context()); err != nil || after != before {
			t.Errorf("the catalog was %v, and is %v (%v)", before, after, err)
		}
		c.Kill("catalog-1")
	}
	if now := objects(t, c, ""); !slices.Equal(now, stored) {
		t.Errorf("the store held %v, and holds %v", stored, now)
	}
}

// highest returns the highest incarnation issued, and the epoch.
func highest(t *testing.T, c *cluster.Cluster) (table.Incarnation, table.Epoch) {
	t.Helper()
	client := openCatalog(t, c)
	view, err := client.View(t.Context())
	must(t, err)
	state, err := client.State(t.Context())
	must(t, err)
	return view.Issued, state.Epoch
}

// loseCatalog stops a cluster and removes its catalog.
func loseCatalog(t *testing.T, c *cluster.Cluster) (dir string) {
	t.Helper()
	c.Stop()
	must(t, os.RemoveAll(c.Part("catalog-1").Dir))
	return c.Config().Dir
}

func TestRestoreBringsBackTheTail(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 2})
	dir, file := c.Config().Dir, filepath.Join(t.TempDir(), "backup")
	d, unused := depotOf(t, c, "scans"), depotOf(t, c, "unused")
	d.write(5)
	history := d.expect(t, http.StatusOK, http.MethodGet, "/v1/tables/scans/versions", "")
	token, revoked := makeToken(t, c, "depot", "--right", "append", "--producer", "p"), makeToken(t, c, "gone")
	succeeds(t, nil, "token", "revoke", "gone", "--dir", dir)
	succeeds(t, nil, "backup", file, "--dir", dir)

	info := c.Info()
	remote := []string{"restore", file, "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint}
	fails(t, "--overwrite", []string{"TURNTABLE_SECRET=" + info.Secret}, remote...)
	fails(t, "stop them all", []string{"TURNTABLE_SECRET=" + info.Secret}, append(remote, "--overwrite")...)

	c.Kill("node-2") // an incarnation that the backup has not seen
	c.Restart("node-2")
	d.resumes()
	issued, epoch := highest(t, c)
	c.Terminate("node-1", "node-2")
	c.LoseVersionLog()
	c.Stop()
	lost := copyOf(t, c.Part("catalog-1").Dir)
	loseCatalog(t, c)
	fails(t, "turntable restore", nil, "up", "--dir", dir, "--base-port", "0", "--nodes", "1")

	whole, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file+".cut", whole[:len(whole)-1], 0o600))
	fails(t, "damaged", nil, "restore", file+".cut", "--dir", dir)
	if out, err := turntable(t, nil, "restore", file, "--dir", dir); err == nil || !strings.Contains(out, "--accept-loss") {
		t.Fatalf("a restore without the writes after the backup ended with %v: %s", err, out)
	}
	succeeds(t, nil, "restore", file, "--dir", dir, "--accept-loss")

	c = cluster.Start(t, up.Config{Nodes: 2, Dir: dir})
	d.URLs, unused.URLs, d.attempts = c.Info().NodeURLs(), c.Info().NodeURLs(), d.attempts[:5]
	if got := d.expect(t, http.StatusOK, http.MethodGet, "/v1/tables/scans/versions", ""); !strings.HasPrefix(got, history) {
		t.Errorf("the history was\n%sand is\n%s", history, got)
	}
	if _, answer := d.send(0); !strings.Contains(answer, `"duplicate":true`) {
		t.Errorf("a repeat of a restored write: %s", answer)
	}
	newCaller(d.URLs, revoked).expect(t, http.StatusUnauthorized, http.MethodGet, "/v1/tables", "")
	if a := newCaller(d.URLs, token).Call(http.MethodPost, "/v1/tables/scans/rows", `{"id": 9}`, "Turntable-Producer", "q", "Turntable-Sequence", "1"); !strings.Contains(a.Body, `producer \"p\"`) {
		t.Errorf("a restored token, as another producer: %v", a)
	}
	for _, node := range lines[struct {
		Nodes []struct{ Incarnation table.Incarnation }
	}](t, d.members())[0].Nodes {
		if _, now := highest(t, c); node.Incarnation <= issued || now <= epoch {
			t.Errorf("incarnation %d in epoch %d follows %d in epoch %d", node.Incarnation, now, issued, epoch)
		}
	}
	for _, each := range []*depot{d, unused} {
		each.write(5)
		each.check()
	}
	succeeds(t, nil, "verify", "--dir", dir)

	// The lost catalog has more revisions than the new one, but is of an abandoned history.
	c.Stop()
	putBack(t, c.Part("catalog-1").Dir, lost)
	fails(t, "older than it has been", nil, "up", "--dir", dir, "--base-port", "0", "--nodes", "1")
}

func TestRestoreAfterGarbageCollectionHasDeletedWhatTheBackupRefersTo(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 2, Env: fastEpochs})
	file := filepath.Join(t.TempDir(), "backup")
	d := depotOf(t, c, "scans")
	stop := d.keepWriting()
	d.write(5)
	cluster.Eventually(t, patience, func() error {
		succeeds(t, nil, "backup", file, "--dir", c.Config().Dir)
		content, err := os.ReadFile(file)
		must(t, err)
		saved, err := backup.Parse(content)
		must(t, err)
		if !slices.ContainsFunc(saved.Tables[0].Tail, func(r table.Record) bool { return r.Kind == table.Append }) {
			return errors.New("the backup refers to no pack, so this would prove nothing")
		}
		return nil
	})
	stop()

	d.expect(t, http.StatusCreated, http.MethodPost, "/v1/tables/scans/columns", `{"name": "note", "type": "string"}`)
	later := depotOf(t, c, "later")
	d.write(5)
	later.write(5)
	cluster.Eventually(t, patience, func() error {
		if packs := objects(t, c, table.PackPrefix); len(packs) > 0 {
			return fmt.Errorf("garbage collection has left %v", packs)
		}
		return nil
	})
	described := d.expect(t, http.StatusOK, http.MethodGet, "/v1/tables", "")

	// The second time from the store alone, over the catalog that the first has made.
	dir := loseCatalog(t, c)
	for i, args := range [][]string{{file}, {"--overwrite"}} {
		succeeds(t, nil, append([]string{"restore", "--dir", dir}, args...)...)
		c = cluster.Start(t, up.Config{Nodes: 2, Dir: dir, Env: fastEpochs})
		d.URLs, later.URLs = c.Info().NodeURLs(), c.Info().NodeURLs()
		if got := d.expect(t, http.StatusOK, http.MethodGet, "/v1/tables", ""); i == 0 && got != described {
			t.Errorf("the tables were\n%sand are\n%s", described, got)
		}
		for _, each := range []*depot{d, later} {
			if _, answer := each.send(0); !strings.Contains(answer, `"duplicate":true`) {
				t.Errorf("a repeat of a restored write: %s", answer)
			}
			each.write(3)
		}
		cluster.Eventually(t, patience, func() error {
			if packs := objects(t, c, table.PackPrefix); len(packs) > 0 {
				return fmt.Errorf("maintenance has not gone on: %v", packs)
			}
			return nil
		})
		d.check()
		later.check()
		succeeds(t, nil, "verify", "--dir", dir)
		c.Stop()
	}
}

func TestANodeThatSleptThroughARestoreStartsAfresh(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	d, file := depotOf(t, c, "scans"), filepath.Join(t.TempDir(), "backup")
	d.write(3)
	succeeds(t, nil, "backup", file, "--dir", c.Config().Dir)
	d.expect(t, http.StatusCreated, http.MethodPost, "/v1/tables/scans/columns", `{"name": "lost", "type": "string"}`)
	c.Pause("node-1")
	c.EmptyCatalog()
	c.LoseVersionLog()
	env, restore := remotely(c, c.Info().Store.Endpoint, "restore", file, "--accept-loss")
	succeeds(t, env, restore...)
	c.Resume("node-1")
	awaitLog(t, c.Part("node-1").Log, "starting afresh")
	d.resumes()
	d.expect(t, http.StatusBadRequest, http.MethodPost, "/v1/tables/scans/rows", `{"id": 99, "lost": "x"}`)
	d.check()
}
