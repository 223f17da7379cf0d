package bench

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"
)

// pending is a write's next attempt. It holds no pointer, so the collector never looks at a backlog of millions.
type pending struct {
	at       time.Duration // when it is to be sent
	write    int32
	attempts int32 // that the write has had
	node     int16
	// repeat marks the second copy of a write that the plan sends twice. Nothing follows from its answer.
	repeat bool
	// waited says that it has had to wait for a connection, which is no lateness of the generator's.
	waited bool
	// keepsNode is set for a Kafka producer, which keeps to a node until that fails, or says that it is not the leader.
	keepsNode bool
}

// backlog holds attempts that wait, and gives out the earliest first.
type backlog struct {
	mu    sync.Mutex
	queue byTime
	size  atomic.Int64
	added chan struct{}
}

func newBacklog() *backlog { return &backlog{added: make(chan struct{}, 1)} }

func (b *backlog) add(p pending) {
	b.mu.Lock()
	heap.Push(&b.queue, p)
	earliest := b.queue[0] == p
	b.size.Add(1)
	b.mu.Unlock()
	if earliest {
		select {
		case b.added <- struct{}{}:
		default:
		}
	}
}

// take returns the earliest attempt if its time has come, and otherwise how long to wait.
func (b *backlog) take(now time.Duration) (p pending, wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queue) == 0 {
		return p, time.Hour
	} else if at := b.queue[0].at; at > now {
		return p, at - now
	}
	b.size.Add(-1)
	return heap.Pop(&b.queue).(pending), 0
}

// serve calls send with each attempt at its time, one after another, until over is closed.
func (b *backlog) serve(over <-chan struct{}, now func() time.Duration, send func(pending)) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		p, wait := b.take(now())
		if wait == 0 {
			send(p)
			continue
		}
		timer.Reset(wait)
		select {
		case <-over:
			return
		case <-b.added:
		case <-timer.C:
		}
	}
}

// byTime is a heap.Interface.
type byTime []pending

func (q byTime) Len() int           { return len(q) }
func (q byTime) Less(i, j int) bool { return q[i].at < q[j].at }
func (q byTime) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *byTime) Push(p any)        { *q = append(*q, p.(pending)) }

func (q *byTime) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
