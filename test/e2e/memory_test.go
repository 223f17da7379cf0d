package e2e

import (
	"testing"

	"github.com/turntable-db/turntable/internal/local/up"
)

func TestEachMemberSaysHowMuchMemoryItMayUse(t *testing.T) {
	for setting, want := range map[string]int64{"NONE=": 1 << 30, "TURNTABLE_MEMORY=1.5GiB": 3 << 29, "GOMEMLIMIT=2GiB": 2 << 30} {
		t.Run(setting, func(t *testing.T) {
			cluster, err := start(t, up.Config{Nodes: 2, NodeEnv: []string{setting}}).client().Cluster(t.Context())
			if err != nil || len(cluster.Nodes) != 2 || cluster.Nodes[0].Memory != want || cluster.Nodes[1].Memory != want {
				t.Errorf("%+v, %v", cluster, err)
			}
		})
	}
}
