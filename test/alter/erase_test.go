package alter_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

var shortEpochs = []string{"TURNTABLE_EPOCH_LENGTH=200ms", "TURNTABLE_ERASE_WITHIN=24s"}

func (s *site) backends() (*catalog.Client, *store.S3) {
	info := s.Info()
	c := must(catalog.Open(catalog.Config{Endpoints: info.Catalog.Endpoints, TLS: s.Trust().ClientTLS()}))
	s.t.Cleanup(c.Close)
	return c, must(store.Open(s.t.Context(), store.Config{URL: info.Store.Endpoint, AccessKey: info.Store.AccessKey, SecretKey: info.Store.SecretKey}))
}

func (s *site) awaitCheckpoint(c *catalog.Client, name string) (snap table.Snapshot) {
	cluster.Eventually(s.t, patience, func() (err error) {
		if snap, err = c.Read(s.t.Context(), name, 0); err == nil && (snap.Root.Through == 0 || len(snap.Tail) > 1) {
			err = errors.New("it has a tail")
		}
		return err
	})
	return snap
}

func (s *site) awaitErased(c *catalog.Client, bucket store.Store, id table.ID) {
	cluster.Eventually(s.t, patience, func() error {
		if _, err := c.ReadID(s.t.Context(), id, 0); !errors.Is(err, table.ErrNotFound) {
			return fmt.Errorf("the catalog has it: %w", err)
		}
		for o := range bucket.List(s.t.Context(), table.Prefix(id), "") {
			return fmt.Errorf("the store has %q", o.Key)
		}
		return nil
	})
}

// The paused node has the old table in its cache, a follower of it, and a repeat of one of its writes to come.
func TestANodeSleepsThroughADropAndItsErasure(t *testing.T) {
	s := start(t, shortEpochs...)
	c, bucket := s.backends()
	ctx := t.Context()
	for _, name := range []string{"a", "kept"} {
		must(s.client.CreateTable(ctx, name, plainColumns))
		for _, node := range s.nodes {
			s.insist(node, "POST", name+"/rows", `{"id":"x"}`, "Turntable-Producer", "p", "Turntable-Sequence", "1")
		}
	}
	old := s.awaitCheckpoint(c, "a")
	s.any.Expect(t, 200, "GET", "/iceberg/v1/namespaces/default/tables/a", "")
	follower := must(s.nodes[2].Open(ctx, "GET", "/v1/tables/a/rows?follow=true", ""))
	defer follower.Body.Close()

	s.Pause("node-3")
	s.insist(s.nodes[0], "DELETE", "a", "")
	s.insist(s.nodes[0], "DELETE", "kept", "")
	s.insist(s.nodes[1], "POST", "kept/undrop", "")
	s.insist(s.nodes[0], "PUT", "a", columns)
	s.awaitErased(c, bucket, old.ID)
	s.nodes[0].Expect(t, 404, "POST", "/v1/tables/a/undrop", `{"name":"b"}`)
	if settings := must(c.Settings(ctx, "iceberg/")); len(settings) > 0 {
		t.Errorf("the catalog still has %v", settings)
	}
	s.Resume("node-3")

	meant := must(s.client.Table(ctx, "a")).Generation
	if r := receipt(s.insist(s.nodes[2], "POST", "a/rows", `{"id":"x"}`, "Turntable-Producer", "p", "Turntable-Sequence", "1", "Turntable-Generation", meant)); r.Duplicate {
		t.Errorf("the new table took its first write as %+v", r)
	}
	s.rowsAre("a/rows", `{"id":"x","n":null,"note":null}`+"\n")
	if rows, err := io.ReadAll(follower.Body); err == nil || strings.Contains(err.Error(), "Timeout") || strings.Count(string(rows), "\n") != 1 {
		t.Errorf("the follower got %q and %v", rows, err)
	}

	// This is what the sleeper would have uploaded, had it been in the middle of a compaction.
	if err := bucket.Put(ctx, table.NewObjectKey(old.ID, "data", old.Epoch, "parquet"), []byte("late")); err != nil {
		t.Fatal(err)
	}
	s.awaitErased(c, bucket, old.ID)
	s.rowsAre("kept/rows", `{"id":"x"}`+"\n")
	must(s.command("", "verify"))
}

