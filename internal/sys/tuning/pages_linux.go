package tuning

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A busy node's heap is spread over more pages than the processor can translate from its cache, and most systems give
// pages of 2 MiB only on request. So a node with very many writes has Linux, from 6.1 on, gather its heap into those
// (journal/r5-cpu-of-a-write.md). It does not ask for them in advance with MADV_HUGEPAGE: any goroutine could
// then stall in a page fault while the kernel looks for one.

const (
	// The heap grows, and Go breaks pages up when it gives memory back.
	gatherEvery = 2 * time.Second
	// The kernel may give up the rest of a range for one page's sake.
	gatherBytes = 8 << 20
)

// gatherPages runs until ctx ends.
func gatherPages(ctx context.Context, wanted func() bool) {
	// With "always" the kernel sees to it, and "never" is the operator's wish, which MADV_COLLAPSE would ignore.
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !strings.Contains(string(mode), "[madvise]") {
		return
	}
	for ticks := time.Tick(gatherEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !wanted() {
			continue
		}
		start, end := heapRange()
		for end = start + uintptr(min(int64(end-start), mostGathered(Memory()))); start < end; start += gatherBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, min(gatherBytes, end-start), unix.MADV_COLLAPSE) // If it fails, pages stay small.
		}
	}
}

// mostGathered allows for the gaps in a heap, which gathering fills with memory that Go does not count.
// Even if it is all gaps, it fits above the collector's highest ceiling. The smallest node has nothing to spare.
func mostGathered(memory int64) int64 {
	return (memory - LeastMemory) * (100 - strainedPercent) / 100 / gatherBytes * gatherBytes
}

// inHeap keeps an allocation off the stack.
var inHeap atomic.Pointer[int]

// heapRange returns the addresses of Go's heap, which is one mapping, or zeros.
func heapRange() (start, end uintptr) {
	inHeap.Store(new(int))
	at := reflect.ValueOf(inHeap.Load()).Pointer()
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil && start <= at && at < end {
			return start, end
		}
	}
	return 0, 0
}
