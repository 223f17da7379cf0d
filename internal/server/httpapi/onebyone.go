package httpapi

import (
	"sync"
	"sync/atomic"
	"time"
)

// oneByOne calls do for 0 to n-1, and returns when all calls have. While they are quick it makes them in order on
// one goroutine, which costs far less than a goroutine for each. Whenever none has returned for as long as patience,
// four times as many goroutines go on, so calls that wait hold the others up only briefly.
func oneByOne(n int, patience time.Duration, do func(i int)) {
	l := &lineUp{n: int64(n), patience: patience, do: do}
	l.left.Add(n)
	timer := time.AfterFunc(patience, func() { l.look(1, 0) })
	l.work()
	timer.Stop()
	l.left.Wait()
}

type lineUp struct {
	n            int64
	patience     time.Duration
	do           func(i int)
	begun, ended atomic.Int64
	left         sync.WaitGroup
}

func (l *lineUp) work() {
	for i := l.begun.Add(1) - 1; i < l.n; i = l.begun.Add(1) - 1 {
		l.do(int(i))
		l.ended.Add(1)
		l.left.Done()
	}
}

// look adds workers if each is stuck in a call. One that has yet to begin is only short of CPU, which more would not help.
func (l *lineUp) look(workers, endedBefore int64) {
	begun, ended := l.begun.Load(), l.ended.Load()
	if begun >= l.n {
		return
	}
	if ended == endedBefore && begun-ended >= workers {
		for range min(3*workers, l.n-begun) {
			workers++
			go l.work()
		}
	}
	time.AfterFunc(l.patience, func() { l.look(workers, ended) })
}
