package kafka

import (
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// An unanswered batch, a line of an unsent answer and a remembered stream each cost a node far more
// than the few bytes that ask for them. One connection's are bounded, but a token may open any
// number of connections. So what a connection has beyond an ordinary producer's needs is charged
// to the account, as an unfinished request is.
const (
	itemBytes = 1024 // twice the most that one of them takes, so that items fill half of the room at most
	freeItems = 128

	smallestItem = 16 // in bytes of a request other than Produce
)

// newHold returns a hold that closes the connection if it has to give way.
func (c *conn) newHold() *limit.Hold {
	return &limit.Hold{Client: limit.Client{Token: c.token()}, Request: &limit.Request{Abort: func(error) { c.close() }}}
}

// charge also notes that the client has made progress.
func (c *conn) charge(h *limit.Hold, bytes int64) error {
	h.Request.WaitsSince(time.Now())
	return c.Account.Arriving().Resize(h, bytes)
}

// share is what a connection is charged for its unsent replies and its streams.
type share struct {
	mu             sync.Mutex
	items, streams int64
	hold           *limit.Hold // nil while they are free
}

// hold adds items to a reply, until it has been sent. If there is no room, the client must connect
// again, which costs it only retries. Only the reading goroutine may call it.
func (c *conn) hold(r *reply, items int) error {
	c.share.mu.Lock()
	defer c.share.mu.Unlock()
	r.items += int64(items)
	c.share.items, c.share.streams = c.share.items+int64(items), int64(len(c.streams))
	return c.chargeShare()
}

// letGo gives back what a reply holds, so that an idle connection keeps nothing from others.
func (c *conn) letGo(r *reply) {
	if r.items == 0 {
		return
	}
	c.share.mu.Lock()
	defer c.share.mu.Unlock()
	c.share.items -= r.items
	_ = c.chargeShare() // It fails only if the connection is being closed to make room.
}

// releaseShare comes when the connection has ended, and all its replies with it.
func (c *conn) releaseShare() {
	c.share.mu.Lock()
	defer c.share.mu.Unlock()
	c.share.items, c.share.streams = 0, 0
	_ = c.chargeShare() // which cannot fail
}

func (c *conn) chargeShare() (err error) {
	s := &c.share
	if all := s.items + s.streams; all > freeItems && c.token() != "" {
		if s.hold == nil {
			s.hold = c.newHold()
		}
		return c.charge(s.hold, all*itemBytes)
	} else if s.hold != nil {
		err, s.hold = c.charge(s.hold, 0), nil
	}
	return err
}
