package catalog_test

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
)

func TestANodeWithOtherSettingsFailsItsVetting(t *testing.T) {
	etcd, own := etcdtest.Start(t), catalog.Timing{EpochLength: time.Second, EraseWithin: time.Hour}
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, Timing: own})
	must(t, err)
	defer c.Close()
	var was catalog.Timing
	for _, next := range []catalog.Timing{own, {EpochLength: time.Second, EraseWithin: 2 * time.Hour}} {
		_, err := c.ChangeTiming(t.Context(), was, next)
		must(t, err)
		done, _, err := c.Heartbeat(t.Context(), member.Heartbeat{Vet: true, Timeout: time.Minute})
		must(t, err)
		if passed := done.View == nil; passed != (next == own) {
			t.Errorf("in a cluster with %v, a node with %v passes: %v", next, own, passed)
		}
		was = next
	}
}
