package faults

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/fault"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestImpatientDepotsRideOutOutages(t *testing.T) {
	t.Parallel()
	impatient := func(c *cluster.Cluster) bench.Config {
		config := lightLoad(c)
		config.Impatience = 5 * time.Second
		return config
	}
	injectUnder(t, impatient, slowCluster(3, "shared"), []string{"pause-store-kill", "kill-all"})
}

// Most of the connections are parked when their node goes.
func TestRealDepotsMoveOnFromAKilledOrDrainedNode(t *testing.T) {
	t.Parallel()
	setup := slowCluster(3, "")
	setup.TLS = true
	c := cluster.Start(t, setup)
	config := lightLoad(c)
	config.Shape.Traffic, config.Shape.Depots, config.Shape.OwnConnections, config.Warmup = nil, 450, 2*time.Second, 4*time.Second
	specs, err := fault.Parse([]string{"kill", "drain:random"})
	if err == nil {
		config.Faults, err = fault.New(c.Cluster, specs, 3*time.Second, 1)
	}
	if err != nil {
		t.Fatal(err)
	}
	report := check(t, config)
	if back := report.Waits["reconnected"].Count(); back < 100 || report.Waits["slow"].Percentile(0) < 1000 || report.Waits["bystander"].Count() == 0 {
		t.Errorf("%d depots reconnected; %v", back, report.Summary())
	}
}
