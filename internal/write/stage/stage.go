// Package stage names the parts of a write's wait, and counts how long writes spend in each.
//
// The state machines count in plain numbers, from the times that come with their events. So they stay pure,
// and the writes that travel together cost one addition. Package write shows the counts as a metric.
package stage

import (
	"math"
	"slices"
	"time"
)

// Stage is one part of the wait. No two overlap, and each is timed by the node on which the write then is.
// With the two messages between a write's origin and those nodes, they add up to the whole wait.
type Stage uint8

// The stages, in the order in which a write passes them.
const (
	Queue          Stage = iota // on its origin, until it is sent to an uploader
	Pack                        // on that uploader, until its first pack goes
	Put                         // until one of its packs is durable
	Relay                       // until its convoy has reached the holder; the only stage that needs two nodes' clocks
	EarlierConvoys              // until its table's earlier convoys have arrived too
	Lookups                     // until the store has answered for the doubtful names in all of those
	NextSwap                    // until the swap that lands it is sent
	OwnSwap                     // until the catalog has answered that
	Stamp                       // on its origin again, until the store has the stamp that it needs
	Count
)

// Names has each stage's label in the metric.
var Names = [Count]string{"queue", "pack", "put", "relay", "earlier_convoys", "lookups", "next_swap", "own_swap", "stamp"}

// Bounds has the upper bounds of a Histogram's buckets: from 0.25 ms to 8 s, with three for each doubling.
var Bounds = func() (bounds [46]time.Duration) {
	for i := range bounds {
		bounds[i] = time.Duration(250*math.Exp2(float64(i)/3)) * time.Microsecond
	}
	return bounds
}()

// Histogram counts durations. Its last bucket has those above all Bounds.
type Histogram struct {
	Buckets [len(Bounds) + 1]uint64
	Seconds float64 // their sum
}

// Add counts a duration n times. A negative one, as between two clocks that differ, counts as 0.
func (h *Histogram) Add(d time.Duration, n int) {
	bucket := 0
	if d > Bounds[0] {
		bucket, _ = slices.BinarySearch(Bounds[:], d)
	}
	h.Buckets[bucket] += uint64(n)
	h.Seconds += max(d, 0).Seconds() * float64(n)
}

// Total is how many writes have passed a stage, and the time that they have spent in it.
type Total struct {
	Writes  uint64  `json:"n"`
	Seconds float64 `json:"s"`
}

// Total sums h up.
func (h *Histogram) Total() Total {
	total := Total{Seconds: h.Seconds}
	for _, n := range h.Buckets {
		total.Writes += n
	}
	return total
}

// Times has a histogram for each stage. A nil one counts nothing.
type Times [Count]Histogram

// Add notes that so many writes have each spent a time in a stage.
func (t *Times) Add(s Stage, d time.Duration, writes int) {
	if t != nil {
		t[s].Add(d, writes)
	}
}
