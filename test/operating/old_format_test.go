package operating

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// oldRelease is what an earlier build stored for one table with one row: the folders and the format
// file in its directory, every key of its catalog, every object of its bucket, and its backup.
type oldRelease struct {
	Dirs    []string
	Format  string
	Catalog []struct{ Key, Value []byte }
	Store   map[string][]byte
	Backup  []byte
}

const howToMove = "is in the stored format of an earlier release, and has been left as it was. To move the data"

// forOldReleases runs test with the data of commit 3bdab03, which had no format, and of e278847.
func forOldReleases(t *testing.T, test func(*testing.T, oldRelease)) {
	for _, name := range []string{"first-release", "format-2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			content, err := os.ReadFile("testdata/" + name + ".json")
			must(t, err)
			var old oldRelease
			must(t, json.Unmarshal(content, &old))
			test(t, old)
		})
	}
}

func TestAnOldDirectoryOrBackupIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	forOldReleases(t, refusesDirectoryAndBackup)
}

func refusesDirectoryAndBackup(t *testing.T, old oldRelease) {
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	for _, name := range old.Dirs {
		must(t, os.Mkdir(filepath.Join(dir, name), 0o700))
	}
	if old.Format != "" {
		must(t, os.WriteFile(filepath.Join(dir, "format"), []byte(old.Format), 0o600))
	}
	listing := func() (all []string) {
		must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				all = append(all, fmt.Sprint(path, info.ModTime()))
			}
			return err
		}))
		return all
	}
	before := listing()
	for _, args := range [][]string{{"up", "--base-port", "0"}, {"verify"}, {"backup", file}, {"restore", "--overwrite"}} {
		fails(t, dir+" "+howToMove, nil, append(args, "--dir", dir)...)
	}
	if after := listing(); !slices.Equal(after, before) {
		t.Errorf("the directory held %v, and holds %v", before, after)
	}

	must(t, os.WriteFile(file, old.Backup, 0o600))
	fails(t, "the backup "+howToMove, nil, "restore", file, "--dir", t.TempDir())
}

func TestAnOldCatalogOrBucketIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	forOldReleases(t, refusesCatalogAndBucket)
}

func refusesCatalogAndBucket(t *testing.T, old oldRelease) {
	for _, part := range []string{"catalog", "store"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, up.Config{WithoutNodes: true})
			info := c.Info()
			etcd := etcdOf(t, c)
			bucket, err := store.Open(t.Context(), store.Config{URL: info.Store.Endpoint, AccessKey: info.Store.AccessKey, SecretKey: info.Store.SecretKey})
			must(t, err)
			defer bucket.Close()

			// The other part stays empty, as it would if someone replaced only that.
			if part == "catalog" {
				for _, kv := range old.Catalog {
					_, err := etcd.Put(t.Context(), &pb.PutRequest{Key: kv.Key, Value: kv.Value})
					must(t, err)
				}
			} else {
				for key, body := range old.Store {
					must(t, bucket.Put(t.Context(), key, body))
				}
			}
			state := func() string {
				resp, err := etcd.Range(t.Context(), &pb.RangeRequest{Key: []byte("any")})
				must(t, err)
				return fmt.Sprint("revision ", resp.Header.Revision, objects(t, c, ""))
			}

			before, refusal := state(), "the "+part+" "+howToMove
			node := c.Part("node-1")
			if out, err := turntable(t, node.Env, node.Argv[1:]...); err == nil || !strings.Contains(out, refusal) {
				t.Errorf("the node ended with %v:\n%s", err, out)
			}
			for _, args := range [][]string{{"verify"}, {"backup", filepath.Join(t.TempDir(), "backup")}, {"restore", "--overwrite"}} {
				fails(t, refusal, []string{"TURNTABLE_SECRET=" + info.Secret},
					append(args, "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint)...)
			}
			if after := state(); after != before {
				t.Errorf("there was %s, and there is %s", before, after)
			}
		})
	}
}

// The catalog here is that of a cluster whose nodes were built with two groups.
func TestANodeWithAnotherNumberOfGroupsIsRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 1})
	c.Terminate("node-1")
	etcd, key := etcdOf(t, c), []byte(catalog.Prefix+"groups")
	changed, err := etcd.Put(t.Context(), &pb.PutRequest{Key: key, Value: binary.BigEndian.AppendUint64(nil, 2), PrevKv: true})
	must(t, err)
	if stored := changed.PrevKv.GetValue(); !bytes.Equal(stored, binary.BigEndian.AppendUint64(nil, table.DefaultGroups)) {
		t.Fatalf("the number of groups was stored as %v", stored)
	}
	node := c.Part("node-1")
	out, err := turntable(t, node.Env, node.Argv[1:]...)
	if err == nil || !strings.Contains(out, fmt.Sprint("into 2 groups and this node into ", table.DefaultGroups)) {
		t.Errorf("the node ended with %v:\n%s", err, out)
	}
	after, err := etcd.Range(t.Context(), &pb.RangeRequest{Key: key})
	must(t, err)
	if after.Header.Revision != changed.Header.Revision {
		t.Error("the node wrote to the catalog")
	}
}
