package tuning

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// Go collects whenever the heap has doubled. That is too often for a node's usual few
// megabytes, and too generous while it compacts a large file. A node aims at a fixed amount
// of garbage between collections instead, within limits.
//
// That share is set from the last look, and a compaction can treble the heap before the next.
// So there is also a ceiling, which with the program's own pages keeps a node under 200 MiB.
// It gives way to a heap that really is larger, or a busy node would do nothing but collect.
const (
	garbageBytes           = 48 << 20
	minPercent, maxPercent = 60, 400
	ceilingBytes           = 144 << 20
	ceilingPercent         = 40 // the garbage that the ceiling has room for
	// That share of a large heap would take a node past 1 GiB. It gets so many bytes, or half the share if that is more.
	ceilingGarbageBytes = 128 << 20
	// A node that is short of CPU spends memory instead: a higher ceiling, and so many times the garbage.
	// One with very many writes takes all the room below that ceiling, since each collection must
	// scan them all. Large writes and reads, which can use as much CPU, need that room themselves.
	strainedFactor  = 3
	strainedPercent = 75              // of its memory, apart from what SetSteady counts
	roomyMemory     = 4 * LeastMemory // A node with so much has room for both, and takes it whenever it is strained.
	// Until it takes all that room, it stays so far below the ceiling. A few long values arrive quicker than a collection ends.
	burstBytes = 64 << 20
	// It takes that room slowly. Whoever touches a page first waits for it, which on a virtual machine
	// can take 3 s for each GiB, and the holder's loop is among those (journal/r7-the-first-hour.md).
	firstGarbageBytes, garbageGrowth = LeastMemory, 24 << 20 // bytes a second
	// Changing a setting stops the world, so small changes are skipped.
	percentStep = 20
	ceilingStep = 8 << 20
	ceilingFall = 2 * ceilingStep // the most that a high ceiling falls at one look
)

type collector struct {
	percent, ceiling uint64
	hungryFor        time.Duration // how long the process has been taking all the room below its ceiling, or 0
}

func (c *collector) fit(strained bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	live, overhead := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, heap := range samples[2:] {
		overhead -= heap.Value.Uint64()
	}
	percent, ceiling := settings(live, overhead)
	if strained {
		percent, _ = settings(live/strainedFactor, 0)
		ceiling = max(ceiling, highCeiling(Memory(), steadyBytes())-burstBytes)
	}
	if c.hungryFor > 0 {
		percent, ceiling = hungryPercent(live, c.hungryFor), max(ceiling, highCeiling(Memory(), steadyBytes()))
	}
	ceiling = lowered(c.ceiling, ceiling)
	if percent != c.percent {
		debug.SetGCPercent(int(percent))
	}
	if ceiling != c.ceiling && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(ceiling))
	}
	c.percent, c.ceiling = percent, ceiling
}

// lowered returns the next ceiling on the way from one to another. Go gives back all that is over a new ceiling at once,
// and whoever allocates meanwhile waits. For 12 GB that took seconds, in which the node was evicted.
func lowered(from, to uint64) uint64 {
	if from <= LeastMemory {
		return to
	}
	return max(to, from-ceilingFall)
}

func hungryPercent(live uint64, hungryFor time.Duration) uint64 {
	garbage := firstGarbageBytes + garbageGrowth*uint64(hungryFor.Seconds())
	percent := min(max(100*garbage/(live+1), 100), maxPercent)
	return percent - percent%percentStep
}

var steady atomic.Pointer[func() int64]

// SetSteady names a large part of the heap that never grows suddenly, and so needs no slack above the ceiling.
func SetSteady(bytes func() int64) { steady.Store(&bytes) }

func steadyBytes() int64 {
	if bytes := steady.Load(); bytes != nil {
		return (*bytes)()
	}
	return 0
}

func highCeiling(memory, steady int64) uint64 {
	steady = min(steady, memory/2) / ceilingStep * ceilingStep
	return uint64(steady + (memory-steady)*strainedPercent/100)
}

// settings takes the live heap, and the memory that no collection can free: stacks, and gaps between objects.
func settings(live, overhead uint64) (percent, ceiling uint64) {
	percent = min(max(100*garbageBytes/(live+1), minPercent), maxPercent)
	share := live * ceilingPercent / 100
	ceiling = max(ceilingBytes, overhead+live+min(share, max(ceilingGarbageBytes, share/2)))
	return percent - percent%percentStep, (ceiling + ceilingStep - 1) / ceilingStep * ceilingStep
}
