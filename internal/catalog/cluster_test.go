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

func TestATimedWriteTellsASlowCatalogAndChangesNothing(t *testing.T) {
	const latency = 200 * time.Millisecond
	etcd := etcdtest.Start(t)
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, Latency: latency})
	must(t, err)
	defer c.Close()
	_, err = c.Timing(t.Context())
	must(t, err)
	before := c.Revision()
	for limit, want := range map[time.Duration]bool{latency / 2: false, time.Minute: true} {
		if got := c.WritesWithin(t.Context(), limit); got != want || c.Revision() != before {
			t.Errorf("within %v: %v, and the revision went from %d to %d", limit, got, before, c.Revision())
		}
	}
}
