package tuning

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

var garbage []byte

// A flood leaves a few objects on each of many pages, and those pages count against Go's limit.
func TestAFragmentedHeapIsNotCollectedWithoutEnd(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	survivors := make([]*[512]byte, ceilingBytes/512)
	for i := range survivors {
		survivors[i] = new([512]byte)
	}
	for i := range survivors {
		if i%16 != 0 {
			survivors[i] = nil
		}
	}
	runtime.GC()
	new(collector).fit(false)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 2000 {
		garbage = make([]byte, 16<<10)
	}
	if runtime.ReadMemStats(&after); after.NumGC-before.NumGC > 20 {
		t.Errorf("%d collections for 32 MB of garbage", after.NumGC-before.NumGC)
	}
	runtime.KeepAlive(survivors)
}

// The figures are those of a node with a full cache of summaries, 6,000 followers and stalled reads of long values.
func TestGarbageDoesNotTakeAFullNodePastOneGiB(t *testing.T) {
	const live, overhead, program = 620 << 20, 172 << 20, 64 << 20
	if _, ceiling := settings(live, overhead); ceiling+program > 1<<30 {
		t.Errorf("the ceiling is %d MiB", ceiling>>20)
	}
}

func TestAnIndexLeavesABusyNodeMostOfItsRoomForGarbage(t *testing.T) {
	for steady, want := range map[int64]uint64{0: 6 << 30, 3 << 30: 6<<30 + 3<<28, 9 << 30: 7 << 30} {
		if got := highCeiling(8<<30, steady); got != want {
			t.Errorf("with an index of %d MiB the ceiling is %d MiB, not %d", steady>>20, got>>20, want>>20)
		}
	}
}

func TestABusyNodeTakesItsRoomForGarbageSlowly(t *testing.T) {
	for _, c := range []struct {
		live  uint64
		after time.Duration
		want  uint64
	}{{100 << 20, 0, 400}, {2 << 30, 0, 100}, {2 << 30, 3 * time.Minute, 260}, {2 << 30, 24 * time.Hour, 400}} {
		if got := hungryPercent(c.live, c.after); got != c.want {
			t.Errorf("%d MiB live, after %v: %d%% of garbage, not %d%%", c.live>>20, c.after, got, c.want)
		}
	}
}

func TestANodeThatCalmsDownGivesItsMemoryBackInSmallSteps(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	t.Setenv("GOGC", "")
	c := collector{ceiling: 18 << 30}
	for range 2000 {
		before := c.ceiling
		if c.fit(false); before > LeastMemory && before-c.ceiling > 16<<20 {
			t.Fatalf("the ceiling fell from %d MiB to %d", before>>20, c.ceiling>>20)
		}
	}
	if c.ceiling >= LeastMemory {
		t.Errorf("the ceiling stayed at %d MiB", c.ceiling>>20)
	}
}
