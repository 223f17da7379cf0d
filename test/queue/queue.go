package main

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

const (
	// A weight is an average, so tests with deadlines leave some of their cores for bursts.
	timedFill = 0.85
	// Busy jobs overbook theirs, so that one's serial parts leave no core idle.
	busyFill = 1.5
	// A lane whose cores are used more than this is fuller than its weights say.
	crowded = 0.85
	// Below this it is emptier than they say, and may start one more job each second, up to twice its room.
	slack = 0.5
	// With fewer cores than this the lanes run one after the other.
	leastToSplit = 8
)

// queue runs each job once. Busy jobs and the others, which may assert deadlines, have a lane each.
// No core is in both lanes at once.
type queue struct {
	cores []int
	read  func() map[int]ticks
	run   func(*job, placement) result
	done  func(result)
}

type lane struct {
	busy    bool
	cores   []int
	waiting []*job // the longest first
	running map[*job]float64
	// Fading sums of the cores' ticks, over about 2 s and 20 s.
	now, lately ticks
	oneMore     bool // see slack
}

func (l *lane) empty() bool { return len(l.waiting)+len(l.running) == 0 }

func (l *lane) work() (sum float64) {
	for _, j := range l.waiting {
		sum += j.work()
	}
	return sum
}

// room is the most that the running jobs' weights may add up to.
func (l *lane) room() float64 {
	cores := float64(len(l.cores))
	switch {
	case l.busy:
		return cores * busyFill
	case l.now.used() > crowded:
		return cores * timedFill * l.lately.granted() / 2
	default:
		return cores * timedFill * l.lately.granted()
	}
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
	sum := weight
	for _, w := range l.running {
		sum += w
	}
	if len(l.running) > 0 && sum > l.room() {
		if !l.oneMore || sum > 2*l.room() {
			return nil
		}
		l.oneMore = false
	}
	l.waiting, l.running[j] = l.waiting[1:], weight
	return j
}

func (l *lane) observe(before, after map[int]ticks) {
	var second ticks
	for _, core := range l.cores {
		second = second.plus(1, after[core]).plus(-1, before[core])
	}
	l.now, l.lately = second.plus(0.5, l.now), second.plus(0.95, l.lately)
	l.oneMore = max(l.now.used(), l.lately.used()) < slack
}

// compilerCores is the least that the busy lane keeps, for the compilers that tests start.
func (q queue) compilerCores() int {
	if len(q.cores) < leastToSplit {
		return 0
	}
	return min(len(q.cores)/4, 4)
}

// lanes divides the jobs, and the cores in proportion to their work, so that both lanes end at about the same time.
func (q queue) lanes(jobs []*job) (timed, busy *lane) {
	timed, busy = &lane{running: map[*job]float64{}}, &lane{running: map[*job]float64{}, busy: true}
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
	border := len(q.cores)
	if n := len(q.cores); n >= leastToSplit && !busy.empty() {
		share := busy.work() / (busy.work() + timed.work()/timedFill)
		border -= min(max(int(math.Ceil(share*float64(n))), q.compilerCores()), n/2)
	}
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
		case busy.empty():
			border := len(q.cores) - q.compilerCores()
			timed.cores, busy.cores = q.cores[:border], q.cores[border:]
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
			delete(timed.running, r.job)
			delete(busy.running, r.job)
			q.done(r)
		case <-second:
			after := q.read()
			timed.observe(before, after)
			before = after
		}
	}
}
