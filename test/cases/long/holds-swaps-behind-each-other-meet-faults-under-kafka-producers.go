//go:build cases

// package: test/faults
// takes: 60
// seconds: 900

// TestSwapsBehindEachOtherMeetFaults, but each depot is a Kafka producer, and a checkpoint comes every 2 s.
package faults

import (
	"testing"

	"github.com/turntable-db/turntable/internal/bench"
)

func TestCaseSwapsBehindEachOtherMeetFaultsUnderKafkaProducers(t *testing.T) {
	shape := slowCluster(len(pairNodes), "shared")
	shape.Env = []string{"TURNTABLE_EPOCH_LENGTH=2s"}
	if err := meetPairs(t, shape, func(config *bench.Config) { config.Door = bench.Kafka }); err != nil {
		t.Error(err)
	}
}
