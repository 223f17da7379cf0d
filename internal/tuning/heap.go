package tuning

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// Go collects whenever the heap has doubled. That is too often for a node's usual few
// megabytes, and too generous while it merges a large file. A node aims at a fixed amount
// of garbage between collections instead, within limits.
const (
	garbageBytes           = 48 << 20
	minPercent, maxPercent = 60, 400
	percentStep            = 20 // changing the setting stops the world, so small changes are skipped
)

type collector struct{ percent int }

func (c *collector) fit() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	percent := int(min(max(100*garbageBytes/(live[0].Value.Uint64()+1), minPercent), maxPercent))
	if percent -= percent % percentStep; percent != c.percent {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
}
