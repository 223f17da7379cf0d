package door

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

// Thousands of clients that give up after a second, and connect again at once, can take a whole core just to be accepted
// and closed. No handshake is then in time, and so it goes on for ever. While such a crowd lasts, the door accepts connections only as fast as it does
// their handshakes, and keeps the kernel's queue so short that they are still fresh. The kernel ignores the other attempts,
// which costs next to nothing, and TCP repeats them (journal/r5-impatient-crowds.md).
//
// The kernel cannot tell a flood from its neighbours, as the handshakes' queue can. So a crowd is counted in addresses.
const (
	// A crowd begins when a client has given up while so many addresses wait for handshakes.
	crowdAddresses = 256
	// Then so many may wait at the door, for each handshake that can run at once.
	crowdAtDoor = 4
	// The kernel may queue as many connections as had their handshakes in the last promptFor, but at least so many.
	leastBacklog = 16
	// The crowd is over when the door has mostly been open for crowdFor.
	crowdFor = 2 * time.Second
)

type crowd struct {
	seen atomic.Pointer[time.Time] // when there last was one
	// These only grow: the handshakes that have had their turn, and the time for which connections were held back.
	greeted, heldBack atomic.Int64
}

func (c *crowd) renew() { c.seen.Store(new(time.Now())) }

func (c *crowd) lasts() bool {
	seen := c.seen.Load()
	return seen != nil && time.Since(*seen) < crowdFor
}

// hasGone reports whether w's client has hung up, which may show a crowd.
func (h handshakes) hasGone(w *wire) bool {
	gone := socket.HungUp(w.Conn)
	if gone && h.Tables()+h.late.Tables() >= crowdAddresses { // A stranger's address stands for its table.
		w.door.crowd.renew()
	}
	return gone
}

// holdBack is called before each connection is accepted from l, whose inlet is in.
func (d *Door) holdBack(l net.Listener, in *inlet) {
	if !d.crowd.lasts() {
		return
	}
	if in.shortened.CompareAndSwap(false, true) {
		go func() {
			d.crowd.fitBacklog(l)
			in.shortened.Store(false)
		}()
	}
	if h := d.handshakes; h.Tables() >= crowdAtDoor*h.places {
		began := time.Now()
		if leave, err := h.TakeFor(context.Background(), limit.Client{}, 1); err == nil { // behind those that wait, for up to promptFor
			leave()
		}
		d.crowd.heldBack.Add(int64(time.Since(began)))
	}
}

// fitBacklog keeps l's queue short until the crowd is over.
func (c *crowd) fitBacklog(l net.Listener) {
	defer socket.SetBacklog(l, socket.LongestBacklog)
	for backlog := leastBacklog; c.lasts(); {
		socket.SetBacklog(l, backlog)
		greeted, heldBack := c.greeted.Load(), c.heldBack.Load()
		time.Sleep(promptFor)
		backlog = max(int(c.greeted.Load()-greeted), backlog*3/4, leastBacklog) // Retries come in waves, so it falls slowly.
		if time.Duration(c.heldBack.Load()-heldBack) > promptFor/2 {
			c.renew()
		}
	}
}
