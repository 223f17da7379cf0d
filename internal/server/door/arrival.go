package door

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/internal/table"
)

// A request must say in which epoch it began (see table.Start), and the epoch in which it is read will
// not do: it may have lain in the kernel while the node was frozen. But bytes cannot have arrived before
// their socket was last seen empty. So each socket keeps the epoch that the node knew just before that,
// and a new connection starts with its listener's. No clock is involved, and a pause at any point only
// makes a request look older than it is.

// nudgeAfter is by how many epochs a socket may fall behind, before whoever waits on it is made to look again.
const nudgeAfter = 2

// inlet is a connection or a listener, on which one goroutine at a time waits.
type inlet struct {
	deadline
	socket any
	// empty is an epoch that had begun before anything that is still to come out of the socket arrived.
	empty atomic.Uint64
	// shortened is set while a listener has a short queue: see crowd.go.
	shortened atomic.Bool
}

// look returns an epoch that had begun before the next thing in the socket arrived. now must have been known before the call.
func (in *inlet) look(now table.Epoch) table.Epoch {
	if table.Epoch(in.empty.Load()) != now && !socket.Readable(in.socket) {
		in.empty.Store(uint64(now))
	}
	return table.Epoch(in.empty.Load())
}

// Epoch returns the newest that SetEpoch was given.
func (d *Door) Epoch() table.Epoch { return table.Epoch(d.epoch.Load()) }

// SetEpoch takes an epoch that the catalog has shown.
func (d *Door) SetEpoch(e table.Epoch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if e <= d.Epoch() {
		return
	}
	d.epoch.Store(uint64(e))
	for _, in := range d.inlets {
		if table.Epoch(in.empty.Load())+nudgeAfter <= e {
			in.nudge()
		}
	}
}

// inletOf returns a socket's inlet, which it makes if there is none. forget must follow.
func (d *Door) inletOf(socket any, setDeadline func(time.Time) error, empty table.Epoch) *inlet {
	d.mu.Lock()
	defer d.mu.Unlock()
	in := d.inlets[socket]
	if in == nil {
		in = &inlet{socket: socket, deadline: deadline{set: setDeadline}}
		in.empty.Store(uint64(empty))
		d.inlets[socket] = in
	}
	return in
}

func (d *Door) forget(in *inlet) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.inlets, in.socket)
}

// accept returns l's next connection, and an epoch that had begun before it was made.
func (d *Door) accept(l net.Listener) (net.Conn, table.Epoch, error) {
	setDeadline := func(time.Time) error { return nil }
	if timed, ok := l.(interface{ SetDeadline(time.Time) error }); ok {
		setDeadline = timed.SetDeadline
	}
	in := d.inletOf(l, setDeadline, 0)
	d.holdBack(l, in)
	for {
		made := in.look(d.Epoch())
		raw, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			d.forget(in)
		}
		if !in.wasEarly(err) {
			return raw, made, err
		}
	}
}

// awaitBytes returns when there is something to receive. That may be an error, which receive then meets too.
func (w *wire) awaitBytes() {
	for early := true; early; early = w.inlet.wasEarly(socket.AwaitBytes(w.Conn)) {
		w.inlet.look(w.door.Epoch())
	}
}

// receive reads from the socket, and notes when those bytes may have arrived.
func (w *wire) receive(p []byte) (int, error) {
	for {
		now := w.door.Epoch()
		w.arrived = w.inlet.look(now)
		n, err := w.Conn.Read(p)
		if 0 < n && n < len(p) { // That has emptied it.
			w.inlet.empty.Store(uint64(now))
			w.backlog.left = 0
		} else if n > 0 {
			w.workOff(n, now)
		}
		if n > 0 || !w.inlet.wasEarly(err) {
			return n, err
		}
	}
}

// maxBacklog is well below a receive buffer. With more unread, the client may have older bytes that have found no room yet.
const maxBacklog = 32 << 10

// backlog is what lay unread in a socket at some time in an epoch. All that comes behind it arrived later.
type backlog struct {
	epoch table.Epoch
	left  int // bytes
}

// workOff takes a read of n bytes that may have left more. The socket of a client that pipelines is never
// seen empty, so its backlog is counted instead, at most once in an epoch.
func (w *wire) workOff(n int, now table.Epoch) {
	b := &w.backlog
	if b.left > 0 {
		if b.left -= n; b.left > 0 {
			return
		}
		w.inlet.empty.Store(max(w.inlet.empty.Load(), uint64(b.epoch)))
	}
	if now > max(b.epoch, table.Epoch(w.inlet.empty.Load())) {
		if *b = (backlog{now, socket.Unread(w.Conn, maxBacklog)}); b.left == maxBacklog {
			b.left = 0
		}
	}
}

// Began returns an epoch that had begun before the request that Await has found was sent. It is never 0.
func (c *Conn) Began() table.Epoch { return max(c.buffered, 1) }
