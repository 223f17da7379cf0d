package tuning

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

// start tunes the process until the test ends.
func start(t *testing.T, run func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { run(t.Context()) })
	t.Cleanup(running.Wait)
}

// The process is told that it uses every core that it has. A real load would not get them on a busy machine.
func TestAProcessThatFillsItsCoresGetsAllOfThem(t *testing.T) {
	given := Cores
	Cores, state.width = 32, leastWidth
	setNarrow(true)
	t.Cleanup(func() {
		Cores, state.width = given, given
		setNarrow(false)
	})
	used, looked := time.Duration(0), time.Now()
	start(t, func(ctx context.Context) {
		run(ctx, func() time.Duration {
			used, looked = used+time.Since(looked)*time.Duration(runtime.GOMAXPROCS(0)), time.Now()
			return used
		})
	})
	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != Cores; time.Sleep(lookEvery) {
		if time.Now().After(deadline) {
			t.Fatalf("busy on %d cores of %d", runtime.GOMAXPROCS(0), Cores)
		}
	}
}

// The process is told that it gets a third of a core, and each look is late.
func TestAProcessThatIsKeptWaitingLeavesItsOneCore(t *testing.T) {
	given := Cores
	Cores, state.width = 32, leastWidth
	setNarrow(true)
	t.Cleanup(func() {
		Cores, state.width = given, given
		setNarrow(false)
	})
	began := time.Now()
	start(t, func(ctx context.Context) {
		run(ctx, func() time.Duration {
			time.Sleep(2 * lookEvery)
			return time.Since(began) / 3
		})
	})
	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) == 1; time.Sleep(lookEvery) {
		if time.Now().After(deadline) {
			t.Fatal("it stayed on one core")
		}
	}
}

func TestAnIdleProcessNarrowsAndLongWorkWidensIt(t *testing.T) {
	awaitNarrow := func() {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != 1; time.Sleep(lookEvery) {
			if time.Now().After(deadline) {
				t.Fatal("an idle process stayed on several cores")
			}
		}
	}
	start(t, Run)
	awaitNarrow()
	done := Busy()
	for range 3 {
		if got := runtime.GOMAXPROCS(0); got < min(leastWidth, Cores) {
			t.Fatalf("busy on %d cores of %d", got, Cores)
		}
		time.Sleep(lookEvery)
	}
	done()
	awaitNarrow()

	// The process is still idle, so only the call can widen it.
	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) < min(leastWidth, Cores); time.Sleep(time.Millisecond) {
		if Pressed(time.Now()); time.Now().After(deadline) {
			t.Fatal("a process whose clients queue stayed on one core")
		}
	}
	awaitNarrow()
}

func TestTheWidthSettlesAtAFewTimesTheCoresInUse(t *testing.T) {
	for _, used := range []float64{0.5, 2, 5, 100} {
		for _, width := range []int{1, Cores} {
			for range Cores {
				width = widthFor(width, min(used, float64(width)))
			}
			least, most := min(Cores, max(leastWidth, int(used/0.6))), max(leastWidth, int(4*used))
			if width < least || width > most {
				t.Errorf("using %v cores, the width is %d, not %d to %d", used, width, least, most)
			}
		}
	}
}
