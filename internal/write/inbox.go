package write

import (
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
)

// A group has only a few swaps in flight, so whatever their answers wait for is taken from the whole group's capacity. And the further
// a holder falls behind, the more of its own clients' retries stand in line. So a holder's events pass those of the node's other roles.

const (
	// maxEvents of each kind may wait for the machine. Beyond that, whoever has one waits too.
	maxEvents = 1 << 12
	// maxPasses urgent events in a row go ahead of any other.
	maxPasses = 32
	// maxRun writes in a row go ahead of any other event.
	maxRun = 128
)

// inbox has the events that wait for the machine. Those of one kind keep their order.
type inbox struct {
	urgent, others chan machine.Event
	// writes has those of the node's clients. While they could not be sent anyway, they gather here and wake no thread.
	writes chan *machine.Attempt

	// Only the machine's goroutine touches these.
	passes int
	taken  []machine.Event
}

func newInbox() inbox {
	return inbox{urgent: make(chan machine.Event, maxEvents), others: make(chan machine.Event, maxEvents), writes: make(chan *machine.Attempt, maxEvents)}
}

// isUrgent also takes the messages that bring writes or move turns, so that a swap's answer overtakes none that the next swap should have.
// Results stay behind the uploaders' answers, which they would otherwise have to be kept for.
func isUrgent(event machine.Event) bool {
	switch e := event.(type) {
	case machine.Returned:
		return true
	case commit.Message:
		return e.Kind != commit.Results
	}
	return false
}

// put gives up once stop is closed.
func (b *inbox) put(event machine.Event, stop <-chan struct{}) {
	line := b.others
	if isUrgent(event) {
		line = b.urgent
	}
	join(line, event, stop)
}

func join[E any](line chan<- E, event E, stop <-chan struct{}) {
	select {
	case line <- event: // This spares the lock of stop, on which every write waits.
		return
	default:
	}
	select {
	case line <- event:
	case <-stop:
	}
}

// take returns the next events, or nil once stop is closed. They are valid until the next call, and only one goroutine may make that.
// gathers is the machine's Gathers. A Wake is then sure to come, and brings the writes along.
func (b *inbox) take(stop <-chan struct{}, gathers bool) []machine.Event {
	clear(b.taken)
	event := b.await(stop, gathers)
	if event == nil {
		return nil
	}
	if b.taken = b.taken[:0]; isUrgent(event) {
		b.taken = append(b.taken, event)
		return b.taken
	}
	first, isWrite := event.(gathered)
	if isWrite {
		b.taken = append(b.taken, first.Attempt)
	}
	for range min(len(b.writes), maxRun) {
		b.taken = append(b.taken, <-b.writes)
	}
	if !isWrite {
		b.taken = append(b.taken, event)
	}
	for _, e := range b.taken[:len(b.taken)-1] {
		e.(*machine.Attempt).Followed = true
	}
	return b.taken
}

// gathered is an attempt that has come from inbox.writes.
type gathered struct{ *machine.Attempt }

func (b *inbox) await(stop <-chan struct{}, gathers bool) (event machine.Event) {
	select {
	case <-stop:
		return nil
	default:
	}
	if len(b.urgent) > 0 && b.passes < maxPasses {
		b.passes++
		return <-b.urgent
	}
	if b.passes = 0; len(b.others) > 0 {
		return <-b.others
	}
	writes := b.writes
	if gathers && len(writes) < maxRun {
		writes = nil
	} else if len(writes) > 0 {
		return gathered{<-writes}
	}
	select {
	case event = <-b.urgent:
	case event = <-b.others:
	case a := <-writes:
		event = gathered{a}
	case <-stop:
	}
	return event
}
