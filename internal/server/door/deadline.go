package door

import (
	"errors"
	"io"
	"os"
	"sync"
	"time"
)

// longAgo is a deadline that ends a wait at once.
var longAgo = time.Unix(1, 0)

// deadline is that of one direction of a socket.
//
// Every request moves its connection's deadlines on, and the runtime would have to find and re-sort a timer among tens of thousands
// each time. So the socket keeps an earlier deadline for as long as it has one. A wait that ends too early is then made again.
type deadline struct {
	set func(time.Time) error // the socket's

	mu sync.Mutex
	// The socket has armed, which is never later than wanted. Zero is never.
	wanted, armed time.Time
}

func isEarlier(a, b time.Time) bool { return !a.IsZero() && (b.IsZero() || a.Before(b)) }

func (d *deadline) move(to time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.wanted = to; !isEarlier(to, d.armed) {
		return nil
	}
	d.armed = to
	return d.set(to)
}

// nudge ends the current wait, or the next one, too early.
func (d *deadline) nudge() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed = longAgo
	_ = d.set(longAgo) // fails only on a closed socket
}

// wasEarly reports whether a wait that ended with err is to go on.
func (d *deadline) wasEarly(err error) bool {
	if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !isEarlier(d.armed, d.wanted) {
		return false
	}
	d.armed = d.wanted
	return d.set(d.wanted) == nil
}

// excuse moves the deadline by the time since began, for which the node has kept the client waiting.
func (d *deadline) excuse(began time.Time) {
	waited := time.Since(began)
	if waited < time.Millisecond {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.wanted.After(began) { // Otherwise there is none, or it was set to end the wait.
		d.wanted = d.wanted.Add(waited)
	}
}

func (w *wire) SetReadDeadline(t time.Time) error  { return w.inlet.move(t) }
func (w *wire) SetWriteDeadline(t time.Time) error { return w.outlet.move(t) }

func (w *wire) SetDeadline(t time.Time) error {
	return errors.Join(w.SetReadDeadline(t), w.SetWriteDeadline(t))
}

// outlet is the writing side of a connection's socket.
type outlet struct {
	deadline
	socket io.Writer
}

func (o *outlet) Write(p []byte) (sent int, _ error) {
	for {
		n, err := o.socket.Write(p[sent:])
		if sent += n; !o.wasEarly(err) {
			return sent, err
		}
	}
}
