package removal

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// filesWith returns the files under the cluster's directory that have a value once they are
// decoded. That takes in the bundled store's log, and etcd's log and database.
func (s *site) filesWith(value string, decode func(name string, contents []byte) []byte) (found []string) {
	filepath.WalkDir(s.dir, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			contents, _ := os.ReadFile(name) // It may have gone since.
			if bytes.Contains(decode(name, contents), []byte(value)) {
				found = append(found, name[len(s.dir):])
			}
		}
		return nil
	})
	return found
}

func asStored(_ string, contents []byte) []byte { return contents }

func decoded(name string, contents []byte) []byte {
	return cluster.Unpack(name, bytes.TrimRight(contents, "\x00")) // etcd's log is mostly unused room
}

// awaitGone fails unless a value leaves the disk in time. Decoding is slow, so it is done only
// once no plain copy is left. The store overwrites its dead objects one by one, in no such order.
func (s *site) awaitGone(value string, began time.Time, within time.Duration) {
	s.t.Helper()
	for {
		waited, left := time.Since(began), s.filesWith(value, asStored)
		if len(left) == 0 {
			gone := time.Since(began)
			if left = s.filesWith(value, decoded); len(left) == 0 {
				s.t.Logf("gone after %v of %v", gone, within)
				return
			}
			s.t.Logf("after %v it is still encoded in %v", gone, left)
			waited = time.Since(began) + within/40 // A second search must begin in time.
		}
		if waited > within {
			s.t.Fatalf("after %v the value is still in %v", waited, left)
		}
		time.Sleep(within / 40)
	}
}

func TestErasedValuesLeaveTheDisk(t *testing.T) {
	t.Parallel()
	const (
		epoch, within = 400 * time.Millisecond, 120
		secret        = "zQx7-Kw9-Zp3" // It is its file's upper bound.
	)
	for name, c := range map[string]struct {
		remove func(*site)
		left   int // rows, or -1 if there is no table
	}{
		"delete":      {func(s *site) { s.delete("parcel.eq." + secret) }, 2},
		"drop column": {func(s *site) { s.expect(204, "DELETE", "/v1/tables/"+scans+"/columns/parcel", "", "") }, 4},
		"drop table":  {func(s *site) { s.expect(204, "DELETE", "/v1/tables/"+scans, "", "") }, -1},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, up.Config{}, epoch, within)
			s.awaitArchived(s.append(scan{Parcel: "a", N: 1}, scan{Parcel: secret, N: 2}).Version)
			s.append(scan{Parcel: "b", N: 3}, scan{Parcel: secret, N: 4})
			s.expect(200, "GET", "/iceberg/v1/namespaces/default/tables/"+scans, "", "")
			if len(s.filesWith(secret, asStored)) == 0 {
				t.Fatal("the search does not find the value even before its removal")
			}
			began := time.Now()
			c.remove(s)
			s.awaitGone(secret, began, within*epoch)
			if c.left < 0 {
				return
			}
			s.Kill("store")
			s.Restart("store")
			s.AwaitReady(patience, "store")
			s.verify()
			if got := s.read(client.Query{}); len(got) != c.left {
				t.Errorf("the table has %v", got)
			}
		})
	}
}
