package bench

import (
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"
)

// openPool connects before the load, as a fleet has, with enough connections for a second's writes. They are then used in turn.
// A pool that grows on demand answers a hiccup with thousands of handshakes, which last far longer than the hiccup.
func (r *run) openPool() error {
	perNode := int(max(r.Shape.Rate, r.Flood.Rate)) / r.Shape.Shards / len(r.links)
	var links errgroup.Group
	for _, l := range r.links {
		l.client.ConnPoolStrategy, l.client.MaxIdleConnDuration = fasthttp.FIFO, time.Hour
		links.Go(func() error { return l.open(min(perNode, cap(l.slots))) })
	}
	if err := links.Wait(); err != nil {
		return fmt.Errorf("connecting before the load: %w", err)
	}
	return nil
}

func (l *link) open(connections int) error {
	for range connections {
		held, err := l.client.AcquireConn(attemptTimeout, false)
		if err != nil {
			return err
		}
		defer l.client.ReleaseConn(held) // only at the end, or it would be the next one too
		if secure, ok := held.Conn().(*tls.Conn); ok {
			if err := errors.Join(secure.SetDeadline(time.Now().Add(attemptTimeout)), secure.Handshake()); err != nil {
				return err
			}
		}
	}
	return nil
}
