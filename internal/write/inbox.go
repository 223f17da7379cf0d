package write

import (
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
)

// A group has one swap at a time, so whatever its answer waits for is taken from the whole group's capacity. And the further
// a holder falls behind, the more of its own clients' retries stand in line. So a holder's events pass those of the node's other roles.

const (
	// maxEvents of each kind may wait for the machine. Beyond that, whoever has one waits too.
	maxEvents = 1 << 12
	// maxPasses urgent events in a row go ahead of any other.
	maxPasses = 32
)

// inbox has the events that wait for the machine. Those of one kind keep their order.
type inbox struct {
	urgent, others chan machine.Event
	passes         int // only the machine's goroutine touches it
}

func newInbox() inbox {
	return inbox{urgent: make(chan machine.Event, maxEvents), others: make(chan machine.Event, maxEvents)}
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

// take returns nil once stop is closed. Only one goroutine may call it.
func (b *inbox) take(stop <-chan struct{}) (event machine.Event) {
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
	select {
	case event = <-b.urgent:
	case event = <-b.others:
	case <-stop:
	}
	return event
}
