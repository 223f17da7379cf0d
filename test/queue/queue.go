package main

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// A weight is an average, so tests with deadlines leave some of their cores for bursts.
	timedFill = 0.85
	// Busy jobs overbook theirs, so that one's serial parts leave no core idle.
	busyFill = 1.5
	// Weights can be wrong. So a test starts only if its cores, as measured, would be no fuller than this with it.
	timedUse = 0.7
	// A job that has just started does not show in that measure. Its weight is added, and fades by this factor each second.
	fading = 0.7
	// So much of a lane's room is filled whatever the measure says, or the jobs would run singly on a machine that others use too.
	leastRoom = 1.0 / 3
	// While its cores are used less than slack, a lane may start one more light job each second, up to overbooked times its room.
	// A heavy job may still be setting up its cluster, so the measure says little about what more of those would need.
	slack, light, overbooked = 0.5, 2, 1.5
	// With fewer cores than this the lanes run one after the other.
	leastToSplit = 8
)

// queue runs each job once. Busy jobs and the others, which may assert deadlines, have a lane each.
// No core is in both lanes at once.
type queue struct {
	cores []int
	read  func() map[int]ticks
	run   func(*job, placement) result
	move  func(*job, []int) // gives a running job other cores
	done  func(result)
	tick  func() // is called each second
}

type lane struct {
	busy    bool
	cores   []int
	waiting []*job // the longest first
	running map[*job]*booking
	// Fading sums of the cores' ticks, over about 2 s and 20 s.
	now, lately ticks
	oneMore     bool // see slack
}

// booking is what a lane knows of a running job.
type booking struct {
	weight  float64
	unseen  float64 // see fading
	fullest float64 // the most that the lane's cores have been used since its start
}

func (l *lane) empty() bool { return len(l.waiting)+len(l.running) == 0 }

// hasRoomFor reports whether a job of this weight may start beside those that run.
func (l *lane) hasRoomFor(weight float64) bool {
	cores, booked, unseen := float64(len(l.cores)), weight, weight
	for _, b := range l.running {
		booked, unseen = booked+b.weight, unseen+b.unseen
	}
	room := cores * timedFill * l.lately.granted()
	switch {
	case l.busy:
		return booked <= cores*busyFill
	case booked <= room*leastRoom:
		return true
	case l.now.used()+unseen/cores > timedUse:
		return false
	case booked <= room:
		return true
	}
	may := l.oneMore && weight < light && booked <= room*overbooked
	l.oneMore = false
	return may
}

// next takes the first waiting job, if it fits or would run alone. No job overtakes, since a heavy one would then start last.
func (l *lane) next() *job {
	if len(l.waiting) == 0 || len(l.cores) == 0 {
		return nil
	}
	j := l.waiting[0]
	weight := j.weight
	if l.busy {
		weight = min(weight, float64(len(l.cores))/2)
	}
	if len(l.running) > 0 && !l.hasRoomFor(weight) {
		return nil
	}
	l.waiting, l.running[j] = l.waiting[1:], &booking{weight: weight, unseen: weight}
	return j
}

func (l *lane) observe(before, after map[int]ticks) {
	var second ticks
	for _, core := range l.cores {
		second = second.plus(1, after[core]).plus(-1, before[core])
	}
	l.now, l.lately = second.plus(0.5, l.now), second.plus(0.95, l.lately)
	l.oneMore = max(l.now.used(), l.lately.used()) < slack
	for _, b := range l.running {
		b.unseen, b.fullest = b.unseen*fading, max(b.fullest, l.now.used())
	}
}

// busyCores is what the busy lane has while the other one runs. It keeps them when it is empty, for the compilers that tests start.
func (q queue) busyCores() int {
	if len(q.cores) < leastToSplit {
		return 0
	}
	return min(len(q.cores)/4, 4)
}

// lanes divides the jobs and the cores.
func (q queue) lanes(jobs []*job) (timed, busy *lane) {
	timed, busy = &lane{running: map[*job]*booking{}}, &lane{running: map[*job]*booking{}, busy: true}
	longestFirst := func(a, b *job) int {
		return cmp.Or(int(b.weight/alone)-int(a.weight/alone), cmp.Compare(b.seconds, a.seconds))
	}
	for _, j := range slices.SortedStableFunc(slices.Values(jobs), longestFirst) {
		if j.busy {
			busy.waiting = append(busy.waiting, j)
		} else {
			timed.waiting = append(timed.waiting, j)
		}
	}
	border := len(q.cores) - q.busyCores()
	timed.cores, busy.cores = q.cores[:border], q.cores[border:]
	return timed, busy
}

// drain returns when every job has ended. Once ctx has ended it starts no more.
func (q queue) drain(ctx context.Context, jobs []*job) {
	timed, busy := q.lanes(jobs)
	results, second, before := make(chan result), time.Tick(time.Second), q.read()
	for {
		if ctx.Err() != nil {
			timed.waiting, busy.waiting = nil, nil
		}
		switch {
		case timed.empty() && busy.empty():
			return
		case timed.empty():
			timed.cores, busy.cores = nil, q.cores
		}
		for _, l := range []*lane{timed, busy} {
			on := placement{cores: l.cores, compilers: busy.cores}
			if len(on.compilers) == 0 {
				on.compilers = q.cores
			}
			for j := l.next(); j != nil; j = l.next() {
				go func() { results <- q.run(j, on) }()
			}
		}
		select {
		case r := <-results:
			if b := timed.running[r.job]; b != nil {
				r.fullest = b.fullest
			}
			delete(timed.running, r.job)
			delete(busy.running, r.job)
			q.done(r)
		case <-second:
			after := q.read()
			timed.observe(before, after)
			before = after
			q.tick()
			if timed.empty() {
				for j := range busy.running { // each second, since a thread that was just starting may have been missed
					q.move(j, q.cores)
				}
			}
		}
	}
}
