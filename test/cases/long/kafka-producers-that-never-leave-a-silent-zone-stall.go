//go:build cases

// package: test/faults
// takes: 60
// seconds: 900
// fails: the only failure: 4: other writers were delayed for too long

// P4. Each depot is a Kafka producer that sends every batch to any node, and keeps doing so while a zone is silent.
// So most producers' batches wait at the holder for one that is stuck there. Some then wait for over 15 s at a healthy node.
// The peak day's producers are gentler.
package faults

import (
	"testing"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestCaseKafkaProducersThatNeverLeaveASilentZone(t *testing.T) {
	var stall error
	reportStall = func(_ *testing.T, err error) { stall = err }
	t.Cleanup(func() { // It runs last, since the runner judges the last line.
		if stall != nil && !t.Failed() {
			t.Error("the only failure:", stall)
		}
	})
	injectUnder(t, func(c *cluster.Cluster) bench.Config {
		config := lightLoad(c)
		config.Shape.Rate, config.Door = 1500, bench.Kafka
		return config
	}, threeZones(), []string{"pause-zone"})
}
