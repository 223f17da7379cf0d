package door

import (
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// A handshake costs as much CPU as a few writes, and when a node dies thousands of its clients arrive at the others together.
// So handshakes have half of the cores at most, and on a busy node only their share of those.
//
// If they were served in order, a queue longer than the clients' patience would never end: each would be answered
// just as its client gives up, and comes again. So one that has waited for promptFor is late, and newer ones go before it.
const promptFor = 250 * time.Millisecond

var errLate = errors.New("the handshake is late")

type handshakes struct {
	// Whoever has a place in late may wait for one in places again, for as long as that takes.
	*limit.Limit
	late   *limit.Limit
	places int
}

func newHandshakes(places int64) handshakes {
	return handshakes{limit.New(places, promptFor, errLate), limit.New(places, GreetingWait, errFull), int(places)}
}

// take waits for w's turn. It fails if the client has gone meanwhile.
func (h handshakes) take(w *wire) (leave func(), err error) {
	if busy := h.Held() > 0 || w.door.crowd.lasts(); busy && h.hasGone(w) { // while it waited to be accepted
		return nil, errClosed
	}
	if leave, err = h.TakeFor(w.ctx, w.stranger, 1); !errors.Is(err, errLate) {
		return leave, err
	}
	defer tuning.Busy()()
	leaveLate, err := h.late.TakeFor(w.ctx, w.stranger, 1)
	if err != nil {
		return nil, err
	}
	defer leaveLate()
	if h.hasGone(w) {
		return nil, errClosed
	}
	return h.TakeWithin(w.ctx, &limit.Hold{Client: w.stranger}, 1, 0)
}

// AwaitHello is the part of Handshake that may take long in a rush. Like Rest, it needs no buffer and hardly any stack.
func (c *Conn) AwaitHello() {
	w := c.wire
	if w.greeting {
		return
	}
	_ = c.SetDeadline(time.Now().Add(GreetingWait)) // fails only on a closed connection, which the next read reports
	if w.door.tls == nil {
		return
	}
	w.greeting = true
	if w.awaitBytes(); socket.Readable(w.Conn) && w.enterHandshakes() != nil {
		w.cancel()
	}
}

// enterHandshakes takes a place, which is given back before the connection next waits. So a client that stalls never holds one.
func (w *wire) enterHandshakes() (err error) {
	if w.endHandshake != nil {
		return nil
	}
	if w.door.handshakes.Held() > 0 {
		defer tuning.Busy()()
	}
	if w.endHandshake, err = w.door.handshakes.take(w); err == nil {
		limit.Greetings.Pause()
		// That was its turn to be read too. A client that had to queue again would give up with the handshake's cost spent.
		w.reads.Store(freeReads)
		w.door.crowd.greeted.Add(1)
	}
	return err
}

// beginHandshake is called once the client's hello is whole.
func (w *wire) beginHandshake() error {
	defer w.add(handshakeCost)
	w.settle()
	return w.enterHandshakes()
}

func (w *wire) leaveHandshakes() {
	if w.endHandshake != nil {
		w.endHandshake()
		w.endHandshake = nil
	}
}
