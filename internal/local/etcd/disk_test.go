package etcd

import (
	"os"
	"strconv"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// After a power cut, two members of five are replaced at once. A second cut may come just then.
func TestADiskFitsItsCatalogWhileMembersAreReplaced(t *testing.T) {
	for _, c := range []struct {
		stored, removed, flags int
		fits                   bool
	}{
		{3, 0, 3, true}, {2, 1, 3, true}, {4, 1, 5, true}, {3, 2, 5, true},
		{1, 0, 3, false}, {3, 0, 5, false}, {3, 4, 1, false}, {5, 2, 3, false},
	} {
		d := &disk{dir: t.TempDir()}
		if err := os.MkdirAll(datadir.ToSnapDir(d.dir), 0o700); err != nil {
			t.Fatal(err)
		}
		db := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(d.dir))
		members := schema.NewMembershipBackend(zap.NewNop(), db)
		members.MustCreateBackendBuckets()
		for i := range c.stored {
			members.MustSaveMemberToBackend(&membership.Member{ID: types.ID(i + 1)})
		}
		for i := range c.removed {
			members.MustDeleteMemberFromBackend(types.ID(i + 100))
		}
		if err := db.Close(); err != nil {
			t.Fatal(err)
		}
		urls := map[string]string{}
		for i := range c.flags {
			urls[memberName(i)] = strconv.Itoa(i)
		}
		if _, err := d.readdress(urls); (err == nil) != c.fits {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
