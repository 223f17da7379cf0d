//go:build cases

// package: test/faults
// takes: 130
// seconds: 900
// fails: the only failure: .* swaps were sent behind another

// A swap takes 500 ms, a checkpoint comes every 2 s, and each depot is a Kafka producer. Hundreds of writes wait for each swap,
// so most swaps should be sent behind another, as they are for the same writes over HTTP. But the table stays on anchors, behind which none is sent.
package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/test/cluster"
)

func shareBehindAnother(t *testing.T, door string) float64 {
	shape := slowCluster(len(pairNodes), "shared")
	shape.CatalogLatency, shape.Env = 500*time.Millisecond, []string{"TURNTABLE_EPOCH_LENGTH=2s"}
	c := cluster.Start(t, shape)
	config := lightLoad(c)
	config.Shape.Rate, config.Shape.Tables, config.Duration, config.Door = pairRate, 1, 20*time.Second, door
	check(t, config)
	var behind, all float64
	for _, node := range pairNodes {
		behind, all = behind+c.Metric(node, "turntable_pipelined_swaps_total"), all+c.Metric(node, "turntable_swaps_total")
	}
	t.Logf("%s: %.0f of %.0f swaps", door, behind, all)
	return behind / all
}

func TestCaseKafkaProducersGetSwapsBehindEachOther(t *testing.T) {
	var overHTTP, overKafka float64
	t.Run("HTTP", func(t *testing.T) { overHTTP = shareBehindAnother(t, bench.HTTP) })
	t.Run("Kafka", func(t *testing.T) { overKafka = shareBehindAnother(t, bench.Kafka) })
	shares := fmt.Sprintf("%.0f%% of Kafka's swaps were sent behind another, and %.0f%% of HTTP's", 100*overKafka, 100*overHTTP)
	switch {
	case t.Failed():
	case overHTTP == 0:
		t.Error("this proves nothing:", shares)
	case overKafka < overHTTP/2:
		t.Error("the only failure:", shares)
	default:
		t.Log(shares)
	}
}
