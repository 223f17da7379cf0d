package main

import (
	"fmt"
	"math"
	"time"
)

// forecast says how long some jobs should take, by their recorded costs.
func (q queue) forecast(jobs []*job) time.Duration {
	timed, busy := q.lanes(jobs)
	room := max(float64(len(timed.cores))*timedUse, 1)
	var solo, work, longest, busyWork float64
	for _, j := range timed.waiting {
		if j.weight >= alone {
			solo += j.seconds
		} else {
			work, longest = work+j.seconds*min(j.weight, room), max(longest, j.seconds)
		}
	}
	for _, j := range busy.waiting {
		busyWork += j.work()
	}
	seconds := solo + max(work/room, longest)
	// What the busy lane has not done by then gets all cores.
	seconds += max(busyWork-seconds*float64(len(busy.cores)), 0) / float64(len(q.cores))
	return time.Duration(seconds * float64(time.Second))
}

func about(d time.Duration) string {
	if d <= time.Minute {
		return "about a minute"
	}
	return fmt.Sprintf("about %.0f minutes", math.Ceil(d.Minutes()))
}
