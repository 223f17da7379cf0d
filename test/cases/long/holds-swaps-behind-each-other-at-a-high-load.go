//go:build cases

// package: test/faults
// takes: 120
// seconds: 900

// P4. At 1,500 writes a second, with a catalog 150 ms away, holders send swaps behind each other by themselves.
// A holder that is killed, restarted, paused or drained then must not delay others by over 15 s.
package faults

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/fault"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestCaseSwapsBehindEachOtherAtAHighLoad(t *testing.T) {
	shape := slowCluster(len(pairNodes), "shared")
	shape.CatalogLatency = 150 * time.Millisecond
	c := cluster.Start(t, shape)
	specs, err := fault.Parse([]string{"kill", "restart", "pause", "drain"})
	if err != nil {
		t.Fatal(err)
	}
	config := lightLoad(c)
	config.Shape.Rate, config.Shape.Tables = 1500, 1
	if config.Faults, err = fault.New(c.Cluster, specs, fault.DefaultLength, 1); err != nil {
		t.Fatal(err)
	}
	check(t, config)
	var behind float64
	for _, node := range pairNodes {
		behind += c.Metric(node, "turntable_pipelined_swaps_total")
	}
	if t.Logf("%.0f swaps landed behind another", behind); behind == 0 {
		t.Error("that proves nothing")
	}
}
