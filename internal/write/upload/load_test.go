package upload

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// harrowgate is the writes a second of the load that the targets are for.
const harrowgate = 3000

// load is writes at Poisson arrivals, 900 bytes each and through any node unless it says otherwise.
type load struct {
	times  float64 // of the Harrowgate load
	uneven bool    // most writes are small, but most bytes are in writes of up to 1 MB
	sticky bool    // half of the writes go through one node, a quarter through the next, and so on
	// lanes has the writes ride in convoys, over 400 tables. peak has them be the peak day's instead: small, and half of them for one table.
	lanes, peak bool
	// maintenance is the other requests a second, which come 15 at a time from any one node.
	maintenance float64
}

// figures is what has happened since measure began.
type storedWrite struct {
	uploader     string
	sent, stored time.Duration
}

// waitInOrder is wait for a table so hot that each write waits for all that its uploader was sent before it.
func (f *figures) waitInOrder(quantile float64) time.Duration {
	var ordered figures
	latest := map[string]time.Duration{}
	for _, w := range slices.SortedFunc(slices.Values(f.stored), func(a, b storedWrite) int { return int(a.sent - b.sent) }) {
		latest[w.uploader] = max(latest[w.uploader], w.stored)
		ordered.waits = append(ordered.waits, latest[w.uploader]-w.sent)
	}
	slices.Sort(ordered.waits)
	return ordered.wait(quantile)
}

type figures struct {
	stored                     []storedWrite
	length                     time.Duration
	writes, failed, turnedAway int
	waits                      []time.Duration
	packs                      []int    // the size of each
	packsBy                    []string // and who sent it
	rowBytes, packBytes        int
	requests, messages         int
	confessed                  float64 // to have been over the budget
}

func (f *figures) wait(quantile float64) time.Duration {
	if len(f.waits) == 0 {
		return 0
	}
	slices.Sort(f.waits)
	return f.waits[int(quantile*float64(len(f.waits)-1))].Round(100 * time.Microsecond)
}

func (f *figures) slowerThan(d time.Duration) int {
	slices.Sort(f.waits)
	i, _ := slices.BinarySearch(f.waits, d+1)
	return len(f.waits) - i
}

func (f *figures) packRate() float64    { return float64(len(f.packs)) / f.length.Seconds() }
func (f *figures) requestRate() float64 { return float64(f.requests) / f.length.Seconds() }
func (f *figures) copies() float64      { return float64(f.packBytes) / float64(f.rowBytes) }

func (f *figures) uploaders() int {
	return len(slices.Compact(slices.Sorted(slices.Values(f.packsBy))))
}

func (f *figures) String() string {
	return fmt.Sprintf("p50 %v p99 %v max %v, %.0f packs/s by %d, %.0f requests/s (%.0f over), %.2f copies, %.2f messages, %d over 250ms, %d failed, %d turned away",
		f.wait(0.5), f.wait(0.99), f.wait(1), f.packRate(), f.uploaders(), f.requestRate(), f.confessed/f.length.Seconds(),
		f.copies(), float64(f.messages)/float64(f.writes), f.slowerThan(250*ms), f.failed, f.turnedAway)
}

// measure runs a load. The writes that are in progress at its end count toward the next.
func (c *cluster) measure(l load, length time.Duration) *figures {
	c.figures = figures{length: length}
	end := c.now + length
	c.poisson(l.times*harrowgate, end, func() {
		at, size := c.random.IntN(len(c.nodes)), 900
		if l.sticky {
			at = (len(c.nodes) - 1 + int(c.random.ExpFloat64()/math.Ln2)) % len(c.nodes)
		}
		if l.uneven {
			size = int(min(200/math.Pow(c.random.Float64(), 1.25), 1e6))
		}
		var to table.ID
		switch {
		case l.peak && c.random.IntN(2) == 0:
			size, to = 253, 1
		case l.peak:
			size, to = 253, 1+table.ID(min(math.Pow(c.random.Float64(), -2.3), 9999))
		case l.lanes:
			to = 1 + table.ID(c.random.IntN(400))
		}
		c.submitTo(c.nodes[at], size, to)
	})
	const burst = 15
	c.poisson(l.maintenance/burst, end, func() {
		n := c.nodes[c.random.IntN(len(c.nodes))]
		for i := range burst {
			c.on(n, time.Duration(i)*10*ms, func() { c.request(n) })
		}
	})
	c.run(length)
	f := c.figures
	c.figures = figures{}
	return &f
}

func (c *cluster) poisson(perSecond float64, end time.Duration, f func()) {
	if gap := c.random.ExpFloat64() / perSecond; gap < (end - c.now).Seconds() {
		c.after(time.Duration(gap*float64(sec)), func() {
			f()
			c.poisson(perSecond, end, f)
		})
	}
}

// worstMinute returns the most requests a second in any minute, less those that OverBudget
// reported in it or within a few seconds afterwards.
func (c *cluster) worstMinute() (worst float64) {
	const grace = 5
	for start := 0; start+60+grace <= int(c.now/sec); start++ {
		sum := 0.0
		for s := range 60 {
			sum += c.requestsIn[start+s]
		}
		for s := range 60 + grace {
			sum -= c.confessedIn[start+s]
		}
		worst = max(worst, sum/60)
	}
	return worst
}

// finish checks that every write gets its result, and that no node holds on to anything.
func (c *cluster) finish() {
	c.t.Helper()
	if c.run(40 * sec); len(c.pending) > 0 {
		c.t.Fatalf("%d writes have no result", len(c.pending))
	}
	for _, n := range c.nodes {
		if !n.dead {
			checkIdle(c.t, n.Machine)
		}
	}
}
