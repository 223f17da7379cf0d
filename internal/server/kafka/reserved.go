package kafka

import (
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/kafka/order"
	"github.com/turntable-db/turntable/internal/table"
)

// survey sees only what has landed. A send of kafkajs's whose answer was lost may still be landing when the next one comes
// under its numbers. Each could then land in part, and hold numbers that the other needs, for ever. So a request first reserves
// all its numbers at once, and waits while a write of this node's has any of them. kept.go brings both requests to one node.

// reserveWait bounds that wait, during which the connection is not read.
const reserveWait = 10 * time.Second

// numbers is where a batch begins.
type numbers struct {
	owner owner
	streamKey
	place table.Place
}

// reservations has a channel for each batch, which is closed when it has ended.
type reservations struct {
	mu  sync.Mutex
	all map[numbers]chan struct{}
}

// take reserves all or nothing. In the second case it returns what to wait for.
func (r *reservations) take(wanted map[numbers]bool) (taken <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n := range wanted {
		if ended := r.all[n]; ended != nil {
			return ended
		}
	}
	for n := range wanted {
		r.all[n] = make(chan struct{})
	}
	return nil
}

func (r *reservations) release(n numbers) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.all[n])
	delete(r.all, n)
}

// reserveNumbers reports whether it had to wait. With an error, none of the request's batches may start.
func (c *conn) reserveNumbers(q *kmsg.ProduceRequest, deadline time.Time) (waited bool, _ error) {
	wanted := map[numbers]bool{}
	for key, records := range c.numbered(q) {
		key.topic = strings.Clone(key.topic) // so that the frame can be freed
		wanted[numbers{c.owner, key, placeOf(records)}] = true
	}
	end := time.After(min(time.Until(deadline), reserveWait))
	for taken := c.reservations.take(wanted); taken != nil; taken = c.reservations.take(wanted) {
		select {
		case <-taken:
			waited = true
		case <-end:
			return true, order.ErrSendAgain
		case <-c.ctx.Done():
			return true, order.ErrSendAgain
		}
	}
	c.reserved = wanted
	return waited, nil
}

// passOn gives a batch's numbers to its write, which must call release when it has ended.
func (c *conn) passOn(key streamKey, records *kmsg.RecordBatch) (release func()) {
	n := numbers{c.owner, key, placeOf(records)}
	if !c.reserved[n] {
		return func() {}
	}
	delete(c.reserved, n)
	return func() { c.reservations.release(n) }
}

// releaseRest is for the batches whose writes have not begun.
func (c *conn) releaseRest() {
	for n := range c.reserved {
		c.reservations.release(n)
	}
	c.reserved = nil
}
