package tuning

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

// markShare is the share of its cores that Go gives the garbage collector while it marks.
const markShare = 0.25

// Collections tells how long the garbage collector runs.
type Collections struct {
	mu         sync.Mutex
	cycles     uint64
	cpuSeconds float64
}

// Next returns how many collections have ended since the last call, and about how long each took to mark the heap.
// Go does not say, so that is worked out from the time of its marking threads. It rounds their number, by up to 30%.
func (c *Collections) Next() (n int, each time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}}
	metrics.Read(samples)
	cycles, cpuSeconds := samples[0].Value.Uint64(), samples[1].Value.Float64()
	if cycles == c.cycles {
		return 0, 0
	}
	n = int(cycles - c.cycles)
	seconds := (cpuSeconds - c.cpuSeconds) / (markShare * float64(runtime.GOMAXPROCS(0))) / float64(n)
	c.cycles, c.cpuSeconds = cycles, cpuSeconds
	return n, time.Duration(seconds * float64(time.Second))
}
