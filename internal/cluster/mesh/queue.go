package mesh

import "sync"

// A queue has lanes, and frames always leave from the first that has any. So a ping never waits
// behind megabytes of rows, nor is it dropped for want of room. Messages of one channel stay in order.
type lane uint8

const (
	probeLane lane = iota
	commitLane
	uploadLane
	tailLane
	spareLane // what no write waits for
	lanes
)

func (c Channel) lane() lane {
	switch c {
	case Probes:
		return probeLane
	case Commits:
		return commitLane
	case Uploads:
		return uploadLane
	case Tails:
		return tailLane
	}
	return spareLane
}

const (
	maxQueued = 2 * maxFrame // in each lane
	// turnBytes is how much leaves a queue, in whole frames, before the first lane is looked at again.
	turnBytes = 256 << 10
)

// frame is a channel's number, followed by an encoded message.
type frame []byte

func (f frame) lane() lane { return Channel(f[0]).lane() }

// weight counts the frame's place in a list too, since a message may be empty.
func (f frame) weight() int64 { return int64(len(f)) + 24 }

// queue is the frames that wait to be written to one peer, or that wait for their handlers. Its
// lock is held only to move pointers, so the size of one frame never delays another.
type queue struct {
	ready chan struct{} // has a value whenever there are frames to take
	// unhurried takes its place for frames that can wait.
	unhurried chan struct{}

	mu    sync.Mutex
	lanes [lanes]struct {
		frames []frame
		weight int64
	}
}

func newQueue() *queue {
	return &queue{ready: make(chan struct{}, 1), unhurried: make(chan struct{}, 1)}
}

// add drops the frame if its lane is full.
func (q *queue) add(f frame) (added bool) { return q.put(f, q.ready) }

func (q *queue) addUnhurried(f frame) (added bool) { return q.put(f, q.unhurried) }

func (q *queue) put(f frame, signal chan struct{}) (added bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := &q.lanes[f.lane()]
	if l.weight+f.weight() > maxQueued {
		return false
	}
	l.frames, l.weight = append(l.frames, f), l.weight+f.weight()
	rouse(signal)
	return true
}

func rouse(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// take returns the next turn's frames.
func (q *queue) take() (frames []frame) {
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-q.unhurried:
	default:
	}
	var taken int64
	for i := range q.lanes {
		l := &q.lanes[i]
		for len(l.frames) > 0 && taken < turnBytes {
			f := l.frames[0]
			l.frames[0], l.frames, l.weight = nil, l.frames[1:], l.weight-f.weight()
			frames, taken = append(frames, f), taken+f.weight()
		}
		if len(l.frames) > 0 {
			rouse(q.ready)
		}
	}
	return frames
}

// drop empties the queue.
func (q *queue) drop() {
	q.mu.Lock()
	defer q.mu.Unlock()
	clear(q.lanes[:])
}
