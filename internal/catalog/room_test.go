package catalog

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

func TestGrowthIsLimitedAsTheDocumentsSay(t *testing.T) {
	for quota, want := range map[int64]int64{256 << 20: 64 << 20, assumedQuota: 512 << 20, 8 << 30: 512 << 20, 16 << 30: 1 << 30} {
		if got := growthLimit(quota); got != want {
			t.Errorf("a quota of %d allows %d, want %d", quota, got, want)
		}
	}
}

func TestWritesLeaveAQuarterOfTheQuotaToCheckpoints(t *testing.T) {
	var c Client
	if err := c.Crowded(); err != nil {
		t.Errorf("before the first look: %v", err)
	}
	for used, want := range map[int64]error{6 << 30: nil, 6<<30 + 1: table.ErrBusy} {
		c.room.last.Store(&pb.StatusResponse{DbSizeQuota: 8 << 30, DbSize: 7 << 30, DbSizeInUse: used})
		if err := c.Crowded(); !errors.Is(err, want) {
			t.Errorf("with %d bytes in use: %v, want %v", used, err, want)
		}
	}
}
