//go:build cases

// package: test/faults
// takes: 60
// seconds: 900

// P4. Each depot is a Kafka producer that sends every batch to any node, and keeps doing so while a zone is silent.
// So most producers' batches wait at the holder for one that is stuck there. The peak day's producers are gentler.
package faults

import (
	"testing"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestCaseKafkaProducersThatNeverLeaveASilentZone(t *testing.T) {
	injectUnder(t, func(c *cluster.Cluster) bench.Config {
		config := lightLoad(c)
		config.Shape.Rate, config.Door = 1500, bench.Kafka
		return config
	}, threeZones(), []string{"pause-zone"})
}
