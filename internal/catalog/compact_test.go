package catalog

import (
	"math"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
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

func TestOnlyGarbageOrANearQuotaMakesACompactionUrgent(t *testing.T) {
	for _, want := range []struct {
		quota, least, used int64 // in MiB
		needed             bool
	}{{8192, 300, 550, false}, {8192, 1000, 1100, false}, {8192, 800, 1100, true}, {8192, 4100, 4100, true}, {2048, 200, 300, true}, {128, 20, 20, true}} {
		var c Client
		c.room.leastUsed.Store(want.least << 20)
		if c.room.last.Store(&pb.StatusResponse{DbSizeInUse: want.used << 20, DbSizeQuota: want.quota << 20}); c.NeedsCompacting() != want.needed {
			t.Errorf("%+v, but it says otherwise", want)
		}
	}
}

// etcd takes over 10 ms for each thousand keys, and would answer long before that if it were not asked to wait.
func TestACompactionHasFreedItsGarbageWhenItReturns(t *testing.T) {
	c, ctx := openAt(t, table.NewestFormat()), t.Context()
	for range 40 {
		var puts []*pb.RequestOp
		for i := range 1000 {
			puts = append(puts, put(scratchPrefix+strconv.Itoa(i), make([]byte, 200)))
		}
		c.must(c.do(ctx, nested(puts)...))
	}
	before, err := c.measure(ctx)
	c.must(nil, err)
	c.must(nil, c.Compact(ctx, c.Revision()))
	if after, err := c.measure(ctx); err != nil || after.DbSizeInUse > before.DbSizeInUse/4 {
		t.Errorf("%d bytes were in use, and now %d are (%v)", before.DbSizeInUse, after.GetDbSizeInUse(), err)
	}
}

func TestGarbageThatComesAndGoesDoesNotCountAsKept(t *testing.T) {
	var w lowWater
	began := time.Now()
	for second := range int64(600) {
		kept := 100 + max(second-300, 0)
		w.note(kept+10*(second%30), began.Add(time.Duration(second)*time.Second))
		if least := w.least(); least > kept || least < max(kept-120, 100) {
			t.Fatalf("in second %d it keeps %d, and says %d", second, kept, least)
		}
	}
}
