package tuning

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

// collectEvery bounds the collections that HeapInUse forces, so that a flood of refused requests does not take the CPU.
const collectEvery = time.Second

var forced struct {
	sync.Mutex
	last time.Time
}

// HeapInUse returns the bytes of all objects in the heap. With collect, it first frees the garbage, unless it has just done so.
func HeapInUse(collect bool) int64 {
	if collect {
		forced.Lock()
		if time.Since(forced.last) > collectEvery {
			runtime.GC()
			forced.last = time.Now()
		}
		forced.Unlock()
	}
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
