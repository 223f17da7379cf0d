package tuning

import (
	"runtime/metrics"
	"time"
)

// On one core, all of a node's writes queue behind each garbage collection, for 5 to 40 ms. That shows in p99 once collections
// are only seconds apart, so such a node keeps its other cores (journal/r7-the-last-milliseconds.md).
const oftenWithin, oftenFor = 4 * time.Second, 10 * time.Second

// collecting follows how often the garbage collector runs.
type collecting struct {
	cycles           uint64
	last, oftenUntil time.Time
}

// isOften takes how many collections there have been in all.
func (c *collecting) isOften(now time.Time, cycles uint64) bool {
	if cycles != c.cycles {
		if now.Sub(c.last) < oftenWithin {
			c.oftenUntil = now.Add(oftenFor)
		}
		c.cycles, c.last = cycles, now
	}
	return now.Before(c.oftenUntil)
}

func collections() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
