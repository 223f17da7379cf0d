package kafka

import (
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

// hold adds items to a reply, until it has been sent. If there is no room, the client must connect
// again, which costs it only retries. The connection's share shrinks only at its next request.
func (c *conn) hold(r *reply, items int) error {
	r.items += int64(items)
	all := c.openItems.Add(int64(items)) + int64(len(c.streams))
	if all > freeItems && c.token() != "" {
		if c.share == nil {
			c.share = c.newHold()
		}
		return c.charge(c.share, all*itemBytes)
	}
	c.releaseItems()
	return nil
}

func (c *conn) releaseItems() {
	if c.share != nil {
		_ = c.charge(c.share, 0) // which cannot fail
		c.share = nil
	}
}
