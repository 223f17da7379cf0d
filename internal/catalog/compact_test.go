package catalog

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestNoTrimOfALargeCatalogFallsIntoTheFirstSecondOfACompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var small, c Client
		for _, size := range []int64{100 << 20, 8 << 30} {
			c.room.last.Store(&pb.StatusResponse{DbSizeInUse: size})
			for range 100 {
				at := time.Now().Add(c.TrimDelay())
				if since := at.Sub(at.Truncate(CompactEvery)); since < time.Second || time.Until(at) > CompactEvery || small.TrimDelay() != 0 {
					t.Fatalf("with %d bytes a trim waits %v, until %v after a compaction", size, time.Until(at), since)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
}

func TestALargeCatalogIsWorthCompactingOnceItHasDoubled(t *testing.T) {
	var c Client
	c.room.leastUsed.Store(math.MaxInt64)
	for _, mib := range []int64{150, 60, 60, 119, 120, 10} {
		if c.room.last.Store(&pb.StatusResponse{DbSizeInUse: mib << 20}); c.WorthCompacting() != (mib == 120 || mib == 10) {
			t.Errorf("at %d MiB it says %v", mib, c.WorthCompacting())
		}
	}
}
