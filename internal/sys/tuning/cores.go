// Package tuning fits Go's runtime to a node's load: its number of cores, and its collector.
//
// Whenever one goroutine hands work to another, Go wakes a thread on an idle core in case
// that is quicker. A write passes through a dozen such hand-offs of a few microseconds each,
// and the waking cost a node more than it gained (journal/3-wake-ups.md). So a node runs on
// one core until it is busy, collects garbage often, or starts something long that writes must not queue behind.
package tuning

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	lookEvery = 250 * time.Millisecond
	// Shares of one core. More threads use more CPU for the same work, hence the gap.
	widenAbove  = 0.6
	narrowBelow = 0.45
	fullAbove   = 0.9
	leastWidth  = 4
	filledAbove = 0.75 // of all its cores
	// Over about ten seconds, which one compaction does not fill.
	strainedAbove, strainLooks = 0.5, 40
	hungryAbove                = 8000 // writes a second, over the same time
	pressedFor, overloadedFor  = 2 * time.Second, 10 * time.Second
	// On a crowded machine one thread never gets widenAbove of a core, however much work waits for it. That shows
	// in looks that come late. A process that is nearly idle has no use for more threads even then.
	crowdedAbove, crowdedFor = 20 * time.Millisecond, 15 * time.Second
	idleBelow                = 0.1
)

// Cores is how many cores the process was given.
var Cores = runtime.GOMAXPROCS(0)

var strained atomic.Bool

// Strained reports whether the process has needed much CPU for a good while.
func Strained() bool { return strained.Load() }

var fillsACore, fillsItsCores atomic.Bool

// FillsACore reports whether the process has used about a whole core, or more, in the last moment.
func FillsACore() bool { return fillsACore.Load() }

// FillsItsCores reports whether the process has had most of the time of the cores that it runs on, in the last moment.
func FillsItsCores() bool { return fillsItsCores.Load() }

var writes atomic.Int64

// Handled counts writes that the process has taken from clients, or will have to archive.
func Handled(n int) { writes.Add(int64(n)) }

// pressedUntil is when the last call of Pressed wears off, in Unix nanoseconds.
var pressedUntil atomic.Int64

// overloadedUntil is when the last call of Overloaded wears off, in Unix nanoseconds.
var overloadedUntil atomic.Int64

// Overloaded says that small writes are being refused for want of CPU. The process then collects garbage as seldom as one with very many writes.
func Overloaded(now time.Time) { overloadedUntil.Store(now.Add(overloadedFor).UnixNano()) }

// look wakes Run before its time.
var look = make(chan struct{}, 1)

// Pressed says that clients are queueing for the CPU. The process then leaves its one core, and uses
// memory in place of CPU, at once: what piled up while it found that out from its own use of
// the CPU would take seconds to clear.
func Pressed(now time.Time) {
	if pressedUntil.Swap(now.Add(pressedFor).UnixNano()) < now.UnixNano() {
		select {
		case look <- struct{}{}:
		default:
		}
	}
}

var state = struct {
	sync.Mutex
	narrow bool
	// cores is how many the runtime uses now, and width how many it uses unless it is narrow.
	cores, width int
	busy         int // calls of Busy that are not done
}{cores: Cores, width: Cores}

// Busy says that work of more than a millisecond or so begins, and lasts until done is called.
func Busy() (done func()) {
	state.Lock()
	defer state.Unlock()
	state.busy++
	setNarrow(false)
	return func() {
		state.Lock()
		defer state.Unlock()
		state.busy--
	}
}

func setNarrow(narrow bool) {
	cores := state.width
	if state.narrow = narrow; narrow {
		cores = 1
	}
	if cores != state.cores {
		state.cores = cores
		runtime.GOMAXPROCS(cores)
	}
}

// widthFor returns how many cores a busy process should have, given how many it has and how
// many it has lately used. With far more cores than its work needs, a node spends more CPU on
// each write (journal/r2-3-results.md).
func widthFor(width int, used float64) int {
	switch {
	case used > 0.6*float64(width):
		width *= 2
	case used < 0.25*float64(width):
		width--
	}
	return min(max(width, leastWidth), Cores)
}

// Run tunes the whole process until ctx ends. Without it Busy does nothing.
func Run(ctx context.Context) { run(ctx, cpuTime) }

func run(ctx context.Context, cpuTime func() time.Duration) {
	var heap collector
	var garbage collecting
	var machine host
	var strain, appetite float64
	var crowdedUntil time.Time
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for used, looked := cpuTime(), time.Now(); ; {
		var late time.Duration
		select {
		case <-ctx.Done():
			return
		case <-look:
			state.Lock()
			setNarrow(false)
			state.Unlock()
			heap.fit(true)
			continue
		case due := <-ticker.C:
			late = time.Since(due)
		}
		nowUsed, now := cpuTime(), time.Now()
		share := float64(nowUsed-used) / float64(now.Sub(looked))
		used, looked = nowUsed, now
		pressed := now.UnixNano() < pressedUntil.Load()
		if late > crowdedAbove && share > idleBelow {
			crowdedUntil = now.Add(crowdedFor)
		}
		needsCores := garbage.isOften(now, collections()) || pressed || now.Before(crowdedUntil)
		state.Lock()
		// What a host withholds must not pass for a want of work, or the process would stay on fewer cores just when each gives less.
		granted := 1 - float64(min(Withheld(), 90))/100
		fillsItsCores.Store(min(share/float64(state.cores), granted) > filledAbove)
		state.width = widthFor(state.width, share/granted)
		setNarrow(state.busy == 0 && !needsCores && (share < narrowBelow || state.narrow && share <= widenAbove))
		state.Unlock()
		strain += (min(share, 1) - strain) / strainLooks
		fillsACore.Store(share > fullAbove)
		machine.look(now, ReadMachineCPU)
		strained.Store(strain > strainedAbove)
		appetite += (float64(writes.Swap(0))/lookEvery.Seconds() - appetite) / strainLooks
		hasRoom := Strained() && Memory() >= roomyMemory
		if hasRoom || appetite > hungryAbove || now.UnixNano() < overloadedUntil.Load() {
			heap.hungryFor += lookEvery
		} else {
			heap.hungryFor = 0
		}
		heap.fit(Strained() || pressed)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
