package tuning

import (
	"runtime"
	"testing"
)

func TestTheHeapIsFoundAndGatheredOnlyWithMemoryToSpare(t *testing.T) {
	const size = 300 << 20
	large := make([]byte, size) // which is never touched
	start, end := heapRange()
	if runtime.KeepAlive(large); end-start < size || end-start > 4*size {
		t.Errorf("with %d MiB allocated, the heap has %d", size>>20, (end-start)>>20)
	}
	if least, more := mostGathered(LeastMemory), mostGathered(5<<30); least != 0 || more != 1<<30 {
		t.Errorf("a node of 1 GiB gathers %d MiB, and one of 5 GiB %d", least>>20, more>>20)
	}
}
