package faults

import (
	"os"
	"os/exec"
	"testing"

	"github.com/turntable-db/turntable/internal/local/up"
)

func threeZones() up.Config {
	shape := slowCluster(6, "shared")
	shape.Zones, shape.CatalogMembers, shape.PackStores = 3, 3, 3
	return shape
}

func inZones(t *testing.T, fault string) {
	t.Parallel()
	inject(t, threeZones(), []string{fault})
}

func TestAZoneDies(t *testing.T)                { inZones(t, "kill-zone") }
func TestAZoneFallsSilent(t *testing.T)         { inZones(t, "pause-zone:uploader") }
func TestARollingRestart(t *testing.T)          { inZones(t, "rolling-restart") }
func TestEverythingIsKilledAtOnce(t *testing.T) { inZones(t, "kill-all") }

func TestTheCatalogsLeaderIsSlow(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil || os.Geteuid() != 0 {
		t.Skip("needs strace, and root")
	}
	inZones(t, "slow-catalog-leader")
}
