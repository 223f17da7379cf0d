package faults

import (
	"os/exec"
	"testing"

	"github.com/turntable-db/turntable/test/cluster"
)

// onPackStores injects faults under load. Reads and checkpoints mostly use the owner's copies, so if
// one store is struck at a time, verify keeps reading every pack from the stores themselves.
func onPackStores(t *testing.T, verify bool, env []string, faults ...string) {
	t.Parallel()
	shape := slowCluster(3, "shared")
	shape.PackStores, shape.Env, shape.Dir = 3, env, t.TempDir()
	report := inject(t, shape, faults, func() {
		if !verify {
			return
		}
		if out, err := exec.Command(cluster.Binary(t), "verify", "--dir", shape.Dir).CombinedOutput(); err != nil {
			t.Errorf("verify: %v: %s", err, out)
		}
	})
	if report.Counters["pack_puts"] == 0 {
		t.Error("no pack went to a pack store, which proves nothing")
	}
}

func TestPackStoreKilledOrPaused(t *testing.T) {
	onPackStores(t, true, nil, "kill-pack-store", "pause-pack-store")
}

func TestPackStoreSlowOrEmptied(t *testing.T) {
	onPackStores(t, true, nil, "slow-pack-store", "empty-pack-store")
}

func TestPackStoresEmptiedOneAfterAnother(t *testing.T) {
	onPackStores(t, true, []string{"TURNTABLE_EPOCH_LENGTH=1s"}, "empty-pack-store", "empty-pack-store", "empty-pack-store")
}

func TestTwoPackStoresAway(t *testing.T) {
	onPackStores(t, false, nil, "kill-pack-stores", "pause-pack-stores")
}