// insist sends a request until a node has served it.
func (s *site) insist(node *cluster.Caller, method, path, body string, headers ...string) string {
	s.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		switch a := node.Call(method, "/v1/tables/"+path, body, headers...); {
		case a.Status/100 == 2:
			return a.Body
		case a.Status != 429 && a.Status < 500 || time.Now().After(deadline):
			s.t.Fatalf("%s %s: %v", method, path, a)
		}
	}
}

func TestARestoreKnowsOfDropsAndRenames(t *testing.T) {
	s := start(t, shortEpochs...)
	c, bucket := s.backends()
	saved := filepath.Join(t.TempDir(), "backup")
	ids := map[string]table.ID{}
	for _, name := range []string{"erased", "renamed", "dropped", "lost"} {
		s.insist(s.any, "PUT", name, columns)
		s.insist(s.any, "POST", name+"/rows", `{"id":"x","n":1,"note":"y"}`)
		ids[name] = s.awaitCheckpoint(c, name).ID
	}
	must(s.command("", "backup", saved))
	s.insist(s.any, "DELETE", "erased", "")
	s.insist(s.any, "PATCH", "renamed", `{"name":"other"}`)
	s.insist(s.any, "DELETE", "other/columns/note", "")
	s.awaitErased(c, bucket, ids["erased"])
	s.Stop()

	// With long epochs, no checkpoint follows these.
	s = startIn(t, s.dir)
	s.insist(s.any, "PATCH", "other/columns/n", `{"name":"m"}`)
	s.insist(s.any, "DELETE", "dropped", "")
	s.insist(s.any, "PUT", "dropped", columns)
	s.insist(s.any, "PUT", "young", columns)
	s.insist(s.any, "DELETE", "young/columns/n", "")
	s.insist(s.any, "PATCH", "young", `{"name":"younger"}`)
	must(s.command("", "backup", saved+"2"))
	s.insist(s.any, "DELETE", "lost", "")
	s.loseCatalog()

	out := must(s.command("", "restore", saved+"2", "--accept-loss"))
	if !strings.Contains(out, "brings back a dropped table. lost ") || !strings.Contains(out, "The table dropped at version 3 is dropped") {
		t.Error(out)
	}
	s = startIn(t, s.dir)
	s.rowsAre("other/rows", `{"id":"x","m":1}`+"\n")
	s.rowsAre("other/rows?version=1", `{"id":"x","n":1}`+"\n")
	s.rowsAre("dropped/rows", "")
	s.expect(404, "GET", "renamed", "")
	s.insist(s.any, "POST", "younger/rows", `{"id":"x","note":"y"}`)
	s.insist(s.any, "POST", "dropped/undrop", `{"name":"back"}`)
	s.rowsAre("back/rows", `{"id":"x","n":1,"note":"y"}`+"\n")
	must(s.command("", "verify"))
	s.loseCatalog()

	if out = must(s.command("", "restore", saved, "--accept-loss")); !strings.Contains(out, "The table erased of the backup has since been dropped and erased") {
		t.Error(out)
	}
	s = startIn(t, s.dir)
	s.expect(404, "GET", "erased", "")
	s.rowsAre("other/rows", `{"id":"x","n":1}`+"\n")
}

// loseCatalog stops the cluster, and removes its catalog and the version log.
func (s *site) loseCatalog() {
	for _, node := range s.Info().Role(up.RoleNode) {
		s.Terminate(node.Name)
	}
	s.LoseVersionLog()
	s.Stop()
	must(0, os.RemoveAll(s.Part("catalog-1").Dir))
}
